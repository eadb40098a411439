# Feed time

## The problem

A terminal judges freshness from the time stamped in each version. That stamp can never go back, and one that is
ahead makes old data look fresh. It must also survive takeovers without a step, and be right after every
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

A server that is still replaying sees even new entries late, so before a takeover it also takes the others' readings.
A decision to start or step the clock takes effect only when its entry has committed, so the loser of a race keeps nothing.

## Steps

Three designs were built, and the audit judged the last two.

| Design | What happened |
|---|---|
| No step after the start (0.1.0) | Servers that boot 12 s slow stay behind after NTP corrects them: 12 s at 100 ppm is 33 hours. |
| Step forward to any majority that is ahead for a second (last in e776bd6) | Four seconds of wrong clocks spoiled a lineage. At 8 s ahead it hid a 6 s delay, and a terminal with an empty folder went backwards. At an hour, restarted terminals never answered. A slow majority outvoted the right clock, and batches were acknowledged that nobody could read. |
| **A clock that can go back, under a stamp that cannot** | Chosen. The same three scenarios keep every promise. |

A longer wait alone would have passed the two glitches, and failed at the next longer one. Servers that boot slow and are corrected
give the very same readings as right ones that glitch ahead, so some wrong steps will be taken, and they must be reversible.
These ways back were compared on paper:

| Way back | Fault |
|---|---|
| Stamps creep until the clocks catch up, and nothing else | Age cannot be told meanwhile, so an hour's error is an hour of stale terminals. |
| A new lineage, unasked | Every cache is dropped, and P6 says that this takes an operator. |
| Stamps go back | The least code, and an answer's time is right at once. But programs and 0.1.0's saved floors count on stamps that rise, and two terminals could pin one time to different versions. |
| Stamps creep, and each commit says how far ahead its stamp is | Chosen. It costs no air until the clock has gone back or all servers have restarted, and then a few bytes a version. |

One number had been doing two jobs: ordering versions, and dating them. The terminal's floor now orders by stamp or by version, and
only age reads the clock. A commit also carries the total by which the clock has gone back, since a terminal that slept through the step
could not otherwise tell it from a late link.

## Who is right

Two slow clocks and a right one look exactly like two right ones and a fast one, so a vote cannot be safe. The errors are not equal,
though. Behind makes terminals stale, and ahead makes answers wrong. So the air gets the earliest time, and publishers are refused.

That alone would let any one clock stop the feed. There is other evidence: a clock that is seen to leave the monotonic time that it
had agreed with is the wrong one, and so is one without NTP among a majority with it. The first is committed, or a power cut would
forget it. What remains is a start of all servers, without NTP, with one clock newly wrong. That used to work and now refuses,
naming the clock.

A server that joined a feed over 2 minutes old was at first excused unheard, lest a flat battery take every terminal down. That could
overrule the only right clock, so [it now has a say](bugs/017-wrong-server-clocks.md) unless it reads a date before this program.

The least trial, 7 s, is under P1's 10 s, so that a batch acknowledged just before a correction is still read in time.

## The cases

Clocks agree if they are within 250 ms.

| The wall clocks | The feed clock | Publishing |
|---|---|---|
| Agree with it | Slews to their median, at up to 100 ppm | Goes on |
| A minority leaves it | Stays, and ignores those clocks until they agree again, also across restarts | Goes on |
| A minority has gone back past the last version during a stop of all | Ignores those clocks likewise | Goes on |
| Disagree otherwise at a start of all servers, or when one joins for the first time since a restore and reads 2025 or later | Starts from the earliest that it does not ignore, after waiting up to 3 s for the last server, unless that has already been silent as long | Refused until the wrong clock is set or its server stopped |
| A majority goes ahead, and one stays | Stays | Refused |
| All go ahead | Steps forward after a trial | Refused until then |
| A majority goes back | Steps back after 2 s | Refused until the end of a trial |

A trial lasts as long as the feed clock had run since it was last set, but from 7 s to 2 minutes.

## Wrong guesses

- A trial is as long as the present time has lasted. The first version counted the trial itself into that, so it never ended before
  the limit of 2 minutes. A unit test and the seeded model both showed it.
- A terminal with a negative saved correction, whose clock was set while it was off, moved only as far as the stamps. On a line 12 s
  late it then answered as if on time. It now drops the whole correction when the stamps lead by over half of it.

## What is left

If all clocks are wrong alike for long, nothing at either end can know: `docs/promises.md` lists what that costs. A terminal whose
clock is fast, and which starts while the feed is ahead by over half as much, takes that for its clock having been set. It is then
stale until somebody does set it.

## What the test found

The end-to-end test runs one server an hour ahead with libfaketime. Feed time was right at once, but after a restart
the cluster never formed. That server's gRPC channels failed once and did not reconnect. The likely cause is that gRPC
1.51 sleeps for its timers until an absolute wall-clock time, which the kernel saw as an hour away. A real backward
step would do the same. The first fix covered the channels between servers and missed the one to etcd, which hung the
same way. All three now reset their back-off after a failed call, and the test passes.

gRPC's deadlines run on the same timers. On a server whose clock has stepped back, a call to a peer that hangs may
outlast its deadline. That can delay the server's own publishers, and cannot make an answer wrong.
