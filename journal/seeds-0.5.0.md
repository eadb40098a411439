# Ten thousand fresh seeds, for 0.5.0

    kestrel-lab simulate --seed 5000001 --count 10000

This ran once, at 3087ff70. 57 of the 10,000 failed. None gave a wrong value, mixed versions, went backwards or lost a saved batch. For 0.4.0, at most one in a thousand failed.

| Finding | Seeds | Such as | What is known |
|---|---|---|---|
| One second passes the rate of a slow link, by a fraction of a percent. | 21 | 5000619, 5000824, 5001604 | Untraced |
| P5: an answer trails a report that was heard. | 11 | 5001282, 5001293, 5001892 | Untraced. These three hear several channels and follow a key rotation, so a late channel's report may have been refused. |
| P5: nothing vouched for an item after a gap. | 1 | 5007264 | Untraced |
| P1: a batch is acknowledged before the tap has its reports. | 8 | 5000629, 5001878, 5001739 | [Open](bugs/acknowledged-before-the-tap.md) |
| P1: a version is not on air after 10 s. | 1 | 5002595 | A starved sender had a backlog of 3 s, and handed over after 6 s. |
| P4: an answer is older than it says. | 1 | 5001852 | The line was 17 s late and every server's clock 15 s fast, which the README lists as a limit. |
| One publisher is refused after the healing. | 3 | 5004361, 5005269, 5006623 | Untraced |
| A cache is dropped within a lineage. | 1 | 5008274 | Untraced |
| A cache passes its limit, by under 4 KB beyond what is allowed. | 2 | 5000363, 5008795 | Untraced, and with no test of its own |
| A snapshot or a scan does not end. | 8 | 5004539, 5006133, 5007399 | Untraced. They resemble the known issues on weak signals and small caches. |

`lab/simulate/known_seeds_test.cpp` holds most kinds as expected failures. The 200 seeds of `make test` show none of them, so this run should have come far sooner.
