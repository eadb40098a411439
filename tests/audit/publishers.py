"""Publishers of numbered batches. They share keys, and each try that can be told apart has its own tag."""
import itertools
import random
import time
from dataclasses import dataclass
from typing import Any

from audit.plan import PATIENCE_S, Plan
from audit.record import Recorder, Try
from audit.resp import Command, Lost, Session, atomic, open_run, outcome_of
from audit.values import BUSY_KEYS, FIELDS, LISTING_KEYS, QUIET_KEYS, spell, tags_of

PUBLISHERS = 3


@dataclass
class Batch:
    sequence: int
    tag: int
    steps: list[list[Any]]
    purpose: str = "write"
    in_doubt: bool = False


def draw_steps(dice: random.Random) -> list[list[Any]]:
    def some_fields() -> list[str]:
        return dice.sample(FIELDS, dice.randint(1, len(FIELDS)))

    steps: list[list[Any]] = [["get", dice.choice(BUSY_KEYS), FIELDS]]
    steps += [["set", key, FIELDS] for key in dice.sample(BUSY_KEYS, 4)]
    verb = dice.choice(["set", "set", "set", "blank", "clear", "delete"])
    steps.append([verb, dice.choice(QUIET_KEYS), some_fields()])
    if dice.random() < 0.02:  # Runs of neighbours make pages split and merge.
        first = dice.randrange(len(LISTING_KEYS))
        run = itertools.islice(LISTING_KEYS, first, first + dice.randint(20, 300))
        verb, fields = dice.choice(["set", "delete"]), some_fields()
        steps += [[verb, key, fields] for key in run]
    return [*steps, ["get", steps[-1][1], FIELDS]]


def command_for(step: list[Any], tag: int) -> Command:
    verb, key, fields = step
    if verb in ("set", "blank"):
        pairs = [(field, spell(key, field, tag) if verb == "set" else "") for field in fields]
        return ["HSET", key, *itertools.chain(*pairs)]
    if verb == "delete":
        return ["DEL", key]
    return ["HDEL" if verb == "clear" else "HMGET", key, *fields]


class Publisher:
    def __init__(self, plan: Plan, number: int) -> None:
        self._plan = plan
        self._name = f"publisher-{plan.branch}-{number}"
        self._dice = random.Random(f"{plan.seed} {self._name}")
        self._tags = itertools.count(plan.branch * 10**6 + number, PUBLISHERS)
        self._recorder = Recorder(plan.record)
        # The impatient ones leave tries behind on paused servers, to race with their own retries.
        self._session = Session(number, plan, PATIENCE_S if number == 0 else 1.5)
        self._run = open_run(self._session)
        self._sequence = 0
        self._pending: list[Batch] = []
        self._done: list[Batch] = []

    def run(self) -> None:
        """A branch may be so short that it is quiet before this process has loaded. It still gets a batch."""
        while self._pending or not self._done or not self._plan.reached("quiet"):
            if not self._pending:
                self._provoke()
                self._pending = [self._next_batch() for _ in range(self._dice.randint(1, 3))]
            self._publish_pending()
            if self._pending or self._dice.random() < 0.1:
                self._session.move_on()
            time.sleep(self._dice.uniform(0, 0.15))

    def _next_batch(self) -> Batch:
        self._sequence += 1
        return Batch(self._sequence, next(self._tags), draw_steps(self._dice))

    def _publish_pending(self) -> None:
        batches, self._pending = self._pending, []
        for batch, attempt in zip(batches, self._send(batches)):
            if attempt.outcome == "acknowledged":
                self._done.append(batch)
                continue
            batch.in_doubt |= attempt.outcome not in ("try_again", "error")
            if not batch.in_doubt:  # The refused values must never be seen.
                batch.tag = next(self._tags)
            self._pending.append(batch)

    def _provoke(self) -> None:
        """Now and then sends a batch that must change nothing."""
        purpose = self._dice.choice(["repeat", "repeat", "hole", "spoiled", *[""] * 16])
        if purpose and self._done:
            old = self._dice.choice(self._done[-3:] if self._dice.random() < 0.5 else self._done)
            numbers = {
                "repeat": old.sequence,
                "hole": self._sequence + 10**6,
                "spoiled": self._sequence + 1,
            }
            other = "reuse" if purpose == "repeat" else purpose
            self._send([Batch(numbers[purpose], next(self._tags), old.steps, other)])
            if purpose == "repeat":
                self._send([Batch(old.sequence, old.tag, old.steps, purpose)])

    def _commands(self, batch: Batch) -> list[Command]:
        commands = [command_for(step, batch.tag) for step in batch.steps]
        if batch.purpose == "spoiled":
            commands.append(["HSET", BUSY_KEYS[0], "bid", "not a number"])
        return atomic([["KESTREL.BATCH", self._run, batch.sequence], *commands])

    def _send(self, batches: list[Batch]) -> list[Try]:
        server, now = self._session.server, time.time()
        tries = [Try(self._name, b.sequence, b.purpose, b.tag, b.steps, server, now) for b in batches]
        commands = [self._commands(batch) for batch in batches]
        try:
            self._session.send(list(itertools.chain(*commands)))
            for attempt, sent in zip(tries, commands):
                note_reply(attempt, self._session.receive(len(sent))[-1])
        except Lost as lost:
            for attempt in tries:
                if not attempt.ended:
                    attempt.outcome, attempt.ended = str(lost), time.time()
        for attempt in tries:
            self._recorder.add(attempt)
        return tries


def note_reply(attempt: Try, reply: Any) -> None:
    attempt.ended, attempt.outcome = time.time(), outcome_of(reply)
    if attempt.outcome != "acknowledged":
        attempt.message = str(reply)
        return
    attempt.receipt = reply[0]
    attempt.replies = [
        tags_of(key, fields, value) if verb == "get" else value
        for (verb, key, fields), value in zip(attempt.steps, reply[1:], strict=True)
    ]


def publish(plan: Plan, number: int) -> None:
    Publisher(plan, number).run()
