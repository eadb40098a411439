# Six small departures from the manual in the operators' commands

**Found by** a model tester, on real processes. None was mended or had a test at that time.

| How it showed | Cause |
|---|---|
| SIGHUP with `uplink = "none"` and a new `[[witnesses]]` named neither in the log. The server went on broadcasting, and the feed was healthy with no such witness. | `fixed_settings_of` lacks them, and `terminals_on_group` too. |
| A cap for a misspelt channel was taken by SIGHUP and at a start, and the feed was healthy. | Only `create` and `plan` check the names. |
| A `recover` that was killed just after it had given its orders could not be repeated: "s2 holds a later checkpoint". Starting the stopped server brought the feed back with its data. | `check_others` takes the recovered state for another history's. |
| `reunite` as the manual gives it is refused on a feed with publishers, until they are named in `--publishers`. | It settles credentials as a restore does. That remains for a second run, as the expected failure `test_an_interrupted_reunion_is_run_again_without_naming_the_publishers` shows. |
| On the way back to 0.5.0, two of its three servers ended at their start on this release's log, so its `restore` got no answer. It went through with `--confirm-off`. | That release cannot read the new entries, and the steps do not say so. |
| Two `server move` commands at once stopped publishing for 5.1 s. One failed, and its server came back. | Each has its server leave before either change has committed. |
