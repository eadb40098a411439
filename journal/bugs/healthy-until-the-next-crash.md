# The status said healthy of a feed that the next crash or restart would stop

**Found by** a model tester, on real servers.

| How it showed | Cause | Fix |
|---|---|---|
| A key from an old copy of `root.key` had a retired serial. SIGHUP logged success, and after a restart of all, every server asked for the key that had been overwritten. | A reload took any certified key, and the core then ignored it without a word. | A reload refuses a key that is neither the one in use nor of another serial that is still good. The log and the status say so, with the command that mends it. |
| A standby with a wrong `group` heard nothing. One crash then stopped all writes. | Health looked only at whether some monitor heard. | A standby is named after 10 s in which it heard no block while another monitor heard reports. A start, or a fade at every monitor, does not count. |
| A server ran on with its data folder moved or deleted. | Nothing looked. | Each second, the server compares the folder that it holds with the one at its path. |

`LatentFaults` owns all three.

**What is left.** `rotate-key` runs offline and cannot know the serial in use, so it only says what to check. Nothing is lost with an overwritten key, since `--above-serial` makes a
good one. For the same reason, a serial that a failed `rotate-key` skips does no harm. A deaf standby passes for healthy in its first 10 s.

**Cost.** A SIGHUP with a refused key applies no other change either.

**The manual** also promised that `members` names the best disk while a server is off, and that `status` succeeds halfway through adding servers. It now says what they do.

**Tests.** `test_a_key_from_an_old_copy_of_the_root_key_is_refused_aloud`, `test_a_standby_that_hears_nothing_of_the_air_is_not_healthy`,
`test_a_fade_at_every_monitor_is_blamed_on_no_server`, `test_a_standby_is_not_called_deaf_while_nobody_sends` and `test_a_server_whose_data_folder_has_gone_is_not_healthy`.

**Later,** servers came to [keep an overwritten key](overwritten-signing-key.md), and [those two commands were mended](members-and-status-with-absent-servers.md).
