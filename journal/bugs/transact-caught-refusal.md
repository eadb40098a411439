# `transact` failed if its function caught a refusal

**Found by** a model tester, with a function that tried an optional field and ran for longer than a version.

**How it showed.** If the refused read came last, `transact` itself raised that `Refused`, in 4 of 4 calls. If it came first, the call spun to its deadline, in 4 of 4.

**Cause.** The refused read stayed among the steps that are answered again between runs, outside the function.

**Fix.** A refused request is remembered for the call, and is no step. Only the function ever meets the refusal, also if it comes late, as on a terminal that is tuning in. It costs nothing.

**Test.** `Endings.AFunctionMayCatchARefusalAndGoOn`.
