"""The servers' other clients: readers, plain writers, a publisher that falls silent, and the market."""
import contextlib
import itertools
import json
import random
import time
from collections.abc import Iterator

from audit.market import Market, is_sampled
from audit.plan import PATIENCE_S, SILENCE_DEADLINE_S, SLEEPER, Plan
from audit.record import (
    Load,
    MarketBatch,
    MarketChange,
    Pipeline,
    PlainWrite,
    Recorder,
    Rows,
    ServerRead,
    Trouble,
)
from audit.resp import Command, Lost, Session, atomic, outcome_of
from audit.values import ALL_KEYS, BUSY_KEYS, FIELDS, LISTING_PREFIX, QUIET_KEYS, tags_of

LOADERS = 3


def read_batch(session: Session, keys: list[str]) -> Rows | None:
    commands: list[Command] = []
    for key in keys:
        commands += [["EXISTS", key], ["HMGET", key, *FIELDS]]
    reply = session.call(atomic(commands))[-1]
    if outcome_of(reply) != "acknowledged":
        return None
    found = zip(keys, reply[::2], reply[1::2], strict=True)
    return {key: tags_of(key, FIELDS, values) if listed else None for key, listed, values in found}


def scan_listings(session: Session) -> Rows | None:
    rows: Rows = {}
    cursor = "0"
    while True:
        (reply,) = session.call([["SCAN", cursor, "MATCH", f"{LISTING_PREFIX}*", "COUNT", 100]])
        if outcome_of(reply) != "acknowledged":
            return None
        cursor = reply[0]
        rows |= {key: [] for key in reply[1]}
        if cursor == "0":
            return rows


def record_read(recorder: Recorder, session: Session, kind: str, keys: list[str]) -> bool:
    started = time.time()
    try:
        rows = scan_listings(session) if kind == "scan" else read_batch(session, keys)
    except Lost:
        return False
    if rows is not None:
        recorder.add(ServerRead(kind, session.server, started, time.time(), rows))
    return rows is not None


def read_server(plan: Plan, server: int) -> None:
    """Stays with one server whatever befalls it, and reads everything from it at the end."""
    recorder, dice = Recorder(plan.record), random.Random(f"{plan.seed} reader {server}")
    session = Session(server, plan, PATIENCE_S)
    while not plan.reached("final"):
        kind = "scan" if dice.random() < 0.05 else "batch"
        record_read(recorder, session, kind, BUSY_KEYS + dice.sample(QUIET_KEYS, 10))
        time.sleep(0.1)
    while not record_read(recorder, session, "final", ALL_KEYS):
        time.sleep(0.1)


def write_plainly(recorder: Recorder, session: Session, publisher: str, key: str) -> PlainWrite:
    started = time.time()
    try:
        outcome = outcome_of(session.call([["HSET", key, "volume", 1]])[-1])
    except Lost as lost:
        outcome = str(lost)
    recorder.add(write := PlainWrite(publisher, key, session.server, started, time.time(), outcome))
    return write


def list_new_keys(plan: Plan, server: int) -> None:
    """Lists each key once, with no retry, and looks for it through another server at once and at the end."""
    recorder = Recorder(plan.record)
    session, other = Session(server, plan, PATIENCE_S), Session(server + 1, plan, 1.5)
    keys: list[str] = []
    while not plan.reached("quiet"):
        keys.append(f"P~plain{plan.branch}-{server}-{len(keys)}")
        write_plainly(recorder, session, "audit", keys[-1])
        record_read(recorder, other, "plain", keys[-1:])
        time.sleep(0.2)
    while not (plan.reached("final") and record_read(recorder, session, "plain", keys)):
        time.sleep(0.1)


def pipeline_plainly(plan: Plan) -> None:
    """Sends writes and reads of a new key together, outside `MULTI`, to each server in turn."""
    recorder, session = Recorder(plan.record), Session(0, plan, 3)
    while not plan.reached("quiet"):
        started = time.time()
        key = f"P~pipeline{started}"
        read: Command = ["HGET", key, "volume"]
        commands = [
            ["HSET", key, "volume", "1"],
            read,
            ["HSET", key, "volume", "2"],
            read,
            ["DEL", key],
            read,
        ]
        with contextlib.suppress(Lost):
            replies = session.call(commands)
            steps = [pipeline_step(command, reply) for command, reply in zip(commands, replies)]
            recorder.add(Pipeline(session.server, started, steps))
        session.move_on()
        time.sleep(0.3)


