# Some signs and titles still go unread in holdings

**Open.** A model tester found these on real processes, with files of its own. No fix was tried, and they have no tests.

| File | What happens | Seen |
|---|---|---|
| Holdings with a column `Sign` or `+/-` that holds `+` and `-` | The total is 4,000 in place of 0, and complete. | 2 of 2 |
| Holdings described as `IBM 4.25% 15/05/2049` or `IBM Warrants` | They are valued as shares. | 2 of 2 |

Their causes were not traced.
