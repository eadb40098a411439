# A long interval kept a total on the screen after the air stopped

A model tester ran `value --watch --interval 30`, and the total stayed for 30 s after the feed ended. The interval paced all news. The daemon
and the command now look at the terminal's state while they wait, and end the interval when it goes stale. News of waiting or staleness holds
the next line back for at most a second. The cost is four looks at the status each second for a daemon's slow watch, and ten for the command's.

Test: `test_a_long_interval_does_not_hold_back_staleness`.
