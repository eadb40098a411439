# A restore acts at once

## The problem

A restore was written on one stopped disk and took effect at the next start of all, perhaps weeks later.
[Its consent](restore-consent.md) recorded what the command had seen, and clocks judged the servers that it had not. Three faults remained.
A wrong clock let later updates be discarded unasked. A slow clock made a new restore pass for an old one. And the rule saw only sound
logs, so an old permit won beside one lost disk and one damaged log, with every clock right.

## Options

| Option | Verdict |
|---|---|
| Delete the two uses of clocks, and keep the consent | In a trial it mended the first two faults, and asked in 3 of 3 restores whose server stopped first under load. It leaves the third, and all of the machinery. |
| Trust `--confirm-off`, and discard any log in which the restored server still votes | Not built. "Stop, restore, start" would go on working, but a wrong confirmation would lose acknowledged updates. |
| Refuse a restore unless a majority of the servers run | Not built. A lone server that cannot start must be restored too, and so must machines that have never run. |
| Give the permit to every server that answers, and count who has it | Chosen. |

## The rule

A server that has had the permit never joins the old history again. So the old one can have acknowledged something
after the command only if the *other* servers could commit alone. That is the test which the disk rule already makes for lost logs, and the same function makes it.
Silent and empty servers count among the others. Our first sketch counted only those that still *hold* the old history, which lets an old permit win once one of them loses its disk.

A damaged log and a bare checkpoint count as holding a history. An unspent permit of another restore always asks, since only a clock could say which was later.
The price is that a server whose restore was done again elsewhere no longer joins by itself.

An unspent permit of 0.4.0 needs no migration. It is a restore that reached one server, so a lone server and empty disks go on from it, and any other feed asks.
For the same reason "stop all, restore, start" now asks for the command again, unless the other disks are empty.

## The steps

1. The command asks every server for the highest lineage that it knows, and picks one above.
2. It streams the checkpoint to each. That changes nothing, so a full disk or an interruption here costs nothing.
3. It orders each to use it. The server destroys all its parts, writes the checkpoint and the permit as the command would on a stopped disk, and starts again
   in the same process. We chose that over handing the permit to the running supervisor, which may be half way through a join or a seed. It also ends every publisher's connection.
4. It excuses the servers that are off, and waits for the feed.

If step 3 reaches a minority, the rest go on and that minority waits. If it reaches a majority, the restore goes on. The note of an unfinished start stays, since a checkpoint and a permit are still two files.

A stopped server gets no permit if a majority answer. A permit is a log without entries, and beside two lost disks it would start afresh unasked.

## The search

`SimulatedServers` runs the real rule. Its restores may be cut off with a false confirmation, interrupted after one order, or made by a fast clock.
No log may open without an update from after its command, no restore that was given up may win, and the advice must settle each question.
The tests take every story of five steps on three servers, and 1,000 random ones of 16 steps on each of three and five. The spin models begin with one permit and have no restores, so they are unchanged.

## A server that joined later

The first build counted every server with a log of the new history as reached. A model tester lost 72 of 72 later updates to that: two of five, wrongly confirmed off, went on behind a cut.
Both asked on their return. But once one of them lost its disk and joined, the other stopped asking. So each server now keeps its spent permit, and only those that show one count.

The price is a needless question, if a server first returns after one that was reached has lost its disk, or while too many of those are silent.

## An independent try

A model tester spent 30 minutes on real servers. It made 124 restores under load on three and five, each with one fault at a random moment:
a kill of the command, of one server or of all, a lost disk, a pause, SIGTERM, SIGHUP or a second restore. None lost a write from after the command, and none forked.
False confirmations behind a cut, returning servers, a permit of 0.4.0, a command's clock wrong by 400 days, 500,000 records and the way back from `data/discarded` held too.

| What broke | State |
|---|---|
| Two of five servers were a quorum of three voters, and were falsely confirmed off. One lost its disk and joined, and the other then discarded 72 later writes unasked. | Fixed. It goes on asking. |
| A half-edited `server.toml` ended its server in the restore, and the others waited for it. | Fixed |
| Of two restores at once, the overtaken one hung, or the refused one advised `--confirm-off`. | Fixed |
| Only the command's own bundle is checked for a retired key. | The status names the cure. |
| With 500,000 records, a server's resident memory grew by about 75 MB at each of three restores. | Open. A restart frees it. |
