# Keeping all that a valuation reads

## The problem

A new valuation on `brief` took 47 s at p99, and 61 s from power-on ([the bench](valuation-bench.md)), though its prices took 5 ms. All of the rest was waiting
for the flat disk to bring names, which are only shown. A fallback price outside a first group that the operator had named waited in the same way, with no warning.

## What was built

| Step | What it does |
|---|---|
| Groups at `create` | What a total is worked out from joins the first group, whatever groups the schema names. The name and the identifiers get a group each. |
| The terminal | It reads the rules from the schema, so later rules and older feeds need no rebuild. It keeps the groups that hold valued fields while they, the keys and the prices take at most two thirds of the cache: first a total's, then identifiers, then names. |
| The sender | Groups that a total waits for join the quick disk up to a quarter of a cache, and names up to a sixteenth. The beacon gives the size of each. |
| The valuer | It waits for names only to check those in the file. |
| `plan` | It says first if those groups cannot be kept, and names their largest field. |

## The options

| Question | Options | Chosen, and why |
|---|---|---|
| Where the name goes | The first group, or its own | Its own. In the first it would slow every read of prices, could have no list of words, and could not be evicted without them. |
| Whether a large name airs with the prices | Always, or only if it is small | Only if small. By arithmetic, `brief`'s 28 MB every 14 s would take two thirds of the pages' air. |
| An old feed whose name shares a group with far more | Keep the whole group if it fits, or recode its pages with only that column | The whole group. A page with only some columns would be a new case in every lookup. Where the group is too large, a total still does not wait unless it needs that group, and a rebuild separates it. |
| Whether a large name is kept at all | See below. | It is kept. |

`brief`'s name is 28 MB of random letters that keep changing, which is 60% of the room for pages. These are single runs of the grid at a quarter of the size, with `--slowdown 0`,
before the pages' sums were thinned. Valuations are reads of their fields, with the name.

| `brief/steady/mostly-bursts` | No rules | Names kept |
|---|---|---|
| 100 valuations: median, worst | As whole records | 0, 5.1 s |
| Whole records: median, worst of 80 | 51.4, 52.0 s | 67.0, 70.6 s |
| Paused snapshots of whole records that had not ended after 160 s | 0 of 20 | 3 of 20 |
| Reception's share of a core | 3.5% | 5.4% |

So a name of that size costs whole records 30%. We keep it because the valuation is the main job, and a file that has names is not confirmed without the feed's.
An operator who prefers whole records leaves `name` out of the rules. Names of the usual size, about a byte a record, cost about 1%, by arithmetic.
