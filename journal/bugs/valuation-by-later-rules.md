# A valuation took the rules of a later version

A model tester gave `close` its value in a large batch, and then made `close` the price. The beacon overtook the queued report, so the old `close` was
valued by the new rule: a complete total of 100 where every version had 2,000. Only pinned valuations compared the answer's schema with that of the rules.

Now the valuer notes the versions of the schema that it has seen with the rules in use, and takes only an answer of one of those. Valuing by the earlier
rules was rejected, since a valuer that has just started never saw them. The cost is a wait after a schema change, until the report of that change airs.

Test: `test_a_valuation_has_the_rules_of_its_own_version`.
