/* Which disks a seed may do without. tests/end_to_end/test_supervisor_model.py runs it.
 *
 * supervisors.pml checks the messages of a seed and a join, which are single steps here. This model adds
 * quorums that shrink, silent servers, and for five servers two lost disks. Any voter may be removed, whether
 * or not its member still runs. Each entry reaches any set of disks, and if that is no quorum the generation
 * ends. At each seed any minority may be silent, and either disks are empty or excused, or one is as it was at
 * an earlier moment. A server that has suffered none of that may have run without a break.
 * With TWO_GONE, one of three servers may be empty while another is empty or excused.
 * With EMPTY_AND_OLD, no operator acts, and the last fault may empty disks beside the old one. Three servers then
 * need keep the write only if the best log has fewer than three voters, and nothing later was promised. The rest
 * looks like a power cut that spoils one disk.
 *
 * With MEMORY, any server that has voted may still remember that, and the disk of one may then be a copy that has all
 * which it remembers. That copy counts as the one old disk until its server votes again. A write then airs, and is
 * checked as an acknowledged one is, once a quorum of the voters remember it. With EMPTY_AND_OLD, a copy that has less than
 * its server remembers counts as a lost log.
 *
 * A story has STEPS entries or seeds, and a last seed. It begins with all SERVERS voting, or with REPLACED a
 * bare majority. With CHANGES, so many servers are added or removed on the way, and with SHRINKING only
 * removed. A server hears of a new list
 * only when it must, so each seed, join and opening may go by any list that is not known there
 * to be out of date.
 *
 * Checked: a seed holds the acknowledged write, takes a new number and leaves no quorum running, and it is
 * never refused while all five vote and two are excused. Releases up to 0.5.0 acknowledged any
 * commit. A write is now `saved` once a majority of the list hold it, and then no tolerated loss takes every copy.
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
 *   ALONE_RESTARTED  with TWO_GONE, one of two voters does without both other logs although it has restarted
 *   ALONE_PROMISED   or although it has promised a later generation
 *   SAVE_ON_COMMIT   a quorum of the voters is enough to save a write
 *   TRUST_THREE      with EMPTY_AND_OLD, three of five go on unasked though two of them are no quorum
 *   TRUST_LAST_VOTER with EMPTY_AND_OLD, the only voter that is left of three servers goes on though it has restarted
 *   REMOVE_TO_ONE    the leader may remove every other voter
 * These change the rule by which a seed does without one silent voter:
 *   VOTER_OF_THREE   three voters are enough
 *   VOTER_OF_NEW_FOUR  the fourth may just have been promoted
 *   VOTER_OF_FOUR_SERVERS  the list may have only four servers
 *   VOTER_TWO_SILENT two may be silent
 *   VOTER_AND_LOSS   logs may be missing too
 *   VOTER_PROMISED   a later generation may have been promised
 * These change the rule by which a majority that remembers does without the rest:
 *   MEMORY_BLIND     a disk need not hold what its server remembers
 *   MEMORY_UNTOLD    a write airs as soon as it has committed
 *   MEMORY_STALE     a memory proves a disk although its server has run without it since
 *   MEMORY_UNHEEDED  with EMPTY_AND_OLD, a copy that has less than its server remembers is merely not proved
 *   MEMORY_OF_ANY    they need not be voters, nor include all voters
 *   MEMORY_UNWARNED  a voter is removed without a warning
 *   MEMORY_HALF_WARNED half of the voters are enough to warn, as they are for a server that the list has dropped
 *   MEMORY_KEEPS_SEAT  a server that has its own member removed still counts as a voter
 *   MEMORY_ANY_SEEDER  they may have promised a later generation to one of the rest
 *   MEMORY_UNSPONSORED a seeder does not note whom it promotes
 * These change the rules for lists:
 *   LIST_UNSTORED    a change does not wait until a majority have stored the last one
 *   LIST_UNPROMISED  a server may promise or join under a list that it has not stored
 *   LIST_IGNORED     a seed counts a server that has a later list
 *   LIST_HALF_LOST   it does without two logs of four
 *   LIST_ANY_SEEDER  a server may seed although the log has removed it
 *   LIST_FORGETS     a seed leaves out the voters that its list lacks
 *   LIST_TRUSTS      it does without such voters, though they and one old disk were a quorum
 */

