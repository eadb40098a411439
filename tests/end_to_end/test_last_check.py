"""An answer that has waited on its way to the caller is checked again, and no error becomes a result."""

import asyncio
import copy
import multiprocessing
import os
import pickle
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import kestrel
import kestrel.aio
from harness import DEADLINE_S, RECORDS, ROOT, SCHEMA, wait_until
from rig import programs
from terminal_daemon import Daemon
from test_shared_terminal import JAVA
from test_terminal_channels import CHANNELS, OPTION, SHARE, options_on_a_late_carrier

KEYS = [f"K{number:04}" for number in range(1, 5001)]


@pytest.fixture(scope="module")
def feed(make_module_feed):
    records = RECORDS + "".join(f"{key},1,2,3,USD,4,Other\n" for key in KEYS[1000:])
    return make_module_feed(schema={**SCHEMA, "channels": CHANNELS}, records=records)


@pytest.fixture
def desk(feed, tmp_path):
    """A terminal file, its daemon, and an event that darkens the carrier of options."""
    with options_on_a_late_carrier(feed, tmp_path) as (file, dark):
        with Daemon(feed, tmp_path / "daemon", file) as daemon:
            yield file, daemon, dark
            daemon.process.send_signal(signal.SIGCONT)


def darken(terminal, dark):
    dark.set()
    wait_until(lambda: terminal.status().channels["options"].cause == "no_signal", "the gap")


def test_an_attached_transaction_does_not_return_in_a_gap_of_what_it_read(desk):
    file, _, dark = desk
    with kestrel.Terminal(file, sharing="attached") as terminal:
        terminal.read([SHARE, OPTION])
        runs = []

        def read_and_lose(reads):
            runs.append(reads.read([OPTION]))
            darken(terminal, dark)

        with pytest.raises(kestrel.Unavailable):
            terminal.transact(read_and_lose, timeout=6)
        assert runs


def test_a_second_caller_of_a_portfolio_keeps_its_own_timeout(desk):
    file, _, dark = desk
    with kestrel.Terminal(file, sharing="attached") as terminal, ThreadPoolExecutor() as pool:
        portfolio, waits = terminal.portfolio(f"symbol,quantity\n{OPTION},1\n"), threading.Event()
        portfolio.value()
        darken(terminal, dark)
        first = pool.submit(portfolio.value, on_progress=lambda _: waits.set())
        assert waits.wait(DEADLINE_S)
        with pytest.raises(kestrel.Waiting, match="contended"):
            portfolio.value(timeout=0.2)
        dark.clear()
        assert first.result().totals


@pytest.mark.parametrize("kind", ["read", "scan", "transact", "value", "watch"])
def test_asyncio_gives_no_answer_that_met_a_gap_while_the_loop_was_held(desk, monkeypatch, kind):
    file, _, dark = desk

    async def run():
        async with kestrel.aio.Terminal(file, sharing="attached") as terminal:
            portfolio = await terminal.portfolio(f"symbol,quantity\n{OPTION},1\n", prices=["bid"])
            watch = await terminal.watch([OPTION])
            await portfolio.value()
            await watch.read()
            on_thread = kestrel.aio._on_thread

            async def held_up(*arguments, **options):
                result = await on_thread(*arguments, **options)
                darken(terminal.blocking, dark)
                return result

            monkeypatch.setattr(kestrel.aio, "_on_thread", held_up)
            calls = {
                "read": lambda: terminal.read(iter([OPTION]), timeout=5),
                "scan": lambda: terminal.scan(OPTION, timeout=5),
                "transact": lambda: terminal.transact(lambda reads: reads.read([OPTION]), timeout=5),
                "value": lambda: portfolio.value(timeout=5),
            }
            try:
                if kind == "watch":
                    assert (await watch.next()).answer is None
                else:
                    with pytest.raises(kestrel.Unavailable):
                        await calls[kind]()
            finally:
                monkeypatch.setattr(kestrel.aio, "_on_thread", on_thread)

    asyncio.run(run())
    assert dark.is_set()


