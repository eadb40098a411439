# `transact` failed if its function caught a refusal

**Found by** a model tester, with a function that tried an optional field and ran for longer than a version.

**How it showed.** If the refused read came last, `transact` itself raised that `Refused`, in 4 of 4 calls. If it came first, the call spun to its deadline, in 4 of 4.

**Cause.** The refused read stayed among the steps that are answered again between runs, outside the function.

**Fix.** A refused request is remembered for the call, and is no step. Only the function ever meets the refusal, also if it comes late, as on a terminal that is tuning in. It costs nothing.

**What failed on the way.** The first fix gave two wrong answers, which another model tester found.

| How it showed | Cause | Now |
|---|---|---|
| A function saw values of two versions in 9 of 10 calls, when a watch crowded out one of its reads between runs. | The refusal returned before the steps were answered again, and an answer that a step already held was not checked. | The steps are answered again. Every answer's version is checked as the function gets it. |
| A function was told "no such field" at a version that had it, in 3 of 3 calls. | A refusal was remembered across `add-field`. | A run gets an answer only if the terminal had heard that version's schema before each refusal. |
| The next fix checked that only as the run ended, so the function could still see both (7 of 7), and a refused first read always cost a second run. | It dated a refusal by the run's stamp, which the first read has yet to give. | It is dated by the terminal's own schema, and checked at every read. |
| A run that spanned a rebuild was refused a field that its first answer had, and that `Refused` left the call (2 of 2). | Refusals were dated only when an answer came after them. | A refusal that follows an answer is dated too. |

**Tests.** `Endings.AFunctionMayCatchARefusalAndGoOn`, `test_a_transaction_that_spans_a_rebuild_is_not_refused_a_field_that_it_has_seen` and `test_transactions.py`, whose tests fail on the earlier fixes.
