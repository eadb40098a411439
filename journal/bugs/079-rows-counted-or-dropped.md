# Rows were counted that are not held, or dropped that are

A model tester found closed positions counted, one ticker on two exchanges added up across accounts, holdings skipped as sums because
quantities coincided, and rows of the wrong width read as if they fitted. Titles were judged only after the first table, securities were
compared only within an account, equal quantities were taken for proof, and empty last cells were dropped before a row was measured.

Now every table's title is judged, and a date of closing or an open quantity of zero is a doubt. Exchanges and identifiers are compared
across accounts. `Various` stands for other lots only if there are several and their costs agree, and `Total Return` is not taken for a
total. A row that is too wide or too short needs its value to bear it out. Each costs a question where the file was right after all.

Tests: `Doubt.CodesAndTitlesMayHideAShortOrAClosedPosition`, `ACoincidenceOfQuantitiesSettlesNothing` and `ARowMustFitUnderItsHeader`.
