"""Channels, seats, five servers in three sites and attached programs, all on one feed."""
import shutil
import time
from collections.abc import Callable

from audit.feed import Feed
from audit.plan import LEAVER, SCRIPTED_TERMINALS, SHARED_TERMINAL
from audit.record import Fault, Grant, NoDaemon
from audit.resp import Session
from audit.scenarios import keys
from audit.seats import list_of_seats
from audit.server_clients import write_plainly
from audit.servers import SITES, holds_within
from audit.values import EAST, REST, WEST


def site_on_air(feed: Feed) -> list[int]:
    place = SITES[feed.site.broadcaster()]
    return [server for server in feed.site.all if SITES[server] == place]


def lose_a_site(feed: Feed, emptied: bool) -> None:
    site, lost, started = feed.site, site_on_air(feed), time.time()
    site.kill(*lost)
    site.await_air(*(server for server in site.all if server not in lost))
    feed.await_answers("the loss of a site")
    for server in lost if emptied else []:
        shutil.rmtree(site.data(server))
    site.start(*lost)
    feed.recorder.add(Fault("lose a site", lost, None, started, time.time()))
    site.await_health("a site's return")


def cut_a_site_off(feed: Feed) -> None:
    site, side, started = feed.site, site_on_air(feed), time.time()
    site.partition(side)
    time.sleep(6)
    feed.await_answers("a site was cut off")
    site.heal()
    feed.recorder.add(Fault("cut a site off", side, None, started, time.time()))
    site.await_health("a site was cut off")


def interrupt_the_daemon(feed: Feed, kind: str) -> None:
    def note_outage() -> None:
        started = time.time()
        time.sleep(1.5)
        feed.recorder.add(NoDaemon(started, time.time(), kind == "pause"))

    feed.desks.inflict(kind, SHARED_TERMINAL, note_outage)


def await_customer(feed: Feed, granted: list[int]) -> None:
    signs = [f"customer-{channel}" for channel in granted]
    for sign in signs:
        feed.plan.retract(sign)
    feed.expect(f"the customer reads {granted}", holds_within(35, lambda: all(map(feed.plan.reached, signs))))


def grant(feed: Feed, granted: list[int], meanwhile: Callable[[], object]) -> None:
    """The fault comes during the 20 s in which a cut-off's new key airs, or just as it is taken up."""
    started, seats = time.time(), list_of_seats(feed.plan, granted)
    feed.site.must("seats", "apply", seats, "--no-wait")
    time.sleep(feed.dice.choice([0, 5, 15, 19, 20, 21]))
    meanwhile()
    feed.site.must("seats", "apply", seats)
    feed.recorder.add(Grant(granted, started, time.time()))
    feed.await_answers(f"a grant of {granted}")
    await_customer(feed, granted)


def silence_a_channel_at_the_dishes(feed: Feed, channel: int, seconds: int, fault: str = "") -> None:
    until = time.time() + seconds
    for terminal in SCRIPTED_TERMINALS:
        feed.plan.post(f"silence-{terminal}", f"{channel} {seconds}")
    if fault:
        time.sleep(5)
        feed.faults.inflict(fault)
    time.sleep(max(0, until - time.time()))
    feed.await_answers(f"channel {channel} was silent for {seconds} s")


def silence_a_channel_for_all(feed: Feed, channel: int) -> None:
    """For longer than the 10 s of P1. The leaver writes only to the channel `rest`."""
    site, started, session = feed.site, time.time(), Session(0, feed.branch, 3, LEAVER)
    site.drop([f"ip protocol udp @th,104,8 {channel}"], hook="input")
    time.sleep(4)
    outcomes = set()
    while time.time() < started + 13:
        outcomes.add(write_plainly(feed.recorder, session, LEAVER, "V~leaver").outcome)
        time.sleep(0.2)
    feed.expect("another channel takes writes", "acknowledged" in outcomes)
    feed.expect("healthy with an unheard channel", site.is_healthy(), False)
    site.heal()
    feed.recorder.add(Fault("mute a channel", site.all, None, started, time.time()))
    site.await_health("a channel was unheard")
    feed.await_answers("a channel was unheard")


def change_the_signing_key(feed: Feed) -> None:
    keys.install(feed.site, keys.rotate(feed), *feed.site.all, reload=True)
    time.sleep(feed.dice.uniform(0, 0.5))
    feed.faults.inflict("kill", lambda _: interrupt_the_daemon(feed, "stop"))
    feed.expect("the new key is used", holds_within(20, lambda: keys.serial_on_air(feed.site) == 2))
    feed.await_answers("a change of signing key")


def air_from_an_old_disk(feed: Feed) -> None:
    """The disk, and the daemon's state, are from before the cut-off and the new signing key."""
    owners: list[int] = []
    feed.faults.inflict("roll back", owners.append)
    feed.site.command("handover", "--to", f"s{owners[0] + 1}")
    interrupt_the_daemon(feed, "old state")
    feed.await_answers("a server with an old disk took over")


def move_the_broadcaster(feed: Feed) -> None:
    site, moved, started = feed.site, feed.site.broadcaster(), time.time()
    site.move(moved, on=(moved + 1) % len(site.all))
    feed.recorder.add(Fault("move", [moved], None, started, time.time()))
    site.await_health("a move")
    site.command("handover", "--to", f"s{moved + 1}", on=moved)


def sell_from_three_sites(feed: Feed) -> None:
    backup = feed.backup()
    feed.faults.inflict("copy disk")
    for kind in ("kill", "pause"):
        interrupt_the_daemon(feed, kind)
        feed.await_answers(f"'{kind}' of the daemon")
    grant(feed, [REST, WEST], lambda: lose_a_site(feed, emptied=True))
    change_the_signing_key(feed)
    air_from_an_old_disk(feed)

    brief, long = feed.dice.sample([REST, EAST, WEST], 2)
    silence_a_channel_at_the_dishes(feed, brief, 6)
    silence_a_channel_at_the_dishes(feed, long, 22, "kill")  # It outlasts the repair window.
    silence_a_channel_for_all(feed, feed.dice.choice([EAST, WEST]))
    grant(feed, [], lambda: cut_a_site_off(feed))

    feed.shut_down()  # The backup still has the customer's first grant.
    feed.restore(feed.site, backup, "--seats", list_of_seats(feed.plan, []))
    feed.begin_branch(feed.site, backup)
    feed.await_answers("a restore")
    grant(feed, [EAST], lambda: move_the_broadcaster(feed))
    feed.site.must("add-channel", "north", "N", "M~listing08", "--no-wait")
    interrupt_the_daemon(feed, "empty state")
    lose_a_site(feed, emptied=False)
    for kind in ("kill all", ""):
        feed.faults.inflict(kind)
    feed.await_answers("the last faults")
    await_customer(feed, [EAST])
