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

# The arbiter.
arbiter  ok
arbiter  bad_limit        WITHOUT_B1
arbiter  bad_lost_update  WITHOUT_B3
arbiter  bad_fetch        WITHOUT_B4
arbiter  bad_limit        WITHOUT_B4_COMBINER
arbiter  bad_limit        WITHOUT_B4_EPOCH
arbiter  bad_limit        WITHOUT_B5
arbiter  bad_report       WITHOUT_B6
arbiter  bad_witness  WITNESS=1   # an arrival is refused
arbiter  bad_witness  WITNESS=2   # a value that has changed is forgotten, and read again
arbiter  bad_witness  WITNESS=3   # a writer learns of a refusal after a failover

# How the arbiter comes by its values.
stocktaking  ok
stocktaking  bad_value    WITHOUT_B4_BLIND
stocktaking  bad_value    WITHOUT_B4_FULL
stocktaking  bad_value    WITHOUT_B4_SETTLED
stocktaking  bad_value    WITHOUT_B4_TICKET
stocktaking  bad_witness  WITNESS=1   # a counter that has changed is taken for zero
stocktaking  bad_witness  WITNESS=2   # the stock brings a value
stocktaking  bad_witness  WITNESS=3   # a late answer comes while its value is awaited again
TABLE
}

# shellcheck source=model/search.sh
source "$(dirname "$0")/../search.sh"
