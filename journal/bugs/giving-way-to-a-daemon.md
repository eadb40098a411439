# Giving way to a daemon can cancel a transaction, or end a program's answers (open)

**Found by** a model tester, on real processes. All came with [the fix that lets the first daemon in](program-keeps-the-daemon-out.md).

| How it showed | Cause |
|---|---|
| A program gave up its terminal for a daemon of 0.5.0, and then said `no_terminal`, in 2 of 2 runs. | It yields to any claim, and looks for another release's daemon only when it opens. |
| A Python `transact` raised `Cancelled` as the first daemon started, in 2 of 5 changes. | By reading, the error passes through the function as a Python exception, so `Succession::either` does not catch it. |
| `kestrel value --at` failed when the first daemon started 9 s before its time, in 2 of 2 runs. | `YieldingSnapshot` aborts even if it has given no answer. |

**No fix was tried,** and no test shows them.
