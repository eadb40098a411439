"""A daemon and its programs, beside other users, forked children and clients that ask for too much."""

import contextlib
import json
import os
import socket
import subprocess
import sys
import time

import pytest

import kestrel
from harness import BUILD, DEADLINE_S, SCHEMA, wait_until
from rig import programs
from terminal_daemon import Daemon, next_update
from test_terminal_channels import CHANNELS, SHARE, options_on_a_late_carrier

PYTHON = ["env", f"PYTHONPATH={BUILD}/python", sys.executable, "-c"]
STRANGER = 54321


@pytest.fixture(scope="module")
def feed(make_module_feed):
    return make_module_feed(schema={**SCHEMA, "channels": CHANNELS})


def strangers_socket():
    os.seteuid(STRANGER)
    try:
        return socket.socket()
    finally:
        os.seteuid(0)


@contextlib.contextmanager
def started_by(wrapper, daemon, **options):
    with subprocess.Popen(
        [*wrapper, programs.KESTREL, "terminal", *daemon.options], **options
    ) as daemon.process:
        try:
            wait_until(daemon.answers, "the terminal's HTTP")
            yield daemon
        finally:
            daemon.process.terminate()


def test_a_daemon_serves_the_port_that_systemd_holds_between_its_runs(feed, tmp_path):
    daemon = Daemon(feed, tmp_path)
    as_systemd = ["sh", "-c", 'LISTEN_PID=$$ LISTEN_FDS=1 exec "$@" 3<&0 </dev/null', "sh"]
    with socket.create_server(("127.0.0.1", daemon.port)) as held:
        for _ in range(2):
            with started_by(as_systemd, daemon, stdin=held):
                assert daemon.call(f"/v1/read?key={SHARE}")[0] == 200
            with pytest.raises(OSError, match="in use"):
                socket.create_server(("127.0.0.1", daemon.port), reuse_port=True)


def test_a_command_sends_nothing_to_another_users_port(feed):
    with strangers_socket() as port:
        port.bind(("127.0.0.1", 0))
        port.listen()
        options = "--config", feed.terminal_config, "--daemon", f"127.0.0.1:{port.getsockname()[1]}"
        done = programs.run(programs.KESTREL, "read", SHARE, "--timeout=1", *options, check=False)
        with port.accept()[0] as call:
            assert call.recv(100) == b""
    assert done.returncode == 1 and f"user {STRANGER}" in done.stderr


def test_a_daemon_in_a_sandbox_saves_no_layout_for_a_user_that_it_cannot_tell(feed, tmp_path, monkeypatch):
    def connect_as_a_stranger(address, *_):
        link = strangers_socket()
        link.connect(address)
        return link

    holdings = f"Symbol,Quantity,Desk\n{SHARE},2,north\nK0002,3,south\n"
    with started_by(["unshare", "--map-root-user"], Daemon(feed, tmp_path)) as daemon:
        value = "/v1/value?key_column=Symbol&quantity_column=Quantity&ignore_columns=Desk"
        confirm = f"{value}&confirm={daemon.call(value, holdings)[1]['confirm']}"
        with monkeypatch.context() as patch:
            patch.setattr(socket, "create_connection", connect_as_a_stranger)
            assert "no folder" in json.dumps(daemon.call(confirm, holdings)[1])
        assert daemon.call(confirm, holdings)[1]["saved"]


def test_large_watches_and_valuations_are_refused_past_a_bound(feed, tmp_path):
    holdings = "symbol,quantity\n" + f"{SHARE},1\n" * 10_000
    with Daemon(feed, tmp_path) as daemon:
        with contextlib.ExitStack() as opened:
            blank = f"symbol,quantity\n{SHARE},1" + "\n" * 100_000
            assert any(
                opened.enter_context(daemon.open("/v1/value/watch?interval_ms=600000", blank)).status == 429
                for _ in range(10)
            )
            assert daemon.call("/v1/value", holdings)[0] == 429
            assert daemon.call("/v1/watch", {"keys": [SHARE] * 10_000})[0] == 429
            assert daemon.call("/v1/value", f"{SHARE},1\n")[0] == 200
        wait_until(lambda: daemon.call("/v1/value", holdings)[0] == 200, "room")


def test_a_stream_keeps_its_interval_beside_a_stale_channel(feed, tmp_path):
    with options_on_a_late_carrier(feed, tmp_path) as (file, dark), Daemon(
        feed, tmp_path / "daemon", file
    ) as daemon:
        wait_until(lambda: daemon.call("/v1/status")[1]["state"] == "live", "the feed")
        dark.set()
        wait_until(lambda: daemon.call("/v1/status")[1]["state"] == "stale", "the gap")
        with daemon.open(f"/v1/watch?key={SHARE}&interval_ms=600000") as lines:
            next_update(lines, lambda update: update["state"] == "live")
            wait_until(lambda: not lines.readline().strip(), "a second without an update")


FORKING_HOST = """
import kestrel, os, sys
terminal = kestrel.Terminal(sys.argv[1], state_folder=sys.argv[2])
watch, snapshot, scan = terminal.watch(["K0001"]), terminal.pin(), terminal.scan_all()
watch.fileno(), watch.read()
if os.fork() != 0:
    os._exit(0)
try:
    watch.read()
except kestrel.Refused:
    del watch, snapshot, scan, terminal
    print("refused", end="")
print(flush=True)
sys.stdin.read()
"""


def test_a_forked_child_keeps_nothing_of_its_dead_parents_terminal(feed, tmp_path):
    command = [*PYTHON, FORKING_HOST, feed.terminal_config, tmp_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as parent:
        assert parent.wait(DEADLINE_S) == 0
        with kestrel.Terminal(feed.terminal_config, state_folder=tmp_path) as terminal:
            assert terminal.read([SHARE], timeout=DEADLINE_S)[SHARE]
        assert parent.communicate(timeout=DEADLINE_S)[0] == "refused\n"


def test_an_idle_program_stands_in_at_once_for_a_daemon_that_is_long_gone(feed, tmp_path):
    with contextlib.ExitStack() as opened:
        with Daemon(feed, tmp_path):
            terminal = opened.enter_context(kestrel.Terminal(feed.terminal_config, state_folder=tmp_path))
            terminal.read([SHARE])
        time.sleep(31)
        assert terminal.fields(timeout=25)
