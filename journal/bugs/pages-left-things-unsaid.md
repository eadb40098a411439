# The pages hid rows, a total and two kinds of waiting

**Found by** a model tester, in Chromium.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Rows past about 500 could not be given a choice. | A review has only that many. | The page asks for rows by their text or line number. | `test_any_row_of_a_very_long_file_can_be_found_and_given_a_choice` |
| Confirm spoke of "another reading" after another tab had confirmed. | That was the command's message. | It names the other tab, and offers the new reading. | `test_a_layout_that_another_tab_has_just_confirmed_is_named_and_can_be_confirmed_again` |
| A hung terminal showed as "Saving the layout". | Nothing watched that request. | The page probes the terminal meanwhile. | `test_a_terminal_that_hangs_while_a_layout_is_saved_is_said_not_to_answer` |
| The total scrolled out of a low window. | It was not pinned. | It stays on top while the rows are open. | `test_the_total_stays_in_view_in_a_low_window` |
| A paused server's page stayed green for 3.9 s. | It waited for its request to time out. | Green lapses once a reply is 1 s late. | `test_a_paused_servers_page_stops_being_green_before_its_request_times_out` |

Just after two servers were paused, the third said for 1 s that one of them was broadcasting as well. That was not followed up.
