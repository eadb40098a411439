# A confirmed choice gave a wrong total once the file or the feed had changed

**Found by** a model tester, on real processes. Each total was complete, and 0.5.0 has them all.

| How it showed | Cause | Fix |
|---|---|---|
| After `alias T=T.TO` was confirmed for Telus, a later file's AT&T was valued as Telus. | A saved alias settled any name and currency. | It settles only the names that were confirmed with it. Another currency than its key's is asked about once. |
| The feed gave GOLD to another company, and "Barrick Gold" took its price. | A confirmed name was never compared with the feed's again. | It is compared whenever the feed's has aired. The layout keeps each mismatch that was confirmed. |
| The feed gained multipliers, and `Type:Option=times 100` was applied on top: 102,000 for 3,000. | Only a factor that was kept by a line's wording was asked about again. | A line is not valued if its factor and its multiplier are on one side of 1 and within twentyfold of each other, unless its value bears both out. |
| A layout with decimal commas read `2.125;210.40` as 2,125 shares. | Unread figures counted only against a layout's point. | They count against either mark. |
| An account that was skipped as `001002` was counted once a spreadsheet had made it `1002`. | Any other number took the choice of `<number>`. | Once one number has its own choice, each new one is asked about. If the layout still has `<number>`, only a respelling of that one is. |
| With `k` confirmed, `5k` beside `200` in another column of quantities was 205,000. | A unit multiplied the row's sum. | It multiplies its own cell. Any other choice on a unit leaves out a row with several quantities. |

**What failed on the way.** A mark that unread figures speak against could never be confirmed, as where a time is written `10.30`. Such a choice is now saved as `mark_is_firm`, which 0.5.0 does not read.

**Cost.** An older layout asks once more about a name that is unlike the feed's, and about an alias into another currency. A watch reads its file again when the names come.

**What is left.** No total waits for a name that was confirmed. So with `--no-names`, and in a watch until the names have aired, a ticker that has passed to another company goes unnoticed.
`Names.AlsoBeforeTheyHaveAired` is its expected failure.

**Tests.** `SavedAlias.*`, `AccountNumbers.*`, `CellUnits.*`, `Names.AreAskedAboutAgainOnceTheFeedsIsAnother`, `Factors.AreNotAppliedOnTopOfMultipliersThatTheFeedGains` and `ConfirmedMark.*`.
