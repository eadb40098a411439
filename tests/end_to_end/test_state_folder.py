"""A terminal whose state folder is deleted, changed or claimed under it."""

import shutil
import socket
import subprocess

import pytest

import kestrel
from harness import DEADLINE_S, wait_until
from rig import programs
from terminal_daemon import Daemon
from test_known_faults import known_fault

SCHEMA = {"key": "symbol", "fields": [{"name": "symbol", "type": "text"}, {"name": "size", "type": "int"}]}


def test_a_daemon_makes_its_deleted_folder_again_and_is_found_there(make_feed, tmp_path):
    feed, state = make_feed(schema=SCHEMA, records="symbol,size\nA,4321\n"), tmp_path / "state"
    with Daemon(feed, state) as daemon:
        assert daemon.call("/v1/read?key=A")[0] == 200
        shutil.rmtree(state.rename(tmp_path / "going"))
        wait_until(lambda: list(state.glob("*.floor")) and list(state.glob("*.daemon")), "the folder's files")
        command = [programs.KESTREL, "read", "--config", feed.terminal_config, "--state", state, "A"]
        assert b"4321" in subprocess.run(command, capture_output=True, timeout=DEADLINE_S, check=True).stdout


def test_no_terminal_takes_the_deleted_folder_of_a_program(make_feed, tmp_path):
    config, state = make_feed(start=False).terminal_config, tmp_path / "state"
    with kestrel.Terminal(config, state_folder=state):
        state.rename(tmp_path / "deleted")
        with pytest.raises(kestrel.Refused, match="still runs on it"):
            kestrel.Terminal(config, state_folder=state, sharing="private")
    kestrel.Terminal(config, state_folder=state, sharing="private").close()


def test_a_daemon_announces_itself_over_a_file_that_nobody_holds(make_feed, tmp_path):
    feed, state = make_feed(schema=SCHEMA, records="symbol,size\nA,4321\n"), tmp_path / "state"
    with Daemon(feed, state):
        (announcement,) = state.glob("*.daemon")
        shutil.copy(announcement, tmp_path / "copy").replace(announcement)
        command = [programs.KESTREL, "read", "--config", feed.terminal_config, "--state", state, "A"]
        wait_until(
            lambda: b"4321" in subprocess.run(command, capture_output=True, timeout=DEADLINE_S).stdout,
            "an answer through the daemon",
        )


@pytest.mark.parametrize(
    "options, words",
    [
        ("--listen TAKEN", "another with --listen"),
        ("--listen FREE --metrics-listen TAKEN", "another with --metrics-listen"),
        ("--listen FREE --metrics-listen FREE", "named twice"),
        ("--listen FREE --tls-certificate /dev/null --tls-key /dev/null", "cannot use the certificate"),
    ],
)
def test_a_daemon_that_cannot_serve_leaves_a_program_its_terminal(make_feed, tmp_path, options, words):
    config, state = (
        make_feed(schema=SCHEMA, records="symbol,size\nA,4321\n").terminal_config,
        tmp_path / "state",
    )
    with kestrel.Terminal(config, state_folder=state) as terminal:
        with socket.create_server(("127.0.0.1", 0)) as taken:
            options = options.replace("TAKEN", f"127.0.0.1:{taken.getsockname()[1]}")
            options = options.replace("FREE", f"127.0.0.1:{Daemon(None, state, config).port}").split()
            done = programs.run(
                programs.KESTREL, "terminal", "--config", config, "--state", state, *options, check=False
            )
        assert not list(state.glob("*.claim")), "a claim ends the program's terminal"
        assert terminal.read(["A"])["A"]["size"] == 4321
    assert done.returncode == 1 and words in done.stderr


@known_fault("a daemon tries its addresses one at a time, and tells them apart by their spelling")
def test_a_daemon_whose_addresses_overlap_leaves_a_program_its_terminal(make_feed, tmp_path):
    config, state = make_feed(start=False).terminal_config, tmp_path / "state"
    port = Daemon(None, state, config).port
    options = ["--listen", f"127.0.0.1:{port}", "--metrics-listen", f"0.0.0.0:{port}"]
    with kestrel.Terminal(config, state_folder=state):
        done = programs.run(
            programs.KESTREL, "terminal", "--config", config, "--state", state, *options, check=False
        )
        has_claimed = bool(list(state.glob("*.claim")))
    assert done.returncode == 1
    if has_claimed:
        pytest.fail("a claim ends the program's terminal")
