"""The Python package, on a real feed."""

import copy
import dataclasses
import os
import pickle
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from decimal import Decimal

import kestrel
import pandas
import pytest

from harness import BUILD, DEADLINE_S, wait_until
from terminal_daemon import until_deadline

SCHEMA = {
    "key": "symbol",
    "fields": [
        {"name": "symbol", "type": "text"},
        {"name": "price", "type": "decimal", "scale": 9},
        {"name": "size", "type": "int"},
        {"name": "time", "type": "timestamp"},
        {"name": "link", "type": "text"},
        {"name": "blob", "type": "bytes"},
    ],
}
RECORDS = """symbol,price,size,time,link,blob
A1,-9223372036.854775807,-5,1700000000123456789,é,00ff
A2,0.000000001,,,,
B,1,0,,A1,
"""


@pytest.fixture(scope="module")
def feed(make_module_feed):
    return make_module_feed(schema=SCHEMA, records=RECORDS)


@pytest.fixture(scope="module")
def terminal(feed, tmp_path_factory):
    with kestrel.Terminal(feed.terminal_config, state_folder=tmp_path_factory.mktemp("state")) as opened:
        yield opened


@pytest.fixture
def deaf(make_feed):
    with kestrel.Terminal(make_feed(start=False).terminal_config) as opened:
        yield opened


def test_every_type_is_exact_and_absent_is_none(terminal):
    answer = terminal.read(["A1", "nothing"])
    record = {
        "symbol": "A1",
        "price": Decimal("-9223372036.854775807"),
        "size": -5,
        "time": 1700000000123456789,
    }
    assert dict(answer) == {
        "A1": record | {"link": "é", "blob": b"\0\xff", "dropped_on": None},
        "nothing": None,
    }
    assert terminal.scan("A", ["price", "size"])["A2"] == {"price": Decimal("1e-9"), "size": None}
    assert terminal.fields()[1].scale == 9 and terminal.status().stamp.version >= answer.stamp.version


def test_a_scan_says_that_there_is_more_and_goes_on(terminal):
    first = terminal.scan("A", limit=1)
    rest = terminal.scan("A", limit=1, after="A1")
    assert (list(first), first.more, list(rest), rest.more) == (["A1"], True, ["A2"], False)
    assert terminal.transact(lambda reads: list(reads.scan("A", after="A1")))[0] == ["A2"]


def test_columns_reach_pandas_exactly_beside_missing_values(terminal, feed):
    feed.redis().hset("big", "size", 2**62 + 1)
    wait_until(lambda: terminal.read(["big"])["big"])
    answer = terminal.read(["A1", "big", "nothing"])
    frame = pandas.DataFrame(answer.columns(), index=list(answer))
    assert frame["time"]["A1"].value == 1700000000123456789
    assert list(frame["time"].isna()) == [False, True, True]
    assert list(frame["size"]) == [-5, 2**62 + 1, None]
    assert list(frame["price"]) == [Decimal("-9223372036.854775807"), None, None]
    assert frame["blob"]["A1"] == b"\0\xff"
    assert terminal.read(["A1", "big"], ["size"]).columns()["size"].dtype == "int64"
    assert list(terminal.scan("nothing", ["time"]).columns()) == ["time"]


def test_a_watch_of_changes_is_whole_again_when_a_prefix_gains_a_key(terminal, feed):
    def next_with(key, size):
        feed.redis().hset(key, "size", size)
        return next(u for u in until_deadline(watch) if u.answer and u.answer.get(key) == {"size": size})

    feed.redis().hset("W1", "size", 1)
    with terminal.watch(prefix="W", fields=["size"], limit=2, changes=True) as watch:
        assert list(next_with("W2", 1).answer) == ["W1", "W2"]
        changed = next_with("W2", 2)
        assert (changed.changes_only, list(changed.answer)) == (True, ["W2"])
        pushed = next_with("W0", 3)
        assert (pushed.changes_only, list(pushed.answer), pushed.answer.more) == (False, ["W0", "W1"], True)


@pytest.mark.parametrize("sharing", ["private", "attached"])
def test_a_watched_answer_is_the_same_however_late_its_records_are_used(terminal, feed, tmp_path, sharing):
    keys = [f"L{sharing}{number}" for number in range(40)]
    sizes = {key: {"size": 0} for key in keys[1:]}
    for key in sizes:
        feed.redis().hset(key, "size", 0)
    with kestrel.Terminal(feed.terminal_config, state_folder=tmp_path) as host:
        guest = sharing == "attached" and kestrel.Terminal(
            feed.terminal_config, state_folder=tmp_path, sharing=sharing
        )
        with (guest or host).watch(keys, ["size"]) as watch:
            answers = []
            for size in range(1, 7):
                feed.redis().hset(keys[size], "size", size)
                wait_until(lambda: watch.read()[keys[size]] == {"size": size}, "the change")
                sizes[keys[size]] = {"size": size}
                answers.append((watch.read(), {keys[0]: None, **sizes}))

    for answer, expected in answers:
        assert (len(answer), keys[0] in answer, "other" in answer) == (40, True, False)
        assert (answer[keys[0]], answer[keys[6]], answer.get("other")) == (None, expected[keys[6]], None)
    ways = [dict, copy.deepcopy, dataclasses.replace, lambda answer: pickle.loads(pickle.dumps(answer))]
    for way, (answer, expected) in zip(ways, answers):
        assert list(way(answer).items()) == list(expected.items())
    changed, expected = answers[4]
    changed[keys[9]]["size"] = -1
    assert changed.records == {**expected, keys[9]: {"size": -1}} and isinstance(changed.records, dict)
    assert answers[5][0] == answers[5][1]


