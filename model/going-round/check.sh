#!/usr/bin/env bash
# Model-checks every case in the table below. ../search.sh says how to use it.
set -euo pipefail

cases() { sed -e 's/ *#.*//' -e '/^$/d' <<'TABLE'
# Intact: the draft and the added clauses.
epochs     ok                 CUTS=3 MAPS=1
backing    ok
epochs     ok
epochs     ok                 NODES=6 MAPS=1
backing    ok                 RULINGS PLACES=1 BATCHES=4
witnesses  ok
salvage    ok
salvage    ok                 F=3

# A holder that cannot apply the tail stays all the same.
epochs     ok                 BEHIND
epochs     bad_lost_update    BEHIND WITHOUT_BEHIND_IS_OUT IGNORE_IMAGES

# Several cuts are open.
witnesses  ok                 OVERLAP ONE_SWAP CUTS=3
witnesses  bad_witness        OVERLAP ONE_SWAP CUTS=3 WITNESS=4    # three at once
witnesses  bad_undone         OVERLAP ONE_SWAP WITHOUT_E8
salvage    ok                 OVERLAP
epochs     ok                 OVERLAP ONE_SWAP
epochs     ok                 OVERLAP ONE_SWAP CUTS=3 MAPS=1

# Three witnesses and five, in any order.
crossing   ok
crossing   bad_stale_read     WITHOUT_OWN_SEAL_DOWN
crossing   bad_stuck          WITHOUT_OWN_SEAL_UP
crossing   bad_stale_read     WITHOUT_WITNESSES_GRANT
crossing   bad_stale_read     WITHOUT_WAIT_FOR_THREE
crossing   bad_witness  WITNESS=1    # five witnesses give way to three, with a cut committed and their sequencer running
crossing   bad_witness  WITNESS=2    # three give way to five, on one seal
crossing   bad_witness  WITNESS=3    # a sequencer and two more of five are given up while they run

# Simpler rules that pass too.
witnesses  ok                 ONE_SWAP CUTS=3
witnesses  ok                 ONE_SWAP CUTS=1 RIVALS=3
epochs     ok                 ONE_SWAP MAPS=3
witnesses  ok                 CUT_IN_STORE
backing    ok                 ALL_WIDE
backing    ok                 D5
backing    ok                 FLAG_AT_READY BATCHES=2
backing    ok                 ANY_MAY_BE_LATE BATCHES=2
epochs     ok                 WITHOUT_IMAGES IGNORE_IMAGES ONE_SWAP

# A part of the draft taken out.
backing    bad_stuck          WITHOUT_THREE_PARTNERS
backing    bad_wrong_replica  WITHOUT_FLAGS
backing    bad_wrong_replica  WITHOUT_EVERY_FLAG
backing    bad_wrong_replica  WITHOUT_HEADING_LAST
backing    bad_wrong_replica  WITHOUT_ONE_SOURCE
backing    bad_stuck          WITHOUT_EMPTY_POSTS NO_CRASHES
backing    bad_stuck          WITHOUT_NO_WAITING
backing    bad_stuck          WITHOUT_KEEP_EVICTED NO_CRASHES
backing    bad_stuck          WITHOUT_D1_EVENTS NO_CRASHES
backing    bad_wrong_replica  WITHOUT_E4 PLACES=1
backing    bad_wrong_replica  WITHOUT_GENERATIONS PLACES=1
epochs     bad_stuck          WITHOUT_E5
epochs     bad_stuck          WITHOUT_FLOOR_SETTLED
epochs     bad_lost_update    WITHOUT_E6_APPLY
epochs     bad_lost_update    WITHOUT_E6_COPY IGNORE_IMAGES
epochs     bad_no_image       WITHOUT_IMAGES
epochs     bad_stuck          WITHOUT_E7_WAIT
epochs     bad_wrong_replica  WITHOUT_STAMPS
witnesses  bad_stuck          WITHOUT_TAIL
witnesses  bad_undone         WITHOUT_E8
witnesses  bad_lost_update    WITHOUT_E9_SEALS
witnesses  bad_stale_read     WITHOUT_E9_READS
witnesses  bad_undone         WITHOUT_R10
witnesses  bad_lost_update    WITHOUT_R12
witnesses  bad_undone         WITHOUT_FIRST_SWAP CUT_IN_STORE
witnesses  bad_undone         WITHOUT_FIRST_STANDS CUT_IN_STORE
salvage    bad_lost_update    WITHOUT_MORE_THAN_F
salvage    bad_lost_update    WITHOUT_THREE_WITNESSES

# Clauses that the draft lacks, or has wrong.
backing    bad_wrong_replica  WITHOUT_COPY_PLACE NO_CRASHES PLACES=1
backing    bad_lost_copy      WITHOUT_LATER_JOIN NO_CRASHES
backing    bad_wrong_ruling   WITHOUT_RULING_SURE RULINGS PLACES=1
backing    bad_wrong_replica  WITHOUT_WITHHELD_COUNTS
backing    bad_stuck          WITHOUT_POST_LATER NO_CRASHES
backing    bad_wrong_replica  WITHOUT_COPY_WHOLE
backing    bad_wrong_replica  WITHOUT_NOT_HERE
backing    bad_wrong_replica  WITHOUT_APART
backing    bad_stuck          WITHOUT_SEALED_GIVES NO_CRASHES
witnesses  bad_stuck          WITHOUT_LAST_ON_THREE
witnesses  bad_undone         WITHOUT_LAST_ON_THREE ONE_SWAP
witnesses  bad_undone         WITHOUT_OVERTAKEN ONE_SWAP
epochs     bad_lost_update    WITHOUT_EVERY_NEW_HOLDER
epochs     bad_lost_update    WITHOUT_COPY_STAYS
epochs     bad_no_image       WITHOUT_FRESH_COPY ONE_SWAP
epochs     bad_stuck          WITHOUT_CHUNKS_STAY
epochs     bad_stuck          WITHOUT_SOURCES_FLOOR
epochs     bad_stuck          WITHOUT_SPARE_AS_SOURCE
epochs     bad_wrong_image    WITHOUT_IMAGE_SOURCE
epochs     bad_wrong_image    WITHOUT_IMAGE_DATE
epochs     bad_wrong_replica  WITHOUT_TRUE_REPORT
salvage    bad_mixed_read     WITHOUT_HIGHEST_APPLIED
salvage    bad_mixed_read     WITHOUT_OLD_IS_REFUSED
salvage    bad_needless_loss  WITHOUT_ALL_KEEP

# The intact models reach the situations that matter.
backing    bad_witness  WITNESS=1    # after two crashes and the writer's end, a member with a torn post fetches
backing    bad_witness  WITNESS=2    # a member applies a batch whose post was withheld
backing    bad_witness  WITNESS=3    # every batch and the eviction are applied, in spite of two crashes
epochs     bad_witness  WITNESS=1    # the last replica gets a closed cut's entries from a partner
epochs     bad_witness  WITNESS=2    # no serving replica is left, and a new spare copies from the old one
epochs     bad_witness  WITNESS=3    # a spare that lags is left out as the follower comes back
epochs     bad_witness  WITNESS=4    # two live holders that lack two cuts are left out
epochs     bad_witness  WITNESS=5    # the third map opens, after two crashes
witnesses  bad_witness  WITNESS=1    # a coordinator goes on from its rival's first swap
witnesses  bad_witness  WITNESS=2 ONE_SWAP    # a coordinator ends the epoch later than its rival meant to
witnesses  bad_witness  WITNESS=3    # the sequencer runs on, with a cut that is lost
salvage    bad_witness  WITNESS=1    # with two witnesses or fewer, a replica that lags by two is made exact
salvage    bad_witness  WITNESS=2    # one shard is exact, and the other perhaps old

# A cluster that crosses eight machines, in either direction and at any change of map.
epochs     ok                 CROSSING ONE_SWAP
epochs     bad_lost_update    CROSSING WITHOUT_OWN_RULE_DOWN IGNORE_IMAGES
epochs     bad_stuck          CROSSING WITHOUT_OWN_RULE_UP
epochs     bad_stuck          CROSSING WITHOUT_OLD_ENDINGS
epochs     bad_wrong_replica  CROSSING CUTS=1 WITHOUT_OWN_INBOXES
epochs     bad_witness        CROSSING CUTS=1 WITNESS=6    # the last replica takes a small epoch's cut from its inbox, two sizeable maps later
epochs     bad_witness        CROSSING CUTS=1 WITNESS=7    # under a small map, the last replica replays a backed cut that a spare has copied

# A partner is drained, and two other nodes crash.
epochs     ok                 DRAIN NODES=6 MAPS=1 ONE_SWAP
epochs     bad_stuck          DRAIN NODES=6 MAPS=1 WITHOUT_MAP_FIRST
epochs     bad_stuck          DRAIN NODES=6 MAPS=1 WITHOUT_SWAP_FIRST
epochs     bad_lost_update    DRAIN NODES=6 WITHOUT_KEEPER_STAYS
epochs     bad_witness        DRAIN NODES=6 MAPS=1 CUTS=1 WITNESS=8    # it goes after backing a cut that a replica still lacks, and both others crash

# E1 to E4 as they are built: only late posts are copied, and a member goes by the cut's count.
partners   ok
partners   ok                 PLACES=2
partners   ok                 PARTNERS=5 BATCHES=1
partners   bad_stuck          WITHOUT_THREE_PARTNERS
partners   bad_stuck          WITHOUT_OTHERS
partners   bad_stuck          WITHOUT_EACH_POST NO_CRASHES
partners   bad_stuck          WITHOUT_WITHHELD_COUNTS NO_CRASHES
partners   bad_wrong_replica  WITHOUT_COUNT
partners   bad_wrong_replica  WITHOUT_CHECKSUM
partners   bad_wrong_replica  WITHOUT_COPY_CHECKSUM PARTNERS=5
partners   bad_stuck          WITHOUT_KEEP_EVICTED NO_CRASHES
partners   bad_stuck          WITHOUT_JOIN_SETTLES NO_CRASHES
partners   bad_lost_copy      WITHOUT_VACANCY NO_CRASHES
partners   bad_stuck          WITHOUT_E4 NO_CRASHES
partners   bad_witness        WITNESS=1    # after two crashes, a member with a torn post applies what it has fetched
partners   bad_witness        WITNESS=2    # both members fetch their posts of one batch
partners   bad_witness        WITNESS=3    # every batch and the eviction are applied, in spite of two crashes

# Each copy is sent once.
parcels    ok
parcels    bad_lost_copy      WITHOUT_ORDER
parcels    bad_lost_copy      WITHOUT_DRAINING    # two parcels under way then have one number
parcels    bad_witness        WITNESS=1    # all are confirmed, after three breaks

# The locks. Intact: the draft with the corrected clauses.
locks   ok                 HOLDS=2 COMBINED=1 FROZEN
locks   ok                 HOLDS=3 FROZEN
locks   ok                 HOLDS=1 COMBINED=2 EVICTION
locks   ok                 HOLDS=1 COMBINED=3 FROZEN NO_TEARS
locks   ok                 HOLDS=1 COMBINED=2 FROZEN
locks   ok                 HOLDS=3 EVICTION STRANGERS

# Variants that are safe too.
locks   ok                 HOLDS=3 BY_WAVE                                  # E12 as drafted, if entries carry the wave
locks   ok                 HOLDS=1 COMBINED=2 BY_WAVE FROZEN
locks   ok                 HOLDS=1 COMBINED=2 WITH_D8
locks   ok                 HOLDS=2 STRANGERS EVICTION EVENTS_LAG FROZEN     # the draft's last sentence of E12, in place of D1

# Under D1, an eviction waits for a frozen replica, and so does every later cut.
locks   bad_stuck          HOLDS=2 STRANGERS EVICTION FROZEN IGNORE_LEAKS

# E10
locks   bad_lost_update    WITHOUT_TWO IGNORE_REFUSALS
locks   bad_stuck          WITHOUT_ANY FROZEN
locks   bad_lost_update    N=4 IGNORE_REFUSALS                              # any two of four
locks   bad_stuck          WITHOUT_GIVING_UP FROZEN STRANGERS
locks   bad_lost_update    WITHOUT_ONE_END IGNORE_REFUSALS STRANGERS

# E11
locks   bad_lost_update    WITHOUT_HIGHER IGNORE_REFUSALS NO_TEARS
locks   bad_lost_update    WITHOUT_OLDEST_LINE IGNORE_REFUSALS
locks   bad_false_refusal  WITHOUT_D4
locks   bad_false_refusal  WITHOUT_D4_FOR_ONE_WORD
locks   bad_early_refusal  WITHOUT_L5

# E12
locks   bad_lost_update    WITHOUT_NAMING HOLDS=3 IGNORE_REFUSALS
locks   bad_lost_update    WITHOUT_APPLIER HOLDS=3 STRANGERS IGNORE_REFUSALS
locks   bad_lost_update    WITHOUT_KEEPING_BOTH IGNORE_REFUSALS
locks   bad_lost_update    WITHOUT_TEST_KEEPS IGNORE_REFUSALS
locks   bad_leak           WITHOUT_LATE_GIVE_BACK HOLDS=1
locks   bad_leak           WITHOUT_ANSWER_FIRST HOLDS=1
locks   bad_lost_update    WITHOUT_STALE_RULE EVICTION STRANGERS IGNORE_REFUSALS

# E13
locks   bad_lost_update    WITHOUT_LEAVING HOLDS=1 COMBINED=2 IGNORE_REFUSALS
locks   bad_stuck          WITH_D8 HOLDS=1 COMBINED=2 FROZEN
locks   bad_lost_update    WITHOUT_OWN_COPY HOLDS=1 COMBINED=3 IGNORE_REFUSALS NO_TEARS
locks   bad_leak           WITHOUT_FOLLOW_UP HOLDS=1 COMBINED=1
locks   bad_lost_update    WITHOUT_FREEING_BATCH HOLDS=1 COMBINED=1 IGNORE_REFUSALS
locks   bad_overtaken      WITHOUT_EVERY_MARK COMBINED=1
locks   bad_overtaken      WITHOUT_HAND_OVER COMBINED=1
locks   bad_overtaken      WITHOUT_KEEPING_ONE COMBINED=1

# The intact model reaches the situations that matter.
locks   bad_witness  WITNESS=1 EVICTION                     # a stale word is freed
locks   bad_witness  WITNESS=2 COMBINED=1 FROZEN            # all updates commit while a frozen replica has a word held
locks   bad_witness  WITNESS=3 HOLDS=3 STRANGERS            # three writers have one word each
locks   bad_witness  WITNESS=4 HOLDS=1                      # a CAS wins after its own batch was applied there
locks   bad_witness  WITNESS=5                              # a refusal under the lock, with one of its two copies old
locks   bad_witness  WITNESS=6                              # an update is decided on a cut that has not closed
locks   bad_witness  WITNESS=7 HOLDS=1 COMBINED=1           # a writer passes the combiner, which has one word
locks   bad_witness  WITNESS=8 HOLDS=1 COMBINED=2 FROZEN    # the combiner locks again, while its old word is frozen
locks   bad_witness  WITNESS=9 HOLDS=1 COMBINED=1           # it has the lock, and still waits for an acknowledged writer's word
locks   bad_witness  WITNESS=10 HOLDS=1 COMBINED=1          # it frees a single word that came late
TABLE
}

# shellcheck source=model/search.sh
source "$(dirname "$0")/../search.sh"
