"""Programs in every language share one terminal, and find it unaided."""

import asyncio
import contextlib
import fcntl
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
from decimal import Decimal

import pytest

import kestrel
import kestrel.aio
from harness import BUILD, DEADLINE_S, ROOT, wait_until
from rig import programs
from terminal_daemon import Daemon, until_deadline

JAVA = [
    "java",
    "-XX:TieredStopAtLevel=1",
    f"-Djna.library.path={BUILD}/library",
    "-cp",
    BUILD / "java/kestrel.jar",
]
WATCHERS = {
    "C": [BUILD / "examples/poll_prices"],
    "C++": [BUILD / "examples/watch_prices"],
    "Python": [sys.executable, ROOT / "examples/watch_prices.py"],
    "Java": [*JAVA, ROOT / "examples/WatchPrices.java"],
}
TICKING = [f"K{number:04}" for number in range(900, 1000)]


@contextlib.contextmanager
def ticking(feed):
    """Gives all the ticking keys the same volume, again and again."""

    def tick(client=feed.redis(), count=0):
        batch = client.pipeline()
        for key in TICKING:
            batch.hset(key, "volume", count)
        batch.execute()

    def run():
        for count in range(1, sys.maxsize):
            tick(count=count)
            if stopping.is_set():
                return

    stopping, thread = threading.Event(), threading.Thread(target=run)
    tick()
    thread.start()
    try:
        yield
    finally:
        stopping.set()
        thread.join()


class Watcher(contextlib.AbstractContextManager):
    """An example that prints a line for each answer: its version, then KEY=VOLUME for each ticking key."""

    def __init__(self, command, feed, log):
        self.log, self.errors = log, log.with_suffix(".errors")
        with log.open("w") as output, self.errors.open("w") as errors:
            self.process = subprocess.Popen(
                [*command, feed.terminal_config, "K09", "volume", "1000000"],
                stdout=output,
                stderr=errors,
                env=os.environ | {"PYTHONPATH": str(BUILD / "python")},
            )

    def __exit__(self, *failure):
        self.process.kill()
        self.process.wait()

    def lines(self):
        assert self.process.poll() is None, self.errors.read_text()
        return self.log.read_text().split("\n")[:-1]

    def version(self):
        return int((self.lines() or ["0"])[-1].split()[0])


def all_move_on(watchers):
    newest = max(watcher.version() for watcher in watchers)
    wait_until(lambda: all(watcher.version() > newest + 10 for watcher in watchers), "later answers")


def test_ten_programs_in_four_languages_share_one_cache_through_restarts(feed, tmp_path):
    with contextlib.ExitStack() as stack:
        stack.enter_context(ticking(feed))
        daemon = stack.enter_context(Daemon(feed, tmp_path / "the daemon's own folder"))
        commands = (3 * list(WATCHERS.values()))[:10]
        watchers = [
            stack.enter_context(Watcher(each, feed, tmp_path / f"{n}.log")) for n, each in enumerate(commands)
        ]
        all_move_on(watchers)
        for ending in (signal.SIGKILL, signal.SIGTERM):
            said = [watcher.errors.stat().st_size for watcher in watchers]
            daemon.process.send_signal(ending)
            daemon.process.wait()
            for watcher, before in zip(watchers, said):
                wait_until(lambda: "terminal" in watcher.errors.read_text()[before:], "word that it is stale")
            daemon.__enter__()
            all_move_on(watchers)
        assert daemon.call("/v1/status")[1]["readings"]["attached_programs"] == 10
        left = [file.suffix for file in (tmp_path / "state").glob("*/*/*")]
        assert left == [".claim"], "a program ran a terminal of its own"

        watchers[0].process.send_signal(signal.SIGSTOP)
        all_move_on(watchers[1:])
        with kestrel.Terminal(feed.terminal_config) as terminal, terminal.watch(TICKING) as watch:
            for watcher in 10 * watchers:
                assert watcher.version() <= watch.read(timeout=DEADLINE_S).stamp.version

        volume_at = {}
        for watcher in watchers:
            answers = [line.split() for line in watcher.lines()]
            versions = [int(answer[0]) for answer in answers]
            assert versions == sorted(versions)
            for version, *cells in answers:
                volume = volume_at.setdefault(version, cells[0].split("=")[1])
                assert cells == [f"{key}={volume}" for key in TICKING]
        assert len(set(volume_at.values())) > 10


