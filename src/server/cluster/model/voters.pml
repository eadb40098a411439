/* Which disks a seed may do without. tests/end_to_end/test_supervisor_model.py runs it.
 *
 * supervisors.pml checks the messages of a seed and a join, which are single steps here. This model adds
 * quorums that shrink, silent servers, and for five servers two lost disks. Any voter may be removed, whether
 * or not its member still runs. Each entry reaches any set of disks, and if that is no quorum the generation
 * ends. At each seed any minority may be silent, and either disks are empty or excused, or one is as it was at
 * an earlier moment. A server that has suffered none of that may have run without a break.
 *
 * A story has STEPS entries or seeds, and a last seed. It begins with all SERVERS voting, or with REPLACED a
 * bare majority.
 *
 * Checked: a seed holds the acknowledged write, takes a new number and leaves no quorum running, and it is
 * never refused while all five vote and three keep their disks.
 *
 * Each of these macros changes one part of the rule, and makes the check fail:
 *   ONE_LOSS_ONLY    no seed does without two logs
 *   ANY_TWO          a seed does without any two
 *   TRUST_PROMOTION  a voter counts as soon as its promotion is in the log
 *   TRUST_REMOVAL    a voter stops counting as soon as its removal is in the log
 *   SPARE_FOR_FEW    fewer than a majority of the servers do without the silent
 *   SPARE_PENDING    voters do so while a change is pending
 *   SPARE_PROMISED   they do so although a later generation was promised
 *   SPARE_RESTARTED  two voters do so although both have restarted
 *   SPARE_FOR_SURVIVOR  one of two voters may also go on with the third server, if neither has restarted
 *   REMOVE_TO_ONE    the leader may remove every other voter
 * These change the rule by which a seed does without one silent voter:
 *   VOTER_OF_THREE   three voters are enough
 *   VOTER_OF_NEW_FOUR  the fourth may just have been promoted
 *   VOTER_TWO_SILENT two may be silent
 *   VOTER_AND_LOSS   logs may be missing too
 *   VOTER_PROMISED   a later generation may have been promised
 */

#ifndef SERVERS
#define SERVERS 5
#endif
#ifndef STEPS
#define STEPS 3
#endif

#if SERVERS == 3
#define ALL 7
#define MINORITY 1
#else
#define ALL 31
#define MINORITY 2
#endif
#define BIT(server) (1 << (server))
#define HAS(set, server) (((set) >> (server)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define IS_QUORUM(set, all) (2 * COUNT((set) & (all)) > COUNT(all))
#define EACH for (each : 0 .. SERVERS - 1)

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
byte unbroken = ALL;  /* Servers that may have run ever since they voted in their log's generation. */
byte twins = ALL - 3; /* Servers that have been treated exactly as the one before them. */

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
  :: server < SERVERS && HAS(among, server) && COUNT(set) < most && (!HAS(twins, server) || HAS(set << 1, server)) -> \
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
  /* A write is acknowledged by a member that has it and has seen the promotion, so never by a seeder alone. */
  if :: last = leader.voters :: COUNT(leader.earlier) > 1 -> last = leader.earlier fi;
  append(leader.voters, last);
  acknowledged = !ended
}

/* Its own supervisor asks, or the operator, or the leader that finds it silent. */
inline remove() {
  choose_one(leader.voters);
  last = leader.voters;
  leader.voters = last & ~one; leader.earlier = last; leader.pending = 1;
  append(last, last)
}

