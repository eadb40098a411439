# One broadcaster plans every channel

## The problem

`consolidated` has 16 channels and three million updates a second, and 0.6.0 planned about a million. Channels could be dealt to the servers, so that each plans or airs only some.

## The options

Only the first was built. The others' gains are a study's estimates.

| Option | Gain | What it costs |
|---|---|---|
| **Make one broadcaster cheaper** | [2.1 times so far](overload.md#where-the-time-goes), to 2.5 million a second | No protocol or format changes. |
| Plan the next version while the last commits | Up to 1.4 times more, by today's shares | Receipts, ledger and store need an uncommitted layer, which must never air. |
| Deal the planning of channels to servers | 1.8 times at most, since one channel makes 55% of the updates | A batch is atomic across channels, so one that fails in any needs a vote, which is a round trip between sites. Losing any planner stops every version. A majority must still apply everything. |
| Deal the airing of channels to servers | Up to 5 cores for each Gbit/s | Each channel needs a lease, and the link shared pacing. Any server's loss opens a gap. |

## The decision

Channels are not dealt to servers. The gain is below what the cheaper path gave, and it would make every server's failure the broadcaster's.

It would change at two loads:

- **Planning, above about nine million updates a second, if no channel makes over a third of them.** One machine is estimated to stop at five million, or nine with planning beside the commit.
  With one dominant channel, dealing gains too little at any load. The log stops sooner across sites: ten million a second send 2.3 Gbit/s to a site with two members.
- **Airing, above about 2 Gbit/s.** The maker of packets is one thread, and took 0.75 of a core on a link of 1 Gbit/s, with the pool making its sums.