@pytest.mark.parametrize("on_default_folder", [True, False])
def test_a_program_that_starts_during_a_restart_gives_way_to_the_daemon(feed, tmp_path, on_default_folder):
    with contextlib.ExitStack() as stack:
        daemon = stack.enter_context(Daemon(feed, "" if on_default_folder else tmp_path / "daemon"))
        watchers = [stack.enter_context(Watcher(WATCHERS["C"], feed, tmp_path / "early.log"))]
        all_move_on(watchers)
        daemon.process.kill()
        daemon.process.wait()
        watchers.append(stack.enter_context(Watcher(WATCHERS["C++"], feed, tmp_path / "late.log")))
        all_move_on(watchers)
        daemon.__enter__()
        wait_until(
            lambda: daemon.call("/v1/status")[1]["readings"]["attached_programs"] == 2, "both programs"
        )
        all_move_on(watchers)
        for watcher in watchers:
            versions = [int(line.split()[0]) for line in watcher.lines()]
            assert versions == sorted(versions)


def test_a_transaction_goes_on_when_the_first_daemon_starts_in_its_function(feed):
    with contextlib.ExitStack() as stack, kestrel.Terminal(feed.terminal_config) as terminal:
        daemons = []

        def function(transaction):
            if not daemons:
                daemons.append(stack.enter_context(Daemon(feed, "")))
            return transaction.read(["K0002"], ["bid"])["K0002"]

        assert terminal.transact(function, timeout=2 * DEADLINE_S)[0] == {"bid": 2}


def test_only_snapshots_that_have_given_no_answer_move_to_the_first_daemon(feed):
    with kestrel.Terminal(feed.terminal_config) as terminal:
        answered = terminal.with_snapshot(lambda snapshot: snapshot)
        answered.read(["K0001"], timeout=DEADLINE_S)
        timed, unread = terminal.pin(2**62), terminal.with_snapshot(lambda snapshot: snapshot)
        with Daemon(feed, ""):
            assert unread.read(["K0002"], ["bid"], timeout=DEADLINE_S)["K0002"] == {"bid": 2}
            with pytest.raises(kestrel.Unavailable):
                timed.read(["K0001"], timeout=0.2)
            with pytest.raises(kestrel.Aborted):
                answered.read(["K0001"], timeout=DEADLINE_S)


def test_a_program_does_not_give_way_to_a_daemon_of_another_release(feed, tmp_path):
    with kestrel.Terminal(feed.terminal_config) as terminal:
        (door,) = tmp_path.glob("state/**/*.socket")
        with open(door.with_name(f"{door.parent.name}.claim"), "w") as claim:
            whole_file = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)  # As 0.5.0 locks it.
            fcntl.fcntl(claim, fcntl.F_OFD_SETLK, whole_file)
            time.sleep(2.5)  # A program looks for claims once a second.
            assert terminal.read(["K0002"], ["bid"], timeout=DEADLINE_S)["K0002"] == {"bid": 2}


def test_a_paused_daemon_makes_its_programs_stale(feed, tmp_path):
    with Daemon(feed, tmp_path / "daemon") as daemon, kestrel.Terminal(feed.terminal_config) as terminal:
        watch = terminal.watch(["K0001"], ["bid"])
        next(update for update in until_deadline(watch) if update.answer)
        daemon.process.send_signal(signal.SIGSTOP)
        try:
            next(update for update in until_deadline(watch) if update.progress.cause == "no_terminal")
            for call in (watch.read, lambda timeout: terminal.read(["K0001"], timeout=timeout)):
                with pytest.raises(kestrel.Stale):
                    call(timeout=0.2)
            assert terminal.status().progress.state == "stale"
        finally:
            daemon.process.send_signal(signal.SIGCONT)
        assert watch.read(timeout=DEADLINE_S)["K0001"] == {"bid": 1}


