# A roll in parts deletes a key that was listed again meanwhile

A model tester found this. While a roll went in parts, a program deleted an expired key and listed it again. The roll then deleted
the acknowledged record, with status 0.

The roll's `DEL` is unconditional and comes last.

**It is open,** and no fix was tried. It needs a delete that the servers apply only while the key is in the roll's series, which changes their
protocol. Sending the deletes first would only shorten the window. Expected failure:
`test_a_roll_in_parts_keeps_a_key_that_was_listed_again_meanwhile`.
