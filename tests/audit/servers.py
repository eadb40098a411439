"""Creates a feed, and starts, stops and cuts off its servers."""
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from http.client import HTTPException
from pathlib import Path
from typing import Any

from audit.plan import CREDENTIAL, HOST, LEAVER, LIMITED, LINK_PORT, MONITOR_PORT, NO_TRADE
from audit.plan import SILENCE_DEADLINE_S, SLEEPER, Plan, Stuck, air_address
from audit.record import Recorder, Trouble

FIRST_GROUP_ID = 61000
OWN_PORTS = ["status_port", "peer_port", "etcd_peer_port", "supervisor_port"]
PUBLISHER_SETTINGS = {
    "audit": "occasional = true\n",
    SLEEPER: f"silence_deadline_ms = {round(SILENCE_DEADLINE_S * 1000)}\n",
    LIMITED: 'key_prefixes = ["L~"]\nfields = ["bid"]\noccasional = true\n',
    LEAVER: "occasional = true\n",
}


def holds_within(seconds: float, condition: Callable[[], object]) -> bool:
    deadline = time.time() + seconds
    while not condition():
        if time.time() > deadline:
            return False
        time.sleep(0.1)
    return True


def status_port(site: int, server: int) -> int:
    """The rest of OWN_PORTS follow it."""
    return 10001 + 100 * site + 10 * server


def publisher_section(name: str) -> str:
    return f'[[publishers]]\nname = "{name}"\ncredential = "{name}-{CREDENTIAL}"\n{PUBLISHER_SETTINGS[name]}'


def feed_settings(plan: Plan) -> str:
    lines = ["checkpoint_interval_s = 10"]
    for server in range(plan.servers):
        lines += ["[[servers]]", f'name = "s{server + 1}"', f'host = "{HOST}"']
        lines += [f"port = {plan.server_port(server)}"]
        lines += [f"{name} = {port}" for port, name in enumerate(OWN_PORTS, status_port(0, server))]
    lines += ["[air]", f'group = "239.255.77.1:{MONITOR_PORT}"', f'destinations = ["{HOST}:{LINK_PORT}"]']
    lines += [f'unwatched = ["{HOST}:{LINK_PORT}"]']
    lines += [f"{name} = {value}" for name, value in plan.link.items()]
    return "\n".join([*lines, *map(publisher_section, PUBLISHER_SETTINGS)])


def create_feed(plan: Plan) -> None:
    settings = plan.scratch / "feed.toml"
    settings.write_text(feed_settings(plan))
    command: list[str | Path] = [plan.kestrel, "create", plan.feed, "--config", settings]
    for option, name in (
        ("schema", "schema.json"),
        ("records", "records.csv"),
        ("popularity", "popularity.csv"),
    ):
        command += [f"--{option}", plan.workload / name]
    subprocess.run([*command, "--no-value", f"volume={NO_TRADE}"], check=True, stdout=subprocess.DEVNULL)
    shutil.copytree(plan.feed, plan.scratch / "offline", ignore=shutil.ignore_patterns("data", "root.key"))
    shared = (plan.feed / "terminal.toml").read_text()
    for terminal in range(plan.terminals):
        host, port = air_address(terminal)
        own = re.sub(r"(?m)^address = .*$", f'address = "{host}:{port}"', shared)
        plan.terminal_file(terminal).write_text(f'state_folder = "{plan.state(terminal)}"\n{own}')


