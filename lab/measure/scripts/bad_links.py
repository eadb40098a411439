#!/usr/bin/python3
"""Spoils the links or all disks of a small feed on three servers, and prints what that costs.

A fault that all servers share lasts for --seconds. Each row gives the longest wait for an acknowledgement, or
for a terminal's answer, the takeovers, and what the status said. Exits with 1 if a write is missing.
"""

import argparse
import contextlib
import itertools
import json
import re
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from runs import Result, table_head, table_row
from site_faults import SCHEMA
from site_feed import WrittenFeed, memory_folder

from rig.feed import Feed
from rig.network import enter_network_namespace
from rig.programs import KESTREL, run, running, wait_until

GROUP = "239.255.77.1"
RELAY_PORT = 9101


@dataclass
class Cost:
    wait_s: float
    said: str
    takeovers: int = 0


@contextlib.contextmanager
def written_feed(folder: Path, *options: str, air: str = "") -> Iterator[WrittenFeed]:
    (schema := folder / "schema.json").write_text(json.dumps(SCHEMA))
    options += (f"--schema={schema}", "--servers=3", "--rate=1000000", f"--group={GROUP}:7700")
    feed = WrittenFeed(Feed.create(folder / "feed", *options), writes_per_s=10)
    try:
        for server in feed.servers:
            server.config.write_text(server.config.read_text().replace("[air]\n", f"[air]\n{air}\n"))
        feed.feed.start()
        for server in feed.servers:
            feed.write_at(server)
        time.sleep(3)
        yield feed
        feed.feed.wait_until_healthy()
        if feed.lost_at(feed.servers[0]):
            sys.exit("an acknowledged write is missing")
    finally:
        feed.ended.set()
        feed.feed.kill()


def watch(feed: WrittenFeed, seconds: float) -> Cost:
    """Of the status it gives the commonest complaint, and how often there was any."""

    def takeovers() -> int:
        return max(int(server.status()["epoch"]) for server in feed.servers)

    began, before, complaints = time.monotonic(), takeovers(), []
    while time.monotonic() < began + seconds:
        time.sleep(0.5)
        status = feed.servers[0].status()
        complaints.append(status.get("problems", []) + status.get("cautions", []))
    commonest = "".join(dict(Counter(itertools.chain(*complaints)).most_common(1)))
    said = f"In {sum(map(bool, complaints))} looks of {len(complaints)}: {commonest}"
    return Cost(feed.longest_gap(began), said, takeovers() - before)


@contextlib.contextmanager
def losing(percent: int, packets: str) -> Iterator[None]:
    rule = f"type filter hook input priority 0; {packets} numgen random mod 100 < {percent} drop"
    run("nft", f"table ip loss {{ chain air {{ {rule}; }}; }}")
    yield
    run("nft", "delete table ip loss")


def relay(host: str, folder: Path) -> "contextlib.AbstractContextManager[subprocess.Popen[bytes]]":
    ends = f"--listen={host}:{RELAY_PORT}", "--to=239.254.1.1:9000", "--interface=lo"
    return running(KESTREL, "relay", *ends, log=folder / "relay.log")


def lossy_uplinks(percent: int, folder: Path, seconds: float) -> Cost:
    with written_feed(folder) as feed, losing(percent, f"ip daddr {GROUP}"):
        return watch(feed, seconds)


def loss_before_a_relay(percent: int, folder: Path, seconds: float) -> Cost:
    air = f'destinations = ["127.0.1.1:{RELAY_PORT}"]'
    with relay("127.0.1.1", folder), written_feed(folder, air=air) as feed:
        with losing(percent, "ip daddr 127.0.1.1"):
            return watch(feed, seconds)


def slow_disks(sync_ms: int, folder: Path, seconds: float) -> Cost:
    delay = ["--trace=fsync,fdatasync", f"--inject=fsync,fdatasync:delay_exit={sync_ms}ms"]
    with written_feed(folder) as feed, contextlib.ExitStack() as tracers:
        for server in feed.servers:
            assert server.process
            members = Path(f"/proc/{server.process.pid}/task").glob("*/children")
            family = [server.process.pid, *"".join(each.read_text() for each in members).split()]
            attach = (f"--attach={process}" for process in family)
            tracers.enter_context(running("strace", "--follow-forks", *attach, *delay, log=folder / "trace"))
        cost = watch(feed, seconds)
    return cost


