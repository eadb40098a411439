"""Two of five servers lost, and a lone server's disk put back."""
import shutil
import time

from audit.faults import copy_over
from audit.feed import Feed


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
    for server in feed.dice.sample(feed.site.all, 2):
        shutil.rmtree(feed.site.data(server))
    feed.site.start(*feed.site.all)
    feed.site.await_health("a start with two empty disks")
    feed.await_answers("a start with two empty disks")


def roll_back_a_lone_server(feed: Feed) -> None:
    """The same copy comes back twice, and terminals restart with caches that they saved in a lost branch."""
    disk = feed.copy_lone_disk()
    feed.await_answers("a lone server's restart")
    feed.restart_terminals("stop")
    for _ in range(2):
        feed.await_answers("terminals restarted")
        feed.shut_down()
        copy_over(disk.path, feed.site.data(0))
        feed.begin_branch(feed.site, disk)
        feed.await_answers("an old disk")
        time.sleep(8)  # Its versions pass those of the lost branch.
        feed.restart_terminals("old state")
    feed.site.stop(0)
    feed.begin_lineage()
    feed.await_answers("a lone server's planned restart")