#ifndef SERVERS
#define SERVERS 5
#endif
#ifndef STEPS
#define STEPS 3
#endif

#ifndef CHANGES
#define CHANGES 0
#endif

#if CHANGES == 0
#define MACHINES SERVERS
#elif SERVERS + CHANGES == 4
#define MACHINES 4
#else
#define MACHINES 5
#endif
#if SERVERS == 3
#define ALL 7
#elif SERVERS == 4
#define ALL 15
#else
#define ALL 31
#endif
#if CHANGES == 0
#define LIST ALL
#else
#define LIST names[revision]
#endif
#define MINORITY (COUNT(LIST) / 2)          /* The most that are no majority. */
#define DISPENSABLE ((COUNT(LIST) - 1) / 2) /* The most that leave one. */
#define BIT(server) (1 << (server))
#define HAS(set, server) (((set) >> (server)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define IS_QUORUM(set, all) (2 * COUNT((set) & (all)) > COUNT(all))
#define EACH for (each : 0 .. MACHINES - 1)

/* An empty disk is generation 0. `earlier` are the voters before the last change, if the log cannot show that
 * it has taken effect. That change is `pending` if the log cannot show that it is committed. */
typedef Log { byte generation = 1; byte index; byte voters = ALL; byte earlier = ALL; bit written; bit pending }
#define RANK(log) (log.generation * 32 + log.index)

Log leader, disk[5], copied;
byte promised[5] = 1;
byte copied_promise;  /* Zero until server 0's disk is copied. */
bit opened = 1, ended, acknowledged, saved, rolled_back;
byte missed;          /* Servers that were emptied, and that have not joined since. */
byte steps;
byte unbroken = ALL;  /* Servers that may have run ever since they voted in their log's generation. */
byte twins = ALL - 3; /* Servers that have been treated exactly as the one before them. */
byte names[CHANGES + 1] = ALL; /* By revision. */
byte latest, kept[5], copied_revision;

#ifdef MEMORY
typedef Trust { byte given[5] } /* The last generation that it promised to each server, or in which it promoted that one. */
Trust trust[5];
byte remembers = ALL, seated = ALL;
byte warned[5];       /* Those that were told of that server's removal. */
byte least = 32;      /* The rank that server 0 remembers of its disk. */
bit recent;           /* The old disk is a copy that has reached it. */
byte proved, other, disproved;
#define SCRATCH proved = 0; other = 0; disproved = 0;
#else
#define SCRATCH
#endif

/* Scratch, and zero between steps. */
byte each, one, reached, silent, absent, lost, best, last, revision;
#define CLEAR SCRATCH revision = 0; each = 0; one = 0; reached = 0; silent = 0; absent = 0; lost = 0; best = 0; last = 0

inline copy(from, to) {
  to.generation = from.generation; to.index = from.index; to.voters = from.voters; to.earlier = from.earlier;
  to.written = from.written; to.pending = from.pending
}

inline erase(log) { log.generation = 0; log.index = 0; log.voters = 0; log.earlier = 0; log.written = 0; log.pending = 0 }

#define OFFER(server, set, among, most) \
  if \
  :: server < MACHINES && HAS(among, server) && COUNT(set) < most && (!HAS(twins, server) || HAS(set << 1, server)) -> \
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
  acknowledged = !ended;
#ifdef SAVE_ON_COMMIT
  saved = acknowledged
#else
  saved = acknowledged && CHANGES == 0 && COUNT(reached) > MINORITY
#endif
#ifdef MEMORY
  /* The others may be enough to remember it. */
