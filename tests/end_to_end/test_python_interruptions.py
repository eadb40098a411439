"""Python calls that are cut short: by a signal, a timeout, a close, or the program's end."""

import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import kestrel
import pytest

from harness import BUILD, DEADLINE_S

SCHEMA = {"key": "symbol", "fields": [{"name": "symbol", "type": "text"}, {"name": "size", "type": "int"}]}
KEYS = [f"K{number:04}" for number in range(3000)]


@pytest.fixture(scope="module")
def feed(make_module_feed):
    return make_module_feed(schema=SCHEMA, records="symbol,size\n" + "".join(f"{key},0\n" for key in KEYS))


@pytest.fixture(scope="module")
def terminal(feed, tmp_path_factory):
    with kestrel.Terminal(feed.terminal_config, state_folder=tmp_path_factory.mktemp("state")) as opened:
        yield opened


@pytest.fixture
def deaf(make_feed):
    with kestrel.Terminal(make_feed(start=False).terminal_config) as opened:
        yield opened


def interrupt_the_next_answer(monkeypatch, made="Answer"):
    """A signal's handler runs with the first Python code after the library has given its answer."""

    def interrupted(*_):
        monkeypatch.undo()
        raise KeyboardInterrupt

    monkeypatch.setattr(kestrel.values, made, interrupted)


def test_an_update_that_was_interrupted_is_not_lost(terminal, feed, monkeypatch):
    sizes = {}

    def follow_until(key, size):
        while sizes.get(key) != {"size": size}:
            update = watch.next(timeout=DEADLINE_S)
            if not update.changes_only:
                sizes.clear()
            sizes.update(update.answer or {})

    with terminal.watch(KEYS[:2], ["size"], changes=True) as watch:
        follow_until(KEYS[0], 0)
        interrupt_the_next_answer(monkeypatch)
        feed.redis().hset(KEYS[0], "size", 1)
        with pytest.raises(KeyboardInterrupt):
            follow_until(KEYS[0], 1)
        feed.redis().hset(KEYS[1], "size", 1)
        follow_until(KEYS[1], 1)
    assert sizes[KEYS[0]] == {"size": 1}


def test_a_piece_that_was_interrupted_comes_again(terminal, monkeypatch):
    pieces = terminal.scan_all(timeout=DEADLINE_S)
    interrupt_the_next_answer(monkeypatch)
    with pytest.raises(KeyboardInterrupt):
        next(pieces)
    assert [key for piece in pieces for key in piece] == KEYS


@pytest.mark.parametrize("prefix", ["", "K000"], ids=["first_of_two", "last"])
def test_a_piece_that_comes_again_is_checked_again(feed, tmp_path, monkeypatch, prefix):
    with kestrel.Terminal(feed.terminal_config, state_folder=tmp_path) as terminal:
        pieces = terminal.scan_all(prefix, timeout=DEADLINE_S)
        interrupt_the_next_answer(monkeypatch)
        with pytest.raises(KeyboardInterrupt):
            next(pieces)
    with pytest.raises(kestrel.Error, match="closed"):
        next(pieces)


def test_ctrl_c_as_a_call_times_out_stays_ctrl_c(deaf, monkeypatch):
    interrupt_the_next_answer(monkeypatch, "Progress")
    with pytest.raises(KeyboardInterrupt):
        deaf.read(["A"], timeout=0)


def test_ctrl_c_after_a_miss_ends_a_transaction(deaf):
    def function(reads):
        try:
            reads.read(["A"])
        finally:
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        deaf.transact(function, timeout=1)


def press_ctrl_c_soon():
    threading.Timer(0.2, os.kill, [os.getpid(), signal.SIGINT]).start()


def test_ctrl_c_ends_a_wait_for_a_piece_that_another_thread_waits_for(deaf):
    waiting, canceller = threading.Event(), kestrel.Canceller()
    pieces = deaf.scan_all(timeout=DEADLINE_S, cancel=canceller, on_progress=lambda _: waiting.set())
    with ThreadPoolExecutor() as pool:
        other = pool.submit(next, pieces)
        assert waiting.wait(DEADLINE_S)
        with pytest.raises(KeyboardInterrupt):
            press_ctrl_c_soon()
            next(pieces)
        canceller.cancel()
        assert isinstance(other.exception(), kestrel.Cancelled)


