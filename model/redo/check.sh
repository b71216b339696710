#!/usr/bin/env bash
# Model-checks every case in the table below. ../search.sh says how to use it.
set -euo pipefail

cases() { sed -e 's/ *#.*//' -e '/^$/d' <<'TABLE'
# Intact.
receipts ok                 RECEIPTS=4
chains   ok                 CUTS=3
receipts ok                 FIRST_ROLL=31

# One clause taken out.
receipts bad_lost_receipt   WITHOUT_MAJORITY_WRITE
receipts bad_lost_receipt   WITHOUT_MAJORITY_READ FIRST_ROLL=31
receipts bad_lost_receipt   WITHOUT_FORMER_WRITE
receipts bad_lost_receipt   WITHOUT_FORMER_READ
receipts bad_lost_receipt   WITHOUT_WAITING
receipts bad_lost_receipt   WITHOUT_NEW_ID
receipts bad_lost_receipt   WITHOUT_SAME_ROLLS
receipts bad_two_histories  WITHOUT_FENCE
receipts bad_same_number    WITHOUT_SYNCED_SEAL
chains   bad_refused        WITHOUT_THREE
chains   bad_refused        WITHOUT_FSYNC
chains   bad_refused        WITHOUT_KEEPING
chains   bad_refused        WITHOUT_FLOOR
chains   bad_lost_sync      WITHOUT_PROOF
chains   bad_lost_sync      WITHOUT_SAME_HISTORY
chains   bad_undone         WITHOUT_ENDS
chains   bad_mixed_state    WITHOUT_EVERY_SHARD

# The intact models reach the situations that matter.
receipts bad_witness  WITNESS=1    # a recovery goes on from one that a second power cut has ended
receipts bad_witness  WITNESS=2    # none of the first three disks is needed any more
receipts bad_witness  WITNESS=3    # all the first disks are there, and that is refused
chains   bad_witness  WITNESS=1    # more than `durable` comes back, with two disks away
chains   bad_witness  WITNESS=2    # a second recovery goes back to `durable`, below the floor
chains   bad_witness  WITNESS=3    # a whole state is found, and refused as too old
TABLE
}

# shellcheck source=model/search.sh
source "$(dirname "$0")/../search.sh"
