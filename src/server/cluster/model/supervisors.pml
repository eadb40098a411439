/* The supervisors' protocol, for spin. tests/end_to_end/test_supervisor_model.py runs it.
 *
 * Any supervisor may crash between any two steps, any number of times, and one disk may come back empty or
 * as it was at any earlier moment. Requests to add or promote a learner may land after their sender died.
 * Raft itself is assumed: a quorum of running voters agrees on the best log among them.
 *
 * Checked: no open generation ever lacks an acknowledged write, and once the faults end the protocol never
 * comes to rest with a server that does not vote.
 *
 * With REMOVALS, the leader may take any one of three servers off the voters, and the two that remain may seed
 * without hearing it. voters.pml shows which clauses that rule needs, and this model that its messages may race.
 *
 * With DOUBLE_LOSS, the last fault may empty two disks of three. The feed may then wait, but must lose no write.
 *
 * Each of these macros takes away one part of the rule, and makes the check fail:
 *   TRUST_DISK      a member restarts in its old folder, as bare etcd does
 *   TRUST_REPORTS   a supervisor promises even if it has run a member since its report
 *   FORGET_PROMISE  promises are not kept on disk
 *   OPEN_ALONE      a seeder serves before a majority has joined
 *   DISCARD_EARLY   the old log is deleted before the new member is whole
 *   FORGET_FOUNDING servers that never voted count as having lost their logs
 *   TRUST_PERMIT    with DOUBLE_LOSS, an unspent permit begins a log beside any number of empty disks
 *   SPARE_A_VOTER   with REMOVALS, a seed does without the third server although it still votes
 */

#ifndef SERVERS
#define SERVERS 3
#endif
#ifndef GENERATIONS
#define GENERATIONS 2
#endif
#ifndef WRITES
#define WRITES 1
#endif

#define ALL ((1 << SERVERS) - 1)
#define BIT(server) (1 << (server))
#define HAS(set, server) (((set) >> (server)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

/* Generations are numbered from PERMIT + 1. */
#define NO_LOG 0
#define PERMIT 1
#define LAST (PERMIT + GENERATIONS)

mtype = { stopped, collecting, promising, seeding, removing, adding, learning, promoting, voting };

/* A log is a set of writes, one bit each. Later writes have higher bits, so it ranks as raft's does.
 * `removed` is the server that it shows to have been taken off, until that one is promoted again. */
typedef Disk { byte generation = PERMIT; byte log; byte promised = PERMIT; bit founding; byte removed }
#define RANK(server) (disk[server].generation * 16 + disk[server].log)

Disk disk[SERVERS];
mtype phase[SERVERS] = stopped;
byte target[SERVERS];    /* The generation that it wants to seed or join, or votes in. */
byte heard[SERVERS];     /* The supervisors whose reports a would-be seeder has. */
byte next[SERVERS];      /* The next one that it asks for a promise. */
byte unchanged[SERVERS]; /* The supervisors that are still in the stop which they reported to it. */
byte spared[SERVERS];    /* The one that it does without. */
byte broken;             /* The server whose disk has been spoiled, until it votes again. */

/* etcd's state, for each generation. */
byte voters[LAST + 1];
byte learners[LAST + 1];
byte running[LAST + 1]; /* Voters whose member runs. */
byte seed[LAST + 1];
byte opened;            /* The generations that a majority has joined. */

byte written;
byte acknowledged;
bit calm;

/* Scratch, and zero between steps. */
byte each, best, found, chosen;
#define CLEAR each = 0; best = 0; found = 0; chosen = 0

#define IS_STOPPED(server) \
  (phase[server] == stopped || phase[server] == collecting || phase[server] == promising)
#define IS_QUORUM(set, g) (((set) & ~running[g]) == 0 && 2 * COUNT(set) > COUNT(voters[g]))
#define IS_LIVE(g) IS_QUORUM(running[g], g)
#if GENERATIONS > 4
#error "ANY_LIVE covers four generations"
#endif
#define LIVE_AT(g) (g <= LAST && IS_LIVE(g % (LAST + 1)))
#define ANY_LIVE (LIVE_AT(2) || LIVE_AT(3) || LIVE_AT(4) || LIVE_AT(5))
#define FOR_ALL(test) (test(0) && test(1 % SERVERS) && test(2 % SERVERS) && test(3 % SERVERS) && test(4 % SERVERS))

