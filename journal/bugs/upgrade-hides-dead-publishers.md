# The upgrade from 0.4.0 hid dead publishers

**Found by** a model tester.

**How it showed.** Totals of frozen prices were complete while the servers' lists of publishers differed, and for good once a load had run under the credential of a dead stream.

**Cause.** Earlier releases stored no signs of life. The upgrade took that to mean that each publisher was new: its deadline began when it was entered, and its first load lifted it.
One with no deadline in its settings became occasional.

**Fix.** Each has the default deadline unless its settings say otherwise, and is silent from the upgrade until it shows life, as after a restore. Its habit is unknown, so loads count as signs of life and leave its deadline in force.
Taking it for a stream would have left a loader with a deadline silent for ever.

**Cost.** A publisher with a deadline must write or load once after that upgrade, and one that only loads needs `occasional` or a long deadline. The server's state is format 6. A feed that 0.5.0 has upgraded no longer knows which
publishers it inherited, so there the operator must give the deadline.

**Test.** `Silent.IsOneOfAnEarlierReleaseUntilItShowsLifeAndLoadsDoNotLiftItsDeadline`.
