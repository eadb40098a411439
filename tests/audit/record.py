"""The record of a run: what was sent and what came back. Times are the machine's wall clock, in seconds."""
import json
import os
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

# A key and the tags of its values, or None if it is absent.
Rows = dict[str, list[int] | None]
# A key and the digests of the values that it is given, or None if it is deleted.
MarketChange = tuple[str, dict[str, int] | None]
# What an observation is about.
TOPICS = WITHIN_RIGHTS, ANSWERS_AGAIN, AS_DOCUMENTED, IN_BYTE_ORDER, LOADS_ARE_WHOLE, ADMISSION = (
    "Limited publishers",
    "Terminals answer again",
    "As documented",
    "Whole scans keep order",
    "Loads whole or flagged",
    "Admission",
)
# The kinds of answer that come from a snapshot, and those that are of the market's own records.
PINNED = "pin", "first pin", "piece", "first piece"
OF_THE_MARKET = "first", "first pin", "first piece"


@dataclass
class Try:
    """One sending of one numbered batch. A step is [verb, key, fields]."""

    publisher: str
    sequence: int
    purpose: str  # "write", or one that must change nothing: "repeat", "reuse", "hole" or "spoiled"
    tag: int
    steps: list[list[Any]]
    server: int
    started: float
    ended: float = 0
    outcome: str = "closed"  # or "acknowledged", "try_again", "error", "nil" or "timeout"
    message: str = ""
    receipt: list[int] = field(default_factory=list)
    replies: list[Any] = field(default_factory=list)


@dataclass
class PlainWrite:
    publisher: str
    key: str
    server: int
    started: float
    ended: float
    outcome: str

    @property
    def arrived_by(self) -> float:
        """One that got no reply may still arrive, when its server wakes."""
        return self.ended + (15 if self.outcome in ("closed", "timeout") else 0)


@dataclass
class Pipeline:
    """Plain commands on one new key, sent together. A step is [verb, outcome, the value written or read]."""

    server: int
    started: float
    steps: list[list[Any]]


@dataclass
class MarketBatch:
    started: float
    receipt: list[int]  # Empty if it was given up.
    updates: int
    changes: list[MarketChange]  # Those to the sample.


@dataclass
class LoadStep:
    """A batch, and what is unfinished after it. It is recorded when sent, and again with its version."""

    started: float
    first: str = ""  # Empty if nothing is.
    last: str = ""
    fields: list[str] = field(default_factory=list)
    version: int = 0


@dataclass
class ServerRead:
    kind: str  # "batch", "final", "scan", "plain", a branch's "opening", or the "copy" that it came from
    server: int
    started: float
    ended: float
    rows: Rows


@dataclass
class Answer:
    """What a terminal returned at some instant between `started` and `ended`."""

    terminal: int
    kind: str  # "read", "final", "scan", "transaction", "watch", or one of PINNED or OF_THE_MARKET
    started: float
    ended: float
    lineage: int
    version: int
    time_ns: int
    age: float
    silent: list[str]
    fields: list[str]
    rows: Rows
    asked: list[str] = field(default_factory=list)
    prefix: str = ""
    limit: int = 0
    after: str = ""
    more: bool = False
    opened: float = 0  # When its watch or pin was made, which also tells those apart.
    at_ns: int = 0
    route: str = "held"
    unfinished_load: bool = False
    attached: bool = False  # It came to a program that is attached to the terminal.
    withheld: dict[str, str] = field(default_factory=dict)  # Keys that it says nothing about, and why

    @property
    def order(self) -> int:
        return self.lineage << 64 | self.version


@dataclass
class NoAnswer:
    terminal: int
    kind: str
    started: float
    ended: float
    state: str
    opened: float = 0
    reason: str = ""
    cause: str = ""
    attached: bool = False


@dataclass
class Cycle:
    """The real one, as measured on the air in the second from `at`."""

    lineage: int
    at: float
    seconds: float