#ifdef FORGET_FOUNDING
#define HAS_LOST(server) (disk[server].generation <= PERMIT)
#else
#define HAS_LOST(server) (disk[server].generation <= PERMIT && !disk[server].founding)
#endif
#define LOST_AT(server) (server < SERVERS && HAS_LOST(server % SERVERS))
#define LOST (LOST_AT(0) + LOST_AT(1) + LOST_AT(2) + LOST_AT(3) + LOST_AT(4))
#define EMPTY_AT(server) (LOST_AT(server) && disk[server % SERVERS].generation == NO_LOG)
#ifdef TRUST_PERMIT
#define PERMIT_HOLDS true
#else
#define PERMIT_HOLDS (2 * (EMPTY_AT(0) + EMPTY_AT(1) + EMPTY_AT(2) + EMPTY_AT(3) + EMPTY_AT(4)) <= SERVERS)
#endif
#define ENOUGH_LOGS (disk[self].generation == PERMIT -> PERMIT_HOLDS : LOST <= 1)
#define YIELDS(server) \
  (IS_STOPPED(server) && (RANK(server) < RANK(self) || (RANK(server) == RANK(self) && server >= self)))
#define UNSPENT(server) (disk[server].promised < LAST)
#define VOTES(server) (phase[server] == voting)

inline leave_stop(server) {
  for (each : 0 .. SERVERS - 1) { unchanged[each] = unchanged[each] & ~BIT(server) }
  each = 0
}

inline stop(server) {
  leave_stop(server);
  running[target[server]] = running[target[server]] & ~BIT(server);
  phase[server] = stopped;
  target[server] = 0;
  heard[server] = 0;
  next[server] = 0;
  spared[server] = 0;
  unchanged[server] = 0
}

/* Leaves the best log of these voters in `best`, and on all of them. */
inline agree(set) {
  best = 0;
  for (each : 0 .. SERVERS - 1) {
    if :: HAS(set, each) && disk[each].log > best -> best = disk[each].log :: else fi
  }
  for (each : 0 .. SERVERS - 1) {
    if :: HAS(set, each) -> disk[each].log = best :: else fi
  }
}

/* Two voters are both in every quorum, so both disks hold each change of voters. */
inline note_removed(g, servers) {
  for (each : 0 .. SERVERS - 1) {
    if :: HAS(running[g], each) -> disk[each].removed = servers :: else fi
  }
  each = 0
}

inline start_voting(server) {
  broken = broken & ~BIT(server);
  phase[server] = voting;
  voters[target[server]] = voters[target[server]] | BIT(server);
  running[target[server]] = running[target[server]] | BIT(server);
  note_removed(target[server], 0);
#ifdef OPEN_ALONE
  opened = opened | BIT(target[server])
#else
  if :: 2 * COUNT(voters[target[server]]) > SERVERS -> opened = opened | BIT(target[server]) :: else fi
#endif
}

inline hear(other) {
  if
  :: YIELDS(other) && UNSPENT(other) ->
     heard[self] = heard[self] | BIT(other);
     unchanged[self] = unchanged[self] | BIT(other);
     if :: disk[other].promised > target[self] -> target[self] = disk[other].promised :: else fi
  :: else -> stop(self)
  fi
}

#define HEAR(other) \
  :: d_step { other < SERVERS && phase[self] == collecting && !HAS(heard[self], other) -> hear(other % SERVERS) }

#ifdef SPARE_A_VOTER
#define SHOWS_REMOVED(server, third) true
#else
#define SHOWS_REMOVED(server, third) (disk[server].removed == BIT(third))
#endif
/* A voter's log that lacks the removal is older than the seeder's only if its disk has been spoiled. */
#define AGREES(server, third) (server == third || SHOWS_REMOVED(server, third) || HAS(broken, server))
#define SPARE(third) \
  :: d_step { phase[self] == collecting && heard[self] == ALL - BIT(third) && disk[self].generation > PERMIT && \
              target[self] == disk[self].generation && SHOWS_REMOVED(self, third) && \
              AGREES(0, third) && AGREES(1, third) && AGREES(2, third) -> \
       spared[self] = BIT(third); heard[self] = ALL }

