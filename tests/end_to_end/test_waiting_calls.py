"""Every call that waits, in Python, over HTTP and on the command line, against every way to end a wait.

No feed is on air, so none can end by itself. The C++ table is src/terminal/runtime/waiting_calls_test.cpp.
"""

import http.client
import json
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import kestrel
import pytest

from harness import DEADLINE_S, KESTREL, wait_until
from terminal_daemon import Daemon

SHORT_S, ENDLESS_S = 0.2, 100 * DEADLINE_S
HOLDINGS = "symbol,quantity\nA,1\n"
LATER_NS = time.time_ns() + 10**15


def drain(watch, **waiting):
    while watch.next(**waiting) is not None:
        pass
    raise TimeoutError


PYTHON = {
    "read": lambda terminal, **waiting: terminal.read(["A"], **waiting),
    "scan": lambda terminal, **waiting: terminal.scan("A", **waiting),
    "scan_all": lambda terminal, **waiting: next(terminal.scan_all(**waiting)),
    "fields": lambda terminal, **waiting: terminal.fields(**waiting),
    "transact": lambda terminal, **waiting: terminal.transact(lambda reads: reads.read(["A"]), **waiting),
    "pinned_read": lambda terminal, **waiting: terminal.pin().read(["A"], **waiting),
    "pinned_scan": lambda terminal, **waiting: terminal.pin().scan("A", **waiting),
    "pinned_scan_all": lambda terminal, **waiting: next(terminal.pin().scan_all(**waiting)),
    "read_at_a_time": lambda terminal, **waiting: terminal.pin(LATER_NS).read(["A"], **waiting),
    "with_snapshot": lambda terminal, **waiting: terminal.with_snapshot(
        lambda snapshot: snapshot.read(["A"], timeout=ENDLESS_S), **waiting
    ),
    "watch_read": lambda terminal, **waiting: terminal.watch(["A"]).read(**waiting),
    "watch_next": lambda terminal, **waiting: drain(terminal.watch(["A"]), **waiting),
}

# A watch has no deadline.
HTTP = {
    "read": ("/v1/read?key=A", None),
    "prefix": ("/v1/read?prefix=A", None),
    "all": ("/v1/read?prefix=A&all=1", None),
    "read_at": (f"/v1/read?key=A&at_ns={LATER_NS}", None),
    "value": ("/v1/value?interval_ms=0", HOLDINGS),
    "value_at": (f"/v1/value?at_ns={LATER_NS}", HOLDINGS),
    "watch": ("/v1/watch?key=A", None),
    "value_watch": ("/v1/value/watch?interval_ms=0", HOLDINGS),
}
COMMANDS = {
    "read": ["read", "A"],
    "prefix": ["read", "--prefix", "A"],
    "all": ["read", "--all"],
    "read_at": ["read", "A", "--at", "SOON"],
    "value": ["value", "holdings.csv"],
    "value_at": ["value", "holdings.csv", "--at", "SOON"],
    "watch": ["read", "A", "--watch"],
    "value_watch": ["value", "holdings.csv", "--watch"],
}


def with_deadlines(table):
    return [name for name in table if "watch" not in name]


@pytest.fixture(scope="module")
def feed(make_module_feed):
    return make_module_feed(start=False)


@pytest.fixture
def terminal(feed, tmp_path):
    with kestrel.Terminal(feed.terminal_config, state_folder=tmp_path) as opened:
        yield opened


@pytest.fixture
def daemon(feed, tmp_path):
    with Daemon(feed, tmp_path / "state") as running:
        yield running


@pytest.fixture(params=["alone", "through_a_daemon"])
def start(request, feed, tmp_path):
    """Starts one of the commands, which is killed at the test's end."""
    if request.param == "through_a_daemon":
        request.getfixturevalue("daemon")
    (tmp_path / "holdings.csv").write_text(HOLDINGS)

    def run(name, *more):
        soon = time.strftime("%FT%TZ", time.gmtime(time.time() + 2))  # The timeout starts then.
        words = [soon if word == "SOON" else word for word in COMMANDS[name]]
        command = [KESTREL, *words, "--config", feed.terminal_config, "--state", "state", *more]
        process = subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        request.addfinalizer(lambda: (process.kill(), process.communicate()))
        return process

    return run


