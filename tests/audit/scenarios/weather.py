"""Fades within the repair window and past it, and a market that does not fit the cache."""
import time

from audit.feed import Feed
from audit.servers import holds_within

PAST_THE_WINDOW_S = 30


def reading(feed: Feed, name: str) -> int:
    return int(feed.terminal_status()["readings"][name])


def fade(feed: Feed, seconds: float, fault: str = "") -> bool:
    """Gives whether the terminal repaired the gap. A server's fault comes while the terminals are deaf."""
    abandoned, ends = reading(feed, "gaps_abandoned"), time.time() + seconds
    feed.begin_fade(seconds)
    if fault:
        feed.faults.inflict(fault)
    time.sleep(max(0, ends - time.time()))
    feed.await_answers(f"a fade of {seconds} s")
    whole = holds_within(60, lambda: reading(feed, "all_groups_live"))
    feed.expect(f"whole records are live after a fade of {seconds} s", whole)
    return reading(feed, "gaps_abandoned") == abandoned


def prices_come_first(feed: Feed) -> bool:
    def only_prices_are_live() -> bool:
        status = feed.terminal_status()
        return status["state"] == "live" and not status["readings"]["all_groups_live"]

    feed.begin_fade(10)
    time.sleep(10)
    apart = holds_within(10, only_prices_are_live)
    feed.await_answers("a fade of 10 s")
    holds_within(60, lambda: reading(feed, "all_groups_live"))
    return apart


def lose_most_packets(feed: Feed) -> None:
    """Repair may keep up with that on a light feed."""
    feed.set_loss(0.65)
    time.sleep(5)
    is_clear = holds_within(20, lambda: feed.terminal_status().get("cause") in ("none", "weak_signal"))
    feed.expect("a terminal that loses 65% is live or names a weak signal", is_clear)
    time.sleep(5)
    feed.set_loss(0)
    feed.await_answers("a weak signal")


def weather_a_storm(feed: Feed) -> None:
    for seconds in (1.5, 5):
        feed.expect(f"a fade of {seconds} s is repaired", fade(feed, seconds))
    feed.expect("prices are live before whole records", prices_come_first(feed))
    for fault in ("kill", "stop", "cut from the air", "copy disk", "pause", "roll back"):
        fade(feed, 6, fault)
    feed.expect("a fade past the window is repaired", fade(feed, PAST_THE_WINDOW_S), False)
    for _ in range(4):  # Each begins before the last has been repaired.
        feed.begin_fade(3)
        time.sleep(3.6)
    fade(feed, 3)
    lose_most_packets(feed)
    feed.restart_terminals("stop")
    feed.await_answers("a restart with a saved cache")


def crowd_the_cache(feed: Feed) -> None:
    for seconds, fault in ((2, ""), (5, "kill"), (PAST_THE_WINDOW_S, "")):
        time.sleep(15)
        feed.expect("every page fits", reading(feed, "pages_held") == reading(feed, "pages_on_air"), False)
        fade(feed, seconds, fault)
        feed.faults.inflict()
    feed.restart_terminals("stop")
    feed.await_answers("a restart with a saved cache")
