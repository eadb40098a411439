# The Python publisher stopped for one stale server, or a slow path

**Found by** a model tester.

| How it showed | Cause | Fix |
|---|---|---|
| It stopped with `WRONGPASS` during a fade, though only one server lacked its credential. | It counted denials, and not the servers that denied. | The latest answer of every server must be a denial. |
| A batch of 1.7 MB never got through a path of 2 Mbit/s. | All of a batch's replies had 5 s together. | It waits while replies keep coming. |

**Cost.** While one server is down, a bad credential is reported only at the `timeout`.

**Tests.** `test_one_server_that_denies_the_login_does_not_stop_it` and `test_a_batch_is_waited_for_while_its_replies_keep_coming`.
