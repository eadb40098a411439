# An unheard or full channel held up the writes to others

**Found by** a model tester.

| How it showed | Cause | Fix |
|---|---|---|
| A bad batch's error never came, which stopped the Python publisher. | The refusal of any numbered batch waited until every channel was heard. | Only one that tells of a commit does. |
| Pipelined writes to a free channel were all refused. | Whatever had waited 1 s was refused, and a train whole. | A mixed train is uncoupled, and only what touches the channel is refused then. |

**Cost.** The other writes still wait that second, since a connection keeps its order. The error for a hole behind a bad batch still waits for every channel,
so the Python publisher went on after 5.2 s.

**Tests.** `SequencerTest.OnlyARefusalThatTellsOfACommitWaitsForEveryChannel` and `AnUnheardChannelRefusesOnlyItsOwnWritesOfATrain`.
