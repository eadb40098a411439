# `/v1/value` passed over the parts of a form that it did not know

**Found by** a model tester, on real processes.

**How it showed.** `-F price=bid` gave a complete total at the last price, and a misspelt `-F alias=@a.csv` one without the aliases.

**Cause.** Only the URL's options were checked.

**Fix.** A form with any other part than the five of the manual is refused, with a message that says where options go.

**Cost.** A client that sends a part of its own must leave it out.

**Test.** `Routes.AValuationRefusesAPartOfItsFormThatItWouldNotUse`.
