# A prohibited route was taken for a bad credential

**Found by** a model tester, on real processes.

**How it showed.** A routing rule prohibited the path to three servers for 8 s. In two runs of two the Python publisher
stopped after 5.2 s of its 60. Where the rule said `unreachable`, the batch was saved after 9 s.

**Cause.** `Publisher._work` counts each `PermissionError` as a denied login, and `connect` raises that for `EACCES`
too.

**Fix.** A denied login has an exception of its own.

**Test.** `test_a_publisher_outlasts_a_route_that_is_prohibited_for_a_moment` in
`tests/end_to_end/test_known_client_faults.py`.
