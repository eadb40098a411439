# A server whose name resolves to loopback listens only there (open)

**Found by** a model tester, in 0.5.0.

**How it showed.** Three machines mapped their own names to 127.0.1.1, as is usual on Debian. The feed did not start, and no message named
that address.

**Cause.** A server resolves its own name, and accepts a loopback address in a feed that is off loopback.

**Fix.** None has been tried.

**Test.** There is none yet.
