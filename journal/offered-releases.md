# The feed says which release sites may install

**The problem.** In 0.7.0 one machine's time of signing stood for three things: which file this is, which comes last, and the operator's consent. Model testers showed each failing.
A fast clock made a release impossible to withdraw. A restarted sender deleted the package everywhere, and revived one that had failed. A site that was off during a withdrawal installed the withdrawn release.

## Where the latest release is named

| Option | Why not, or why |
|---|---|
| An expiry in the manifest | It is one more use of the signer's clock, and a withdrawal would wait for it. |
| The broadcaster signs a notice while a sender runs | It needs no state. But the sender would have to run at each site's 03:00, and three of the testers' scripts stop it before they install, as the manual allows. Two senders would also both be vouched for. |
| A new part of the server state, and of the beacon | It is the cleanest. But it changes the entry, the checkpoint, the beacon and the terminal's core, to carry about 150 bytes. |
| **A part of the schema** | **Chosen.** The schema is already committed, signed, backed up and always on air, a command can change it, and a live terminal has one no older than its newest version. |

Only the chosen one was built, so the others have no figures. Offering a release costs one version of the schema, as a change of the valuation rules does.

A terminal of 0.7.0 reads one JSON object after the schema and ignores whatever follows, so the list comes after that. My first plan was to put it inside that object.
That fails for a feed with no valuation rules, since 0.7.0 then parses an empty text. Such a feed now airs `{}`, which terminals treat alike.

## What a restart may do

A sender with `--root` cannot tell a reboot from the wish to offer a package again. If every start offered its package, an old unit that restarted would undo a withdrawal.

- Keeping the manifest beside the package fails in a folder that cannot be written, and is lost with that machine.
- Refusing a lower version fails because the usual withdrawal sends an older one.
- So the schema also keeps the hashes of the last 16 withdrawn packages, which do not air. A sender gives a known package its known time, and the key of its pieces follows from the root and the manifest.
  So a restart airs the very same manifest, and daemons of 0.7.0 notice nothing. A deliberate `files sign` is later than the withdrawal, and counts.

## Times that remain

Plain files are still ordered by their time, since the feed does not list them. The broadcaster refuses a time after the feed's clock, with no allowance. A live daemon ranks such a time below all others.
An installer of 0.7.0 that has heard a future time takes only a later one, and it is never upgraded from the air. `--signed-ahead` exists for those sites alone.

## Who keeps the copy of the state

| Option | Why not, or why |
|---|---|
| A second folder of the daemon's user | The release on trial could write there too. |
| Landlock around the trial | It only allows, so it must list all else. It would also outlast a trial that passes. |
| The launcher hands the copy to the installer | The installer would have to listen while its restart command blocks. |
| **The installer reads the files** | **Chosen.** It could already read the folder. It takes only what the daemon's user owns, and gives that user one file to read, for which its unit gains `CAP_CHOWN`. |

The daemon cannot delete that copy, so it notes which one it has mended from. Otherwise each start would revive what users had deleted since.

The installer no longer remembers the latest signing itself. That memory is what a future time poisoned. So it now believes the daemon about the offer, as it already did about the trial.
