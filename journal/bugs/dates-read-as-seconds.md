# Dates were stored as moments of 1970 under a remembered unit, and weeks as 1 January

**Found by** a model tester. Under remembered `seconds`, `20250301` and a spreadsheet's 45713 were taken. `%Y-W%V-%u` and the
slip `%Y-%M-%d` gave days in January.

**Cause.** Seconds were not tallied, and all small counts were excused as times of day. `strptime` discards parts that it
cannot use.

**Fix.** Counts that spell a date or a day number are refused under any remembered unit. A format must name each part once,
with none left out above it.

**Cost.** Times of day in seconds, between 08:53 and 14:26, look like day numbers. They need `--date-format seconds` with
each file.

**Test.** `TwoReadings.OfDatesAsARememberedUnitAreRefused` and `OfAFormatWithPartsThatWouldBeLostAreRefused`.
