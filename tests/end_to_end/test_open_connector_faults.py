"""Open faults of the clients and connectors, as strict expected failures. Each has a file in journal/bugs."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time

import pytest

import kestrel
import publisher_rig
from harness import BUILD, DEADLINE_S, KESTREL, wait_until
from terminal_daemon import Daemon


def known_fault(reason):
    """Only `pytest.fail` counts as the fault, so a test whose setting up breaks does not pass."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


def address(feed):
    return f"{feed.servers[0].host}:{feed.servers[0].port}"


@contextlib.contextmanager
def started(*command, **options):
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def python(source, *arguments):
    environment = {**os.environ, "PYTHONPATH": str(BUILD / "python")}
    return started(sys.executable, "-u", "-c", source, *arguments, env=environment)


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


@known_fault("each refusal costs a round of its own, in which every later batch is sent again")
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


@known_fault("Python joins the pool's threads at exit, and nothing cancels their calls")
def test_a_program_ends_though_a_task_awaits_a_quiet_watch(feed):
    with python(STOPPED_LOOP, feed.terminal_config) as program:
        assert program.stdout.readline() == "leaving\n"
        fail_unless_it_ends(program)


@known_fault("a command ends its terminal while another command's snapshot is open on it")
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


@known_fault("an empty table gets a row only for more keys or a channel that is left out")
def test_an_empty_sheet_names_a_silent_publisher(make_feed, tmp_path):
    feed = make_feed("--publisher", "quotes")
    publisher_rig.publisher(feed, "set", "quotes", "--silence-deadline-ms", 100)
    with Daemon(feed, tmp_path / "daemon") as daemon:
        wait_until(lambda: daemon.call("/v1/read?prefix=NEW")[1].get("silent_publishers"))
        with daemon.open("/v1/read?prefix=NEW&format=csv") as response:
            assert response.status == 200
            if b"silent publisher quotes" not in response.read():
                pytest.fail("the sheet has no caution")