#ifndef MEMORY_UNTOLD
  if :: HAS(reached, 0) && (CHANGES > 0 || !IS_QUORUM(reached & ~1, last)) -> least = RANK(leader) :: else fi
#endif
#endif
}

#ifdef MEMORY
/* It may have rebooted before. */
inline take_seat(server) {
  remembers = remembers | BIT(server); seated = seated | BIT(server); warned[server] = 0;
  for (other : 0 .. MACHINES - 1) { warned[other] = warned[other] & ~BIT(server); trust[server].given[other] = 0 }
  if
  :: server == 0 -> least = RANK(leader); rolled_back = rolled_back && !recent; recent = 0
  :: else
  fi
}

inline forget(set) {
  skip;
  d_step {
    remembers = remembers & ~(set);
    EACH { if :: HAS(set, each) -> for (other : 0 .. MACHINES - 1) { trust[each].given[other] = 0 } :: else fi }
    skip
  }
}
#else
#define forget(set) skip
#endif

#ifdef MEMORY_HALF_WARNED
#define TO_WARN ((COUNT(last) + 1) / 2)
#else
#define TO_WARN ((COUNT(last) + 1 + ((one & names[latest]) != 0)) / 2)
#endif

/* Its own supervisor asks, or the operator, or the leader that finds it silent. */
inline remove() {
  choose_one(leader.voters);
  last = leader.voters;
#ifdef MEMORY
  if
#ifdef MEMORY_KEEPS_SEAT
  :: skip
#else
  :: seated = seated & ~one
#endif
#ifdef MEMORY_UNWARNED
  :: skip
#else
  :: choose(other, last & ~one, TO_WARN);
     if :: COUNT(other) < TO_WARN -> steps = STEPS + 1 :: else fi;
     d_step { EACH { if :: HAS(one, each) -> warned[each] = other :: else fi }; skip }
#endif
  fi;
#endif
  leader.voters = last & ~one; leader.earlier = last; leader.pending = 1;
  append(last, last)
}

#ifdef LIST_UNPROMISED
#define KEEP(server) skip
#else
#define KEEP(server) kept[server] = revision
#endif

inline choose_list() { do :: revision < latest -> revision++ :: break od }
#define KNOWS_BETTER(server) ((kept[server] > revision) << server)
#define KNOW_BETTER (KNOWS_BETTER(0) | KNOWS_BETTER(1) | KNOWS_BETTER(2) | KNOWS_BETTER(3) | KNOWS_BETTER(4))

/* `reached` are the steady servers. */
inline change() {
#ifdef SHRINKING
  choose_one(names[latest]);
#else
  choose_one(BIT(MACHINES) - 1);
#endif
  last = names[latest] ^ one; best = COUNT(last | one) / 2 + 1;
  if
  :: latest == 0 -> reached = leader.voters & names[0] & last
  :: else -> choose(reached, leader.voters & names[latest] & last, best)
  fi;
  d_step {
    if :: COUNT(last) < 3 || COUNT(reached) < best -> steps = STEPS + 1 :: else fi;
#ifndef LIST_UNSTORED
    EACH { if :: HAS(reached, each) -> kept[each] = latest :: else fi }
#endif
    latest++; names[latest] = last
  }
}

