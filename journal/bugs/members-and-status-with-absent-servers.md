# `members` named no disk while a server was off, and `status` overlooked added servers

**Found by** a model tester. [At first](healthy-until-the-next-crash.md) only the manual was corrected.

| How it showed | Cause | Fix |
|---|---|---|
| In a recovery with one server off, `members` named no best disk. | It only repeated the supervisors' words, and they were waiting for that server. | It ranks the disks that answer, by the supervisors' own rule. |
| While two servers were being added, `status` said that they did not answer. | It took its settings for the feed's. | It says that the servers have yet to restart with them. It still fails, since a server that restarted alone would then wait. |
| With settings from before they were added, it left them out and said healthy. | The same | It fails, and names them. |

**Cost.** A monitor that runs `status` with an outdated `server.toml` now raises an alarm.

**Tests.** `test_members_names_the_best_disk_while_a_server_is_off` and `test_status_says_when_its_settings_and_the_servers_list_different_servers` failed without the fix.
`FeedHealth.SaysThatServersWhichAreBeingAddedAwaitARestart` has the second row.
