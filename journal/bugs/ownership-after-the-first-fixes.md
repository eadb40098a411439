# Four faults remain in whose keys and marks a roll may touch (open)

**Found by** a model tester, on real processes, each in three runs of three. No fix has been tried.

| How it shows | Cause | Expected failure |
|---|---|---|
| `source retire` drops the keys under another publisher's prefix that rolls keep. | `plan_retirement` lacks their guard. | `Roll.KeepsThemWhenItsSourceIsRetired` |
| A delisted share whose key is a stream's whole prefix is never marked, and its total is complete. Release 0.5.0 marked it. | The guard cannot tell the last key under a prefix from another provider's keys. It stays, since without it those are deleted. | `Roll.MarksADelistedKeyThatIsAStreamsWholePrefix` |
| `--trust-file`, given for a missing line break, clears a user's own `dropped_on`. | One option overrules every doubt. | `Roll.NorOneWhoseFileIsTrustedForAnotherReason` |
| After a rebuild, a user's own old dates in `dropped_on` end the grace, and one short file deleted six records of nine. | They look like an export's marks. | None |
