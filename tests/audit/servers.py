"""Creates a feed, and starts, stops and cuts off its servers."""
import contextlib
import json
import os
import re
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

from audit.plan import CREDENTIAL, HOST, LINK_PORT, MONITOR_PORT, SILENCE_DEADLINE_S, SLEEPER
from audit.plan import Plan, air_port, server_port
from audit.record import Recorder, Trouble

FIRST_GROUP_ID = 61000


def feed_settings(plan: Plan) -> str:
    link = json.loads((plan.workload / "link.json").read_text())
    lines = ["checkpoint_interval_s = 10"]
    for server in range(plan.servers):
        lines += [
            "[[servers]]",
            f'name = "s{server + 1}"',
            f'host = "{HOST}"',
            f"port = {server_port(server)}",
        ]
    lines += ["[air]", f'group = "239.255.77.1:{MONITOR_PORT}"', f'destinations = ["{HOST}:{LINK_PORT}"]']
    lines += [
        f"{name} = {link[name]}" for name in ("rate_bits_per_s", "max_packet_bytes", "terminal_cache_bytes")
    ]
    for name in ("audit", SLEEPER):
        lines += ["[[publishers]]", f'name = "{name}"', f'credential = "{name}-{CREDENTIAL}"']
    return "\n".join([*lines, f"silence_deadline_ms = {round(SILENCE_DEADLINE_S * 1000)}\n"])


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
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    shared = (plan.feed / "terminal.toml").read_text()
    for terminal in range(plan.terminals):
        own = re.sub(r"(?m)^address = .*$", f'address = "{HOST}:{air_port(terminal)}"', shared)
        (plan.feed / f"terminal-{terminal}.toml").write_text(
            f'state_folder = "{plan.state(terminal)}"\n{own}'
        )


class Servers:
    """Each server runs under a group id of its own, by which the firewall knows its packets."""

    def __init__(self, plan: Plan, recorder: Recorder) -> None:
        self._plan, self._recorder = plan, recorder
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        self.has_group_ids = "4294967295" in Path("/proc/self/gid_map").read_text()

    def data(self, server: int) -> Path:
        return self._plan.feed / f"s{server + 1}" / "data"

    def start(self, server: int) -> None:
        with (self._plan.logs / f"s{server + 1}.log").open("a") as log:
            self._processes[server] = subprocess.Popen(
                [self._plan.kestrel, "serve", self._settings(server)],
                stdout=log,
                stderr=log,
                start_new_session=True,
                group=FIRST_GROUP_ID + server if self.has_group_ids else None,
            )

    def signal(self, server: int, number: signal.Signals) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._processes[server].pid, number)

    def kill(self, server: int) -> None:
        if (status := self._processes[server].poll()) is not None:
            self._recorder.add(Trouble(f"s{server + 1} ended by itself, with status {status}"))
        self.signal(server, signal.SIGKILL)
        self._processes[server].wait()

    def stop(self, server: int) -> None:
        self._processes[server].terminate()
        if (status := self._processes[server].wait()) != 0:
            self._recorder.add(Trouble(f"s{server + 1} answered SIGTERM with status {status}"))

    def broadcaster(self) -> int:
        for server in range(self._plan.servers):
            address = f"http://{HOST}:{server_port(server) + 1}/status.json"
            with contextlib.suppress(OSError), urllib.request.urlopen(address, timeout=2) as reply:
                if json.load(reply)["role"] == "broadcaster":
                    return server
        return 0

    def await_health(self, after: str) -> bool:
        deadline = time.time() + 90
        command = [self._plan.kestrel, "status", self._settings(0)]
        while (status := subprocess.run(command, capture_output=True, text=True)).returncode != 0:
            if time.time() > deadline:
                self._recorder.add(Trouble(f"the feed was not healthy 90 s after {after}:\n{status.stdout}"))
                return False
            time.sleep(0.3)
        return True

    def cut(self, server: int, inward: bool, outward: bool, air: bool) -> None:
        """Publishers still reach it. Without group ids, only calls to it can be cut."""
        ports = f"{server_port(server) + 2}-{server_port(server) + 4}"
        others = ", ".join(
            f"{server_port(s) + 2}-{server_port(s) + 4}" for s in self._processes if s != server
        )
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

    def _settings(self, server: int) -> str:
        return str(self.data(server).parent / "server.toml")
