# The test suite's time, and what it could not see

## The problem

`make test` took 37.5 minutes on 32 cores with an empty ccache. Its stages ran in turn, and most ended in a long tail: one shard
of sanitized unit tests took 434 s, one fuzzer 273 s, and the end-to-end tests mostly wait.

All the figures below are processor seconds on a shared machine, at a load average of 25 to 90. **The whole run has not been
timed since these changes.**

| Work | Processor seconds | How we know |
|---|---|---|
| The build with GCC | 3,900 | 16 random files of 673 |
| The sanitized build | 4,000 to 4,600 | The same |
| The fuzzers' build, which is new | 1,200 | Whole |
| clang-tidy | 6,500 | The same 16 files |
| Unit tests | 1,300 | The sum of their wall times |
| Sanitized unit tests | About 3,500 | Half of an incomplete earlier run, with a guess for the rest |
| Fuzzers | 860 | The sum of their wall times |
| End-to-end tests | 2,550, and about as much again sanitized | Whole, plain |

With the seeds and the packages that is about 28,000 s, or 14.5 minutes of 32 cores that are never idle. So overlapping the
stages comes first, and 15 minutes has no margin.

## What we tried

| Change | Effect | Verdict |
|---|---|---|
| Sanitize at `-O2`, not `-O1` | One long test went from 74 s to 63 | Kept |
| Give the fuzzers' counters a build of their own | The same test went on to 35 s. Plain, it takes 10. | Kept. It costs the 1,200 s above. |
| Run the stages side by side, with compilers and simulations at niceness 10 and clang-tidy at 19 | Removes the tails | Kept, from 16 cores. On fewer, a test that keeps real time would have too little. |
| Start the shards, the fuzzers and the longest end-to-end files first | CI has no times from an earlier run | Kept |
| A precompiled header of the standard library and fmt | Between 40% quicker and 40% slower by file, and under 15% in all | Dropped. It would also hide missing includes. |
| `-fdelayed-template-parsing` for clang-tidy | No clear gain on three files | Dropped |
| Dropping clang-tidy's slowest check | None takes over 9% | Not done |
| Unity builds | Not tried. Every name in an unnamed namespace would have to be unique. | The largest gain left |

We had guessed that the fuzzers' cost was their callback at each comparison. A profile gave that about 2%, and only building
without them showed the rest.

## ThreadSanitizer

Its first run gave 9,000 reports. We found no real race among them, and each kind had a cause that could be removed:

| Reports | Cause | Cure |
|---|---|---|
| All of the terminal | Clang 16 does not intercept `pthread_mutex_clocklock`, with which `std::timed_mutex` waits. | That build defines it by a call that is intercepted. |
| gRPC's buffers | Debian's gRPC is not instrumented. | Calls from it, and from the libraries under it, are passed over. |
| Our handlers, when a gRPC server ends | gRPC's locks are Abseil's, and so invisible. | That build wraps them. A suppression would have hidden our own code. |
| The store's copy-on-write | It is ordered by a fence, which ThreadSanitizer does not follow. | That build also drops a copy of the pointer, which gives the same order. |

It also found that one of our tests could deadlock, by stalling the receiver while that held the terminal's core.

gRPC's locks now order all its callers, so a race between two threads that both make calls shows only if no call falls between
the two accesses.

## Planted bugs

Run whole, 12 of about 180 survived, though `make lint` said that every one still fitted. No defence was missing. The tests
had stopped reaching them:

| Bugs | Why they survived | Now |
|---|---|---|
| Four in tracked records | A read whose pages are cached no longer tracks anything, and the tests' "watches" were such reads. | They are watches. |
| A window that is off by one, written or read | The story depends on when a window airs. | The rule is tried at 500 versions in a row. |
| A replay, the lease, a void beacon, a lower lineage's cache, a very late page | Another defence now acts first, such as repair or the send queue's own lease. | Each has a test in which it acts alone. |
| Two in snapshots | The stories no longer came to that state. | New stories |

So run them whole before a release. A bug takes 4 s at the median, and the slowest wait out an end-to-end deadline of 120 s. With a
tree for each core, where a tree had three and used one, the run took about 11 minutes on five to nine trees of a crowded machine.
