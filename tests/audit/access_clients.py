"""Publishers that the servers must tell apart: a limited one and a revocable one."""
import contextlib
import itertools
import time

from audit.plan import LEAVER, LIMITED, Plan
from audit.record import WITHIN_RIGHTS, Recorder
from audit.resp import Command, Lost, Session, atomic, outcome_of
from audit.server_clients import write_plainly


def write_as_leaver(plan: Plan, server: int) -> None:
    """Keeps its connection for as long as the server does."""
    recorder, session = Recorder(plan.record), Session(server, plan, 3, LEAVER)
    while not plan.reached("quiet"):
        write_plainly(recorder, session, LEAVER, "V~leaver")
        time.sleep(0.2)


def overreaches(key: str, run: str) -> list[list[Command]]:
    """`key` has only a bid. Whatever the replies, it must stay listed, and nothing else may change."""
    return [
        [["HDEL", key, "bid"]],
        [["HDEL", key, "bid", "ask"]],
        [["HDEL", key, "bid"], ["HDEL", key, "bid"]],
        [["DEL", key]],
        [["UNLINK", key]],
        [["HSET", key, "bid", "2", "ask", "2"]],
        [["HMSET", f"l{key}", "bid", "2"]],
        [["HSET", f"{key}+", "bid", ""]],
        [["HSET", f"{key}+", "symbol", f"{key}+"]],
        atomic([["HSET", key, "bid", ""], ["HSET", key, "bid", "2"], ["HDEL", key, "bid"]]),
        atomic([["KESTREL.BATCH", run, 1], ["HDEL", key, "bid"]]),
        atomic([["HSET", f"{key}+", "bid", "2"], ["DEL", key]]),
    ]


def overreach(plan: Plan) -> None:
    recorder, owner, limited = Recorder(plan.record), Session(0, plan, 3), Session(1, plan, 3, LIMITED)
    for number in itertools.takewhile(lambda _: not plan.reached("quiet"), itertools.count()):
        key = f"L~{plan.branch}-{number}"
        look: list[Command] = [["EXISTS", key], ["HGET", key, "ask"], ["EXISTS", f"l{key}", f"{key}+"]]
        with contextlib.suppress(Lost):
            if outcome_of(limited.call([["HSET", key, "bid", "1"]])[0]) == "acknowledged":
                tries = overreaches(key, str(limited.call([["KESTREL.OPEN"]])[0]))
                limited.call(commands := tries[number % len(tries)])
                if outcome_of(found := owner.call(atomic(look))[-1]) == "acknowledged":
                    recorder.observe(WITHIN_RIGHTS, f"after {commands}", found, [1, None, 0])
        limited.move_on()
        time.sleep(0.1)
