# A renewal from a kept bundle certified a former address

**Found by** a model tester, on real processes.

**How it showed.** One server had moved. `certify --renew` was run with a bundle from before, and that server could not join with its new certificate.

**Cause.** Only a bundle that runs hears of moves, and the command asked no server.

**Fix.** It now follows the servers to their latest list, as it does for an archive's bundle.

**Left.** On a machine that reaches no server, it can only say that the settings must be current.

**Test.** `test_a_renewal_from_a_kept_bundle_certifies_the_present_addresses`.
