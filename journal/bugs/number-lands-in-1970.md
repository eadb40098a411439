# A date of eight digits or a count of seconds was stored as a moment in 1970

**Found by** two model testers. `HSET` took `20270110` or `1799573400` as a split's date, and holdings from before the split then got a complete total of half their worth. A search for such a date found nothing.

**Cause.** Publishers' and searches' numbers were all taken for nanoseconds. Only the importer doubted them, and only above zero.

**Fix.** `may_be_another_unit` is the one rule for writes, searches, files and a rebuild's change of type. Every date of up to 17 digits and every count of a longer unit lies within a year of 1970's start, so such a number is refused with the spellings that work. Zero means the same in every unit and passes. A load spells a true time of that year in ISO 8601.

**Cost.** A true time of 1969 or 1970 must be written in ISO 8601, though `HGET` gives it as a number.

**Test.** `Spelling.NoNumberOfAnotherUnitIsPublishedAsNanoseconds` and `test_hset_takes_what_a_file_may_hold_and_tables_print_it_as_a_time`.