@pytest.mark.parametrize("reads_too", [False, True])
def test_ctrl_c_ends_a_transaction_whose_read_waits_on_another_thread(make_feed, reads_too):
    feed = make_feed(schema=SCHEMA, records="symbol,size\nA,1\nB,2\n")
    waiting, others, runs = threading.Event(), [], []

    def function(reads):
        """Its second step meets a later version until the run is pinned. Then the air stops."""
        runs.append(None)
        version = reads.read(["A"]).stamp.version
        while terminal.status().stamp.version <= version:
            time.sleep(0.01)
        reads.read(["B"] * len(runs))
        feed.kill()
        while terminal.status().progress.state == "live":
            time.sleep(0.01)
        waiting.clear()
        others.append(pool.submit(reads.read, ["A", "B"]))
        assert waiting.wait(DEADLINE_S)
        press_ctrl_c_soon()
        return reads.read(["A"]) if reads_too else others[0].result()

    with kestrel.Terminal(feed.terminal_config) as terminal, ThreadPoolExecutor() as pool:
        terminal.read(["A", "B"], timeout=DEADLINE_S)
        with pytest.raises(KeyboardInterrupt):
            terminal.transact(function, timeout=DEADLINE_S, on_progress=lambda _: waiting.set())
        assert isinstance(others[0].exception(), kestrel.Refused)


def test_a_relative_state_folder_stays_where_it_was_opened(feed, tmp_path, monkeypatch):
    (tmp_path / "elsewhere").mkdir()
    monkeypatch.chdir(tmp_path)
    with kestrel.Terminal(feed.terminal_config, state_folder="state") as terminal:
        monkeypatch.chdir("elsewhere")
        terminal.read(KEYS[:1], timeout=DEADLINE_S)
    assert not (tmp_path / "elsewhere" / "state").exists()
    assert list((tmp_path / "state").glob("*.floor"))


def test_threads_may_share_a_scan_or_a_transaction(terminal):
    pieces = terminal.scan_all(timeout=DEADLINE_S)
    with ThreadPoolExecutor(4) as pool:
        shares = pool.map(lambda _: [key for piece in pieces for key in piece], range(4))
        assert sorted(key for share in shares for key in share) == KEYS
        answers, stamp = terminal.transact(
            lambda reads: list(pool.map(lambda key: reads.read([key]), KEYS[:400])), timeout=DEADLINE_S
        )
    assert [(*answer, answer.stamp.version) for answer in answers] == [
        (key, stamp.version) for key in KEYS[:400]
    ]


def test_the_timeout_and_the_canceller_of_with_snapshot_end_its_reads(deaf):
    canceller, told = kestrel.Canceller(), []

    def tell(progress):
        told.append(progress)
        assert len(told) < 50, "it waits on"

    with pytest.raises(kestrel.Unavailable):
        deaf.with_snapshot(lambda snapshot: snapshot.read(["A"], on_progress=tell), timeout=0.1)
    with pytest.raises(kestrel.Cancelled):
        deaf.with_snapshot(
            lambda snapshot: snapshot.read(["A"], on_progress=lambda now: (tell(now), canceller.cancel())),
            cancel=canceller,
        )


def test_closing_a_watch_ends_its_read(deaf):
    watch, waiting = deaf.watch(["A"]), threading.Event()
    with ThreadPoolExecutor() as pool:
        call = pool.submit(watch.read, timeout=DEADLINE_S, on_progress=lambda _: waiting.set())
        assert waiting.wait(DEADLINE_S)
        watch.close()
        assert isinstance(call.exception(), kestrel.Cancelled)


# Python's debugging allocator aborts if an object is freed without the GIL.
ENDING = """
import kestrel, sys, threading, time
class SlowExit:
    def __del__(self, sleep=time.sleep): sleep(0.3)
sys.modules["slow_exit"] = SlowExit()
terminal = kestrel.Terminal(sys.argv[1], state_folder=sys.argv[2])
inside = threading.Event()
def stay(*_, sleep=time.sleep):
    inside.set()
    while True: sleep(0.01)
class Staying:
    __del__ = stay
def fail(_):
    if not hasattr(fail, "again"):
        fail.again = local = Staying()
        fail.again = True
        raise kestrel.Aborted("as if it had", "other")
def work():
    {work}
threading.Thread(target=work, daemon=True).start()
inside.wait()
"""


@pytest.mark.parametrize(
    "work",
    [
        "kestrel.values.Field = stay; terminal.read(['K0001'])",
        "terminal.transact(stay)",
        "terminal.with_snapshot(fail)",
    ],
)
def test_a_program_may_end_while_a_daemon_thread_runs_python_inside_a_call(feed, tmp_path, work):
    command = [sys.executable, "-c", ENDING.format(work=work), feed.terminal_config, tmp_path]
    settings = {"PYTHONPATH": str(BUILD / "python"), "PYTHONMALLOC": "malloc_debug"}
    subprocess.run(command, env=os.environ | settings, timeout=DEADLINE_S, check=True)
