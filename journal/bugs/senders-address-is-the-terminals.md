# A terminal blamed the link when it had the sender's address itself

**Found by** a model tester, on real processes.

**How it showed.** The sender's private address was also on another interface of the terminal's machine, so Linux dropped the air. The terminal named no cause.

**Cause.** The diagnosis of silence knew only of `rp_filter`.

**Fix.** It names any address of another interface that is among the line's `sources` or in the listening interface's network, and the setting `accept_local`. A sender further off with no `sources` is still not named, since the kernel counts no such multicast packet.

**Test.** `test_an_address_that_the_sender_has_too_is_named_and_its_cure_works`.
