"""What every process of one run agrees on: folders, ports, times and signals."""
import json
from dataclasses import dataclass
from pathlib import Path

HOST = "127.0.0.1"
MONITOR_PORT = 7700
LINK_PORT = 7701
REPORT_PORT_OFFSET = 1000
CREDENTIAL = "credential-for-one-private-network-namespace"
SLEEPER = "sleeper"
LIMITED = "limited"  # It may change only the bids of keys that start with "L~".
LEAVER = "leaver"  # A scenario may revoke it.
SILENCE_DEADLINE_S = 2.0
GAP_S = 0.6
# For a packet's way from the link into the terminal, and for the least delay that a terminal cannot see.
SLACK_S = 0.25
STEADY_TERMINAL = 0  # It loses no packet and meets no fault.
SCRIPTED_TERMINALS = (1, 2)  # In a scenario they meet its faults, and no random ones.
SOLITARY_TERMINAL = 5  # It makes one call at a time, so that only a snapshot can have raised its floor.
SHARED_TERMINAL = 1  # On a sold feed, programs attach to this daemon.
ATTACHED_PROGRAMS = (1, 3)  # The first watches by changes.
CUSTOMER_TERMINAL = 17  # On a sold feed, its seat lacks some channels.
MOVED_HOST = "127.0.0.2"
NO_TRADE = "777777777"  # The feed is created with this volume as a mark for no value.
WEAK_SIGNAL = "the signal is too weak"
PATIENCE_S = 13.0  # Longer than the 10 s in which a server must answer or close.


def daemon_port(terminal: int) -> int:
    return 7800 + terminal


class Stuck(Exception):
    """The run cannot go on."""


def air_address(terminal: int, is_report: bool = False) -> tuple[str, int]:
    """Two terminals in three have a multicast group each, with its two ports. The others have one port."""
    if terminal % 3 == 1:
        return HOST, 7710 + terminal
    return f"239.255.78.{terminal + 1}", 7710 + terminal + REPORT_PORT_OFFSET * is_report


@dataclass(frozen=True)
class Plan:
    """Each restore, recovery or old disk begins a branch: a history with its own clients, ports and record.
    Branch 0 records what is common to all."""

    folder: Path
    build: Path
    workload: Path
    seed: int
    servers: int
    terminals: int
    seconds: float
    scale: float
    rate_factor: int
    cache_factor: float
    scenario: str
    fakes_clocks: bool
    stormy: bool
    traffic: str
    is_sold: bool  # It has channels, seats and sites.
    branch: int = 0

    def server_port(self, server: int) -> int:
        return 12000 + 100 * self.branch + 10 * server

    def server_host(self, server: int) -> str:
        return MOVED_HOST if self.reached(f"moved-{server}") else HOST

    @property
    def dishes(self) -> list[int]:
        """The terminals that the link serves."""
        return [*range(self.terminals), *[CUSTOMER_TERMINAL] * self.is_sold]

    @property
    def unlucky_terminals(self) -> range:
        """Those that meet random spells and faults."""
        first = 1 if self.scenario == "faults" else max(SCRIPTED_TERMINALS) + 1
        return range(0) if self.fakes_clocks else range(first, self.terminals)

    @property
    def kestrel(self) -> str:
        return str(self.build / "kestrel")

    @property
    def record(self) -> Path:
        return self.folder / "record" / str(self.branch)

    @property
    def logs(self) -> Path:
        return self.folder / "logs"

    @property
    def scratch(self) -> Path:
        return self.folder / "scratch"

    @property
    def capture(self) -> Path:
        """Every packet that reached the link, in the form that `kestrel-lab cycles` reads."""
        return self.scratch / "capture"

    @property
    def feed(self) -> Path:
        return self.scratch / "feed"

    @property
    def link(self) -> dict[str, int]:
        link = json.loads((self.workload / "link.json").read_text())
        link["rate_bits_per_s"] *= self.rate_factor
        link["terminal_cache_bytes"] = round(link["terminal_cache_bytes"] * self.cache_factor)
        return {name: link[name] for name in ("rate_bits_per_s", "max_packet_bytes", "terminal_cache_bytes")}

    def terminal_file(self, terminal: int) -> Path:
        return self.feed / f"terminal-{terminal}.toml"

    def state(self, terminal: int) -> Path:
        return self.scratch / f"state-{terminal}"

    def announce(self, stage: str) -> None:
        (self.scratch / stage).touch()

    def retract(self, stage: str) -> None:
        (self.scratch / stage).unlink(missing_ok=True)

    def post(self, name: str, text: str) -> None:
        """Leaves a setting for another process, which never sees half of it."""
        draft = self.scratch / f"{name}.new"
        draft.write_text(text)
        draft.rename(self.scratch / name)

    def with_clock(self, machine: str) -> list[str]:
        """Goes before a command, to give it the wall clock that is posted for that machine."""
        if not self.fakes_clocks:
            return []
        if not self.reached(f"clock-{machine}"):
            self.post(f"clock-{machine}", "+0")
        (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
        offset = f"FAKETIME_TIMESTAMP_FILE={self.scratch}/clock-{machine}"
        return [
            "env",
            f"LD_PRELOAD={library}",
            offset,
            "FAKETIME_CACHE_DURATION=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
        ]

    def reached(self, stage: str) -> bool:
        return (self.scratch / stage).exists()
