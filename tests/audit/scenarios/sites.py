"""A rehearsal, a restore at a second site, and both ways back."""
import shutil
import subprocess
import time

from audit.feed import Copy, Feed
from audit.plan import MONITOR_PORT
from audit.record import Fault
from audit.servers import Servers, holds_within


def second_site(feed: Feed) -> Servers:
    return Servers(feed.plan, feed.recorder, site=1)


def take_over(feed: Feed, site: Servers, backup: Copy) -> None:
    """The site that had the feed stays on, with its publishers."""
    old = feed.site
    lineage = feed.begin_branch(site, backup)
    feed.recorder.add(Fault("second site", site.all, None, lineage.started, lineage.ended))
    feed.await_answers("a restore at another site")
    feed.expect("the overtaken site is healthy", old.is_healthy(), False)


def rehearse(feed: Feed, backup: Copy) -> None:
    """On the feed's own group, where its servers hear it."""
    plan, folder = feed.plan, feed.plan.scratch / "rehearsal"
    settings = folder / "s1" / "server.toml"

    def succeeds(*words: object) -> bool:
        return subprocess.run([plan.kestrel, *map(str, words)], capture_output=True).returncode == 0

    where = "--servers", 1, "--port", 9000, "--group", f"239.255.77.1:{MONITOR_PORT}", "--rate", 2_000_000
    feed.expect(
        "a rehearsal is made", succeeds("create", folder, "--schema", plan.workload / "schema.json", *where)
    )
    feed.expect(
        "it is restored", succeeds("restore", "--config", settings, backup.path, "--rehearsal", "--clear-air")
    )
    with subprocess.Popen([plan.kestrel, "serve", settings], stderr=subprocess.DEVNULL) as server:
        feed.expect("it is healthy", holds_within(60, lambda: succeeds("status", settings)))
        feed.faults.inflict("kill")
        feed.await_answers("a rehearsal")
        server.terminate()


def move_between_sites(feed: Feed) -> None:
    first, second, backup = feed.site, second_site(feed), feed.backup()
    rehearse(feed, backup)
    feed.restore(second, backup)
    take_over(feed, second, backup)

    # The first site must remember, with nothing on air to remind it and with one disk lost.
    first.kill(*first.all)
    second.kill(*second.all)
    shutil.rmtree(first.data(feed.dice.choice(first.all)))
    first.start(*first.all)
    feed.expect("the overtaken site is healthy when alone", holds_within(8, first.is_healthy), False)
    second.start(*second.all)
    second.await_health("a restart beside the first site")
    feed.await_answers("a restart beside the first site")

    backup = feed.backup()
    feed.shut_down(first, second)
    feed.restore(first, backup)
    feed.begin_branch(first, backup)
    feed.await_answers("the way back")
    second.start(*second.all)  # It was off when it was overtaken.
    feed.expect("the second site is healthy at power-on", holds_within(8, second.is_healthy), False)
    feed.faults.inflict("kill all")
    second.kill(*second.all)

    # A restore by mistake, and the recovery that undoes it.
    feed.restore(second, backup)
    branch, started = feed.branch, time.time()
    take_over(feed, second, backup)
    feed.shut_down(first, second)
    feed.recover(first, survivor := feed.dice.choice(first.all))
    feed.begin_branch(first, Copy(first.data(survivor), branch, started, time.time()))
    feed.await_answers("a recovery")
    feed.faults.inflict()