inline join() {
  choose_one(~leader.voters);
  EACH { if :: HAS(one, each) -> copy(leader, disk[each]) :: else fi }
  leader.earlier = leader.voters; leader.voters = leader.voters | one; leader.pending = 1;
  append(leader.voters, leader.earlier);
  missed = missed & ~one;
  opened = opened || (!ended && COUNT(leader.voters) > MINORITY);
  unbroken = unbroken | one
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
#define ENOUGH_VOTERS (COUNT(disk[best].voters) > MINORITY)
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
#ifdef SPARE_RESTARTED
#define ONE_IS_CURRENT true
#else
#define IS_CURRENT(server) (HAS(unbroken & disk[best].voters, server) && disk[server].generation == disk[best].generation)
#define ONE_IS_CURRENT (SERVERS > 3 || COUNT(disk[best].voters) > 2 || IS_CURRENT(0) || IS_CURRENT(1) || IS_CURRENT(2))
#endif
#define ALL_VOTERS_ANSWER \
  (SETTLED && ENOUGH_VOTERS && ONE_IS_CURRENT && (disk[best].voters & silent) == 0 && NONE_LATER && COUNT(lost) <= 1)

#if defined(VOTER_OF_THREE)
#define FOUR_VOTE (COUNT(disk[best].voters) >= 3 && COUNT(disk[best].earlier) >= 3)
#elif defined(VOTER_OF_NEW_FOUR)
#define FOUR_VOTE (COUNT(disk[best].voters) >= 4)
#else
#define FOUR_VOTE (COUNT(disk[best].voters) >= 4 && COUNT(disk[best].earlier) >= 4)
#endif
#if defined(VOTER_TWO_SILENT)
#define ONE_IS_MISSING (lost == 0)
#elif defined(VOTER_AND_LOSS)
#define ONE_IS_MISSING (COUNT(silent) == 1)
#else
#define ONE_IS_MISSING (COUNT(silent) == 1 && lost == 0)
#endif
#ifdef VOTER_PROMISED
#define ONE_VOTER_IS_SPARE (FOUR_VOTE && ONE_IS_MISSING)
#else
#define ONE_VOTER_IS_SPARE (FOUR_VOTE && ONE_IS_MISSING && last <= disk[best].generation)
#endif
#ifdef SPARE_FOR_SURVIVOR
#define HAS_RUN_ON(server) (HAS(unbroken & ~silent, server) && disk[server].generation == disk[best].generation)
#define TWO_HAVE_RUN_ON \
  (HAS_RUN_ON(0) + HAS_RUN_ON(1) + HAS_RUN_ON(2) == 2 && NONE_LATER && \
   !IS_QUORUM(silent, disk[best].voters) && !IS_QUORUM(silent, disk[best].earlier))
#else
#define TWO_HAVE_RUN_ON false
#endif
#define CAN_SPARE (ALL_VOTERS_ANSWER || ONE_VOTER_IS_SPARE || TWO_HAVE_RUN_ON)

#ifdef REMOVE_TO_ONE
#define FEWEST_VOTERS 1
#else
#define FEWEST_VOTERS 2
#endif

/* Leaves the excused in `absent`. */
inline strike() {
  choose(silent, ALL, MINORITY);
  if
  :: !rolled_back && silent == 0 -> choose(absent, ALL, MINORITY); unbroken = unbroken & ~absent
  :: !rolled_back ->
     choose(lost, ~silent, MINORITY);
     missed = missed | lost; unbroken = unbroken & ~lost;
     d_step { EACH { if :: HAS(lost, each) -> erase(disk[each]); promised[each] = 0 :: else fi }; skip }
  :: !rolled_back && copied_promise != 0 && missed == 0 ->
     copy(copied, disk[0]); promised[0] = copied_promise; rolled_back = 1; unbroken = unbroken & ~1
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
  opened = 0; ended = 0; unbroken = (unbroken & silent) | BIT(best)
}

/* Every story that is over becomes the same state. */
inline finish() {
  d_step {
    if
    :: steps > STEPS ->
       EACH { erase(disk[each]); promised[each] = 0 }
       erase(leader); erase(copied);
       copied_promise = 0; opened = 0; ended = 0; acknowledged = 0; rolled_back = 0; missed = 0; twins = 0;
       unbroken = 0
    :: else
    fi;
    /* Only two voters of three servers ask, so for five it would merely multiply the states. */
    unbroken = (SERVERS == 3 -> unbroken : 0);
    CLEAR
  }
}

inline restart() {
  strike();
  d_step { survey() };
  if
  :: best == 5 || COUNT(lost) > MINORITY || (silent != 0 && !CAN_SPARE) -> steps = STEPS + 1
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
    leader.index = 1; leader.voters = BIT(MINORITY + 1) - 1; leader.earlier = leader.voters;
    twins = twins & ~BIT(MINORITY + 1);
    EACH { if :: each <= MINORITY -> copy(leader, disk[each]) :: else fi }
    each = 0
  }
#endif
end:
  do
  :: d_step { steps < STEPS && copied_promise == 0 -> copy(disk[0], copied); copied_promise = promised[0] }
  :: atomic { steps < STEPS && !ended && opened && !leader.written -> steps++; write(); finish() }
  :: atomic { steps < STEPS && !ended && COUNT(leader.voters) > FEWEST_VOTERS -> steps++; remove(); finish() }
  :: atomic { steps < STEPS && !ended && leader.voters != ALL -> steps++; join(); finish() }
  :: atomic { !ended && leader.pending -> settle(); append(leader.voters, leader.voters); finish() }
  :: atomic { steps <= STEPS -> steps++; restart(); finish() }
  od
}
