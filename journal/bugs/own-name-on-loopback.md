# A server whose name resolves to loopback listens only there

**Found by** a model tester, in 0.5.0.

**How it showed.** Three machines mapped their own names to 127.0.1.1, as is usual on Debian. The feed did not start, and no message named
that address.

**Cause.** A server resolves its own name, and accepts a loopback address in a feed that is off loopback.

**Fix.** Such a server refuses to start if another server's name resolves elsewhere, and says what to change. Listening on every address instead
would open the status port on networks that the operator never named.

**Test.** `test_a_server_whose_own_name_is_on_loopback_says_so`.