#define REMOVE(g, server) \
  :: d_step { LIVE_AT(g) && voters[g % (LAST + 1)] == ALL && IS_QUORUM(ALL - BIT(server), g % (LAST + 1)) -> \
       if :: target[server] == g && phase[server] == voting -> stop(server) :: else fi; \
       voters[g % (LAST + 1)] = ALL - BIT(server); found = g; agree(voters[found]); note_removed(found, BIT(server)); CLEAR }

#define JOIN(g) \
  :: d_step { phase[self] == stopped && LIVE_AT(g) -> leave_stop(self); target[self] = g; phase[self] = removing }

active [SERVERS] proctype supervisor() {
  byte self = _pid;
end:
  do
  /* With a quorum: remove, add as a learner, catch up, be promoted. */
  JOIN(2) JOIN(3) JOIN(4) JOIN(5)
  :: d_step { phase[self] == removing && IS_LIVE(target[self]) ->
       voters[target[self]] = voters[target[self]] & ~BIT(self);
       learners[target[self]] = learners[target[self]] & ~BIT(self);
#ifdef DISCARD_EARLY
       disk[self].generation = NO_LOG; disk[self].log = 0;
#endif
       phase[self] = adding }
  :: d_step { phase[self] == adding && IS_LIVE(target[self]) && learners[target[self]] == 0 ->
       learners[target[self]] = BIT(self); phase[self] = learning }
  :: d_step { phase[self] == learning && IS_LIVE(target[self]) && disk[self].generation < target[self] ->
       disk[self].removed = 0; disk[self].generation = target[self]; disk[self].log = seed[target[self]] }
  :: d_step { phase[self] == learning && IS_LIVE(target[self]) && disk[self].generation >= target[self] ->
       agree(running[target[self]]);
       disk[self].generation = target[self]; disk[self].log = best; disk[self].founding = 0;
       phase[self] = promoting; CLEAR }
  :: d_step { phase[self] == promoting && IS_LIVE(target[self]) ->
       learners[target[self]] = 0; start_voting(self) }

  /* A member whose writes fail is stopped. Stopping for any other reason is a crash. */
  :: d_step { !IS_STOPPED(self) && phase[self] != seeding && !IS_LIVE(target[self]) -> stop(self) }

  /* Without a quorum: hear every supervisor, in any order, then get every promise, one at a time. */
  :: d_step { phase[self] == stopped && disk[self].generation != NO_LOG && FOR_ALL(UNSPENT) &&
              (!calm || (FOR_ALL(YIELDS) && ENOUGH_LOGS)) ->
       phase[self] = collecting; target[self] = disk[self].generation; hear(self) }
  HEAR(0) HEAR(1) HEAR(2) HEAR(3) HEAR(4)
#ifdef REMOVALS
  SPARE(0) SPARE(1) SPARE(2)
#endif
  :: d_step { phase[self] == collecting && heard[self] == ALL ->
       if
       :: target[self] < LAST && ENOUGH_LOGS ->
          target[self]++; heard[self] = 0; phase[self] = promising
       :: else -> stop(self)
       fi }
  :: d_step { phase[self] == promising && next[self] < SERVERS ->
       if
       :: HAS(spared[self], next[self]) -> next[self]++
       :: else -> if
#ifdef TRUST_REPORTS
       :: disk[next[self]].promised < target[self] ->
#else
       :: HAS(unchanged[self], next[self]) && disk[next[self]].promised < target[self] ->
#endif
          disk[next[self]].promised = target[self];
          disk[next[self]].founding = disk[next[self]].founding || disk[self].generation == PERMIT;
          next[self]++
       :: else -> stop(self)
       fi fi }
  :: d_step { phase[self] == promising && next[self] == SERVERS ->
       if
       :: disk[self].promised == target[self] ->
#ifndef TRUST_DISK
          assert(!ANY_LIVE);
#endif
          leave_stop(self); unchanged[self] = 0; next[self] = 0; spared[self] = 0; phase[self] = seeding
       :: else -> stop(self)
       fi }
  :: d_step { phase[self] == seeding && disk[self].generation != target[self] ->
       assert(voters[target[self]] == 0);
       disk[self].removed = 0; disk[self].generation = target[self]; seed[target[self]] = disk[self].log;
       voters[target[self]] = BIT(self) }
  :: d_step { phase[self] == seeding && disk[self].generation == target[self] ->
       disk[self].founding = 0; start_voting(self) }

#ifdef TRUST_DISK
  :: d_step { phase[self] == stopped && HAS(voters[disk[self].generation], self) ->
       leave_stop(self); target[self] = disk[self].generation; start_voting(self) }
#endif
  od
}

