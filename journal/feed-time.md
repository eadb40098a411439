# Feed time

## The problem

A terminal judges freshness from the time stamped in each version. That time can never go back, so a stamp an hour
ahead would stay an hour ahead for good. It must also survive takeovers without a step, and be right after every
server has been off.

## Options

| Source | Fault |
|---|---|
| The broadcaster's wall clock, held above the last stamp | One wrong clock poisons it for good. |
| The median wall clock at each stamp | With one server down there is no median, and a takeover steps it. |
| The last stamp plus monotonic time | A restart of every server loses the time that they were off. |
| Monotonic time, steered by a majority at 100 ppm, and set from wall clocks only when no server has it | Chosen. |

These were compared on paper. Only the last was built.

"The median" became an interval. Feed time moves only if a majority of all the servers, not of those in touch, lie on
one side of it. With two of three in touch and one of them wrong, it lies between them and stays put.

## Following it

Each entry gives a standby a lower bound: feed time had reached the stamp by the time the entry arrived. The standby
keeps the highest bound, and lets it fall by 300 ppm to allow for the slew and two oscillators. Entries that sat in a
queue during a pause therefore do no harm. A takeover loses the least commit latency, a few milliseconds, which makes
data look older and never fresher.

Two holes showed on rereading. A server that is still replaying sees even new entries late, and if it took over then,
feed time would lag by the length of its replay for hours. So before a takeover it also takes the others' readings. And
at a cold start every server sets a clock, but only one wins the epoch. The losers' clocks are now tentative, and yield
to the first entry.

## A cold start with two clocks that disagree

Nothing tells which is right. Too early can be mended by a step forward, and too late cannot be mended at all. So the
start waits 5 s for the third, takes the earlier, and steps forward when a majority agrees.

## Stepping forward

At first only that one step was allowed. But three servers that boot 12 s slow agree with each other, and when NTP
corrected them feed time stayed behind: 12 s at 100 ppm is 33 hours. Now any agreeing majority that stays ahead for a
second moves it. That is safe for terminals, since a later stamp makes everything before it look older.

A step cannot be taken back, and a lone server is its own majority. Following every step would let one mistaken `date`
stop its terminals, and following none keeps the fault. So it follows only the kind that a boot brings: soon after the
start, and small. A clock that the kernel calls synchronised has a second opinion, and is always followed.

## What the test found

The end-to-end test runs one server an hour ahead with libfaketime. Feed time was right at once, but after a restart
the cluster never formed. That server's gRPC channels failed once and did not reconnect. The likely cause is that gRPC
1.51 sleeps for its timers until an absolute wall-clock time, which the kernel saw as an hour away. A real backward
step would do the same. The first fix covered the channels between servers and missed the one to etcd, which hung the
same way. All three now reset their back-off after a failed call, and the test passes.

gRPC's deadlines run on the same timers. On a server whose clock has stepped back, a call to a peer that hangs may
outlast its deadline. That can delay the server's own publishers, and cannot make an answer wrong.
