"""Faults that the clients and connectors have had. Each has a file in journal/bugs."""

import contextlib
import fcntl
import os
import signal
import socket
import subprocess
import sys
import threading
import time

import pytest

import kestrel
import publisher_rig
from harness import BUILD, DEADLINE_S, KESTREL, SCHEMA, wait_until
from terminal_daemon import Daemon


def address(feed):
    return f"{feed.servers[0].host}:{feed.servers[0].port}"


@contextlib.contextmanager
def started(*command, **options):
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def python(source, *arguments, **options):
    environment = {**os.environ, "PYTHONPATH": str(BUILD / "python")}
    return started(sys.executable, "-u", "-c", source, *arguments, env=environment, **options)


def fail_unless_it_ends(process):
    try:
        process.wait(20)
    except subprocess.TimeoutExpired:
        pytest.fail("the program hangs")


LATE_WORKER = """
import kestrel, sys, threading
def work():
    threading.main_thread().join()
    try:
        kestrel.Publisher(sys.argv[1:]).close()
        print("connected")
    except kestrel.PublisherStopped as error:
        print(error)
threading.Thread(target=work).start()
"""


def test_a_publisher_finds_a_server_by_name_after_the_main_thread_has_ended(feed):
    with python(LATE_WORKER, f"localhost:{feed.servers[0].port}") as program:
        said = program.communicate(timeout=DEADLINE_S)[0]
    if "shutdown" in said:
        pytest.fail(said)
    assert said == "connected\n"


def test_refused_ticks_do_not_hold_up_the_others_one_by_one(make_feed):
    feed = make_feed("--publisher", "quotes")
    publisher_rig.publisher(feed, "set", "quotes", "--may-list", "false")
    secret = publisher_rig.credential(feed, "quotes")
    publisher = kestrel.Publisher([address(feed)], name="quotes", credential=secret)
    sent = [publisher.send({key: {"bid": 1}}) for key in ["DELISTED", "K0001"] * 40]
    with pytest.raises(kestrel.Refused):
        publisher.close()
    if len({good.result().version for good in sent[1::2]}) == 40:
        pytest.fail("no two good batches shared a version")


def test_nor_do_those_that_are_refused_for_their_records_length(make_feed):
    publisher = kestrel.Publisher([address(make_feed())])
    text = "x" * 9000
    publisher.publish({"K0001": {"name": text}})
    sent = [publisher.send({"K0001": fields}) for fields in [{"currency": text}, {"bid": 1}] * 40]
    sent += [publisher.send({"K0001": fields}) for fields in [{"name": "short"}, {"currency": text}]]
    with pytest.raises(kestrel.Refused):
        publisher.close()
    assert all(bad.exception() for bad in sent[:80:2])
    assert len({good.result().version for good in sent[1:80:2]}) < 40
    assert sent[-1].result(), "the batch before it made room"


def test_a_batch_behind_a_refused_one_has_the_room_that_one_before_it_made(make_feed):
    publisher, text = kestrel.Publisher([address(make_feed())]), "x" * 9000
    for _ in range(20):  # The three must fall in one version, as they nearly always do.
        publisher.publish({"K0001": {"name": text, "currency": "USD"}})
        publisher.send({"K0001": {"name": "short"}})
        publisher.send({"K0002": {"bid": "no number"}})
        assert publisher.send({"K0001": {"currency": text}}).result(DEADLINE_S)
        publisher.publish({"K0001": {"currency": "USD"}})
    with pytest.raises(kestrel.Refused):
        publisher.close()


STOPPED_PUBLISHER = """
import kestrel, os, sys
publisher = kestrel.Publisher(sys.argv[1:], timeout=0)
if os.fork() == 0:
    sys.stdin.read()
    os._exit(0)
try:
    publisher.publish({"K": {"name": "x" * 1_000_000}})
except kestrel.PublisherStopped:
    print("stopped", flush=True)
"""


def test_a_publisher_that_has_stopped_sends_no_more_of_its_backlog_though_it_has_forked():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        listener.settimeout(DEADLINE_S)
        with python(
            STOPPED_PUBLISHER, f"127.0.0.1:{listener.getsockname()[1]}", stdin=subprocess.PIPE
        ) as program:
            with listener.accept()[0] as link:
                link.settimeout(DEADLINE_S)
                link.sendall(b"+run\r\n")
                assert program.stdout.readline() == "stopped\n"
                with pytest.raises(ConnectionResetError):
                    link.makefile("rb").read(30_000)


