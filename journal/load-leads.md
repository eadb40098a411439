# Leads on loads that showed no bug

| Lead | What was tried | Result |
|---|---|---|
| Two rolls may race. | Six rounds of three rolls at once, with the broadcaster killed in two and a loader in two | The feed never mixed files unmarked, and the next roll always made it equal to its file. |
| A stray pair of quotes hides rows from a roll. | 500 files with two quotes at random cell edges up to ten lines apart, with four separators and three line endings | None would have deleted a key. |
| `%H` with `%p` drops PM. | | It had been mended with [bug 69](bugs/069-misread-times.md), and has tests. |
| `create` may hang on an ordinary file. | Eight files of small numbers, from 40,000 records of 31 to 200,000 of 31 and 10,000 of 250 | 2 to 18 s, on a busy machine. |

`create` spends that time training the pages' models, for its forecast. The sample is bounded, so 200,000 records took 12 s where 40,000 of the same
pattern took 18 s. It was left as it is.