@pytest.mark.parametrize("name", PYTHON)
def test_python_ends_at_its_deadline(terminal, name):
    began = time.monotonic()
    with pytest.raises(TimeoutError if name == "watch_next" else kestrel.Unavailable):
        PYTHON[name](terminal, timeout=SHORT_S)
    assert SHORT_S <= time.monotonic() - began < DEADLINE_S / 2


@pytest.mark.parametrize("ending", ["cancel", "close"])
@pytest.mark.parametrize("name", PYTHON)
def test_python_ends_when_cancelled(terminal, name, ending):
    canceller = kestrel.Canceller()
    with ThreadPoolExecutor() as pool:
        call = pool.submit(PYTHON[name], terminal, timeout=DEADLINE_S, cancel=canceller)
        assert not wait([call], SHORT_S).done
        (canceller.cancel if ending == "cancel" else terminal.close)()
        assert isinstance(call.exception(DEADLINE_S / 2), kestrel.Cancelled)


@pytest.mark.parametrize("name", PYTHON)
def test_python_ends_on_ctrl_c(terminal, name):
    began = time.monotonic()
    with pytest.raises(KeyboardInterrupt):
        threading.Timer(SHORT_S, os.kill, [os.getpid(), signal.SIGINT]).start()
        PYTHON[name](terminal, timeout=DEADLINE_S)
    assert time.monotonic() - began < DEADLINE_S / 2


@pytest.mark.parametrize("name", with_deadlines(HTTP))
def test_http_ends_at_its_deadline(daemon, name):
    path, body = HTTP[name]
    began = time.monotonic()
    status, reply = daemon.call(f"{path}&timeout_ms={SHORT_S * 1000:.0f}", body)
    assert status == 503 and reply["state"] in ("waiting", "stale")
    assert SHORT_S <= time.monotonic() - began < DEADLINE_S / 2


def open_calls(daemon):
    with daemon.open("/metrics") as response:
        return next(
            int(line.split()[1]) for line in response if line.startswith(b"kestrel_terminal_open_calls")
        )


@pytest.mark.parametrize("name", HTTP)
def test_http_ends_when_its_client_leaves_or_the_daemon_stops(feed, tmp_path, name):
    path, body = HTTP[name]
    with Daemon(feed, tmp_path) as daemon:
        leaving, staying = (
            http.client.HTTPConnection("127.0.0.1", daemon.port, timeout=DEADLINE_S) for _ in range(2)
        )
        for client in (leaving, staying):
            client.request("POST" if body else "GET", f"{path}&timeout_ms={ENDLESS_S * 1000:.0f}", body)
        wait_until(lambda: open_calls(daemon) == 2)
        leaving.close()
        wait_until(lambda: open_calls(daemon) == 1)
    assert json.loads(staying.getresponse().read().splitlines()[-1])["state"] == "cancelled"
    staying.close()


@pytest.mark.parametrize("name", with_deadlines(COMMANDS))
def test_a_command_ends_at_its_deadline(start, name):
    assert start(name, "--timeout", str(SHORT_S)).wait(DEADLINE_S) == 3


@pytest.mark.parametrize("start", ["through_a_daemon"], indirect=True)
def test_a_command_ends_at_its_deadline_though_its_daemon_hangs(start, daemon):
    daemon.process.send_signal(signal.SIGSTOP)
    try:
        commands = [start(name, "--timeout", str(SHORT_S)) for name in with_deadlines(COMMANDS)]
        assert {command.wait(DEADLINE_S) for command in commands} == {3}
    finally:
        daemon.process.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM], ids=["ctrl_c", "sigterm"])
@pytest.mark.parametrize("name", COMMANDS)
def test_a_command_ends_on_a_signal(start, name, number):
    process = start(name, "--timeout", str(ENDLESS_S))
    assert process.stdout.read(1) and process.poll() is None  # It has begun to say why it waits.
    process.send_signal(number)
    assert (process.wait(DEADLINE_S) == 0) == ("watch" in name)
