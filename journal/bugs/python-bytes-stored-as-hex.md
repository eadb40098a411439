# The Python publisher stored `b"100"` as 313030

**Found by** a model tester.

**How it showed.** A terminal had a bid of 313030.00. A NaN became the text `nan`.

**Cause.** Values were spelled without the field's type, and the hex of digits is digits.

**Fix.** Before it first sends `bytes` to a field, the publisher asks for the schema, and refuses the batch unless the field has that type. It refuses a NaN or an infinity for any field.

**Cost.** That batch waits for those before it, and for one read.

**Test.** `test_no_value_is_stored_as_another`.