inline join() {
  choose_list();
  last = (leader.voters & ~KNOW_BETTER -> LIST & ~KNOW_BETTER & ~leader.voters : 0);
  choose_one(last);
  EACH { if :: HAS(one, each) -> copy(leader, disk[each]); KEEP(each) :: else fi }
#if defined(MEMORY) && !defined(MEMORY_UNSPONSORED)
  skip;
  d_step {
    EACH {
      for (other : 0 .. MACHINES - 1) {
        if :: leader.voters == BIT(each) && one == BIT(other) -> trust[each].given[other] = leader.generation :: else fi
      }
    }
    skip
  };
#endif
  leader.earlier = leader.voters; leader.voters = leader.voters | one; leader.pending = 1;
  append(leader.voters, leader.earlier);
#ifdef MEMORY
  d_step {
    seated = seated & ~one;
    EACH { if :: HAS(one & reached, each) && !ended -> take_seat(each) :: else fi }
    skip
  };
#endif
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
#define TWO_HELD_MORE \
  (IS_QUORUM(lost | UNLISTED, disk[best].voters | UNLISTED) || IS_QUORUM(lost | UNLISTED, EARLIER | UNLISTED))
#endif
#ifdef TRUST_THREE
#define RESTS_ON_ONE_DISK false
#else
#define RESTS_ON(server) (HAS(LIST & ~lost & ~silent & ~unbroken, server) && \
  !(IS_QUORUM(~lost & ~BIT(server), disk[best].voters) && IS_QUORUM(~lost & ~BIT(server), disk[best].earlier)))
#define RESTS_ON_ONE_DISK (RESTS_ON(0) || RESTS_ON(1) || RESTS_ON(2) || RESTS_ON(3) || RESTS_ON(4))
#endif
#if CHANGES == 0 || defined(LIST_FORGETS)
#define UNLISTED 0
#else
#define UNLISTED ((disk[best].voters | disk[best].earlier) & ~LIST)
#endif
#ifdef LIST_TRUSTS
#define UNLISTED_HELD_MORE false
#else
#define UNLISTED_HELD_MORE (UNLISTED != 0 && \
  (COUNT(UNLISTED) + 2 > COUNT(disk[best].voters & LIST) || COUNT(UNLISTED) + 2 > COUNT(disk[best].earlier & LIST)))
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
#define ONE_IS_CURRENT (COUNT(LIST) > 3 || COUNT(disk[best].voters) > 2 || \
  IS_CURRENT(0) || IS_CURRENT(1) || IS_CURRENT(2) || IS_CURRENT(3) || IS_CURRENT(4))
#endif
#define ALL_VOTERS_ANSWER \
  (SETTLED && ENOUGH_VOTERS && ONE_IS_CURRENT && (disk[best].voters & silent) == 0 && NONE_LATER && COUNT(lost) <= 1)

#if defined(VOTER_OF_THREE)
#define FOUR_VOTE (COUNT(disk[best].voters) >= 3 && COUNT(disk[best].earlier) >= 3)
#elif defined(VOTER_OF_NEW_FOUR)
#define FOUR_VOTE (COUNT(disk[best].voters) >= 4)
#elif defined(VOTER_OF_FOUR_SERVERS)
#define FOUR_VOTE (COUNT(disk[best].voters) >= 4 && COUNT(disk[best].earlier) >= 4)
#else
#define FOUR_VOTE (COUNT(LIST) == 5 && COUNT(disk[best].voters) >= 4 && COUNT(disk[best].earlier) >= 4)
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
#ifdef TRUST_LAST_VOTER
#define RESTS_ON_LAST_VOTER false
#else
#define EMPTY_SINCE(server) (HAS(lost & ~disk[best].voters, server) && promised[server] == disk[best].generation)
#define RESTS_ON_LAST_VOTER (COUNT(disk[best].voters & ~lost) < 2 && !ONE_IS_CURRENT && \
  !EMPTY_SINCE(0) && !EMPTY_SINCE(1) && !EMPTY_SINCE(2))
#endif
#ifdef SPARE_FOR_SURVIVOR
#define HAS_RUN_ON(server) (HAS(unbroken & ~silent, server) && disk[server].generation == disk[best].generation)
#define TWO_HAVE_RUN_ON \
  (HAS_RUN_ON(0) + HAS_RUN_ON(1) + HAS_RUN_ON(2) == 2 && NONE_LATER && \
   !IS_QUORUM(silent, disk[best].voters) && !IS_QUORUM(silent, disk[best].earlier))
