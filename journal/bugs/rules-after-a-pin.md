# A pinned valuation used the rules of a later version

A model tester had two desks run `value --at` for one time, and changed the price rule a second after it. The slower desk valued the pinned
prices by the new rule, so one version had two complete totals. `Valuer` always took the newest rules that the terminal had heard.

Our first fix compared the rules before the time with those after the answer. It missed a valuation that is asked for after its time. So an
answer's stamp now has its commit's version of the schema. `Valuer` notes each schema that it sees while it waits, and uses that version's rules.
If it never saw them, it aborts with `time_missed`. The cost is that abort, which also follows a change that only added a field.

Tests: `test_a_slow_desk_does_not_value_a_pinned_version_by_later_rules` and
`test_a_valuation_that_is_asked_for_after_its_time_has_the_rules_of_that_time`.
