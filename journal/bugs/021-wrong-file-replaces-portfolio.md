# One known symbol let a wrong file replace the saved portfolio

The page dropped the previous portfolio as soon as one position of a new file had a value. The journal had noted it, and a model tester
listed it. Now a new file replaces another by itself only if more than half of its lines are valued. Otherwise the page shows it, a reload
or "Back to ..." restores the old one, and "Keep this file instead" replaces it. That click is the cost. A file that is mostly valued is a
portfolio, and opening it is taken to be meant.

Test: `test_a_file_that_is_mostly_unknown_replaces_a_good_one_only_when_kept`.