#else
#define TWO_HAVE_RUN_ON false
#endif
#ifdef MEMORY
#define OUTSIDER(a, b, from) (!HAS(proved, b) && trust[a].given[b] >= from)
#define TRUSTS(a, from) (HAS(proved, a) && \
  (OUTSIDER(a, 0, from) || OUTSIDER(a, 1, from) || OUTSIDER(a, 2, from) || OUTSIDER(a, 3, from) || OUTSIDER(a, 4, from)))
#define TRUSTED_SINCE(from) (TRUSTS(0, from) || TRUSTS(1, from) || TRUSTS(2, from) || TRUSTS(3, from) || TRUSTS(4, from))
#define STAYS(server) ((disk[server].generation == disk[best].generation && (warned[server] & proved) == 0) << server)
#ifdef MEMORY_OF_ANY
#define STILL_VOTE true
#else
#define STILL_VOTE (COUNT(proved & seated & disk[best].voters & (STAYS(0) | STAYS(1) | STAYS(2) | STAYS(3) | STAYS(4))) > MINORITY)
#endif
#ifdef MEMORY_ANY_SEEDER
#define NO_OTHER_SEEDER true
#else
#define NO_OTHER_SEEDER (!TRUSTED_SINCE(disk[best].generation + 1))
#endif
#define NO_OTHER_VOTER (((disk[best].voters | disk[best].earlier) & ~proved) == 0 && !TRUSTED_SINCE(disk[best].generation))
#define DISPROVED disproved
#define MOST_ARE_PROVED (COUNT(proved) > MINORITY)
#define REMEMBERED (UNLISTED == 0 && MOST_ARE_PROVED && ((STILL_VOTE && NO_OTHER_SEEDER) || NO_OTHER_VOTER))
#else
#define MOST_ARE_PROVED false
#define DISPROVED false
#define REMEMBERED false
#endif
#define CAN_SPARE (UNLISTED == 0 && (ALL_VOTERS_ANSWER || ONE_VOTER_IS_SPARE || TWO_HAVE_RUN_ON || REMEMBERED))

#ifdef MEMORY_BLIND
#define IS_RECENT true
#else
#define IS_RECENT (RANK(copied) >= least)
#endif

#ifdef LIST_HALF_LOST
#define MOST_LOST MINORITY
#else
#define MOST_LOST DISPENSABLE
#endif

#if defined(ALONE_RESTARTED)
#define WAS_ASKED (last <= disk[best].generation)
#elif defined(ALONE_PROMISED)
#define WAS_ASKED HAS(unbroken, best)
#else
#define WAS_ASKED (HAS(unbroken, best) && last <= disk[best].generation)
#endif
#define HOLDS_EVERY_COMMIT (COUNT(LIST) == 3 && WAS_ASKED && !disk[best].pending && UNLISTED == 0 && \
  !IS_QUORUM(~BIT(best), disk[best].voters) && !IS_QUORUM(~BIT(best), disk[best].earlier))

#ifdef REMOVE_TO_ONE
#define FEWEST_VOTERS 1
#else
#define FEWEST_VOTERS 2
#endif

