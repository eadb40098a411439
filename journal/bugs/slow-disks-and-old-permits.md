# Very slow disks on every server, and a forgotten restore, hold up a start

**Open.** A model tester saw both on real servers. No fix was tried.

| How it showed | What is known |
|---|---|
| Three servers at 200 ms a sync took no write in 70 s, and one at 700 ms took none. | Not traced. Each was one run on a busy machine. Before the fixes for slow disks, the three took a write after 52 s, and the lone one none. |

[The forgotten restore](superseded-permit-kept-its-server-out.md) is mended.

**Test.** The first has the expected failure `test_a_feed_whose_only_disk_is_very_slow_comes_on_air`.
