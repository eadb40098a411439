#!/usr/bin/python3
"""Strikes a small feed at three sites with random faults, and checks every acknowledged write.

A story has three to eight faults, at most one old or empty disk, and sometimes a change of the servers. The
script then notes whether a majority goes on by itself, mends everything, and demands a healthy feed with no
recovery or confirmation. Exits with 1 if that does not come, or if any server lacks a write. A moved
server counts as an empty disk too, so beside a move the struck disk is empty, and a recovery is run if the
feed asks for one. No write may be lost even then. With --reboots, servers may lose their memory as they are
killed. If the feed then asks whether a disk is old, and none is, the script answers as the status advises.
"""

import argparse
import json
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from runs import Result
from site_feed import SiteFeed, memory_folder, site_feed

from rig.feed import Server
from rig.programs import KESTREL, Failure, kestrel, run, vouching, wait_until

SCHEMA = {"key": "key", "fields": [{"name": "key", "type": "text"}, {"name": "volume", "type": "int"}]}
# Up to just beyond the time in which a silent server is taken off the voters.
PAUSES_S = (0, 0.05, 0.2, 0.5, 1, 2, 3.5, 5)
MAJORITY_PATIENCE_S = 15
# Of the servers that one fault kills.
REBOOT_SHARES = (0, 0.5, 1)


class Faults:
    def __init__(self, feed: SiteFeed, dice: random.Random, power: random.Random | None) -> None:
        """`power` draws the reboots, so that a seed has the same faults with them and without."""
        self.feed, self.sites, self.dice, self.power = feed, feed.sites, dice, power
        self.reboots = 0
        self.paused: set[Server] = set()
        self.disk_struck = self.disk_is_old = self.beside_move = False
        self.kinds: list[Callable[[Server], None]] = [self.kill, self.restart, self.restart, self.stop]
        self.kinds += [self.pause, self.cut_off, self.cut_one_way, self.lose_site, self.restart_site]
        self.kinds += [self.restart_all, self.empty_disk, self.old_disk, self.old_disk]

    def strike(self) -> str:
        kind, server = self.dice.choice(self.kinds), self.dice.choice(self.feed.servers)
        if kind in (self.empty_disk, self.old_disk):
            if self.disk_struck:
                kind = self.restart
            elif self.beside_move:
                kind = self.empty_disk
            self.disk_struck = True
        print(time.strftime("%T"), kind.__name__, server.name, file=sys.stderr, flush=True)
        kind(server)
        return kind.__name__

    def kill(self, *servers: Server) -> None:
        for server in servers:
            server.kill()
        self.paused -= set(servers)
        if self.power:
            share = self.power.choice(REBOOT_SHARES)
            for server in (each for each in servers if self.power.random() < share):
                print(time.strftime("%T"), "reboot", server.name, file=sys.stderr, flush=True)
                server.lose_power()
                self.reboots += 1

    def restart(self, *servers: Server) -> None:
        self.kill(*servers)
        self.sites.start(*servers)

    def stop(self, server: Server) -> None:
        if server.process:
            server.process.terminate()

    def pause(self, server: Server) -> None:
        if server.running():
            server.signal(signal.SIGSTOP)
            self.paused.add(server)

    def cut_off(self, server: Server) -> None:
        self.sites.cut_off(server)

    def cut_one_way(self, server: Server) -> None:
        self.sites.order("block", [server.host], [self.dice.choice(self.feed.servers).host])

    def lose_site(self, server: Server) -> None:
        self.sites.cut_off(*self.feed.site_of(server))
        self.kill(*self.feed.site_of(server))

    def restart_site(self, server: Server) -> None:
        self.restart(*self.feed.site_of(server))

    def restart_all(self, _: Server) -> None:
        self.restart(*self.feed.servers)

    def empty_disk(self, server: Server) -> None:
        self.kill(server)
        wait_until(lambda: run("rm", "-rf", server.data, check=False).returncode == 0, "its member to end")

    def old_disk(self, server: Server) -> None:
        self.empty_disk(server)
        if (server.bundle / "copy").exists():
            run("cp", "-a", "--sparse=always", server.bundle / "copy", server.data)
            self.disk_is_old = True
        self.sites.start(server)

    def copy_disk(self, server: Server) -> None:
        shutil.rmtree(server.bundle / "copy", ignore_errors=True)
        server.signal(signal.SIGSTOP)
        run("cp", "-a", "--sparse=always", server.data, server.bundle / "copy", check=False)
        server.signal(signal.SIGCONT)

    def mend_all_but(self, off: list[Server]) -> None:
        self.kill(*off)
        self.sites.order("pass", self.sites.site_of, self.sites.site_of)
        while self.paused:
            self.paused.pop().signal(signal.SIGCONT)

    def start_all_but(self, off: list[Server]) -> None:
        self.sites.start(*(each for each in self.feed.servers if each not in off and not each.running()))