/* Leaves the excused in `absent`. */
inline strike() {
  choose_list();
  choose(silent, LIST, DISPENSABLE);
  if
#ifdef EMPTY_AND_OLD
  :: !rolled_back && copied_promise != 0 ->
     choose(lost, LIST & ~silent & ~1, MINORITY);
     d_step { EACH { if :: HAS(lost, each) -> erase(disk[each]); promised[each] = 0 :: else fi }; skip };
     copy(copied, disk[0]); promised[0] = copied_promise; unbroken = unbroken & ~lost & ~1;
#ifdef MEMORY
     if :: HAS(remembers, 0) && RANK(copied) < least -> disproved = 1 :: skip fi;
#endif
     forget(lost | !IS_RECENT);
     /* Nothing but a saved write need outlast that. */
     missed = ALL; acknowledged = saved; leader.generation = 0; ended = 1; steps = STEPS + 1
#else
  :: !rolled_back && silent == 0 -> choose(absent, LIST, DISPENSABLE); unbroken = unbroken & ~absent
#endif
  :: !rolled_back ->
#ifdef TWO_GONE
     choose(lost, LIST & ~silent, 2);
     if :: silent == 0 && COUNT(lost) == 1 -> choose(absent, LIST & ~lost, 1); unbroken = unbroken & ~absent :: else fi;
#else
     choose(lost, LIST & ~silent, MINORITY);
#endif
     missed = missed | lost; unbroken = unbroken & ~lost; forget(lost);
     d_step { EACH { if :: HAS(lost, each) -> erase(disk[each]); promised[each] = 0; kept[each] = 0 :: else fi }; skip }
  :: !rolled_back && copied_promise != 0 && missed == 0 ->
     copy(copied, disk[0]); promised[0] = copied_promise; kept[0] = copied_revision;
     rolled_back = 1; unbroken = unbroken & ~1; forget(1)
#ifdef MEMORY
  :: !rolled_back && copied_promise != 0 && missed == 0 && HAS(remembers, 0) && IS_RECENT && copied_revision == kept[0] ->
     copy(copied, disk[0]); promised[0] = copied_promise;
     rolled_back = 1; recent = 1; unbroken = unbroken & ~1
#endif
#ifdef MEMORY_STALE
  :: !rolled_back && copied_promise != 0 && missed == 0 && copied.generation < disk[0].generation ->
     copy(copied, disk[0]); promised[0] = copied_promise; forget(1); remembers = remembers | 1;
     rolled_back = 1; unbroken = unbroken & ~1
#endif
  :: rolled_back
  fi;
#ifdef MEMORY
  /* The others have rebooted, or might have. */
  choose(proved, remembers & LIST & ~silent & ~absent, 5)
#endif
}

inline survey() {
  lost = absent; best = 5;
  EACH {
    if
    :: HAS(silent | absent | ~LIST, each)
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
    :: each > best && !HAS(silent | absent | ~LIST | twins, each) && RANK(disk[each]) == RANK(disk[best]) -> best = each
    :: skip
    fi
  }
}

inline seed() {
  if :: disk[best].generation > last -> last = disk[best].generation :: else fi;
#ifdef MEMORY
  EACH {
    for (other : 0 .. MACHINES - 1) {
      if :: HAS(proved, each) && trust[each].given[other] > last -> last = trust[each].given[other] :: else fi
    }
  }
#endif
  assert(disk[best].written || !acknowledged);
  assert(last >= leader.generation);
  assert(ended || !IS_QUORUM(silent | ~LIST, leader.voters));
  EACH { if :: !HAS(silent | absent | ~LIST, each) -> promised[each] = last + 1; KEEP(each) :: else fi }
  leader.written = disk[best].written;
#ifndef LIST_ANY_SEEDER
  /* The best log has the latest list, as it has any write. Another server copies it if that lacks its holder. */
  EACH { if :: !HAS(names[latest], best) && HAS(LIST & ~silent & ~absent, each) -> best = each :: else fi }
#endif
  twins = twins & ~(BIT(best) | BIT(best + 1));
  leader.generation = last + 1; leader.index = 0; leader.voters = BIT(best); leader.earlier = BIT(best);
  leader.pending = 0;
  copy(leader, disk[best]);
#ifdef MEMORY
  EACH { if :: !HAS(silent | absent | ~LIST, each) -> trust[each].given[best] = last + 1 :: else fi }
  take_seat(best);
#endif
#ifndef TWO_GONE
  unbroken = unbroken & (silent | ~LIST);
#endif
  opened = 0; ended = 0; unbroken = unbroken | BIT(best)
}