def test_mistakes_are_refused(terminal, tmp_path):
    with pytest.raises(kestrel.Refused, match="colour"):
        terminal.read(["A1"], ["colour"])
    with pytest.raises(TypeError, match="list of names"):
        terminal.read("A1")
    with pytest.raises(ValueError, match="zone"):
        terminal.pin(datetime(2030, 1, 1))
    with pytest.raises(kestrel.Refused, match="missing.toml"):
        kestrel.Terminal(tmp_path / "missing.toml")
    with pytest.raises(kestrel.Refused, match="cache"):
        terminal.watch([f"{number:0100}" for number in range(1_000_000)])
    escaped, _ = terminal.transact(lambda transaction: transaction)
    with pytest.raises(kestrel.Refused, match="inside its function"):
        escaped.read(["A1"])


def test_a_function_that_straddles_a_change_runs_again(terminal, feed):
    publisher = feed.redis()
    runs = []

    def follow(transaction):
        link = transaction.read(["B"], ["link"])["B"]["link"]
        runs.append(link)
        if len(runs) == 1:
            publisher.pipeline().hset("B", "link", "C").hset("C", "size", 7).execute()
            wait_until(lambda: terminal.read(["C"])["C"])
        try:
            return transaction.read([link], ["size"])[link]["size"]
        except Exception:
            return "a miss was caught"

    terminal.read(["B"])
    assert terminal.transact(follow)[0] == 7 and (runs[0], runs[-1]) == ("A1", "C")
    with pytest.raises(ZeroDivisionError):
        terminal.transact(lambda transaction: 1 / 0)


def test_a_snapshot_keeps_old_values_while_a_watch_moves_on(terminal, feed):
    def read_around_a_change(snapshot):
        mark = snapshot.read(["B"], ["size"]).stamp.version
        feed.redis().hset("A2", "link", "changed")
        with terminal.watch(["A2"], ["link"]) as watch:
            next(u for u in until_deadline(watch) if u.answer and u.answer["A2"]["link"] == "changed")
        return mark, snapshot.read(["A2"], ["link"])

    mark, answer = terminal.with_snapshot(read_around_a_change, timeout=DEADLINE_S)
    assert (answer.stamp.version, answer["A2"]) == (mark, {"link": None})


def test_stale_says_why(deaf):
    wait_until(lambda: deaf.status().progress.state == "stale")
    with pytest.raises(kestrel.Stale) as failure:
        deaf.read(["A"], timeout=0)
    assert (failure.value.progress.cause, failure.value.progress.records_wanted) == ("no_signal", 1)


@pytest.mark.parametrize("how", ["cancel", "close"])
def test_a_wait_can_be_ended_from_another_thread(deaf, how):
    canceller, waiting = kestrel.Canceller(), threading.Event()
    with ThreadPoolExecutor() as pool:
        call = pool.submit(
            deaf.read, ["A"], timeout=DEADLINE_S, cancel=canceller, on_progress=lambda _: waiting.set()
        )
        assert waiting.wait(DEADLINE_S)
        canceller.cancel() if how == "cancel" else deaf.close()
        assert isinstance(call.exception(), kestrel.Cancelled)


def test_ctrl_c_ends_a_wait(deaf):
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGINT)).start()
        deaf.read(["A"], timeout=DEADLINE_S)


@pytest.mark.parametrize(
    "call", ["read(['A'], ", "transact(lambda transaction: transaction.read(['A']), ", "watch(['A']).read("]
)
def test_a_program_may_end_while_a_daemon_thread_waits(make_feed, call):
    script = f"""
import kestrel, sys, threading, time
class SlowExit:
    def __del__(self, sleep=time.sleep): sleep(0.5)
sys.modules["slow_exit"] = SlowExit()
terminal = kestrel.Terminal(sys.argv[1])
waiting = threading.Event()
threading.Thread(target=lambda: terminal.{call}on_progress=lambda _: waiting.set()), daemon=True).start()
waiting.wait()
"""
    command = [sys.executable, "-c", script, make_feed(start=False).terminal_config]
    subprocess.run(
        command, env=os.environ | {"PYTHONPATH": str(BUILD / "python")}, timeout=DEADLINE_S, check=True
    )
