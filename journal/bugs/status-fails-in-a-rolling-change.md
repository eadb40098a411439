# `status` fails while a witness or sites are being added (open)

**Found by** a model tester, in 0.5.0.

**How it showed.** The manual says to wait for `kestrel status` between restarts. It succeeded only after the last.

**Cause.** The servers compare the settings with which they started, and each difference is a problem.

**Fix.** None has been tried.

**Test.** There is none yet.
