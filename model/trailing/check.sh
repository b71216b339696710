#!/usr/bin/env bash
# Model-checks every case in the table below. ../search.sh says how to use it.
set -euo pipefail

cases() { sed -e 's/ *#.*//' -e '/^$/d' <<'TABLE'
# Intact, with the amendments of README.md.
epochs   ok                 NODES=6 CUTS=1
epochs   ok                 NODES=5
epochs   ok                 RESTARTS=2
epochs   ok                 EPOCHS=4
epochs   ok                 NODES=6 EPOCHS=2 SHARDS=2
epochs   ok                 NODES=5 EPOCHS=2 RESTARTS=2
epochs   ok                 SHARDS=2 RESTARTS=1
epochs   ok                 SHARDS=2 FEWEST=1
epochs   ok                 EPOCHS=4 CUTS=1 FEWEST=1
epochs   ok                 CUTS=3
epochs   ok                 READER NODES=5 EPOCHS=2
epochs   ok                 READER CUTS=1
copying  ok                 RESTARTS=2
copying  ok                 CUTS=3
copying  ok                 MAPS=3 RESTARTS=1 ANY_ORDER
copying  ok                 SLOTS=3
copying  ok                 NODES=5 COPIES=2 MAPS=1
copying  ok                 LEAVING RESTARTS=1
copying  ok                 LEAVING COPIES=2
copying  ok                 LEAVING NODES=5 COPIES=2 SLOTS=1 CUTS=1
copying  ok                 LEAVING NODES=5 TWINS SLOTS=1
spares   ok
takeover ok

# One amendment taken out, which leaves the first draft, or one reading of it.
copying  bad_lost_update    LEAVING WITHOUT_BASE_KEPT               # A1
copying  bad_lost_update    LEAVING WITHOUT_BASE_LEVEL              # A1
copying  bad_lost_update    LEAVING WITHOUT_BASE_BY_MAP             # A1
copying  bad_lost_update    TWINS WITHOUT_MACHINES NODES=5          # A1
copying  bad_copy_broken    WITHOUT_OWN_LOG                         # A2
copying  bad_wrong_replica  WITHOUT_OWN_LOG WITHOUT_NO_GAP IGNORE_PROGRESS MAPS=1   # A2
copying  bad_wrong_replica  WITHOUT_NO_GAP NO_TRIMMING CUTS=3 MAPS=3                # A2
copying  bad_wrong_replica  WITHOUT_PASSED                          # A3
copying  bad_wrong_replica  WITHOUT_UNCOPIED                        # A3
copying  ok                 WITHOUT_PASSED REPLAY_LAST MAPS=3       # A3's other form
copying  bad_wrong_replica  WITHOUT_WHOLE_SOURCE NODES=5 COPIES=2   # A3
epochs   bad_lost_update    WITHOUT_INBOX_LOGGED ONLY_SEEN          # A4
epochs   bad_lost_update    WITHOUT_LOGGED_AT_OPEN ONLY_SEEN        # A4
epochs   bad_lost_update    WITHOUT_ENDINGS_KEPT ONLY_SEEN          # A5
epochs   bad_lost_update    WITHOUT_CUT_RECORDED ONLY_SEEN          # A5
epochs   bad_lost_cut       WITHOUT_C2_RECORD                       # A6: Settle applies, as by R11
epochs   bad_lost_cut       WITHOUT_FLOOR NODES=5 CUTS=1            # A6
epochs   bad_no_claim       WITHOUT_OWN_EPOCH EPOCHS=4 CUTS=1       # A6
epochs   bad_stale_read     WITHOUT_KEY_ONLY                        # A7
epochs   bad_no_claim       WITHOUT_INBOX_COUNTS SHARDS=2           # A8

# One clause of the rules taken out.
epochs   bad_wrong_replica  WITHOUT_C1 ONLY_SEEN
epochs   bad_lost_update    WITHOUT_C1_SPARE ONLY_SEEN
epochs   bad_wrong_replica  WITHOUT_C1_MAP ONLY_SEEN
epochs   bad_lost_cut       WITHOUT_C2
epochs   bad_lost_cut       WITHOUT_C2_THREE NODES=5
epochs   bad_lost_cut       WITHOUT_C2_SPARE NODES=5
epochs   bad_lost_cut       WITHOUT_C2_SEAL FEWEST=1
epochs   bad_stale_read     WITHOUT_C3
epochs   bad_stale_read     WITHOUT_C3_THREE NODES=5
epochs   bad_stale_read     WITHOUT_C3_SPARE NODES=5
epochs   bad_stall          WITHOUT_C4 SHARDS=2 FEWEST=1
epochs   bad_stall          WITHOUT_C4_SAY EPOCHS=4 CUTS=1 FEWEST=1
epochs   bad_stale_read     WITHOUT_C4_SERVES
epochs   bad_wrong_replica  WITHOUT_C4_CLOSING
epochs   bad_lost_update    WITHOUT_C5_THREE ONLY_SEEN
copying  bad_lost_update    WITHOUT_C5_THREE
copying  bad_lost_update    WITHOUT_C5_WHOLE
epochs   bad_lost_update    WITHOUT_C5_FORMER ONLY_SEEN
epochs   bad_lost_update    WITHOUT_C5_LEVEL ONLY_SEEN
epochs   bad_lost_update    WITHOUT_C5_INBOX ONLY_SEEN
epochs   bad_lost_cut       WITHOUT_C5_LEARN
copying  bad_wrong_replica  WITHOUT_C6_SOURCE
copying  bad_wrong_replica  WITHOUT_C6_NEWEST
copying  bad_wrong_replica  WITHOUT_STAMP
copying  bad_wrong_replica  WITHOUT_STAMP_BELOW
takeover bad_stale_read     WITHOUT_C9_UNSEALED
takeover bad_stale_read     WITHOUT_C9_CARRIED
takeover bad_stale_read     WITHOUT_C9_ALL_ENDED
takeover bad_stale_read     WITHOUT_C9_STORE
takeover bad_stale_read     WITHOUT_C9_FRESH
spares   bad_lost_update    WITHOUT_C8
spares   bad_lost_update    WITHOUT_C8_STORE
spares   bad_lost_update    WITHOUT_C8_FLOOR
spares   bad_lost_update    WITHOUT_C8_NEEDED
spares   bad_wrong_record   WITHOUT_C8_FRESH
spares   bad_wrong_record   WITHOUT_C8_UNBROKEN

# Rules from before trailing members that must stay.
epochs   bad_lost_cut       WITHOUT_R10
copying  bad_lost_update    WITHOUT_R10 LEAVING
epochs   bad_lost_cut       WITHOUT_R12 RESTARTS=2
epochs   bad_lost_cut       WITHOUT_OPEN_CAS

# A clause that can be taken out with no harm within these bounds.
epochs   ok                 WITHOUT_C2_HIGHEST FEWEST=1

# A limit: if a map has fewer than three keepers and they crash, no claim can follow it.
epochs   bad_no_claim       FEWEST=1 SHORT_MAPS_TOO

# The intact models reach the situations that matter.
epochs   bad_witness  WITNESS=1 NODES=5      # a replica replays two stretches, which had different spares
epochs   bad_witness  WITNESS=2              # a member learns two maps later that a cut it never had took its batch
epochs   bad_witness  WITNESS=3 FEWEST=2     # a map opens with none of the replicas that were active
epochs   bad_witness  WITNESS=4              # a failed claim sealed the holder of a cut, and the next ends below it
epochs   bad_witness  WITNESS=5              # a member comes back
epochs   bad_witness  WITNESS=6 RESTARTS=2   # a map opens on a trailing replica after both active ones restarted
epochs   bad_witness  WITNESS=7 NODES=5      # a member that trails unawares applies a cut under its old map
epochs   bad_witness  WITNESS=8 NODES=5      # a cut closes with two spares
epochs   bad_witness  WITNESS=9 READER       # a read spans a change of map
copying  bad_witness  WITNESS=1              # replay passes over a slot by its stamp
copying  bad_witness  WITNESS=2 MAPS=3       # a copy becomes whole, though for a while its node was no holder
copying  bad_witness  WITNESS=3 RESTARTS=2   # a copy becomes whole after two restarts
copying  bad_witness  WITNESS=4              # a copier reads from a source that is in the middle of a cut
copying  bad_witness  WITNESS=5 LEAVING      # a trailing replica gives up its base
copying  bad_witness  WITNESS=6 RESTARTS=1   # a shard is repaired after a restart
copying  bad_witness  WITNESS=7 LEAVING NODES=5 COPIES=2 SLOTS=1 CUTS=1  # one relies on a successor that has itself left
spares   bad_witness  WITNESS=1              # a record is rescued from a former spare
takeover bad_witness  WITNESS=1              # a cut is made while all the witnesses of an earlier map hold its key
takeover bad_witness  WITNESS=2              # witnesses that have been passed over can still serve reads
takeover bad_witness  WITNESS=3              # a map lists the witnesses of two earlier ones
takeover bad_witness  WITNESS=4              # a cut is made after an unsealed witness has been heard
TABLE
}

UNREDUCED=1
# shellcheck source=model/search.sh
source "$(dirname "$0")/../search.sh"
