# Seven faults in the first fixes to starts and restores

**Found by** a model tester, on real servers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After the advised `recover`, the servers advised emptying that disk, and 30 of 30 writes were lost. | A stale log that lacked the recovered server among its voters looked as if it had gone on without it. | The permit names the state that it goes on from. A log that ends before that is discarded unasked. | `DiskRule.ARecoveryDiscardsALogThatEndsBeforeIt` |
| With three voters of five, a restore that was given up with `replace` won, and 10 of 10 writes were lost. | `replace` could take nobody off, and still succeeded. | It fails, and says to start a replacement first. The restore stands until it has succeeded. | `test_replace_fails_if_too_few_would_be_left_to_take_the_server_off` |
| Two starts from copies of a restore that was ahead of the clock always got one number, and a terminal of 0.3.0 mixed them. | [The earned step](old-disk-after-a-flat-battery.md) is 1 for a first generation. | That generation takes the long random step again if its site begins over 5 s in the future. A later one still has only its earned step. | `Lineage.DiffersBetweenCopiesOfARestoreThatIsAheadOfTheClock` |
| A server whose disk came back read-only exited, and the others waited for it. | A start always set permissions and removed files. | It does so only where there is need. | `test_the_others_go_on_beside_a_disk_that_comes_back_read_only` |
| Neither `restore` nor `recover` had any effect beside a damaged promise. | The permit was dropped along with the log. | The permit is still reported. | `test_a_damaged_promise_does_not_hide_a_restore` |
| A restore with a slow clock came out between the others' origin and their lineage, and the advice undid it. | It was taken for an old log. | The advice names `--above-lineage`. | `DiskRule.ARestoreBelowTheOthersGenerationIsNotAdvisedAway` |
| `replace` failed beside a server that had heard the feed under 0.3.0. | The bare number that it saved counted as a later site. | It does not once the best log has reached it. | `DiskRule.ANumberThatAnEarlierReleaseHeardIsNoLaterSiteIfTheLogHasReachedIt` |

**The cost.** A site whose first start has most clocks over 5 s behind its restore gets numbers up to 14 hours ahead, with [what follows from that](old-disks-after-fast-clocks.md).
