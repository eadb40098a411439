# Planted bugs

## The problem

Of 16 bugs planted by hand in 0.1.0, 10 passed the quick unit tests, and 7 of those passed the simulation too. Both of
P3's defences against a restart could be removed together. The tests showed that the product kept its promises, and not
that each defence was needed for that. Most defences have another behind them, and the simulation's faults stay within
what the promises assume, where either is enough.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where a bug lives | A switch in the product, a patch, or text to replace | Text to replace, in a scratch copy. A switch ships. A patch needs its neighbouring lines and its path, and folders were about to move. |
| Who picks the bugs | A mutation tool, or one for each defence | One for each defence. A bug costs a build and a test, and most mutants of a codec or a schedule only cost time. No tool was tried. |
| What must fail | Any test, or a named one | A named one, which must first pass without the bug. It takes seconds, and an unrelated failure on a loaded machine cannot count as a catch. |
| When it runs | In CI, or on demand | On demand. The linter checks that each text and test still exists, which needs no build. |

Within half an hour of the first set, changes to the clocks, the lineages and the disk rule had outdated 11 of its bugs.
The check had begun in `make lint`, and moved into `tools/lint`, which is what gets run before a commit.

## What survived

The first set had 72 bugs, and came with new tests for the seven known survivors and their neighbours. Five more
survived the test that seemed to cover them.

| Bug | Why it survived | Now |
|---|---|---|
| A pinned record is not taken back to its mark, or is undone by history older than itself | The test "across a gap" passes with no history at all, probably because its second read opens while the terminal is still at the mark. The quick seeds missed the second. | A story that deletes the keys and delays the history by 3 s |
| A hot record is not brought up to date | The quick seeds missed it. So did two new tests that read prices from a terminal with no cache. | Cold reads of names whose pages take 20 s, each changed in its turn |
| The write-ahead log's checksums are not checked | The entry's own checksum failed instead, with the same words | The test names the record's checksum |
| A learner is promoted without waiting to catch up | Unknown. A test with 70 MB in the last tenth of the log passed too. Probably etcd answers no client until the member has applied its own announcement, which comes after. | That test was dropped. The bug now enrols the member as a voter, and the wait itself is covered only by the model. |

"A superseded broadcaster goes on sending" survived once at a load average of about 60, and was caught on a quiet machine.
Its test looks for a handover in the log, and among three starved servers a term can probably end in other ways. It now runs
with a lone server too.

## Tests that isolate one defence

- **A restart.** The terminal starts with its clock set back to the start of a recording, and hears that recording. The
  clock is then exactly as slow as the link is late, so nothing looks wrong. With 30 s only the floor prevents a rewind.
  With 4 s and an empty folder, only the bound does.
- **A window off by one.** It matters only if a span starts at the very version that a page changed, or the one before.
  So 80 caches are saved at 80 versions in a row, a different page changes right after each, and all hear the same windows.
- **A monitor that counts its own air.** Each server sends to its own monitor alone. Cutting the link cuts that too.

## The sanitizers and libfaketime

AddressSanitizer and libfaketime called into each other before `main()`, so the tests of wrong clocks were skipped there. With
`allocator_release_to_os_interval_ms=-1` the allocator does not read the clock, and they run. The first sanitized run of
the end-to-end tests found nothing: 130 tests in 110 s on four workers.

## The whole run for 0.6.0

On 7822b7ae, 497 of 506 were caught, one did not compile, and eight survived. Seven of those hid behind a second guard.
Each now has a test that caught it in a run of its own. The whole run was not repeated.

| Bug | Why it survived | What catches it |
|---|---|---|
| A removed server's certificate is accepted | Its serial is revoked too. | A new certificate for the removed host |
| A rebuild forgets revocations, or what publishers did | A bundle beside the root key has both. | A rebuild with no bundle there |
| A restart under a stored name gets the old receipts | The test's value had been replaced, which is refused too. | A value that stands |
| A roll marks a key that another source lists | Not traced | Another test that was there already |
| A past time is taken for one to come | The pin still aborted, but later. | A check before any report comes |
| A channel is waited for though nothing queues | Nobody read it, so it was not waited for anyway. | A read of that channel |
| A broadcaster whose reports fall behind stays | It also goes unheard, and hands over for that. | Of 48 timed settings the guard mattered in one, where the handover took 9.5 s for 10.4 s. That one is the test. |