def test_a_watch_says_that_an_update_has_lapsed_though_the_gap_has_closed(desk, monkeypatch):
    file, _, dark = desk

    async def run():
        async with kestrel.aio.Terminal(file, sharing="attached") as terminal:
            watch, on_thread = await terminal.watch([OPTION]), kestrel.aio._on_thread
            await watch.read()

            async def held_through_a_gap(*arguments, **options):
                update = await on_thread(*arguments, **options)
                darken(terminal.blocking, dark)
                dark.clear()
                terminal.blocking.read([OPTION])
                return update

            with monkeypatch.context() as patch:
                patch.setattr(kestrel.aio, "_on_thread", held_through_a_gap)
                return await watch.next(timeout=5)

    assert asyncio.run(run()).progress.state == "stale"


def test_an_awaited_answer_is_as_old_as_it_says(desk):
    async def run():
        async with kestrel.aio.Terminal(desk[0], sharing="attached") as terminal:
            await terminal.read([SHARE])
            reading = asyncio.create_task(terminal.read([SHARE]))
            await asyncio.sleep(0)
            time.sleep(3)
            resumed = time.time()
            stamp = (await reading).stamp
            assert stamp.age > resumed - stamp.time_ns / 1e9 - 1
            assert pickle.loads(pickle.dumps(stamp)) == copy.deepcopy(stamp) == stamp

    asyncio.run(run())


def test_an_awaited_answer_is_no_older_than_one_that_overtook_it(desk, monkeypatch):
    async def run():
        async with kestrel.aio.Terminal(desk[0], sharing="attached") as terminal:
            on_thread, versions = kestrel.aio._on_thread, []

            async def overtaken(*arguments, **options):
                answer = await on_thread(*arguments, **options)
                if len(versions) < 20:
                    wait_until(lambda: terminal.blocking.read([SHARE]).stamp.version > answer.stamp.version)
                    versions.append(answer.stamp.version + 1)
                return answer

            with monkeypatch.context() as patch:
                patch.setattr(kestrel.aio, "_on_thread", overtaken)
                return (await terminal.read([SHARE])).stamp.version >= versions[-1]

    if not asyncio.run(run()):
        pytest.fail("the answer came after one of a later version")


def test_an_awaited_read_ends_though_a_gap_comes_each_time_that_the_loop_is_held(desk, monkeypatch):
    file, _, dark = desk

    async def run():
        async with kestrel.aio.Terminal(file, sharing="attached") as terminal:
            on_thread = kestrel.aio._on_thread

            async def held_through_a_gap(*arguments, **options):
                answer = await on_thread(*arguments, **options)
                darken(terminal.blocking, dark)
                dark.clear()
                terminal.blocking.read([OPTION])
                return answer

            with monkeypatch.context() as patch:
                patch.setattr(kestrel.aio, "_on_thread", held_through_a_gap)
                return await terminal.read([OPTION], timeout=DEADLINE_S)

    assert OPTION in asyncio.run(run())


@pytest.mark.parametrize("kind", ["transact", "read", "watch"])
def test_no_function_or_large_answer_is_left_to_the_loop_when_it_is_overtaken(desk, monkeypatch, kind):
    async def run():
        async with kestrel.aio.Terminal(desk[0], sharing="attached") as terminal:
            watch = await terminal.watch(KEYS[:500], changes=True)
            await watch.read()
            on_thread, stamp_on = kestrel.aio._on_thread, kestrel.values.stamp_on
            versions, stamps_on_the_loop = [], []

            def newest():
                return terminal.blocking.read([SHARE]).stamp.version

            async def overtaken(*arguments, **options):
                result = await on_thread(*arguments, **options)
                if len(versions) < 3:
                    versions.append(newest() + 1)
                    wait_until(lambda: newest() >= versions[-1])
                return result

            def noted(*members):
                stamp = stamp_on(*members)
                if threading.current_thread() is threading.main_thread():
                    stamps_on_the_loop.append(stamp)
                return stamp

            with monkeypatch.context() as patch:
                patch.setattr(kestrel.aio, "_on_thread", overtaken)
                patch.setattr(kestrel.values, "stamp_on", noted)
                if kind == "transact":
                    _, stamp = await terminal.transact(lambda reads: reads.read([SHARE]))
                elif kind == "read":
                    stamp = (await terminal.read(KEYS[:500])).stamp
                else:
                    stamp = await anext(update.answer.stamp async for update in watch if update.answer)
            assert stamp.version >= versions[-1]
            assert stamps_on_the_loop and not any(each is stamp for each in stamps_on_the_loop)

    asyncio.run(run())