/* Any quorum of an open generation is read, or takes a write. The write may reach one disk and go no further. */
active proctype broadcaster() {
end:
  do
  :: atomic { !calm && ANY_LIVE ->
       select (found : 2 .. LAST);
       select (chosen : 1 .. ALL);
       if
       :: HAS(opened, found) && IS_QUORUM(chosen, found) ->
          agree(chosen);
          assert((acknowledged & ~best) == 0);
          if
          :: written < WRITES ->
             for (each : 0 .. SERVERS - 1) {
               if :: HAS(chosen, each) -> disk[each].log = best | BIT(written) :: else fi
             }
             acknowledged = acknowledged | BIT(written);
             written++
          :: written < WRITES - 1 ->
             select (each : 0 .. SERVERS - 1);
             if :: HAS(chosen, each) -> disk[each].log = best | BIT(written); written++ :: else fi
          :: skip
          fi
       :: else
       fi;
       CLEAR }
  od
}

inline copy(from, to) {
  to.generation = from.generation; to.log = from.log; to.promised = from.promised; to.founding = from.founding;
  to.removed = from.removed
}

#define CRASH(server) \
  :: d_step { server < SERVERS && phase[server % SERVERS] != stopped -> crash(server % SERVERS) }

inline crash(server) {
#ifdef FORGET_PROMISE
  disk[server].promised = PERMIT;
#endif
  stop(server)
}

#define DEAD_LEARNER(g, server) \
  (HAS(learners[g], server) && phase[server] != learning && phase[server] != promoting)

active proctype faults() {
  Disk backup;
  byte victim;
  bit spoiled;
  select (victim : 0 .. SERVERS - 1);
  do
  CRASH(0) CRASH(1) CRASH(2) CRASH(3) CRASH(4)
#ifdef REMOVALS
  REMOVE(2, 0) REMOVE(2, 1) REMOVE(2, 2)
#endif
  :: d_step { !spoiled -> copy(disk[victim], backup) }
  :: d_step { !spoiled -> backup.generation = NO_LOG; backup.log = 0; backup.promised = 0; backup.founding = 0; backup.removed = 0 }
  :: d_step { !spoiled && SERVERS > 1 ->
       stop(victim); copy(backup, disk[victim]); spoiled = 1; backup.removed = 0;
#ifdef REMOVALS
       broken = BIT(victim);
#endif
       backup.generation = 0; backup.log = 0; backup.promised = 0; backup.founding = 0; victim = 0 }
  :: atomic { ANY_LIVE ->
       select (found : 2 .. LAST);
       select (chosen : 0 .. SERVERS - 1);
       if
       :: IS_LIVE(found) && learners[found] == 0 && !HAS(voters[found], chosen) && IS_STOPPED(chosen) ->
          learners[found] = BIT(chosen)
       :: IS_LIVE(found) && DEAD_LEARNER(found, chosen) && IS_STOPPED(chosen) ->
          learners[found] = 0; voters[found] = voters[found] | BIT(chosen); note_removed(found, 0)
       :: else
       fi;
       CLEAR }
#ifdef DOUBLE_LOSS
  :: d_step { !spoiled && disk[2].generation == PERMIT && acknowledged != 0 ->
       stop(0); stop(1); backup.generation = NO_LOG; backup.log = 0; backup.promised = 0; backup.founding = 0;
       copy(backup, disk[0]); copy(backup, disk[1]) };
end: false
#endif
  :: calm = 1; break
  od;
  timeout;
  assert(FOR_ALL(VOTES) || !FOR_ALL(UNSPENT))
}
