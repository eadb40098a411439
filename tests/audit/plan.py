"""What every process of one run agrees on: folders, ports, times and signals."""
import json
from dataclasses import dataclass
from pathlib import Path

HOST = "127.0.0.1"
MONITOR_PORT = 7700
LINK_PORT = 7701
CREDENTIAL = "credential-for-one-private-network-namespace"
SLEEPER = "sleeper"
SILENCE_DEADLINE_S = 2.0
STEADY_TERMINAL = 0  # It loses no packet and meets no fault.
PATIENCE_S = 13.0  # Longer than the 10 s in which a server must answer or close.


def server_port(server: int) -> int:
    return 7400 + 10 * server


def air_port(terminal: int) -> int:
    return 7710 + terminal


@dataclass(frozen=True)
class Plan:
    folder: Path
    build: Path
    workload: Path
    seed: int
    servers: int
    terminals: int
    seconds: float
    scale: float

    @property
    def kestrel(self) -> str:
        return str(self.build / "kestrel")

    @property
    def record(self) -> Path:
        return self.folder / "record"

    @property
    def logs(self) -> Path:
        return self.folder / "logs"

    @property
    def scratch(self) -> Path:
        return self.folder / "scratch"

    @property
    def feed(self) -> Path:
        return self.scratch / "feed"

    @property
    def cache_bytes(self) -> int:
        return int(json.loads((self.workload / "link.json").read_text())["terminal_cache_bytes"])

    def state(self, terminal: int) -> Path:
        return self.scratch / f"state-{terminal}"

    def announce(self, stage: str) -> None:
        (self.scratch / stage).touch()

    def reached(self, stage: str) -> bool:
        return (self.scratch / stage).exists()
