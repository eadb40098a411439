# One destination vouched for all, and earlier air for later

**Found by** model testers of [failing destinations](../failing-destinations.md).

**How it showed.** Writes were acknowledged that some terminals could not get:

- without end, while one of several destinations was known to fail;
- for 1 to 5 s after the way to a further relay, or to the only witness, had failed;
- without end, if a further relay hung and the one before it restarted together with all the servers.

**Cause.** A receipt waited only for the monitors, and they hear whatever any one destination carries. A relay counted a packet as repeated once it had sent it
to a further relay. A witness's word that it could read stood for the next 3 s. Only running servers remembered which of a relay's outputs had answered.

**Fix.** A receipt also waits for `Deliveries`, which is the version up to which every destination has vouched for the channel. The broadcaster works it out, and heartbeats carry it.

- A relay vouches for the versions that the monitors had heard when the last datagram that it names was sent. It names only what its further relays have answered for.
- A witness vouches for the version that it has read. Heartbeats carry its versions and gaps, so the broadcaster also replays for a witness that only others can ask.
- A destination that is known to fail refuses its channels. The status gives the step to go on without it, which is `optional` and SIGHUP.
- Servers keep on disk how many further relays each relay feeds.

**Rejected.** The monitors could have been shown only what all destinations had repeated. One dead site would then have held back the log, and its return would have
made the sound sites' terminals wait behind a replay of the whole outage.

**On the way.** A model tester found that a one-way site whose witness reads only some channels now refuses the others. A witness's choice does not show what its site carries, so that stays.
Listing the site in `unwatched` frees those channels and keeps the witness's own guarded. The status now says so, as `test_a_witness_of_some_channels_guards_those_of_an_unwatched_site` checks.

**What it leaves.** To the terminals behind a destination that returns, its outage is a fade, which repair or the pages close. A server writes its file about once a second, so
a further relay that hangs in its first second can still be forgotten. Nothing can tell of silent loss where nothing answers or listens, which
`test_no_write_is_acknowledged_that_is_lost_beyond_the_last_relay` shows as an expected failure.

**Cost.** Any one site's failure now stops publishing until it is mended or made optional. These are the median times of 150 single writes to three servers on one busy machine:

| The air goes to | Before | After |
|---|---|---|
| One relay | 25 ms | 28 ms |
| Two relays | 23 ms | 81 ms |
| A relay and a further one | 26 ms | 66 ms |
| A witness | 10 ms | 92 ms |

**Tests.** `test_no_write_is_acknowledged_while_one_of_two_sites_is_cut_off`, `test_no_write_is_acknowledged_once_any_relay_has_hung`,
`test_no_write_is_acknowledged_once_the_only_witness_is_cut_off`, `test_a_relays_restart_does_not_hide_that_the_next_has_hung` and `Deliveries.*`.