def cause_of_wait(members: list[Result]) -> str:
    """No rule could go on if the silent voters and one that has restarted were a quorum."""
    if any(member["writes"] for member in members):
        return "waits with a seed under way"
    best = max(
        members, key=lambda each: (bool(each["voters"]), each["unbroken"], each["version_on_disk"] or 0)
    )
    voters = [member for member in members if member["name"] in best["voters"]]
    silent = sum(not voter["reachable"] for voter in voters)
    restarted = any(voter["reachable"] and not voter["unbroken"] for voter in voters)
    if 2 * len(voters) < len(members):
        return "waits with a seed under way"
    return "waits as it must" if silent and 2 * (silent + restarted) > len(voters) else "waits otherwise"


def fate_of_majority(feed: SiteFeed, faults: Faults) -> str:
    """Of the servers that the story has left stopped, a minority stay so."""
    off = [server for server in feed.servers if not server.running()][: (len(feed.servers) - 1) // 2]
    faults.mend_all_but(off)
    began = time.monotonic()

    def goes_on() -> bool:
        faults.start_all_but(off)
        return feed.acknowledges_since(began + 0.5)

    try:
        wait_until(lambda: not off or goes_on(), deadline_s=MAJORITY_PATIENCE_S)
        return "goes on without a minority" if off else "leaves none off"
    except Failure:
        asked = next(server for server in feed.servers if server not in off)
        members = json.loads(kestrel("members", asked.config, "--json", check=False).stdout)["members"]
        print(cause_of_wait(members), json.dumps(members), file=sys.stderr, flush=True)
        return cause_of_wait(members)


class Change:
    """Moves a server, or removes and adds it. The faults strike while the first command runs."""

    def __init__(self, feed: SiteFeed, dice: random.Random) -> None:
        self.feed, self.server = feed, dice.choice(feed.servers)
        self.successor: Server | None = None
        self.removes = len(feed.servers) > 3 and dice.random() < 0.5
        self.removal = ["server", "remove", self.server.name, f"--config={feed.servers[0].config}"]
        self.placing, self.bundle = feed.placing("add" if self.removes else "move", self.server)
        print(time.strftime("%T"), *(self.removal if self.removes else self.placing)[1:3], file=sys.stderr)
        self.command = subprocess.Popen(
            [KESTREL, *(self.removal if self.removes else self.placing)], stdout=sys.stderr
        )
        time.sleep(dice.random())

    def is_done(self) -> bool:
        """Repeats the commands, as their messages tell an operator to."""
        if self.command.poll() is None:
            return False
        if self.removes:
            self.removes = "no server called" not in kestrel(*self.removal, check=False).stderr
        elif not (self.bundle / "server.toml").exists():
            kestrel(*self.placing, check=False)
        else:
            self.successor = self.successor or Server(self.bundle)
            if self.feed.has_moved(self.successor):
                self.server.kill()
                self.feed.succeed(self.server, self.successor)
                return True
        return False


def recover_if_asked(feed: SiteFeed) -> bool:
    for server in feed.servers:
        state = server.status().get("log", {}).get("member", "")
        if "have lost their logs" in state and state.endswith(f"`kestrel recover` on {server.name}"):
            server.stop()
            version = kestrel("recover", server.config, check=False).stdout.split()[-1]
            vouching(
                "recover",
                server.config,
                "--accept-loss-after",
                version,
                "--root",
                feed.feed.folder / "root.key",
            )
            for other in feed.servers:  # A disk from before a recovery may rightly ask for an operator.
                shutil.rmtree(other.bundle / "copy", ignore_errors=True)
            return True
    return False


def confirm_if_asked(feed: SiteFeed) -> bool:
    for server in feed.servers:
        state = server.status().get("log", {}).get("member", "")
        advice = re.search(r"If none is, stop .* run `kestrel replace (.*) --confirm-off`", state)
        if advice and server.name not in (names := advice[1].split()):
            print(time.strftime("%T"), state, file=sys.stderr, flush=True)
            for empty in (each for each in feed.servers if each.name in names):
                empty.stop()
            kestrel("replace", *names, "--confirm-off", f"--config={server.config}")
            return True
    return False


def tell_story(feed: SiteFeed, faults: Faults, counts: Counter[str]) -> None:
    dice, first = faults.dice, len(feed.acknowledged)
    for server in feed.servers:
        if not (server.bundle / "copy").exists() or dice.random() < 0.2:
            faults.copy_disk(server)
    changes = [Change(feed, dice)] if dice.random() < 0.3 else []
    counts["changes"] += len(changes)
    faults.beside_move = any(not change.removes for change in changes)
    for _ in range(dice.randint(3, 8)):
        counts.update(["faults", faults.strike()])
        time.sleep(dice.choice(PAUSES_S))
    if changes:
        faults.mend_all_but([])
    else:
        counts[fate_of_majority(feed, faults)] += 1

    def is_healthy() -> bool:
        faults.start_all_but([])
        time.sleep(0.3)
        if faults.beside_move and faults.disk_struck:
            counts["recoveries"] += recover_if_asked(feed)
        if faults.reboots and not faults.disk_is_old:
            counts["confirmations"] += confirm_if_asked(feed)
        if changes:
            changes[:] = [change for change in changes if not change.is_done()]
            return False
        return all(server.status().get("healthy") for server in feed.servers) and feed.feed.healthy()

    began = time.monotonic()
    wait_until(is_healthy, "a healthy feed")
    print(time.strftime("%T"), f"healthy after {time.monotonic() - began:.1f} s", file=sys.stderr, flush=True)
    if lost := sum(feed.lost_at(server, first) for server in feed.servers):
        raise Failure(f"the servers lack {lost} acknowledged writes")
    counts.update(stories=1, reboots=faults.reboots)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a folder for the servers' logs")
    parser.add_argument("--faults", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--reboots", action="store_true", help="half of the kills are reboots")
    parser.add_argument("--sites", default="2,2,1")
    parser.add_argument("--round-trips", default="8,20,25")
    arguments = parser.parse_args()
    arguments.out.mkdir(parents=True, exist_ok=True)
    dice = random.Random(arguments.seed)
    power = random.Random(f"{arguments.seed} power") if arguments.reboots else None
    counts: Counter[str] = Counter()
    with memory_folder() as folder:
        (folder / "schema.json").write_text(json.dumps(SCHEMA))
        options = [f"--schema={folder / 'schema.json'}", "--rate=1000000"]
        with site_feed(folder, arguments.sites, arguments.round_trips, 10, *options) as feed:
            try:
                while counts["faults"] < arguments.faults:
                    tell_story(feed, Faults(feed, dice, power), counts)
                counts["lost"] = feed.lost_at(feed.servers[0])
            finally:
                print(json.dumps({**counts, "acknowledged": len(feed.acknowledged)}))
                for log in folder.glob("*.log"):
                    shutil.copy(log, arguments.out)
                for server in feed.servers:
                    for log in server.data.glob("log/etcd.log"):
                        shutil.copy(log, arguments.out / f"{server.name}-etcd.log")
    return 1 if counts["lost"] else 0


if __name__ == "__main__":
    sys.exit(main())
