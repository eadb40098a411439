# What a backup must not hold or decide

Four faults had one cause: an old file spoke for the present, or held more than a restore needs. Each fix stands alone, and none was timed.

| Fault | Chosen | Passed over |
|---|---|---|
| An old copy of `root.key` made a second key under the serial in use. A restart took it, so a leaked key stayed good. | Serials come from the clock, as in a rebuild. A start compares the key with the spare copy that the server already kept. A serial then takes four bytes in a seal instead of one. | Keeping the public key in the log. A server of 0.6.0 stops at a control that it does not know. That would add only the case of a wrong clock, an old `root.key` and no spare on any server, all at once. |
| A restore from before a split gave seats the keys that had left their channel. | `seats list` prints the prefixes in its first row, and the existing comparison runs on them. A list without them needs the operator's word. | A digest of the layout, which could not tell a rebuild's harmless new channel from a lost one. Prefixes in every row would repeat up to 256 of them a million times. |
| A backup held the master of every seat, and so all future air. | The command replaces every secret with a random one. A restore drew all but the master afresh anyway, and takes that from a disk or `root.key`. | Zeros, under which 0.6.0 would restore and encrypt with a secret that everybody knows. |
| A backup of 0.4.0 has no silence deadlines, and the default was filled in with a warning. | The restore asks, unless a disk or the settings know. | The shortest deadline, which would make every total partial. |

A list of seats that was saved before the split is as old as the backup, and no program can tell.
