# The manual contradicted itself, and some of its steps failed (partly fixed)

**Found by** a model reviewer, who listed 25 contradictions in the manual of 0.5.0 and 21 places where it promised less than the brief, and by a model tester, who followed its steps.

**Cause.** A change of the program rewrote one page and not its neighbours, and tests run only some of the manual's commands.

**Fix.** Each item was read against the code of 0.6.0. The stronger reading stands wherever the program keeps it.

**Test.** None is new. Each mended command was run on three servers, but the way back to 0.5.0 only by its tester. Outcomes that say "program" rest on the tests of those fixes.

## Contradictions

| | Subject | Outcome |
|---|---|---|
| 1 | Encryption | The promises now except an encrypted feed. |
| 2 | The loss of a site | Program. A site goes on alone only once the other is shut down or confirmed off. |
| 3 | Order among attached programs | [Program](overtaken-results.md). What is left is a known issue. |
| 4 | Order of snapshots | `answer.h` now excepts an open snapshot, which cannot keep both its version and the order. |
| 5 | Rules of a pinned valuation | The page on operations now says that it keeps its version's rules. In a trial, a second valuation of an HTTP snapshot aborted after the rules changed, as [was chosen](rules-after-a-pin.md). |
| 6 | Stopping for an upgrade | The steps name every release that needs a full stop, and take their order from the changelog. |
| 7 | Old terminals | The page on loading now says that those of 0.4.0 cannot read the air. |
| 8 | A clock that is set back | [Program](rpc-waits-on-the-wall-clock.md). The advice to restart the server is gone. No test steps the kernel's own clock. |
| 9 | Known issues cost only time | That page now begins with losses and wrong answers. |
| 10 | Removed publishers | Every answer names one, and `answer.h` now says so. |
| 11 | Revocation | A restore keeps only the publishers that the operator names. That it takes their word is a known issue. |
| 12 | Loaders after a restore | Program. A loader has a deadline unless it is occasional, and both pages say so. |
| 13 | Four servers | P1 and the settings now say three to five. In a trial, four took a write 4 s after their broadcaster was killed. |
| 14 | A missed large report | The changelog of 0.5.0 was wrong. The air moves for [the last try](last-try-of-a-large-report.md), which P1 needs. |
| 15 | Stuck programs | The promise stands, and now links to the known issues that break it. |
| 16 | A daemon's restart | Program. A watch is stale until its daemon is back. |
| 17 | A snapshot's life | The cause `too_old` now takes the clock bound off. A clock that is slow by that bound would otherwise break P4. |
| 18 | `Refused` | It lasts until its cause changes, on every page. |
| 19 | Hearing terminals | The promises now except witnesses. |
| 20 | Shared layouts | **Open,** as below. |
| 21 | A refused roll | **Open,** as below. |
| 22 | Undoing encryption | Program. A restore leaves the air clear only on the operator's word, which is a known issue. |
| 23 | Repair's share | The concepts now say that it doubles in a burst. |
| 24 | Named groups | The page on codecs now says that `create` adds to the first. |
| 25 | A new lineage | The event comes only when the cache is dropped, and `status.h` now says so. |

## Less than the brief

| | Condition | Outcome |
|---|---|---|
| 1 | Three to five servers, and honest disks | It stays an assumption. After `survive`, a lone survivor acknowledges alone, and the feed is not healthy. |
| 2 | Old and empty disks | Program: two of five no longer acknowledge alone. [Old copies](old-copies-lose-writes-unnoticed.md) are a known issue. |
| 3 | The meaning of "on air" | A terminal without a signal cannot be reached. The wait of 5 s for a channel is a known issue. |
| 4 | Silent loss beyond the monitors | [Program](destination-trusted-without-evidence.md). An unwatched destination is a known issue. |
| 5 | Writes that terminals ignore | Old disks and restores are [proved limits](../impossible-promises.md). Clocks that are all wrong stay a stated limit. A witness stops publishing in each case. |
| 6 | Unknown outcomes, and plain writes | A resent write is [a proved limit](032-plain-writes-apply-twice.md). Closed connections are known issues. |
| 7 | A second failure, and slow disks | Known issues. Publishing is refused, as the brief allows. |
| 8 | A secret signing key | It stays an assumption. |
| 9 | Loads in parts, and unheard channels | The answer is still of one version, and says what it lacks. |
| 10 | Only two calls retry | A pin or a scan names its version, so it can only abort. `with_snapshot` retries. |
| 11 | Reads that never end | Known issues |
| 12, 15 | A late link beside a wrong clock | [A proved limit](../impossible-promises.md#clocks-that-are-wrong-alike) |
| 13 | Open snapshots, and lineages | The brief asks for long snapshots too. A restore is the operator's choice. |
| 14 | Attached programs | As contradiction 3 |
| 16 | The length of a cycle | Program: it is no longer overstated after an old disk. The least of 5 s stays a definition. |
| 17 | An answer ages on its way | No sender can know when its reader looks. Each HTTP answer has `max_age_ms` for that. |
| 18 | Frozen prices | Program: an upgraded publisher now has a deadline. The cases that are left are known issues. |
| 19 | Repair, and 600 ms of silence | These stay definitions. A repaired gap has every missed version. |
| 20 | Gaps by channel | [Program](gap-past-the-common-version.md): a channel that is ahead has its gap at once. |
| 21 | 100 ms into a pause | Program: it was 110 ms. Those answers still have their true age. |

Items 1, 8, 9, 10, 13, 16, 17, 19 and 21 are judged here by reading. They have no proof that a second reader has checked, and no row among the known issues.

## Steps that failed

| Step | Outcome |
|---|---|
| A login off loopback, `value`, `read --all` and `server add` | The lines now have `-h`, `--config` and an optional `--site`. |
| A restore | The step has `--publishers`, and gives the backup to the bundle's user. |
| A rebuild | The step has `--popularity`, and starts from the feed's own schema, which an export needs. |
| A new authority | The steps are new. After them the feed took writes, and a copy of an old bundle got no backup. |
| `survive`, `reunite` and `source list` on a feed with publishers | A later model tester found that they lack `--publishers` or `--publisher`, which the steps now have. That `reunite` demands it is a known issue. |
| The way back to 0.5.0 | That tester's servers said "two histories". The changelog now has their second restore, and takes the backup with the old program. |
| A form of holdings | It must be multipart, and the manual says so. |
| A restore that removes a channel | The page on channels says so. The terminal's false cause is a known issue. |
| `NOAUTH` from a load | The manual names `--publisher`. The message is unchanged. |
| A server that starts before its clock is set | Unchanged, since publishing resumes by itself once the clocks are right. |
| Exports, bytes from Python, repeated lots, rolling changes, host names, `inspect`, rehearsals, distant sites and logins at a start | Program |

## Open

No fix was tried for these. Only the roll has an expected failure, `test_a_roll_in_parts_that_has_no_room_for_a_mark_changes_nothing`.

| How it showed | Cause |
|---|---|
| A user confirmed a layout through root's daemon, and their `kestrel value` still called the file unconfirmed. For root it was complete. | The daemon cannot write to another user's folder, so it keeps their layouts in its state folder, where libraries do not look. |
| A roll of 18,037 changes in parts sent over 17,000, and was then refused for a record of 16 KiB. The load stayed unfinished. | Only the broadcaster checks that a mark fits, when that part comes. |
| After SIGTERM, each of three servers refused about 25 writes with "the server is starting". | A session says that whenever it has no schema. |

`watch_prices.py` and `poll_prices.c` printed the first 1,000 keys of a prefix without a word. They now end the line with "and more", as the example in C++ does.
