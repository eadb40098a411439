"""A publisher whose changes take several batches, and the check that answers say so meanwhile."""
import contextlib
import itertools
import random
import time
from bisect import bisect_right
from collections.abc import Iterable

from audit.history import History
from audit.plan import Plan
from audit.record import Answer, Fault, LoadStep, Recorder
from audit.resp import Command, Lost, Session, insist, open_run, outcome_of
from audit.server_checks import Cases, unless
from audit.terminal_checks import name

COMPARED_BYTES = 8
# The first and the last key of a load, and its fields. With none, it may change any.
SPANS: list[tuple[str, str, list[str]]] = [
    ("A~load", "G", ["bid"]),
    ("M~listin~", "M~listin~~", []),
    ("H~load", "Z", ["open_interest"]),
]


def list_loads(session: Session) -> list[str]:
    """It keeps asking, and the run's end reports a client that never finished."""
    while True:
        with contextlib.suppress(Lost):
            if outcome_of(reply := session.call([["KESTREL.LOADS"]])[0]) == "acknowledged":
                return [load[0] for load in reply]
        session.move_on()
        time.sleep(0.1)


def load_in_parts(plan: Plan) -> None:
    """Each load begins, goes on for a few seconds through whatever faults come, and ends or is cleared."""
    recorder, dice = Recorder(plan.record), random.Random(f"{plan.seed} loads")
    session, sequence = Session(0, plan, 3), itertools.count(1)
    run = open_run(session)

    def commit(step: LoadStep, *commands: Command) -> None:
        recorder.add(step)
        batch: list[Command] = [["KESTREL.BATCH", run, next(sequence)], *commands]
        step.version = insist(session, batch, go_round=True)[0][0]
        recorder.add(step)

    # A restore brings back the load that was unfinished in its backup.
    commit(LoadStep(time.time()), *(["KESTREL.LOAD", "CLEAR", load] for load in list_loads(session)))
    for number, (first, last, fields) in enumerate(itertools.cycle(SPANS)):
        if plan.reached("quiet"):
            return
        load = f"audit-{number}"
        write: Command = ["HSET", first, *(fields or ["bid"]), number]
        commit(
            LoadStep(time.time(), first, last, fields),
            ["KESTREL.LOAD", "BEGIN", load, "audit", first, last, *fields],
            write,
        )
        for _ in range(dice.randint(0, 4)):
            time.sleep(dice.uniform(0, 2))
            commit(LoadStep(time.time(), first, last, fields), ["KESTREL.LOAD", "PART", load], write)
        commit(LoadStep(time.time()), ["KESTREL.LOAD", dice.choice(["END", "CLEAR"]), load])
        time.sleep(dice.uniform(0, 3))


def may_change(step: LoadStep, answer: Answer, keys: Iterable[str]) -> bool:
    first, last = (key.encode()[:COMPARED_BYTES] for key in (step.first, step.last))
    in_fields = not step.fields or not set(step.fields).isdisjoint(answer.fields)
    return in_fields and any(first <= key.encode()[:COMPARED_BYTES] <= last for key in keys)


def unfinished_loads(history: History) -> Cases:
    """An answer may also be flagged for a range's missing keys, withheld keys or a scenario's load."""
    steps = history.record.all(LoadStep)
    done = sorted((step for step in steps if step.version), key=lambda step: step.version)
    versions, settled = [step.version for step in done], {step.started for step in done}
    in_doubt_from = min((s.started for s in steps if s.started not in settled), default=float("inf"))
    others = [fault for fault in history.record.all(Fault) if fault.kind == "load"]
    for answer in history.answers:
        count = bisect_right(versions, answer.version)
        if not count or answer.ended > in_doubt_from:
            continue
        step = done[count - 1]
        is_range = answer.kind in ("scan", "piece", "first piece")
        may_be_flagged = step.first and (is_range or may_change(step, answer, answer.withheld))
        if step.first and may_change(step, answer, answer.rows):
            yield unless(answer.unfinished_load, f"{name(answer)} does not say that {step} is unfinished")
        elif not may_be_flagged and not any(
            other.started < answer.time_ns / 1e9 < other.ended for other in others
        ):
            yield unless(not answer.unfinished_load, f"{name(answer)} has an unfinished load after {step}")
