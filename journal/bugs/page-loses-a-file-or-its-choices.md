# The page lost a corrected file, a portfolio's choices, or a press of Confirm

**Found by** a model tester. After a split, a reload brought the old quantities back. Naming a confirmed portfolio dropped its cash and aliases. A name that was typed just before Confirm took the click, and an updated file lost its name and date.

**Cause.** A line that a split had stopped counted against its file. Confirmed choices were forgotten, though they belonged to the old name. The name's change disabled the button before the click landed.

**Fix.** A line that has a price speaks for its file. Confirmed choices are offered again under a new name. A press is carried out once the file has been read alike under its name. A file of the same name is offered the name and the date in one press. To inherit them unasked would give anybody's `positions.csv` another portfolio's choices.

**Test.** `test_the_page_keeps_a_corrected_file_and_offers_its_name_and_date`, `test_a_name_that_is_given_after_confirming_keeps_the_choices` and `test_confirm_takes_a_name_that_was_just_typed`.
