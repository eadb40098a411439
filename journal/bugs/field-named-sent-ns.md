# A field named `sent_ns` broke a read through a daemon

**Found by** a model tester.

**How it showed.** If that was the last field asked for, a table or CSV exited with 1. JSON was cut off before the field, with status 0 and a false age.

**Cause.** A daemon dates its lines with a member of that name, and the command took the first one in a line's last 64 bytes.

**Fix.** Only the member with which the line itself ends is its date. This costs nothing.

**Test.** `test_a_field_may_have_the_name_of_a_lines_date`.
