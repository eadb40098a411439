"""Late links, and wall clocks that are wrong and then set right.

libfaketime leaves the kernel's stamps on packets as they are, so a process is deaf while its clock is wrong.
"""
import re
import time

from audit.feed import Feed
from audit.plan import SCRIPTED_TERMINALS

HOUR = 3600
SERVERS = "s0", "s1", "s2"


def set_bound(feed: Feed, milliseconds: int) -> None:
    for path in map(feed.plan.terminal_file, SCRIPTED_TERMINALS):
        rest = re.sub(r"(?m)^clock_bound_ms.*\n", "", path.read_text())
        path.write_text(f"clock_bound_ms = {milliseconds}\n{rest}")
    feed.restart_terminals("stop")


def rewind_the_link(feed: Feed, state: str = "empty state") -> None:
    """Terminals that have forgotten their floor hear again what they have answered from."""
    feed.set_lag(6)
    feed.restart_terminals(state)
    time.sleep(10)
    feed.set_lag(0)


def delay_the_link(feed: Feed) -> None:
    for step in range(1, 9):
        feed.set_lag(1.5 * step)
        feed.restart_terminals(feed.dice.choice(["stop", "kill"]))
        time.sleep(5 + 1.5 * step)
    feed.restart_terminals("old state")
    time.sleep(15)
    feed.set_lag(0)
    feed.await_answers("the link was repaired")
    for state in ("old state", "empty state"):
        rewind_the_link(feed, state)
        feed.await_answers("a replay")
    feed.desks.inflict("pause", 1, lambda: feed.desks.inflict("pause", 2, lambda: feed.set_lag(14)))
    time.sleep(20)
    feed.set_lag(0)
    feed.await_answers("a sleep and a late line")
    for step in range(60):  # Each step is too small to be a sudden delay, or a gap.
        feed.set_lag(0.2 * step)
        time.sleep(0.5)
    feed.set_lag(25)
    set_bound(feed, 30_000)
    time.sleep(35)
    feed.set_lag(0)
    set_bound(feed, 2_000)
    feed.await_answers("the link was repaired again")


def boot_slow_servers(feed: Feed, slow: tuple[str, ...], seconds: float) -> None:
    feed.site.kill(*feed.site.all)
    feed.set_clocks(-12, *slow)
    time.sleep(12)  # Feed time never starts before its last stamp.
    feed.site.start(*feed.site.all)
    feed.site.await_sending()
    time.sleep(seconds)
    feed.set_clocks(0, *slow)
    feed.await_answers(f"the clocks of {slow} were corrected")


def boot_a_wrong_terminal(feed: Feed, offset: float, state: str) -> None:
    feed.desks.inflict(state, 1, lambda: feed.set_clocks(offset, "t1"))
    time.sleep(4)
    feed.set_clocks(0, "t1")
    feed.await_answers(f"a terminal's clock was corrected by {-offset} s")


def set_clocks_wrong(feed: Feed) -> None:
    boot_slow_servers(feed, SERVERS, 2)
    boot_slow_servers(feed, SERVERS[:2], 2)
    for offset, state in ((-10, "stop"), (30, "kill"), (-HOUR, "empty state"), (HOUR, "old state")):
        boot_a_wrong_terminal(feed, offset, state)
    feed.set_clocks(HOUR, f"s{(wrong := feed.site.broadcaster())}")
    time.sleep(4)
    feed.faults.inflict("kill all")
    feed.await_answers("one server's clock ran an hour ahead")
    feed.set_clocks(0, f"s{wrong}")
    feed.site.restart(wrong)
    feed.site.await_health("its clock was set right")
    feed.faults.inflict()


def leave_two_clocks_slow(feed: Feed) -> None:
    boot_slow_servers(feed, SERVERS[:2], 20)


def start_alone_an_hour_ahead(feed: Feed) -> None:
    site, older = feed.site, feed.backup()
    for cure in ("a restart", "its own backup", "an older backup", "an older backup on an empty disk"):
        site.kill(0)
        feed.set_clocks(HOUR, "s0")
        ahead = feed.begin_lineage(heard=False)
        feed.expect_cause("a start an hour ahead", "clock_skew")
        backup = feed.backup() if cure == "its own backup" else older
        if cure == "a restart":
            site.kill(0)
            feed.set_clocks(0, "s0")
            feed.begin_lineage()
        else:
            feed.shut_down()
            feed.set_clocks(0, "s0")
            if empty := cure.endswith("empty disk"):
                site.unpack_offline_bundles()
            feed.restore(site, backup, *(["--above-lineage", ahead.number] if empty else []))
            feed.begin_branch(site, backup)
        feed.await_answers(cure)
        feed.restart_terminals("stop")
        feed.await_answers(f"{cure} and the terminals' restart")


def jump_ahead_for_a_moment(feed: Feed) -> None:
    """The servers share a time source that is wrong for a few seconds."""
    feed.set_clocks(HOUR, *SERVERS)
    time.sleep(4)
    feed.set_clocks(0, *SERVERS)
    time.sleep(2)
    feed.await_answers("the clocks were right again")
    feed.restart_terminals("stop")
    feed.await_answers("the terminals' restart")
    feed.expect("the feed is healthy", feed.site.is_healthy())
    backup = feed.backup()
    feed.shut_down()
    feed.restore(feed.site, backup)
    feed.begin_branch(feed.site, backup)
    feed.await_answers("a restore")


def jump_a_little_ahead(feed: Feed) -> None:
    """The same, but by so little that terminals go on answering. Then the link is late."""
    feed.set_clocks(8, *SERVERS)
    time.sleep(4)
    feed.set_clocks(0, *SERVERS)
    time.sleep(8)
    feed.await_answers("the clocks were right again")
    rewind_the_link(feed)
    feed.await_answers("a replay")
