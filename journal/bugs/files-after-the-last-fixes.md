# Some rolls and holdings are still misread after the last fixes

**Mended, but for what each linked page leaves open.** A model tester found these on real processes, each in 2 of 2 runs.

| File | What happens | Cause |
|---|---|---|
| 25,000 of a ticker classed `Corporate Bond`, at a price near its issuer's share's | It was valued as shares. It is now a doubt, and is in `tests/holdings/tricky.txt`. | [The excuse for funds at the feed's price](holdings-omissions-and-funds.md) ignored the round face value and the class. |
| The same classed only `Bond`, or 10 under `Corporate Bonds` | It was valued as shares. It is [now a doubt](holdings-notes-and-classes.md), unless the feed has no names and no figure speaks against a fund. | It has the bytes of a fund of bonds. These were doubts before that excuse, and wrong in 0.3.0. |
| A note such as `Assigned stock options not yet vested` | It was valued as shares, and is now a doubt. | A note that began with that word was taken for the shares' origin. |
| A key that has moved to a source which listed it with a plain `load --source` | The old source's roll deleted it. It is [now kept](roll-deletes-a-shared-key.md). | Only a roll named a second source. |
| A short file under `page=1 per_page=54 total_pages=2`, or `Found 61, limit 54` | The missing keys were deleted. It is [now refused](short-files-that-looked-usual.md). | One number in the line equals the count. |
| A first file with `New listings: 1, Delistings: 1`, `Prices for Monday: 60` or `Request ID: 20250224XKQT` | The next whole file's roll was refused, which 0.3.0 accepts. It [now rolls](names-and-sections-refused-rolls.md). | The 1s pass for a page of one, the weekday for the count's name, and the code for a word. |
