# An account number with points made a quantity a thousandfold

**Found by** a model tester, on real processes.

**How it showed.** Beside the account `123.456.789`, a quantity of `1.125` is guessed to be 1,125. The unconfirmed total is 225,800 for 1,025, and the decimal mark is asked about. Release 0.5.0 guessed right.

**Cause.** `decimal_mark_in` takes several points in any unread cell as a sign of the decimal comma, whatever its column is called.

**Fix.** Such a cell still raises the question. It sways the guess only if the number above or below it has another length, as amounts do.

**Cost.** A file of one row whose cost has several points is guessed to have a decimal point.

**Test.** `Evidence.AnAccountWithPointsShowsNoDecimalComma`.
