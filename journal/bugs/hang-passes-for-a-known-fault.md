# A hang passed for an expected failure

**Found by** a model's study of the checks.

**Cause.** A known fault shows by `pytest.fail`, and so did the plugin's timeout and the check for sanitizers' reports.

**Fix.** Those two raise exceptions of their own. Giving the fault its own instead would have changed every such test, and left `pytest.fail` a trap.

**Test.** `test_a_hang_does_not_pass_for_a_known_fault`.
