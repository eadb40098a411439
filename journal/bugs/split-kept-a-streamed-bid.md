# A split kept a streamed bid from before it

**Found by** a model tester. Only bids were streamed, and the rules named the last price. A roll took a split's date and its adjusted price, and left the old bid, by which a desk can value.

**Cause.** A key that is taken whole loses its streamed decimals, but only a kept price of the rules made the load ask.

**Fix.** Any streamed decimal that would stay beside new terms does, also on the night of a split that was announced earlier.

**Tests.** `OneFact.NewTermsDoNotJoinAStreamedQuoteThoughNoPriceOfTheRulesIsStreamed` and `OneFact.NorDoesTheNewPriceOfASplitThatWasAnnouncedEarlier`.
