# Titles, codes and weights went unread

A model tester saw complete totals for shorts under a foreign title or an unknown header, a negative weight beside a positive quantity,
"in thousands", one page of several, lists of dividends and orders, a price headed with another currency, and a contract with no multiplier
anywhere. Nothing read those parts of a file. Each is now a doubt or a refusal: see `unread.cpp`, `surroundings.cpp` and
[the design](../holdings-doubts.md), which has the cost and what is still assumed.

Tests: `Doubt.CodesAndTitlesMayHideAShortOrAClosedPosition`, `AContractIsNeitherItsShareNorCash` and `TheOptionThatAMessageOffersSettlesIt`.