@pytest.mark.parametrize("kind", ["read", "value"])
def test_a_later_answer_waits_for_one_that_python_is_still_making(desk, monkeypatch, kind):
    with kestrel.Terminal(desk[0], sharing="attached") as terminal, ThreadPoolExecutor() as pool:
        portfolio = terminal.portfolio(f"symbol,quantity\n{SHARE},1\n")
        portfolio.value()
        stamp_on, quick, done = kestrel.values.stamp_on, [0], threading.Event()

        def slowly(*members):
            if threading.current_thread() is threading.main_thread():
                time.sleep(0.5)
                seen_meanwhile[:] = quick
            return stamp_on(*members)

        def read_quickly():
            while not done.wait(0.005):
                quick[0] = terminal.read([SHARE]).stamp.version

        seen_meanwhile = []
        monkeypatch.setattr(kestrel.values, "stamp_on", slowly)
        reader = pool.submit(read_quickly)
        try:
            result = terminal.read([SHARE]) if kind == "read" else portfolio.value()
        finally:
            done.set()
        reader.result()
        assert result.stamp.version >= seen_meanwhile[0]


def test_no_answer_leaves_a_fifth_of_a_second_into_a_pause_of_its_terminal(desk, monkeypatch):
    file, daemon, _ = desk
    with kestrel.Terminal(file, sharing="attached") as terminal:
        terminal.read([SHARE])
        stamp_on = kestrel.values.stamp_on

        def in_a_pause(*members):
            daemon.process.send_signal(signal.SIGSTOP)
            os.waitpid(daemon.process.pid, os.WUNTRACED)
            time.sleep(0.2)
            return stamp_on(*members)

        monkeypatch.setattr(kestrel.values, "stamp_on", in_a_pause)
        with pytest.raises(kestrel.Stale, match="no_terminal"):
            terminal.read([SHARE], timeout=5)


def test_an_asyncio_scan_goes_on_after_a_timeout_and_a_cancellation(desk):
    file, daemon, _ = desk

    async def run():
        async with kestrel.aio.Terminal(file, sharing="attached") as terminal:
            await terminal.read(KEYS)
            pieces = terminal.scan_all("K", ["bid"], timeout=1)
            keys = list(await patiently(pieces))
            assert (await terminal.status()).channels
            daemon.process.send_signal(signal.SIGSTOP)
            wait_until(lambda: terminal.blocking.status().progress.cause == "no_terminal", "the pause")
            assert {each.cause for each in terminal.blocking.status().channels.values()} == {"no_terminal"}
            with pytest.raises(kestrel.Stale):
                await anext(pieces)
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(anext(pieces), 0.05)
            daemon.process.send_signal(signal.SIGCONT)
            while (piece := await patiently(pieces)) is not None:
                keys += piece
            return keys

    async def patiently(pieces):
        try:
            return await anext(pieces, None)
        except kestrel.Unavailable:
            return await patiently(pieces)

    assert asyncio.run(run()) == KEYS


def test_an_asyncio_transaction_ends_if_its_function_raises_stop_iteration(desk):
    async def run():
        async with kestrel.aio.Terminal(desk[0], sharing="attached") as terminal:
            with pytest.raises(RuntimeError, match="StopIteration"):
                await asyncio.wait_for(terminal.transact(lambda _: next(iter([]))), DEADLINE_S)

    asyncio.run(run())


def test_asyncio_works_in_a_forked_child(desk):
    async def read():
        async with kestrel.aio.Terminal(desk[0], sharing="attached") as terminal:
            await terminal.read([SHARE])

    asyncio.run(read())
    time.sleep(0.5)  # Its threads fall idle.
    child = multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(read()))
    child.start()
    child.join(DEADLINE_S)
    child.kill()
    assert child.exitcode == 0


def test_java_passes_on_any_failure_and_waits_for_the_reads_of_a_lent_snapshot(feed):
    done = programs.run(*JAVA, ROOT / "tests/end_to_end/FailingFunctions.java", feed.terminal_config)
    assert done.stdout.splitlines() == ["java.io.IOException: undeclared", "100 failures"]