def test_a_second_command_attaches_to_the_first_and_outlasts_it(feed, tmp_path):
    def watching(name):
        options = ["--watch", "--config", feed.terminal_config]
        return programs.running(programs.KESTREL, "read", "K0001", *options, log=tmp_path / name)

    def answers(name):
        return (tmp_path / name).read_text().count("ms old")

    with watching("first") as first:
        wait_until(lambda: answers("first"))
        with watching("second"):
            wait_until(lambda: answers("second"))
            first.kill()
            first.wait()
            before = answers("second")
            wait_until(lambda: answers("second") > before + 2)
            assert "2.25" in programs.kestrel("read", "K0002", "--config", feed.terminal_config).stdout


def test_another_user_finds_roots_daemon_and_needs_no_folder(feed, tmp_path):
    if os.stat("/etc").st_uid != 0:
        pytest.skip("needs root")
    tmp_path.chmod(0o700)
    with Daemon(feed, tmp_path / "daemon"), tempfile.TemporaryDirectory(dir="/tmp") as public:
        os.chmod(public, 0o755)
        program, config = (shutil.copy(each, public) for each in (programs.KESTREL, feed.terminal_config))
        as_nobody = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
        own = {"XDG_STATE_HOME": os.environ["XDG_STATE_HOME"]}
        assert (
            "2.25" in programs.run(*as_nobody, program, "read", "K0002", "--config", config, env=own).stdout
        )


@pytest.fixture(params=["own", "attached"])
def either_way(request, feed, tmp_path):
    with Daemon(feed, tmp_path / "daemon") if request.param == "attached" else contextlib.nullcontext():
        yield feed.terminal_config


FORKING = """
import os, socket, sys, kestrel

terminal = kestrel.Terminal(sys.argv[1])
snapshot = terminal.pin(2**62)
terminal.read(["K0001"], timeout=120)
watch, scan = terminal.watch(["K0001"]), terminal.scan_all("K")
watch.fileno()
to_child, to_parent = socket.socketpair()
if os.fork() == 0:
    reads = (lambda: terminal.read(["K0002"]), lambda: snapshot.read([], timeout=0), lambda: next(scan))
    for call in (terminal.status, terminal.fields, watch.fileno, *reads):
        try:
            call()
        except kestrel.Error as error:
            print(error, flush=True)
    terminal.close()
    del call, watch, scan, snapshot, terminal
    to_child.close()
    to_parent.send(b".")
    to_parent.recv(1)  # Until the parent has ended.
    os._exit(0)
to_parent.close()
to_child.recv(1)
print(dict(terminal.read(["K0003"], ["volume"], timeout=120)))
terminal.close()
kestrel.Terminal(sys.argv[1], sharing="private").close()
"""


def test_a_forked_child_is_refused_and_leaves_its_parent_the_terminal_and_the_folder(either_way):
    own = os.environ | {"PYTHONPATH": str(BUILD / "python")}
    lines = programs.run(sys.executable, "-c", FORKING, either_way, env=own).stdout.splitlines()
    refusal = "a terminal does not survive fork: open another in this process"
    assert lines == 6 * [refusal] + ["{'K0003': {'volume': 300}}"]


def test_a_python_watch_gives_new_records_whatever_was_done_to_earlier_ones(either_way, feed):
    feed.redis().hset("K0701", "volume", 1)
    with kestrel.Terminal(either_way) as terminal, terminal.watch(
        ["K0700", "K0701", "no"], ["volume"]
    ) as watch:

        def shows(volume):
            answer = watch.read(timeout=DEADLINE_S)
            assert (answer["K0700"].pop("volume"), answer["no"]) == (70000, None)
            return answer["K0701"] == volume

        wait_until(lambda: shows({"volume": 1}))
        feed.redis().hset("K0701", "volume", 2)
        wait_until(lambda: shows({"volume": 2}))


