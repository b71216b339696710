#!/usr/bin/env bash
# Model-checks every case in the table below. ../search.sh says how to use it.
set -euo pipefail

cases() { sed -e 's/ *#.*//' -e '/^$/d' <<'TABLE'
# Intact.
guarded  ok
guarded  ok               PLACES=1 BATCHES=3

# One rule taken out.
guarded  bad_freed        WITHOUT_G1_LOCK
guarded  bad_leak         WITHOUT_G1_HOLDERS
guarded  bad_report       WITHOUT_G2_ORDER
guarded  bad_report       WITHOUT_G2_TAG PLACES=1
guarded  bad_freed        WITHOUT_G3_VOID
guarded  bad_leak         WITHOUT_G3_REFUSED
guarded  bad_leak         WITHOUT_G3_GIVE_BACK
guarded  bad_replica      WITHOUT_G4 PLACES=1
guarded  bad_limit        WITHOUT_G5

# The intact model reaches the situations that matter.
guarded  bad_witness  WITNESS=1   # an update that has its lock is void, since a holder is slow
guarded  bad_witness  WITNESS=2   # the sequencer refuses an update
guarded  bad_witness  WITNESS=3   # a cut is applied while its batch has half landed
TABLE
}

# shellcheck source=model/search.sh
source "$(dirname "$0")/../search.sh"