@dataclass
class Readings:
    """A terminal's own counters."""

    terminal: int
    at: float
    values: dict[str, int]
    allowed_cache_bytes: int
    announced_cycle: float  # Zero unless it is live.


@dataclass
class Spell:
    """A time in which the link gave a terminal nothing or, with a lag, only old packets."""

    terminal: int
    started: float
    ended: float
    lag: float


@dataclass
class Silence:
    """A time in which the link gave a terminal nothing of one channel."""

    terminal: int
    channel: int
    started: float
    ended: float


@dataclass
class NoDaemon:
    """A time in which the shared terminal was certainly paused, or else dead."""

    started: float
    ended: float
    paused: bool


@dataclass
class Grant:
    """The customer's channels, from some instant while `seats apply` ran."""

    channels: list[int]
    started: float
    ended: float


@dataclass
class Cipher:
    """A channel's packets bore this key's name in the second from `at`. Clear ones have none."""

    channel: int
    key: str
    at: float


@dataclass
class Fault:
    kind: str
    servers: list[int]
    terminal: int | None
    started: float
    ended: float


@dataclass
class AirSecond:
    """The busiest sliding second that ended within one second of the run, with IP and UDP headers."""

    at: float
    bits: int
    largest_packet: int
    allowed_bits: int
    allowed_packet: int
    link_delay: float = 0  # The longest that a packet waited for the audit's own link


@dataclass
class Load:
    due: int
    acknowledged: int


@dataclass
class Run:
    scenario: str


@dataclass
class Lineage:
    """One that an operator began: when its servers were started, and when they were first on air."""

    number: int
    started: float
    ended: float
    continues: bool = False  # Servers began it by themselves, from the log of the one before.


@dataclass
class Revocation:
    """From this time on, every server should know of it."""

    publisher: str
    at: float


@dataclass
class Observation:
    """What the manual says will happen, and what did."""

    topic: str
    subject: str
    at: float
    expected: Any
    found: Any


@dataclass
class Trouble:
    text: str


Call = Try | PlainWrite | Pipeline | MarketBatch | LoadStep | ServerRead | Answer | NoAnswer
Event = (
    Call
    | Cycle
    | Readings
    | Spell
    | Silence
    | NoDaemon
    | Grant
    | Cipher
    | Fault
    | AirSecond
    | Load
    | Run
    | Lineage
    | Revocation
    | Observation
    | Trouble
)
Kind = TypeVar("Kind")


class Recorder:
    """Appends each event with one write, so that threads may share it and a kill loses nothing."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._file = os.open(folder / f"{os.getpid()}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def add(self, event: Event) -> None:
        line = json.dumps([type(event).__name__, vars(event)], separators=(",", ":"))
        os.write(self._file, f"{line}\n".encode())

    def observe(self, topic: str, subject: str, found: object, expected: object = True) -> None:
        self.add(Observation(topic, subject, time.time(), expected, found))


class Record:
    def __init__(self, events: list[Event]) -> None:
        self.events = events

    def all(self, kind: type[Kind]) -> list[Kind]:
        return [event for event in self.events if isinstance(event, kind)]


def load_record(folder: Path) -> Record:
    kinds = {kind.__name__: kind for kind in Event.__args__}  # type: ignore[attr-defined]
    events = []
    for path in sorted(folder.glob("*.jsonl")):
        with path.open() as lines:
            whole = (json.loads(line) for line in lines if line.endswith("\n"))
            events += [kinds[name](**members) for name, members in whole]
    return Record(events)


def load_branches(folder: Path) -> tuple[Record, list[Record]]:
    """The whole run, and each branch with what is common, less the answers from other branches' lineages."""
    common, *own = (load_record(path) for path in sorted(folder.iterdir(), key=lambda path: int(path.name)))
    branches = []
    for record in own:
        lineages = {lineage.number for lineage in record.all(Lineage)}
        shared = [e for e in common.events if not isinstance(e, Answer) or e.lineage in lineages]
        branches.append(Record(record.events + shared))
    return Record([event for record in (common, *own) for event in record.events]), branches
