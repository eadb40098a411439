# `restore` failed on a bundle that had no certificates yet

**Found by** a model tester.

**How it showed.** "cannot open tls/authority.pem", where the command had worked before.

**Cause.** It had begun to ask the other servers for their logs, which needs the certificates.

**Fix.** If one of those files is missing, it warns and counts the others as servers that did not answer.

**Cost.** Their logs are then judged by clocks, as for any server out of the command's reach.

**Test.** `test_a_bundle_is_restored_before_it_has_its_certificates`.
