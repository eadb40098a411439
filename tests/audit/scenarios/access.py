"""A publisher is removed, and every way of bringing it back by accident is tried."""
import time

from audit.feed import Feed
from audit.plan import LEAVER
from audit.record import Revocation


def revoke_behind_a_servers_back(feed: Feed) -> int:
    """Gives the server that was off, and so has missed it."""
    site = feed.site
    absent, *others = feed.dice.sample(site.all, len(site.all))
    site.kill(absent)
    site.await_air(*others)
    site.must("publisher", "remove", LEAVER, on=others[0])
    feed.recorder.add(Revocation(LEAVER, time.time()))
    site.start(absent)
    site.await_health("a revocation")
    return absent


def revoke(feed: Feed) -> None:
    site, before = feed.site, feed.backup()
    outdated = revoke_behind_a_servers_back(feed)
    site.command("handover", "--to", f"s{outdated + 1}")
    feed.await_answers("the server that missed it took over")
    time.sleep(3)
    for kind in ("empty", "kill all", ""):
        feed.faults.inflict(kind)
        feed.await_answers(f"'{kind}' after a revocation")

    after = feed.backup()
    for backup, offline in ((before, False), (before, True), (after, True)):
        feed.shut_down()
        if offline:
            site.unpack_offline_bundles()
            refusal = site.command(
                "restore", backup.path, "--root", feed.root_key, "--confirm-off=s2,s3", "--clear-air"
            )
            feed.expect("a restore on old settings asks for the publishers", refusal.returncode != 0)
            feed.restore(site, backup, without=LEAVER)
        else:
            # Its disk knows of the revocation, which holds although the leaver is named.
            feed.restore(site, backup, on=outdated)
        feed.begin_branch(site, backup)
        feed.await_answers("a restore")
        feed.faults.inflict("kill all")
        feed.await_answers("a restart after a restore")
