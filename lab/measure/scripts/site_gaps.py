#!/usr/bin/python3
"""Plays `market` on servers at three sites, and prints the longest gap in acknowledgements after each event.

Each event strikes the broadcaster, then etcd's leader, then another server, and so on in turn. The second
figure is the time from the repair to a healthy feed. Exits with 1 if an acknowledged write is missing.
"""

import argparse
import json
import shutil
import sys
import time
from collections.abc import Callable

from runs import generate, table_head, table_row
from site_feed import SiteFeed, memory_folder, site_feed

from rig.feed import Server
from rig.programs import KESTREL_LAB, kestrel, running, wait_until
from rig.workload import air_options, record_options


def no_fault(feed: SiteFeed, server: Server) -> None:
    before = server.status()["epoch"], leader_of(feed)
    time.sleep(20)
    if (server.status()["epoch"], leader_of(feed)) != before:
        print("The broadcaster or etcd's leader changed with no fault.")


def kill(feed: SiteFeed, server: Server) -> None:
    server.kill()
    time.sleep(5)


def cut_off(feed: SiteFeed, server: Server) -> None:
    feed.sites.cut_off(server)
    time.sleep(5)


def cut_off_site(feed: SiteFeed, server: Server) -> None:
    feed.sites.cut_off(*feed.site_of(server))
    time.sleep(5)


def lose_site(feed: SiteFeed, server: Server) -> None:
    feed.sites.cut_off(*feed.site_of(server))
    for lost in feed.site_of(server):
        lost.kill()
    time.sleep(5)


def lose_site_then_crash(feed: SiteFeed, server: Server) -> None:
    lose_site(feed, server)
    crash(feed, feed.feed.broadcaster())


def crash(feed: SiteFeed, *servers: Server) -> None:
    for server in servers:
        server.kill()
    feed.sites.start(*servers)
    wait_until(lambda: all(server.status().get("ready") for server in servers), "their return")


def crash_all(feed: SiteFeed, _: Server) -> None:
    crash(feed, *feed.servers)


def restart(feed: SiteFeed, server: Server) -> None:
    server.stop()


def place(feed: SiteFeed, action: str, old: Server) -> None:
    command, bundle = feed.placing(action, old)
    kestrel(*command)
    feed.succeed(old, Server(bundle))


def move(feed: SiteFeed, server: Server) -> None:
    place(feed, "move", server)


def remove_and_add(feed: SiteFeed, server: Server) -> None:
    kestrel("server", "remove", server.name, f"--config={server.config}")
    place(feed, "add", server)


def crash_another(feed: SiteFeed, server: Server) -> None:
    """It stays off for 10 s, so a longer gap means that the feed waited for it."""
    others = [other for other in feed.servers if other.name != server.name]
    victim = next((other for other in others if other.status().get("role") == "broadcaster"), others[0])
    victim.kill()
    time.sleep(10)
    feed.sites.start(victim)


def crash_before_move(feed: SiteFeed, server: Server) -> None:
    command, bundle = feed.placing("move", server)
    kestrel(*command)
    crash_another(feed, server)
    feed.succeed(server, Server(bundle))


def crash_amid_move(feed: SiteFeed, server: Server) -> None:
    """The new machine has just taken the old one's place, and has yet to vote."""
    command, bundle = feed.placing("move", server)
    kestrel(*command)
    new = Server(bundle)
    wait_until(lambda: feed.has_moved(new), "the move")
    crash_another(feed, server)
    feed.succeed(server, new)


def crash_amid_remove_and_add(feed: SiteFeed, server: Server) -> None:
    kestrel("server", "remove", server.name, f"--config={server.config}")
    crash_another(feed, server)
    others = [other for other in feed.servers if other is not server]
    wait_until(lambda: all(other.status().get("healthy") for other in others), "its return")
    place(feed, "add", server)
    feed.sites.start(feed.servers[-1])
    crash_another(feed, server)


Event = Callable[[SiteFeed, Server], None]
FAULTS: list[Event] = [kill, cut_off, cut_off_site, lose_site, lose_site_then_crash, crash_all]
CHANGES: list[Event] = [restart, move, remove_and_add]
CHANGES += [crash_before_move, crash_amid_move, crash_amid_remove_and_add]
EVENTS = {event.__name__: event for event in [no_fault, *FAULTS, *CHANGES]}


def leader_of(feed: SiteFeed) -> Server:
    def find() -> Server | None:
        members = json.loads(kestrel("members", feed.servers[0].config, "--json", check=False).stdout)
        leaders = [member["name"] for member in members["members"] if member["leads"]]
        return next((server for server in feed.servers if server.name in leaders), None)

    return wait_until(find, "etcd's leader")


def measure(feed: SiteFeed, event: Event, turn: int) -> tuple[float, float]:
    special = [feed.feed.broadcaster(), leader_of(feed)]
    server = [*special, next(other for other in feed.servers if other not in special)][turn % 3]
    began = time.monotonic()
    print(time.strftime("%T"), event.__name__, server.name, file=sys.stderr, flush=True)
    event(feed, server)
    mended = time.monotonic()
    feed.mend()
    healthy = time.monotonic()
    wait_until(lambda: feed.acknowledges_since(healthy + 1), "an acknowledgement")
    return feed.longest_gap(began), healthy - mended


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--events", nargs="+", choices=EVENTS, default=list(EVENTS))
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--turns", type=int, default=3, help="how often each event happens")
    parser.add_argument("--rest", type=float, default=20, help="the seconds before each")
    parser.add_argument("--sites", default="2,2,1")
    parser.add_argument("--round-trips", default="8,20,25")
    parser.add_argument("--logs", help="a folder for the servers' logs")
    arguments = parser.parse_args()
    with memory_folder() as folder:
        market = generate("market", folder / "market", scale=arguments.scale, seconds=1, tail_seconds=90)
        options = record_options(market) + air_options(market)
        with site_feed(folder, arguments.sites, arguments.round_trips, 50, *options) as feed:
            table_head("Event", "Longest gaps, s", "Until healthy, s")
            try:
                for name in arguments.events:
                    figures = []
                    for turn in range(arguments.turns):
                        ports = ",".join(f"{server.host}:{server.port}" for server in feed.servers)
                        with running(KESTREL_LAB, "play", market, "--to", ports, log=folder / "play.log"):
                            time.sleep(arguments.rest)
                            figures.append(measure(feed, EVENTS[name], turn))
                    table_row(name, *(", ".join(f"{each:.2f}" for each in kind) for kind in zip(*figures)))
            finally:
                for log in folder.glob("*.log") if arguments.logs else ():
                    shutil.copy(log, arguments.logs)
            lost = sum(feed.lost_at(server) for server in feed.servers)
            print(f"\nOf {len(feed.acknowledged)} acknowledged writes, the servers lack {lost}.")
    return 1 if lost else 0


if __name__ == "__main__":
    sys.exit(main())
