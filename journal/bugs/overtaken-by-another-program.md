# A valuation or a Python answer can return after another program's of a later version

**Found by** a model, by reading [the fix within one program](overtaken-results.md), and then shown on real processes. It is open.

**How it showed.** One program repeated a large call, while another on the same daemon read one price every 5 ms. The large call often returned after a later version had.
No call got an earlier version than one that had returned before it began, which is what the manual promises between programs.

**Cause.** The daemon orders answers as it lets them go. The program makes its result afterwards, and holds back only its own `Terminal`'s later answers meanwhile.

**What was tried.** Two prototypes ended each call by asking the daemon whether a later version had left. The first then made the result again. The second did so under the hold that attached transactions use.
Each figure is from one run of 6 s on three cores, with a timeout of 3 s.

| The large call | Variant | Answers | Overtaken | Failed | Median | The other program's longest read |
|---|---|---|---|---|---|---|
| 20,000 prices in Python | As it is | 219 | 94 | 0 | 20 ms | 7 ms |
| | Made again | 86 | 1 | 0 | 50 ms | 10 ms |
| | Made again under a hold | 144 | 0 | 0 | 35 ms | 29 ms |
| 150,000 prices in Python | As it is | 25 | 24 | 0 | 240 ms | 14 ms |
| | Made again | 1 | 0 | 1 | 2,980 ms | 16 ms |
| | Made again under a hold | 14 | 0 | 0 | 403 ms | 242 ms |
| A valuation of 20,000 lines | As it is | 37 | 37 | 0 | 136 ms | 17 ms |
| | Made again | 0 | 0 | 2 | | 18 ms |

**Why neither was kept.** Without a hold, a result that takes longer than a version never passes. The hold gave the order, but was built only for plain reads, and not for watches, valuations or asyncio.
By reading, it has three further costs.

- A hold lasts at most 1 s, so a result that takes longer would always fail beside another reader. A longer hold would let a paused program stop all others for that long.
- The daemon cannot see whether a watch in shared memory has been read, so each refresh counts as an answer. A large watch or valuation would overtake itself, and need a hold for every update.
- Any program with such a watch would then hold up all others for up to half of the time.

**What no fix can give.** A program may be paused just after its last check, and the daemon cannot tell that from one that has returned. Either it lets a later version go, or any program can stop all others.
Short of that pause, a result could be brought up to date by its changed records alone until that takes less than a version. That was not tried.

**Test.** `test_an_awaited_answer_is_no_older_than_another_programs` is the expected failure.
