# Stray quotes hid rows if lines ended with a separator

A model tester found this. Two ditto marks in a file of `symbol,name,lot,` lines deleted 100 keys with status 0.

The check counted separators by the columns, which leave out an empty last cell. It now counts them by the row's own cells too.

Test: `Draft.SeesRowsBetweenStrayQuotesWhenLinesEndWithASeparator`.
