/* Which disks a seed may do without, for five servers. tests/end_to_end/test_supervisor_model.py runs it.
 *
 * supervisors.pml checks the messages of a seed and a join, which are single steps here. This model adds what
 * only five servers have: quorums that shrink to two, two lost disks, and silent servers that do not vote.
 * Each entry reaches any set of disks, and if that is no quorum the generation ends. At each seed any servers
 * may be silent, and either any are empty or excused, or one disk is as it was at an earlier moment.
 *
 * A story has STEPS entries or seeds, and a last seed. It begins with five voters, or with REPLACED with three.
 *
 * Checked: a seed holds the acknowledged write, takes a new number and leaves no quorum running, and it is
 * never refused while all five vote and three keep their disks.
 *
 * Each of these macros changes one part of the rule, and makes the check fail:
 *   ONE_LOSS_ONLY    no seed does without two logs
 *   ANY_TWO          a seed does without any two
 *   TRUST_PROMOTION  a voter counts as soon as its promotion is in the log
 *   TRUST_REMOVAL    a voter stops counting as soon as its removal is in the log
 *   SPARE_FOR_FEW    fewer than three voters do without the silent
 *   SPARE_PENDING    voters do so while a change is pending
 *   SPARE_PROMISED   they do so although a later generation was promised
 */

#ifndef STEPS
#define STEPS 3
#endif

#define ALL 31
#define BIT(server) (1 << (server))
#define HAS(set, server) (((set) >> (server)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define IS_QUORUM(set, all) (2 * COUNT((set) & (all)) > COUNT(all))
#define EACH for (each : 0 .. 4)

/* An empty disk is generation 0. `earlier` are the voters before the last change, if the log cannot show that
 * it has taken effect. That change is `pending` if the log cannot show that it is committed. */
typedef Log { byte generation = 1; byte index; byte voters = ALL; byte earlier = ALL; bit written; bit pending }
#define RANK(log) (log.generation * 32 + log.index)

Log leader, disk[5], copied;
byte promised[5] = 1;
byte copied_promise;  /* Zero until server 0's disk is copied. */
bit opened = 1, ended, acknowledged, rolled_back;
byte missed;          /* Servers that were emptied, and that have not joined since. */
byte steps;
byte twins = 28;      /* Servers that have been treated exactly as the one before them. */

/* Scratch, and zero between steps. */
byte each, one, reached, silent, absent, lost, best, last;
#define CLEAR each = 0; one = 0; reached = 0; silent = 0; absent = 0; lost = 0; best = 0; last = 0

inline copy(from, to) {
  to.generation = from.generation; to.index = from.index; to.voters = from.voters; to.earlier = from.earlier;
  to.written = from.written; to.pending = from.pending
}

inline erase(log) { log.generation = 0; log.index = 0; log.voters = 0; log.earlier = 0; log.written = 0; log.pending = 0 }

#define OFFER(server, set, among, most) \
  if \
  :: HAS(among, server) && COUNT(set) < most && (!HAS(twins, server) || HAS(set << 1, server)) -> \
     set = set | BIT(server) \
  :: skip \
  fi

/* Any subset of `among`, but only one of those that differ by swapping twins. */
inline choose(set, among, most) {
  OFFER(0, set, among, most); OFFER(1, set, among, most); OFFER(2, set, among, most);
  OFFER(3, set, among, most); OFFER(4, set, among, most);
  twins = twins & ~(set ^ (set << 1))
}

inline choose_one(among) {
  choose(one, among, 1);
  if :: one == 0 -> steps = STEPS + 1 :: else fi
}

/* The leader's new entry reaches some of `among`, and is committed if they are a quorum of `deciding`. */
inline append(among, deciding) {
  leader.index++;
  choose(reached, among, 5);
  d_step {
    EACH { if :: HAS(reached, each) -> copy(leader, disk[each]) :: else fi }
    ended = !IS_QUORUM(reached, deciding)
  }
}

/* The next entry tells the disks that the change is committed. */
inline settle() { leader.pending = 0; leader.earlier = leader.earlier & leader.voters }

inline write() {
  leader.written = 1; settle();
  if :: last = leader.voters :: last = leader.earlier fi;
  append(leader.voters, last);
  acknowledged = !ended
}

/* Its member is dead, whether its own supervisor asks or the operator does. */
inline remove() {
  choose_one(leader.voters);
  last = leader.voters;
  leader.voters = last & ~one; leader.earlier = last; leader.pending = 1;
  append(leader.voters, last)
}

inline join() {
  choose_one(~leader.voters);
  EACH { if :: HAS(one, each) -> copy(leader, disk[each]) :: else fi }
  leader.earlier = leader.voters; leader.voters = leader.voters | one; leader.pending = 1;
  append(leader.voters, leader.earlier);
  missed = missed & ~one;
  opened = opened || (!ended && COUNT(leader.voters) >= 3)
}

