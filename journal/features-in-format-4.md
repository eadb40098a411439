# Searches, price states and the archive, within format 4

## The problem

The work of 695f3921 was written for 0.5.0, and came forward as one patch of 6,800 lines. The air must stay readable by terminals of 0.6.0, since
each upgrade needs a visit to a site. Three parts of the patch broke that.

| What aired | What a terminal of 0.6.0 did |
|---|---|
| Two new flags in a commit, for closed sessions | It refused every heading, and stayed at "tuning in". |
| A new flag on a field, for a timestamp that follows others | It refused the schema. |
| The rules `identifiers`, `chain`, `status`, `normal_status` and `price_time` | It refused every valuation, as it must for a rule that could change a total. |

## The options

| For | Option | Verdict |
|---|---|---|
| Closed sessions | A frame of a new kind | It belongs to no version, so a snapshot could not have it, and repair would not cover it. |
| | Bytes after the commit, inside its `sized` heading | Chosen. The reader of 0.6.0 stops before them. They cost nothing while no session is closed, and two bytes beside the list otherwise. |
| Following timestamps | Air them after the schema | Not needed. Only the planner and the rights of publishers use them, and both are on the servers. They are left off the air. |
| The rules | Make desks upgrade first | That is the wait for 300,000 sites which the format exists to avoid. |
| | Air all the rules twice, old and whole | The rules may take 384 KB, and two copies could pass the schema's limit. |
| | Air the new ones after the schema | Chosen. A terminal takes from there only the names that it knows, so a later release can add others that change no total. |

A model tester ran a daemon of 0.6.0 through a closed market, a following timestamp, the new rules and a split, on an encrypted feed at three sites. Its totals stayed right.

## What testing found in the patch

| Find | Cause | Outcome |
|---|---|---|
| A search in a snapshot dropped the terminal's whole cache, about every 15 s under load. | Keys from a page later than the pin were taken back to it, but kept their own version. Rolling them forward then looked like a contradiction in the air. | Mended. Our first two tests passed without the fix, since a terminal keeps its old page of keys after 1 or 20 listings. Sixty make it take the new one. |
| An archive's token read the past of keys that a split had taken from its channel. | Rights were judged by the schema of the version that was read. | The recorder notes the latest channels, and those decide. |
| A fallback price showed the time of the first choice. | One timestamp stood for any price. | It dates only the first. |
| A symbol that is a key hides another record's ticker. | A file of keys starts no search, which saves about a second. | Open. Searching always would make such a key ambiguous for good, even through an alias. A column must be able to declare which identifier it holds. |
| The archive stops once its bundle's host has left the feed. | It has no certificate of its own. | Open |
