# `transact` spun to its deadline, and blocked every other read

Found by a model tester. A function read a pointer, computed for longer than a version, and read the key that it named.
It ran 330 times in 20 s, and another thread's read waited all that time.

**Cause.** A transaction fell back on a pinned run, and counted changes of its keys, only when a read had to wait for
the air. A read that was in hand at a later version did neither. And once it had been overtaken, it gave up and renewed
its hold on other answers under one lock, so nobody else had a turn.

**Fix.** From the second time that a read finds a later version, the function runs pinned. If another answer overtakes
that run, the next holds other answers back for twice as long as it took. A hold ends with its run or at the first wait
for the air, and 20 ms must pass before anybody's next hold. The call throws `contended` once it is overtaken after
eight changes of a key, or in eight runs that each outlast the longest hold.

**Cost.** Transactions that overtake one another now take turns at least 20 ms apart.

**Test.** `Endings.AFunctionThatOutlastsEveryVersionFinishesAtOneOfThem`, `AFunctionThatIsAlwaysOvertakenGivesUp` and
`AnswerOrder.OthersHaveATurnBetweenTwoReservations`.
