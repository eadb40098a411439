# A split kept a streamed bid from before it

**Found by** a model tester. Only bids were streamed, and the rules named the last price. A roll took a split's date and its adjusted price, and left the old bid, by which a desk can value.

**Cause.** A key that is taken whole loses its streamed decimals, but only a kept price of the rules made the load ask.

**Fix.** Any streamed decimal that would stay beside new terms does, also on the night of a split that was announced earlier.

**Its own fault.** A model tester found that a split which was announced a month ahead then refused every file with a new price. Beside a quote, it now counts only from the day before it.
`OneFact.ASplitThatIsWeeksAwayLetsNewPricesInBesideAStreamedQuote` shows that.

**Left.** A bid stays unadjusted if the adjusted price is loaded earlier than that, as before a weekend. So does one that came from a file of updates or an occasional publisher.

**Tests.** `OneFact.NewTermsDoNotJoinAStreamedQuoteThoughNoPriceOfTheRulesIsStreamed` and `OneFact.NorDoesTheNewPriceOfASplitThatWasAnnouncedEarlier`.
