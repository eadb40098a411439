# Answers named no closed market while the list was still airing

**Found by** a model tester. With 40 closes at 128 kbit/s that lasted 16 s.

**Cause.** A list that was not yet exact was left empty, which also means that none is closed.

**Fix.** It then names `(others)`, as the list of silent publishers does. The command, the page and a sheet say that the list is not yet known. The air is unchanged.

**Test.** `SilentLists.ManyClosedSessionsAirInPartsAndAreNeverWrongOrAnAlarm`.