def relay_moves(folder: Path, _: float) -> Cost:
    """The old relay ends, and its name changes as the new one starts."""
    (hosts := folder / "hosts").write_text("127.0.1.1 relay.test\n")
    run("mount", "--bind", hosts, "/etc/hosts")
    with contextlib.ExitStack() as relays:
        relays.callback(run, "umount", "/etc/hosts")
        old = relays.enter_context(relay("127.0.1.1", folder))
        with written_feed(folder, air=f'destinations = ["relay.test:{RELAY_PORT}"]') as feed:
            old.kill()
            hosts.write_text("127.0.1.2 relay.test\n")
            relays.enter_context(relay("127.0.1.2", folder))
            cost = watch(feed, 15)
    return cost


def ask_terminal(path: str) -> Result:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), opener.open(f"http://127.0.0.1:7800/v1/{path}") as reply:
        return dict(json.load(reply))
    return {}


def is_answered() -> bool:
    return ask_terminal("read?key=probe:0&timeout_ms=100").get("state") == "live"


@contextlib.contextmanager
def terminal(feed: WrittenFeed, folder: Path, *interfaces: str) -> Iterator[None]:
    lines = "".join(f'[[lines]]\naddress = "{GROUP}:7700"\ninterface = "{name}"\n' for name in interfaces)
    (config := folder / "desk.toml").write_text(
        re.sub(r"(?s)\[\[lines]].*", lines, feed.feed.terminal_config.read_text())
    )
    with running(
        KESTREL, "terminal", f"--config={config}", f"--state={folder}/desk", log=folder / "desk.log"
    ):
        wait_until(is_answered, "an answer")
        yield


def line_is_missing(folder: Path, _: float) -> Cost:
    with written_feed(folder) as feed:
        began = time.monotonic()
        with terminal(feed, folder, "lo", "absent0"):
            return Cost(time.monotonic() - began, " ".join(ask_terminal("status")["warnings"]))


def switch_forgets(folder: Path, _: float) -> Cost:
    """The switch sends a group only to its members, and asks for them only every 125 s."""
    queries = "mcast_querier 1 mcast_query_response_interval 100 mcast_startup_query_count 1"
    run(*f"ip link add switch up type bridge {queries}".split())
    for number, name in enumerate(("dish", "tuner"), 1):
        run("ip", "link", "add", name, "type", "veth", "peer", "name", f"to-{name}")
        run("ip", "link", "set", f"to-{name}", "master", "switch", "up")
        run("bridge", "link", "set", "dev", f"to-{name}", "mcast_flood", "off")
        run("ip", "address", "add", f"192.0.2.{number}/24", "dev", name)
        run("ip", "link", "set", name, "up")
    for setting, value in (("tuner/accept_local", "1"), ("tuner/rp_filter", "0"), ("all/rp_filter", "0")):
        Path("/proc/sys/net/ipv4/conf", setting).write_text(value)
    with written_feed(folder, "--interface=dish") as feed, terminal(feed, folder, "tuner"):
        time.sleep(11)  # Until then the kernel may repeat its first report.
        run("bridge", "mdb", "del", "dev", "switch", "port", "to-tuner", "grp", GROUP)
        began = time.monotonic()
        cause = wait_until(lambda: str(ask_terminal("status")["cause"]).removeprefix("none"), "the silence")
        wait_until(is_answered, "an answer", deadline_s=130)
        return Cost(time.monotonic() - began, cause)


STORIES: dict[str, Callable[[Path, float], Cost]] = {
    **{f"uplinks_lose_{percent}": partial(lossy_uplinks, percent) for percent in (5, 20, 50)},
    **{f"way_to_relay_loses_{percent}": partial(loss_before_a_relay, percent) for percent in (5, 20)},
    **{f"syncs_take_{sync_ms}_ms": partial(slow_disks, sync_ms) for sync_ms in (120, 300)},
    **{story.__name__: story for story in (relay_moves, line_is_missing, switch_forgets)},
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stories", nargs="+", choices=STORIES, default=list(STORIES))
    parser.add_argument("--turns", type=int, default=3, help="how often each story is played")
    parser.add_argument("--seconds", type=float, default=30)
    arguments = parser.parse_args()
    table_head("Story", "Longest waits, s", "Takeovers", "The status")
    for name in arguments.stories:
        costs = []
        for _ in range(arguments.turns):
            with memory_folder() as folder:
                enter_network_namespace()
                costs.append(STORIES[name](folder, arguments.seconds))
        waits = ", ".join(f"{cost.wait_s:.2f}" for cost in costs)
        table_row(name, waits, ", ".join(str(cost.takeovers) for cost in costs), costs[-1].said)


if __name__ == "__main__":
    main()
