/* C8: what the spares can give of one shard, once its serving replicas and the member that trails are all gone.
 *
 * Each cut adds its own bit to one record. The serving replicas are not modelled: they have truth(record, last).
 * A change of map may come at any step, and picks any spare. A cut that has been stored is then the last of its epoch,
 * and is acknowledged like any other. In every state, a salvage is tried with every set of surviving spares.
 */
#include "../common.h"

#ifndef SPARES
#define SPARES 3
#endif
#ifndef CUTS
#define CUTS 4
#endif
#ifndef MAPS
#define MAPS 3
#endif
#define RECORDS 2
#define NONE    255
#define AT(who, rec) ((who) * RECORDS + (rec))
#define UP_TO(cut) (BIT((cut) + 1) - 1)

mtype = { idle, drafted, stored };
mtype phase = idle;
bool has_fetched;
byte last, began, maps, spare;
byte replayed;                      /* how far the third replica is, which is the floor of the log */
byte changes[RECORDS];              /* the cuts that change each record, the next one included */
byte holder[CUTS + 1];              /* each cut's spare */
byte logged[SPARES];                /* sets of cuts */
byte image[SPARES * RECORDS], as_of[SPARES * RECORDS] = NONE, needed_for[SPARES * RECORDS];
byte bad_lost_update, bad_wrong_record;
/* Scratch. The verifier does not restore it when it backs up, so it is used only inside a d_step. */
hidden byte alive, who, rec, cut, place, cuts, unbroken, best, result, later;

#define truth(rec, cut) (changes[rec] & UP_TO(cut))
#define next_record (IN(last + 1, changes[0]) -> 0 : 1)

#ifdef WITHOUT_C8_FRESH
#define is_fresh(place) (as_of[place] != NONE)
#else
#define is_fresh(place) (as_of[place] != NONE && as_of[place] >= began)
#endif

#if defined(WITHOUT_C8)
#define may_store true
#define may_close true
#elif defined(WITHOUT_C8_STORE)     /* the spare fetches only before it responds to the cut */
#define may_store true
#define may_close has_fetched
#else
#define may_store has_fetched
#define may_close true
#endif

#ifdef WITHOUT_C8_FLOOR
#define log_floor last
#else
#define log_floor replayed
#endif

#ifdef WITHOUT_C8_NEEDED
#define is_unneeded(place) (as_of[place] <= log_floor)
#else
#define is_unneeded(place) (needed_for[place] <= log_floor)
#endif

inline apply() {
    place = AT(spare, next_record);
    if
    :: as_of[place] == last -> image[place] = image[place] | BIT(last + 1); as_of[place] = last + 1
    :: else
    fi;
    last++;
    holder[last] = spare;
    logged[spare] = logged[spare] | BIT(last)
}

inline salvage() {
    for (alive : 1 .. BIT(SPARES) - 1) {
        cuts = 0;
        for (who : 0 .. SPARES - 1) { cuts = cuts | (IN(who, alive) -> logged[who] : 0) }
        unbroken = last;
        do
        :: unbroken > 0 && IN(unbroken, cuts) -> unbroken--
        :: else -> break
        od;
#ifdef WITHOUT_C8_UNBROKEN
        unbroken = 0;
#endif
        for (rec : 0 .. RECORDS - 1) {
            best = NONE;
            for (who : 0 .. SPARES - 1) {
                place = AT(who, rec);
                if
                :: IN(who, alive) && as_of[place] != NONE && as_of[place] >= unbroken &&
                   (best == NONE || as_of[place] > as_of[(best == NONE -> place : best)]) -> best = place
                :: else
                fi
            }
            if
            :: best != NONE ->
                result = image[best] | (changes[rec] & cuts & ~UP_TO(as_of[best]));
                forbid(bad_wrong_record, result != truth(rec, last));
                witness(1, best / RECORDS != spare && as_of[best] < began)
            :: else ->
                /* An update that the third replica never had is lost only with a spare of its own cut or a later one. */
                later = 0;
                cut = last;
                do
                :: cut > replayed ->
                    later = later | BIT(holder[cut]);
                    forbid(bad_lost_update, IN(cut, changes[rec]) && (later & ~alive) == 0);
                    cut--
                :: else -> break
                od
            fi
        }
    }
}

active proctype cluster() {
    byte pick;
end:
    do
    :: atomic {
        if
        :: phase == idle && last < CUTS ->
            select(pick : 0 .. RECORDS - 1);
            changes[pick] = changes[pick] | BIT(last + 1);
            phase = drafted;
            has_fetched = false
#ifndef WITHOUT_C8
        :: phase != idle && !has_fetched ->
            d_step {
                place = AT(spare, next_record);
                image[place] = (is_fresh(place) -> image[place] : truth(next_record, last));
                as_of[place] = last;
                needed_for[place] = last + 1;
                has_fetched = true
            }
#endif
        :: phase == drafted && may_store -> phase = stored
        :: phase == stored && may_close -> d_step { apply() }; phase = idle
        :: maps < MAPS ->
            if
            :: phase == stored -> d_step { apply() }
            :: else -> changes[0] = truth(0, last); changes[1] = truth(1, last)
            fi;
            select(pick : 0 .. SPARES - 1);
            spare = pick;
            began = last;
            phase = idle;
            maps++
        :: replayed < last -> replayed++
        :: last > 0 ->
            select(pick : 0 .. SPARES - 1);
            logged[pick] = logged[pick] & ~UP_TO(log_floor);
            d_step {
                for (rec : 0 .. RECORDS - 1) {
                    place = AT(pick, rec);
                    if
                    :: is_unneeded(place) -> as_of[place] = NONE; image[place] = 0; needed_for[place] = 0
                    :: else
                    fi
                }
                skip
            }
        fi;
        pick = 0;
        d_step { salvage(); skip }
    }
    od
}
