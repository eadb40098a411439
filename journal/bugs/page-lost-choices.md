# The page lost a saved filter, and replaced menus that were in use

**Found by** a model tester, on real processes.

**How it showed.** A portfolio that 0.4.0 saved for one account showed 21,000 for both, once another option was changed. A confirmed alias could not
be removed. Questions changed places after each answer. Cancelling a currency dropped the row's choice.

**Cause.** The form replaced all options with those that it had fields for. An empty alias was taken for no answer. Every new review replaced all
the controls, also when the feed's names came just after the prices. That can also replace a menu between a browser test's two steps.

**Fix.** An earlier option has a field while it is set. An empty alias is sent. Questions keep their order, and unchanged rows keep their elements.

**Cost.** None is known.

**Test.** In test_page_review.py, `test_a_filter_that_an_earlier_release_saved_outlasts_another_option`,
`test_a_confirmed_alias_can_be_removed` and `test_an_answer_moves_no_question_and_replaces_no_other_menu`.