EXITING_CALLBACK = """
import kestrel, sys, threading
def leave(_):
    if threading.current_thread() is not threading.main_thread():
        print("leaving")
        sys.exit(1)
with kestrel.Publisher(sys.argv[1:]) as publisher:
    while True:
        publisher.send().add_done_callback(leave)
        publisher.flush()
"""


def test_an_exit_in_a_callback_does_not_hang_its_publisher(feed):
    with python(EXITING_CALLBACK, address(feed)) as program:
        assert program.stdout.readline() == "leaving\n"
        fail_unless_it_ends(program)


def test_one_publishers_stop_drops_no_batch_of_another(make_feed):
    feed = make_feed()
    stopped = kestrel.Publisher([address(feed)])
    stopped.close()
    resumption = threading.Timer(5, feed.servers[0].signal, [signal.SIGCONT])
    with contextlib.suppress(kestrel.PublisherStopped), kestrel.Publisher([address(feed)]) as sound:
        feed.servers[0].signal(signal.SIGSTOP)
        time.sleep(1)
        sent = sound.send({"K0002": {"volume": 1}})
        resumption.start()
        stopped.send()
    resumption.join()
    if sent.exception():
        pytest.fail(f"the batch was given up: {sent.exception()}")


STOPPED_LOOP = """
import asyncio, kestrel.aio, sys
async def follow():
    terminal = kestrel.aio.Terminal(sys.argv[1])
    async for update in await terminal.watch(["K0003"], ["bid"], changes=True):
        if update.answer:
            loop.call_later(0.1, loop.stop)
loop = asyncio.new_event_loop()
task = loop.create_task(follow())
loop.run_forever()
print("leaving")
"""


def test_a_program_ends_though_a_task_awaits_a_quiet_watch(feed):
    with python(STOPPED_LOOP, feed.terminal_config) as program:
        assert program.stdout.readline() == "leaving\n"
        fail_unless_it_ends(program)


def test_two_commands_value_at_one_time_without_a_daemon(feed, tmp_path):
    (holdings := tmp_path / "holdings.csv").write_text("symbol,quantity\nK0004,1\n")
    close = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 40))
    command = KESTREL, "value", holdings, "--at", close, "--config", feed.terminal_config
    with contextlib.ExitStack() as opened:

        def waiting():
            process = opened.enter_context(started(*command, stderr=subprocess.PIPE))
            assert any("waiting for the time" in line for line in process.stderr)
            return process

        first, second = waiting(), waiting()
        second.send_signal(signal.SIGSTOP)  # So that it is the slower for certain.
        assert first.stdout.readline() == "Total 4.25 USD\n"
        with contextlib.suppress(subprocess.TimeoutExpired):
            first.wait(5)
        second.send_signal(signal.SIGCONT)
        total, errors = second.communicate(timeout=DEADLINE_S)
    if "has ended" in errors or "before this terminal's start" in errors or "not listening" in errors:
        pytest.fail(errors.splitlines()[-1])
    assert total.startswith("Total 4.25 USD\n")


def test_an_empty_sheet_names_a_silent_publisher(make_feed, tmp_path):
    feed = make_feed("--publisher", "quotes")
    publisher_rig.publisher(feed, "set", "quotes", "--silence-deadline-ms", 100)
    with Daemon(feed, tmp_path / "daemon") as daemon:
        wait_until(lambda: daemon.call("/v1/read?prefix=NEW")[1].get("silent_publishers"))
        with daemon.open("/v1/read?prefix=NEW&format=csv") as response:
            assert response.status == 200
            if b"silent publisher quotes" not in response.read():
                pytest.fail("the sheet has no caution")


LOCAL_VALUATION = """
import kestrel, locale, sys
locale.setlocale(locale.LC_NUMERIC, "comma")
assert locale.localeconv()["decimal_point"] == ","
with kestrel.Terminal(sys.argv[1]) as terminal:
    try:
        print(terminal.portfolio("symbol,quantity\\nK0001,100\\n").value().totals["USD"])
    except kestrel.Refused as error:
        print(error)
"""


