# Six small departures from the manual in commands and the daemon

**Found by** a model tester, who tried the manual's sentences one by one.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A last key `++` was dropped, with status 0. | CLI11 takes it for the end of a subcommand. | Every command parses it under another spelling. | `test_two_plus_signs_are_a_key_like_any_other` |
| `--at 2030-02-31...` meant 3 March. | `timegm` carries a day into the next month. | A time that it changes is refused. | `test_a_time_that_does_not_exist_is_refused` |
| `--all` through a daemon failed if its reader paused for 7 s. | The daemon hung up after 5 s, as on a watch. | A scan's reader has as long as a snapshot lasts. | `test_a_scans_reader_may_pause_for_as_long_as_the_snapshot_lasts` |
| `--limit 150000` worked only without a daemon. | The daemon held it to its limit on listed keys. | The terminal alone decides, by its cache. | `test_a_daemon_takes_any_limit_that_its_cache_has_room_for` |
| A valuation over a WebSocket could have only 16 MiB. | It did not get its path's own limit. | It does. | `test_a_web_socket_takes_the_body_that_a_post_does_and_counts_for_what_has_come` |
| A daemon that stops gave a 503 with the state `cancelled`. | The manual left it out. | The manual has it. | None is new. |

**Cost.** A scan whose reader has paused holds its snapshot and one piece for up to 160 s, where it held them for 5.