async def make_every_call(terminal, feed):
    handles = await terminal.resolve(["K0002", "nothing"])
    assert dict(await terminal.read(handles, ["bid"])) == {"K0002": {"bid": 2}, "nothing": None}
    assert list(await terminal.scan("K", ["bid"], limit=1)) == ["K0001"]
    assert sum([len(piece) async for piece in terminal.scan_all(fields=["bid"])]) == 1000
    assert (await (await terminal.pin()).read(["K0003"]))["K0003"]["name"] == "Company 3"
    assert (await terminal.with_snapshot(lambda snapshot: snapshot.read(["K0004"])))["K0004"]["bid"] == 4
    assert (await terminal.transact(lambda reads: reads.read(["K0005"])["K0005"]["bid"]))[0] == 5
    assert (await terminal.fields())[0].name == "symbol" and (await terminal.status()).cycle > 0
    with pytest.raises(kestrel.Refused):
        await terminal.read(["K0001"], ["colour"])

    late = await terminal.pin(2**62)
    waiting = [late.read(["K0001"], timeout=1e6), terminal.with_snapshot(lambda _: asyncio.sleep(1e6))]
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(asyncio.gather(*waiting), 0.1)

    with await terminal.watch(["K0001", "K0800"], ["volume"], changes=True) as watch:
        while (update := await watch.next()).answer is None:
            continue
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(watch.next(), 0.1)
        feed.redis().hset("K0800", "volume", update.answer.stamp.version)
        assert not (await watch.next()).changes_only


def test_asyncio_makes_every_call(either_way, feed):
    async def main():
        async with kestrel.aio.Terminal(either_way) as terminal:
            await make_every_call(terminal, feed)

    asyncio.run(main())


def test_python_values_a_file_as_the_command_does(either_way, tmp_path):
    standard = "symbol,quantity\nK0002,4\nK0010,-1\n"
    shipped = "Instrument,Qty.,Avg. cost,LTP,Cur. val,P&L,Net chg.,Day chg.\nK0002,3,,,,,,\n"
    with kestrel.Terminal(either_way) as terminal:
        valuation = terminal.portfolio(standard).value()
        assert (valuation.totals, valuation.partial) == ({"USD": Decimal("-1.25")}, False)
        assert [(line.key, line.value) for line in valuation.positions] == [("K0002", 9), ("K0010", -10.25)]
        for text, partial in (
            (standard + "nothing,1\n", True),
            ("Main book\n" + standard, True),
            (shipped, None),
        ):
            (tmp_path / "holdings.csv").write_text(text)
            options = ["--config", either_way, "--json"]
            printed = json.loads(
                programs.kestrel("value", tmp_path / "holdings.csv", *options, check=False).stdout
            )
            valuation = terminal.portfolio(text.encode()).value()
            assert valuation.partial == printed["partial"] and partial in (None, valuation.partial)
            for member in ("totals", "positions", "reading", "layout", "confirm"):
                assert valuation.details[member] == printed[member]
        assert printed["layout"] == "zerodha"
        with pytest.raises(kestrel.Refused):
            terminal.portfolio(standard, prices=["colour"]).value()


def test_a_program_in_a_sandbox_trusts_no_daemon_whose_user_it_cannot_tell(feed, tmp_path):
    def finds_the_daemon(*sandbox):
        script = (
            "import kestrel, sys; print(kestrel.Terminal(sys.argv[1], sharing='attached').fields(timeout=5))"
        )
        environment = os.environ | {"PYTHONPATH": str(BUILD / "python")}
        command = [*sandbox, sys.executable, "-c", script, feed.terminal_config]
        done = programs.run(*command, env=environment, check=False)
        assert done.returncode == 0 or "kestrel.values." in done.stderr, done.stderr
        return done.returncode == 0

    with Daemon(feed, tmp_path / "daemon"):
        wait_until(lambda: finds_the_daemon("unshare", "--map-root-user"), "the daemon of a mapped user")
        assert not finds_the_daemon("unshare", "--user")


def test_java_makes_every_call(feed):
    done = programs.run(*JAVA, ROOT / "tests/end_to_end/EveryCall.java", feed.terminal_config)
    assert done.stdout.splitlines() == [
        "[bid, volume, name] [2.00, 200, Company 2]",
        "true ABSENT null",
        "[200, -1] []",
        "K0005 true 2",
        "{USD=10.00} false []",
        "REFUSED true",
    ]