def test_a_program_whose_locale_has_a_decimal_comma_values_a_portfolio(make_feed, tmp_path, monkeypatch):
    feed = make_feed(schema={**SCHEMA, "valuation": {**SCHEMA["valuation"], "default_multiplier": 0.01}})
    letters = "".join(f"<U{code:04X}> \\x{code:02x}\n" for code in range(128))
    (tmp_path / "letters").write_text(f"<code_set_name> ANSI_X3.4-1968\nCHARMAP\n{letters}END CHARMAP\n")
    numbers = 'LC_NUMERIC\ndecimal_point ","\nthousands_sep ""\ngrouping -1\nEND LC_NUMERIC\n'
    command = "localedef", "--force", "--charmap", tmp_path / "letters", tmp_path / "comma"
    subprocess.run(command, input=numbers, text=True)  # Its status tells of the parts that are left out.
    monkeypatch.setenv("LOCPATH", str(tmp_path))
    with python(LOCAL_VALUATION, feed.terminal_config) as program:
        said = program.communicate(timeout=DEADLINE_S)[0]
    if "may have been rounded" in said:
        pytest.fail(said)
    assert said == "1.25\n"


def test_a_program_reads_beside_its_users_daemon_of_another_release(feed, tmp_path):
    with kestrel.Terminal(feed.terminal_config):
        (door,) = tmp_path.glob("state/**/*.socket")
    # What such a daemon holds: the folder, the claim, and a door whose name has another protocol's digest.
    with contextlib.ExitStack() as held:
        folder = os.open(door.parent, os.O_RDONLY)
        held.callback(os.close, folder)
        fcntl.flock(folder, fcntl.LOCK_EX)
        fcntl.lockf(held.enter_context(open(door.with_name(f"{door.parent.name}.claim"), "w")), fcntl.LOCK_EX)
        other_door = f"/proc/self/fd/{folder}/{door.name.rpartition('-')[0]}-00000000.socket"
        held.enter_context(socket.create_server(other_door, family=socket.AF_UNIX))
        try:
            assert held.enter_context(kestrel.Terminal(feed.terminal_config)).read(["K0001"], timeout=45)
        except kestrel.Stale as error:
            assert error.progress.cause == "no_terminal"
            pytest.fail(str(error))


SIGNALLED_PUBLISHER = """
import kestrel, signal, sys
with kestrel.Publisher(sys.argv[1:]) as publisher:
    print("connected")
    def show_life(*_):
        publisher.alive()
        signal.setitimer(signal.ITIMER_REAL, 0.001)
    signal.signal(signal.SIGALRM, show_life)
    show_life()
    for _ in range(3000):
        publisher.send()
    signal.signal(signal.SIGALRM, signal.SIG_IGN)
"""


def test_a_signals_handler_may_call_a_publisher(feed):
    with python(SIGNALLED_PUBLISHER, address(feed)) as program:
        assert program.stdout.readline() == "connected\n"
        fail_unless_it_ends(program)


def test_a_portfolio_is_valued_once_a_full_cache_has_room_again(make_feed):
    keys = [f"K{number:05}" for number in range(20_000)]
    records = "symbol,last,currency\n" + "".join(f"{key},1,USD\n" for key in keys)
    feed = make_feed("--cache-bytes", 2_000_000, "--trust-file", records=records)
    with kestrel.Terminal(feed.terminal_config) as terminal:
        portfolios = []

        def refused_one():
            for portfolio in portfolios:
                try:
                    portfolio.value()
                except kestrel.Refused:
                    return portfolio

        for first in range(0, len(keys), 1000):
            holdings = "".join(f"{key},1\n" for key in keys[first : first + 1000])
            portfolios.append(terminal.portfolio("symbol,quantity\n" + holdings))
        portfolios[:] = [wait_until(refused_one)]
        time.sleep(3)
        assert terminal.portfolio("symbol,quantity\n" + holdings).value().totals == {"USD": 1000}
        if refused_one():
            pytest.fail("it is still refused")


STUCK_READER = """
import kestrel, signal, sys, time
def stick(progress):
    if progress.cause == "awaiting_mark":
        print("stuck")
        signal.pause()
terminal = kestrel.Terminal(sys.argv[1])
terminal.read(["LONG"])
terminal.pin(time.time_ns() + 10**10).read(["LONG"] * 10_000, ["name"], on_progress=stick)
"""


def test_a_program_that_is_stuck_on_a_large_answer_holds_up_no_other(make_feed, tmp_path):
    feed = make_feed()
    feed.redis().hset("LONG", "name", "x" * 8000)
    with Daemon(feed, tmp_path / "daemon"), kestrel.Terminal(feed.terminal_config) as terminal:
        with python(STUCK_READER, feed.terminal_config) as program:
            assert program.stdout.readline() == "stuck\n"
            end = time.monotonic() + 60
            while time.monotonic() < end:
                try:
                    terminal.read(["LONG"] * 10, ["name"], timeout=1)
                except kestrel.Unavailable as error:
                    if "too many large calls" in str(error):
                        pytest.fail(str(error))
                time.sleep(0.1)