def pipeline_step(command: Command, reply: object) -> list[object]:
    if isinstance(reply, Exception):
        return [command[0], outcome_of(reply), None]
    return [command[0], "acknowledged", {"HGET": reply, "HSET": command[-1], "DEL": None}[str(command[0])]]


def doze(plan: Plan) -> None:
    """Writes for a while and is silent for a while, in turn. It ends silent, so every run has that case."""
    recorder, session = Recorder(plan.record), Session(0, plan, 1.5, SLEEPER)
    alive_until = 0.0
    while not alive_until or not plan.reached("quiet"):  # A short branch may end before this starts.
        for _ in range(6):
            with contextlib.suppress(Lost):
                session.call([["PING"]])  # It is no sign of life, but its reply dates the write.
            alive_until = max(alive_until, write_plainly(recorder, session, SLEEPER, "S~sleeper").arrived_by)
            time.sleep(0.4)
        time.sleep(6)
        session.move_on()
    time.sleep(max(0, alive_until + 2 * SILENCE_DEADLINE_S - time.time()))


def market_updates(plan: Plan, share: int) -> Iterator[tuple[float, list[Command]]]:
    with (plan.workload / "updates.jsonl").open() as lines:
        for line in itertools.islice(lines, share, None, LOADERS):
            batch = json.loads(line)
            sets = batch.get("set", {}).items()
            commands: list[Command] = [["HSET", key, *itertools.chain(*row.items())] for key, row in sets]
            yield batch["at_ms"] / 1000, commands + [["DEL", key] for key in batch.get("delete", [])]


def load_market(plan: Plan, share: int) -> None:
    """Plays a share of the workload's updates on time. What a fault holds up is sent late, or given up."""
    recorder = Recorder(plan.record)
    sender = MarketSender(plan, share, recorder)
    began, load = time.time(), Load(0, 0)
    waiting: list[Command] = []
    for due, commands in market_updates(plan, share):
        if waiting and (began + due > time.time() or len(waiting) > 2000):
            if plan.reached("quiet"):
                break
            load.acknowledged += len(waiting) * sender.send(waiting)
            load.due += len(waiting)
            waiting = []
            time.sleep(max(0, began + due - time.time()))
        waiting += commands
    else:
        recorder.add(Trouble("the workload's updates ran out before the faults did"))
    if plan.scenario != "faults":  # A scenario's outages are as long as it likes.
        return
    # Updates that were due and never reached count too, but a burst is more than these clients can send.
    if load.due and plan.traffic != "burst":
        load.due = round(load.due * (time.time() - began) / max(due, 0.001))
    recorder.add(load)


class MarketSender:
    """Numbers the batches for the sake of their receipts. After giving one up, it opens a new run."""

    def __init__(self, plan: Plan, share: int, recorder: Recorder) -> None:
        self._market, self._recorder = Market(plan), recorder
        self._session = Session(share, plan, 3)
        self._run, self._sequence = "", 1

    def send(self, commands: list[Command]) -> bool:
        started = time.time()
        receipt: list[int] = next(filter(None, (self._try(commands) for _ in range(10))), [])
        changes = [self._change(command) for command in commands if is_sampled(str(command[1]))]
        self._recorder.add(MarketBatch(started, receipt, len(commands), changes))
        self._run, self._sequence = (self._run, self._sequence + 1) if receipt else ("", 1)
        return bool(receipt)

    def _try(self, commands: list[Command]) -> list[int]:
        with contextlib.suppress(Lost):
            if (
                not self._run
                and outcome_of(run := self._session.call([["KESTREL.OPEN"]])[0]) == "acknowledged"
            ):
                self._run = run
            batch = atomic([["KESTREL.BATCH", self._run, self._sequence], *commands])
            if self._run and outcome_of(reply := self._session.call(batch)[-1]) == "acknowledged":
                return list(reply[0])
        self._session.move_on()
        time.sleep(0.2)
        return []

    def _change(self, command: Command) -> MarketChange:
        verb, key, *pairs = map(str, command)
        return (key, None) if verb == "DEL" else self._market.change(key, dict(zip(pairs[::2], pairs[1::2])))