class Servers:
    """One site. Each server runs under a group id of its own, by which the firewall knows its packets."""

    def __init__(self, plan: Plan, recorder: Recorder, site: int = 0) -> None:
        self._plan, self._recorder, self._site = plan, recorder, site
        self._folder = plan.scratch / f"site-{site}" if site else plan.feed
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        self._joining: set[int] = set()  # Started, and not yet seen to vote at the end of a wait.
        self.all = list(range(plan.servers))
        self.started_without_quorum: float | None = None
        self._kept_lineages: set[int] = set()
        self.on_reseed: Callable[[int, float], None] = lambda lineage, started: None
        self.has_group_ids = "4294967295" in Path("/proc/self/gid_map").read_text()
        if site:
            self.unpack_offline_bundles()

    def unpack_offline_bundles(self) -> None:
        """Empty disks, with the settings and the signing key of the first day."""
        for server in self.all:
            shutil.rmtree(self.bundle(server), ignore_errors=True)
            shutil.copytree(self._plan.scratch / "offline" / f"s{server + 1}", self.bundle(server))
        for offset, name in enumerate(OWN_PORTS):
            self.move_ports(name, lambda server: status_port(self._site, server) + offset)

    def move_ports(self, name: str, port_of: Callable[[int], int]) -> None:
        for server in self.all:
            ports = map(port_of, self.all)
            self.edit(
                server, lambda text: re.sub(f"(?m)^{name} = .*", lambda _: f"{name} = {next(ports)}", text)
            )

    def edit(self, server: int, change: Callable[[str], str]) -> None:
        self.settings(server).write_text(change(self.settings(server).read_text()))

    def bundle(self, server: int) -> Path:
        return self._folder / f"s{server + 1}"

    def settings(self, server: int) -> Path:
        return self.bundle(server) / "server.toml"

    def data(self, server: int) -> Path:
        return self.bundle(server) / "data"

    def command(self, verb: str, *options: object, on: int = 0) -> "subprocess.CompletedProcess[str]":
        words = [self._plan.kestrel, verb, *options, "--config", self.settings(on)]
        command = [*self._plan.with_clock(f"s{on}"), *map(str, words)]
        return subprocess.run(command, capture_output=True, text=True)

    def must(self, verb: str, *options: object, on: int = 0) -> None:
        if (result := self.command(verb, *options, on=on)).returncode != 0:
            raise Stuck(f"{result.args} failed:\n{result.stdout}{result.stderr}")

    def declare_source(self, name: str, file: Path) -> None:
        """As `source draft` proposes it for that file."""
        declared = file.with_suffix(".toml")
        declared.write_text(
            self.command("source", "draft", file, "--name", name, "--publisher", "audit").stdout
        )
        self.must("source", "apply", declared, "--publisher", "audit")

    def has_running_quorum(self) -> bool:
        """A restarted server is no part of one until it votes again. Only then is its own word asked for."""
        running = [server for server, process in self._processes.items() if process.poll() is None]
        voters = [
            server
            for server in running
            if server not in self._joining or self.member_state(server) == "voting"
        ]
        return 2 * len(voters) > len(self.all)

    def member_state(self, server: int) -> str:
        return str(self.status(server).get("log", {}).get("member", ""))

    def stopped(self) -> list[int]:
        return [
            each
            for each in self.all
            if each not in self._processes or self._processes[each].poll() is not None
        ]

    def start(self, *servers: int) -> None:
        if not self.has_running_quorum():
            self.started_without_quorum = self.started_without_quorum or time.time()
            # Those that still run may be a quorum, if others of five have been taken off the voters.
            self._kept_lineages = {self.status(server).get("lineage") or 0 for server in self._processes}
        self._joining.update(servers)
        for server in servers:
            with (self._plan.logs / f"site-{self._site}-s{server + 1}.log").open("a") as log:
                self._processes[server] = subprocess.Popen(
                    [
                        *self._plan.with_clock(f"s{server}"),
                        self._plan.kestrel,
                        "serve",
                        self.settings(server),
                    ],
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                    group=FIRST_GROUP_ID + server if self.has_group_ids else None,
                )

    def reload(self, server: int) -> None:
        self._processes[server].send_signal(signal.SIGHUP)

    def signal(self, server: int, number: signal.Signals) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._processes[server].pid, number)

    def kill(self, *servers: int) -> None:
        for server in servers:
            if (status := self._processes[server].poll()) is not None:
                self._recorder.add(Trouble(f"s{server + 1} ended by itself, with status {status}"))
            self.signal(server, signal.SIGKILL)
        for server in servers:
            self._processes[server].wait()

    def lose_memory(self, *servers: int) -> None:
        """They are off, and their machines reboot."""
        for server in servers:
            (memory,) = Path("/dev/shm").glob(f"kestrel-*/*-s{server + 1}")
            memory.unlink()

    def restart(self, *servers: int) -> None:
        self.kill(*servers)
        time.sleep(0.3)
        self.start(*servers)

    def stop(self, server: int) -> None:
        self._processes[server].terminate()
        if (status := self._processes[server].wait()) != 0:
            self._recorder.add(Trouble(f"s{server + 1} answered SIGTERM with status {status}"))

    def status(self, server: int) -> dict[str, Any]:
        address = f"http://{HOST}:{status_port(self._site, server)}/status.json"
        with contextlib.suppress(OSError, HTTPException), urllib.request.urlopen(address, timeout=2) as reply:
            return dict(json.load(reply))
        return {}

    def broadcaster(self) -> int:
        return next((server for server in self.all if self.status(server).get("role") == "broadcaster"), 0)

    def is_healthy(self) -> bool:
        return self.command("status").returncode == 0

    def await_health(self, after: str) -> None:
        if not holds_within(90, self.is_healthy):
            raise Stuck(f"the feed was not healthy 90 s after {after}:\n{self.command('status').stdout}")
        self._joining.clear()
        self._note_reseed()

    def await_sending(self) -> None:
        if not holds_within(90, lambda: any(self.status(s).get("air", {}).get("sending") for s in self.all)):
            raise Stuck(f"no server was sending in 90 s:\n{self.command('members').stdout}")
        self._note_reseed()

    def await_air(self, *servers: int) -> None:
        """For a feed that should work though some of its servers do not."""

        def serves(server: int) -> bool:
            status = self.status(server)
            return bool(status.get("ready") and status.get("on_air"))

        if not holds_within(90, lambda: all(map(serves, servers))):
            raise Stuck(
                f"{servers} were not on air in 90 s:\n{self.command('members', on=servers[0]).stdout}"
            )
        self._joining.difference_update(each for each in servers if self.member_state(each) == "voting")
        self._note_reseed()

    def _note_reseed(self) -> None:
        """Only a start without a running quorum may begin a lineage."""
        if started := self.started_without_quorum:
            self.started_without_quorum = None
            lineage = max(self.status(server).get("lineage") or 0 for server in self.all)
            if lineage not in self._kept_lineages:
                self.on_reseed(lineage, started)

    def cut(self, server: int, inward: bool, outward: bool, air: bool) -> None:
        """Publishers still reach it. Without group ids, only calls to it can be cut."""
        spans = [f"{status_port(self._site, s) + 1}-{status_port(self._site, s) + 3}" for s in self.all]
        ports = spans.pop(server)
        others = ", ".join(spans)
        own = f"meta skgid {FIRST_GROUP_ID + server}"
        rules = [f"tcp dport {ports}"] * (inward or not self.has_group_ids)
        if self.has_group_ids:
            rules += [f"{own} tcp dport {{ {others} }}"] * outward + [f"{own} ip protocol udp"] * air
        self.drop(rules)

    def drop(self, matches: list[str]) -> None:
        chain = "; ".join(["type filter hook output priority 0", *(f"{match} drop" for match in matches)])
        subprocess.run(["nft", f"table ip audit {{ chain cut {{ {chain}; }}; }}"], check=True)

    def heal(self) -> None:
        subprocess.run(["nft", "delete table ip audit"], check=True)