/* Every story that is over becomes the same state. */
inline finish() {
  d_step {
    if
    :: steps > STEPS ->
       EACH { erase(disk[each]); promised[each] = 0; kept[each] = 0 }
       for (each : 0 .. CHANGES) { names[each] = ALL }
       erase(leader); erase(copied);
       copied_promise = 0; opened = 0; ended = 0; acknowledged = 0; saved = 0; rolled_back = 0; missed = 0; twins = 0;
#ifdef MEMORY
       EACH { warned[each] = 0; for (other : 0 .. MACHINES - 1) { trust[each].given[other] = 0 } }
       remembers = 0; seated = 0; least = 0; recent = 0;
#endif
       unbroken = 0; latest = 0; copied_revision = 0
    :: else
    fi;
    /* Only two voters of three servers ask, so for five it would merely multiply the states. */
    unbroken = (SERVERS - CHANGES <= 3 -> unbroken : 0);
    CLEAR
  }
}

inline restart() {
  strike();
  assert(!saved || COUNT(missed) > MINORITY ||
         disk[0].written || disk[1].written || disk[2].written || disk[3].written || disk[4].written);
  d_step { survey() };
#if defined(MEMORY) && !defined(MEMORY_UNHEEDED)
  lost = lost | disproved;
#endif
#ifndef LIST_IGNORED
  if :: KNOW_BETTER & LIST & ~silent & ~absent -> best = 5 :: else fi;
#endif
  if
  :: best == 5 || (COUNT(lost) > MOST_LOST && !HOLDS_EVERY_COMMIT) || (silent != 0 && !CAN_SPARE) ||
     UNLISTED_HELD_MORE -> steps = STEPS + 1
  :: else ->
     if
     :: COUNT(lost | UNLISTED) >= 2 && TWO_HELD_MORE -> assert(CHANGES > 0 || disk[best].voters != ALL); steps = STEPS + 1
#ifdef EMPTY_AND_OLD
     /* The other searches go on here, as an operator may. */
     :: SERVERS > 3 && lost != 0 && COUNT(lost | silent) >= 2 && RESTS_ON_ONE_DISK && !MOST_ARE_PROVED -> steps = STEPS + 1
     :: SERVERS == 3 && lost != 0 && RESTS_ON_LAST_VOTER && !MOST_ARE_PROVED -> steps = STEPS + 1
     /* No rule can tell, so the story is not judged. */
     :: SERVERS == 3 && lost != 0 && !DISPROVED && (disk[best].voters == ALL || last > disk[best].generation) -> steps = STEPS + 1
#endif
     :: else -> if :: steps <= STEPS -> choose_equal() :: else fi; skip; d_step { seed() }
     fi
  fi
}

active proctype cluster() {
  d_step { EACH { if :: each >= SERVERS -> erase(disk[each]); promised[each] = 0 :: else fi }; each = 0 }
#ifdef REPLACED
  d_step {
    leader.index = 1; leader.voters = BIT(MINORITY + 1) - 1; leader.earlier = leader.voters;
    twins = twins & ~BIT(MINORITY + 1);
    EACH { if :: each <= MINORITY -> copy(leader, disk[each]) :: else fi }
#ifdef MEMORY
    least = RANK(leader);
#endif
    each = 0
  }
#endif
end:
  do
  :: d_step { steps < STEPS && copied_promise == 0 -> copy(disk[0], copied); copied_promise = promised[0];
              copied_revision = kept[0] }
  :: atomic { steps <= STEPS && latest < CHANGES && !ended && opened -> change(); finish() }
  :: atomic { steps < STEPS && !ended && opened && !leader.written -> steps++; write(); finish() }
  :: atomic { steps < STEPS && !ended && COUNT(leader.voters) > FEWEST_VOTERS -> steps++; remove(); finish() }
  :: atomic { steps < STEPS && !ended && (CHANGES > 0 || leader.voters != ALL) -> steps++; join(); finish() }
  :: atomic { !ended && leader.pending -> settle(); append(leader.voters, leader.voters); finish() }
  :: atomic { steps <= STEPS -> steps++; restart(); finish() }
  od
}