#if defined(TRUST_PROMOTION)
#define EARLIER (disk[best].earlier | disk[best].voters)
#elif defined(TRUST_REMOVAL)
#define EARLIER (disk[best].earlier & disk[best].voters)
#else
#define EARLIER disk[best].earlier
#endif
#if defined(ONE_LOSS_ONLY)
#define TWO_HELD_MORE true
#elif defined(ANY_TWO)
#define TWO_HELD_MORE false
#else
#define TWO_HELD_MORE (IS_QUORUM(lost, disk[best].voters) || IS_QUORUM(lost, EARLIER))
#endif
#ifdef SPARE_FOR_FEW
#define ENOUGH_VOTERS true
#else
#define ENOUGH_VOTERS (COUNT(disk[best].voters) >= 3)
#endif
#ifdef SPARE_PROMISED
#define NONE_LATER true
#else
#define NONE_LATER (last <= disk[best].generation)
#endif
#ifdef SPARE_PENDING
#define SETTLED true
#else
#define SETTLED (!disk[best].pending)
#endif
#define CAN_SPARE (SETTLED && ENOUGH_VOTERS && (disk[best].voters & silent) == 0 && NONE_LATER && COUNT(lost) <= 1)

/* Leaves the excused in `absent`. */
inline strike() {
  choose(silent, ALL, 2);
  if
  :: !rolled_back && silent == 0 -> choose(absent, ALL, 2)
  :: !rolled_back ->
     choose(lost, ~silent, (silent == 0 -> 2 : 1)); missed = missed | lost;
     d_step { EACH { if :: HAS(lost, each) -> erase(disk[each]); promised[each] = 0 :: else fi }; skip }
  :: !rolled_back && copied_promise != 0 && missed == 0 ->
     copy(copied, disk[0]); promised[0] = copied_promise; rolled_back = 1
  :: rolled_back
  fi
}

inline survey() {
  lost = absent; best = 5;
  EACH {
    if
    :: HAS(silent | absent, each)
    :: else ->
       if :: promised[each] > last -> last = promised[each] :: else fi;
       if
       :: disk[each].generation == 0 -> lost = lost | BIT(each)
       :: disk[each].generation != 0 && (best == 5 || RANK(disk[each]) > RANK(disk[best % 5])) -> best = each
       :: else
       fi
    fi
  }
}

/* Any of the equals may come first in the settings. */
inline choose_equal() {
  EACH {
    if
    :: each > best && !HAS(silent | absent | twins, each) && RANK(disk[each]) == RANK(disk[best]) -> best = each
    :: skip
    fi
  }
}

inline seed() {
  if :: disk[best].generation > last -> last = disk[best].generation :: else fi;
  assert(disk[best].written || !acknowledged);
  assert(last >= leader.generation);
  assert(ended || !IS_QUORUM(silent, leader.voters));
  EACH { if :: !HAS(silent | absent, each) -> promised[each] = last + 1 :: else fi }
  twins = twins & ~(BIT(best) | BIT(best + 1));
  leader.generation = last + 1; leader.index = 0; leader.voters = BIT(best); leader.earlier = BIT(best);
  leader.written = disk[best].written; leader.pending = 0;
  copy(leader, disk[best]);
  opened = 0; ended = 0
}

/* Every story that is over becomes the same state. */
inline finish() {
  d_step {
    if
    :: steps > STEPS ->
       EACH { erase(disk[each]); promised[each] = 0 }
       erase(leader); erase(copied);
       copied_promise = 0; opened = 0; ended = 0; acknowledged = 0; rolled_back = 0; missed = 0; twins = 0
    :: else
    fi;
    CLEAR
  }
}

inline restart() {
  strike();
  d_step { survey() };
  if
  :: best == 5 || COUNT(lost) > 2 || (silent != 0 && !CAN_SPARE) -> steps = STEPS + 1
  :: else ->
     if
     :: COUNT(lost) == 2 && TWO_HELD_MORE -> assert(disk[best].voters != ALL); steps = STEPS + 1
     :: else -> if :: steps <= STEPS -> choose_equal() :: else fi; skip; d_step { seed() }
     fi
  fi
}

active proctype cluster() {
#ifdef REPLACED
  d_step {
    leader.index = 1; leader.voters = 7; leader.earlier = 7; twins = BIT(2) | BIT(4);
    copy(leader, disk[0]); copy(leader, disk[1]); copy(leader, disk[2])
  }
#endif
end:
  do
  :: d_step { steps < STEPS && copied_promise == 0 -> copy(disk[0], copied); copied_promise = promised[0] }
  :: atomic { steps < STEPS && !ended && opened && !leader.written -> steps++; write(); finish() }
  :: atomic { steps < STEPS && !ended && COUNT(leader.voters) > 2 -> steps++; remove(); finish() }
  :: atomic { steps < STEPS && !ended && leader.voters != ALL -> steps++; join(); finish() }
  :: atomic { !ended && leader.pending -> settle(); append(leader.voters, leader.voters); finish() }
  :: atomic { steps <= STEPS -> steps++; restart(); finish() }
  od
}
