# Five ways to an old answer or a revived seat, and what replaced each guess

Each of these faults came from taking something for evidence that was none. The figures are from the tests that are named, and nothing here was timed.

## A command trusted its daemon's clock

A model tester suspended a `read --watch` whose boot clock was 30 s behind its daemon's. It then printed 23 answers as live that were over 10 s old, and the oldest, of 15.6 s, said 33 ms.

| Option | Verdict |
|---|---|
| Refuse a daemon with another clock, as the libraries do | Commands in containers and behind forwarded ports would stop working. HTTP has no greeting that bounds the daemon's clock closely. |
| Believe `sent_ns` if it lies between the request and now | An offset that is smaller than the suspension passes. |
| **Date each line by the request's own time and the line's `elapsed_ns`** | It errs only towards older, by the request's way to the daemon. |

A request that was held up for over 1 s makes every line of its watch look late, so a watch that is still behind after 5 s asks again. To ask again at once was simpler,
but the old watch may still hold the cache that the new one needs. Commands also spelled an answer after its last check. All now call `lapse_of` once the text is ready.

## A sign of life counted from its arrival

A ping that the network held up is byte for byte a new one. What a server does know is when the publisher's machine last took a reply while no input waited, and a sign now counts from then.
That replaces the rule which passed over pings after a server's pause, and which cost live publishers one.

The plain rule has two faults. That time stands still while input waits for a busy server, for up to 32 MB, so an overloaded stream would have been named silent. A wait in the server's own socket therefore adds nothing.
And a close of the session on an idle connection would have left its publisher silent all night, so a close has no age.

**Cost.** Two signs must fit a deadline, where one did. An entry has one more number for each publisher that shows life. Of a pipelined backlog that arrives in several parts, the later can still count from the reply to the first.

## Another publisher's right was taken for an heir

| Option | Verdict |
|---|---|
| Disregard only occasional publishers | A stream with every right, which is the default, still hides frozen prices. |
| Refuse to narrow rights over listed keys without a named heir, and store nothing | The command needs the whole store, scripts break, and a later loss of the heir goes unseen. |
| **Store the heirs, and name the publisher for whatever they may not write** | The default is safe with no refusal, and a revocation never waits. |

**Cost.** A feed that handed keys over under an earlier release names the former publisher until `--heirs` is given.

## A cursor of `SCAN` was believed by any server

A cursor held a record's place and a tick of the feed's time, which came round after 48 days and could recur in another history. It has only 53 bits, so no proof fits.
It is now a random number that one server remembers. That removes the ticks, 4.4 MB by calculation, and 8 bytes for each slot of a page.

**Cost.** A client that changes server at each call would start again for ever. The cursor's last three bits count the restarts, and the eighth is an error.

## The seats' day followed the clock back

Clocks that all go back into an outage look just like fast ones that are set. The day now goes back only by a list, to the day for which the operator confirmed the returns.

**Cost.** A fast clock that ends seats needs `seats apply --confirm-returns`, however soon it is set. We meant to delete the sure time, but could not: servers draw their keys from the log,
so an entry of 0.6.0 must have the effect that it had. Entries are now of format 8, and only earlier ones use it.
