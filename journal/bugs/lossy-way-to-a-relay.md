# Up to half of the air could be lost before a relay, unnoticed

**Found by** a model tester, on real processes.

**How it showed.** With 40% lost between the broadcaster and the only relay, 47 of 162 acknowledged writes were unreadable for over 10 s, and one for 21 s. The feed was healthy,
and the air stayed on that server for 30 s, though the others' ways were perfect. A relay whose `--rate` was a third too low did the same.

**Cause.** A relay vouched for all of the air while it repeated half, so that [ordinary loss would cause no handovers](acknowledged-before-a-failure-is-known.md).

**Fix.** The limit is `design_loss` plus 0.14. Past it the monitors get only the stretches that the relay repeated, and after about 2 s the relay fails for that server.
The air then moves, or publishing is refused. A relay takes what a further relay loses off its own count, so the server judges the whole way.

The tester's script then gave these, in one run of 45 s each:

| Loss | Acknowledged | Longest wait to be readable | The air |
|---|---|---|---|
| 40%, and 22%, for one server | 161 and 182 | 0.2 s | Moved once |
| 7% for all | 192 | 0.2 s | Stayed |
| 13% for all | 154 | 3.3 s | Moved at least six times |
| 30% for all | 4 | 0.1 s | Kept moving, and the feed was unhealthy |

With the low `--rate`, the feed never became healthy.

**On the way.** A model tester then found that 8% loss on 300 kbit/s passed the limit by chance, and made the feed unhealthy in 6 of 36 samples. Nothing is now withheld from the monitors
until the loss has stayed over the limit for half a second and 64 packets, or passes half. The table is from before that change.

**Cost.** Loss near the limit that all servers share causes handovers that do not help. Past it, publishing stops until the way is mended or `design_loss` is raised.

**What it leaves.** The count is of bytes. A filter that drops just one small channel, or just the keys, stays under the limit. Only a witness notices that.

**Tests.** `AirForARelay.IsNotVouchedForThroughMoreLossThanTerminalsBear` and `test_a_third_lost_on_the_way_to_any_relay_stops_publishing`.
