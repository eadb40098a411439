"""Disks that are lost, damaged or put back from copies."""
import functools
import shutil
import time

from audit.faults import copy_over
from audit.feed import Copy, Feed

# Under a data folder: etcd's database, its write-ahead log, the checkpoints, and the small files.
FILES_OF_A_DISK = ["**/snap/db", "**/*.wal", "checkpoints/*", "*"]


def lose_two(feed: Feed, restart_first: bool) -> None:
    site = feed.site
    broadcaster = site.broadcaster()
    second, *kept = feed.dice.sample([server for server in site.all if server != broadcaster], 4)
    lost = [broadcaster, second]
    site.kill(*lost)
    for server in lost[: feed.dice.randint(0, 2)]:  # The others come back as they were, much later.
        shutil.rmtree(site.data(server))
    site.await_air(*kept)
    if restart_first:
        site.restart(*kept[: feed.dice.choice([1, 2, 3])])
        time.sleep(4)
    site.must("replace", *(f"s{server + 1}" for server in lost), "--confirm-off", on=kept[0])
    for count in feed.dice.sample([1, 2, 3], 3):
        site.await_air(*kept)
        feed.await_answers("two of five were replaced")
        site.restart(*feed.dice.sample(kept, count))
    site.await_air(*kept)
    site.start(*lost)
    site.await_health("the replacements started")


def replace_two_of_five(feed: Feed) -> None:
    for restart_first in (False, True):
        lose_two(feed, restart_first)
        feed.faults.inflict()
    feed.site.kill(*feed.site.all)
    emptied = feed.dice.sample(feed.site.all, 2)
    kept = [server for server in feed.site.all if server not in emptied]
    for server in emptied:
        shutil.rmtree(feed.site.data(server))
    feed.site.start(*kept)
    feed.site.must("replace", *(f"s{server + 1}" for server in emptied), "--confirm-off", on=kept[0])
    feed.site.start(*emptied)
    feed.site.await_health("a start with two empty disks")
    feed.await_answers("a start with two empty disks")


def reboot_machines(feed: Feed) -> None:
    """The other scenarios only crash servers, whose memories then prove their disks."""
    site = feed.site
    for kind in ("copy disk", "kill all", "roll back", "kill a minority", "empty"):
        feed.faults.inflict(kind, lambda _: site.lose_memory(*site.stopped()))
        time.sleep(feed.dice.uniform(1, 2))
    feed.faults.inflict("kill all", site.lose_memory)
    feed.await_answers("one machine rebooted while the others crashed")


def roll_back_a_lone_server(feed: Feed) -> None:
    """The same copy comes back twice, and terminals restart with caches that they saved in a lost branch."""
    disk = feed.copy_lone_disk()
    feed.await_answers("a lone server's restart")
    feed.restart_terminals("stop")
    for _ in range(2):
        feed.await_answers("terminals restarted")
        feed.shut_down()
        feed.site.lose_memory(0)
        copy_over(disk.path, feed.site.data(0))
        feed.begin_branch(feed.site, disk)
        feed.await_answers("an old disk")
        time.sleep(8)  # Its versions pass those of the lost branch.
        feed.restart_terminals("old state")
    feed.site.stop(0)
    feed.begin_lineage(continues=True)
    feed.await_answers("a lone server's planned restart")


def flip_bits(feed: Feed, pattern: str, server: int) -> None:
    for path in feed.site.data(server).glob(pattern):
        # Much of a file may be room that was set aside.
        if path.is_file() and (used := len(path.read_bytes().rstrip(b"\0"))):
            with path.open("r+b", buffering=0) as file:
                for place in feed.dice.sample(range(used), min(used, 1 + used // 20_000)):
                    file.seek(place)
                    (byte,) = file.read(1)
                    file.seek(place)
                    file.write(bytes([byte ^ 1 << feed.dice.randrange(8)]))


def damage_one_disk_at_a_time(feed: Feed) -> None:
    for pattern in FILES_OF_A_DISK:
        for kind in ("kill", "kill all"):
            feed.faults.inflict(kind, functools.partial(flip_bits, feed, pattern))
            feed.await_answers(f"'{kind}' and damage to {pattern}")
    for _ in range(2):
        feed.faults.inflict("pause", functools.partial(flip_bits, feed, FILES_OF_A_DISK[0]))
        feed.await_answers("damage to a running server's database")


def roll_back_every_disk(feed: Feed) -> None:
    """The same copies come back twice, and terminals restart with caches that they saved in a lost branch."""
    site = feed.site
    disks = Copy(feed.plan.scratch / "disks", feed.branch, time.time(), 0)

    def copy_disks(_: int) -> None:
        disks.path.mkdir()
        for server in site.all:
            copy_over(site.data(server), disks.path / str(server))
        disks.ended = time.time()

    feed.faults.inflict("kill all", copy_disks)
    feed.await_answers("the disks were copied")
    feed.restart_terminals("stop")
    for _ in range(2):
        feed.await_answers("terminals restarted")
        feed.shut_down()
        site.lose_memory(*site.all)
        for server in site.all:
            copy_over(disks.path / str(server), site.data(server))
        feed.begin_branch(site, disks)
        feed.await_answers("old disks")
        time.sleep(8)  # Their versions pass those of the lost branch.
        feed.restart_terminals("old state")
    feed.await_answers("terminals restarted")
