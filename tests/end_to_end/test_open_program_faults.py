"""Open faults of programs that share a terminal, as strict expected failures. See journal/bugs."""

import asyncio
import contextlib
import fcntl
import os
import signal
import socket
import struct
import subprocess

import pytest

import kestrel
import kestrel.aio
from harness import DEADLINE_S, wait_until
from rig import programs
from terminal_daemon import Daemon
from test_daemon_neighbours import STRANGER, started_by
from test_known_faults import known_fault
from test_open_connector_faults import python


@pytest.fixture(scope="module")
def feed(make_module_feed):
    return make_module_feed()


@known_fault("a result that is being made has no place in the order of other programs' answers")
@pytest.mark.real_time
def test_an_awaited_answer_is_no_older_than_another_programs(feed, tmp_path, monkeypatch):
    on_thread, versions = kestrel.aio._on_thread, []

    async def overtaken(*arguments, **options):
        answer = await on_thread(*arguments, **options)
        wait_until(lambda: daemon.call("/v1/read?key=K0001")[1].get("version", 0) > answer.stamp.version)
        versions.append(answer.stamp.version + 1)
        return answer

    async def run():
        async with kestrel.aio.Terminal(feed.terminal_config, sharing="attached") as terminal:
            with monkeypatch.context() as patch:
                patch.setattr(kestrel.aio, "_on_thread", overtaken)
                # An answer that lapses on its way is made again, so a slow machine may need several.
                for _ in range(20):
                    if (await terminal.read(["K0001"])).stamp.version < versions[-1]:
                        return False
        return True

    with Daemon(feed, tmp_path / "daemon") as daemon:
        is_in_order = asyncio.run(run())
    if not is_in_order:
        pytest.fail("the answer came after another program's of a later version")


@known_fault("a snapshot's old values end with the terminal that holds them")
def test_a_snapshot_outlasts_the_first_daemons_start(feed):
    with kestrel.Terminal(feed.terminal_config) as terminal:
        snapshot = terminal.pin()
        snapshot.read(["K0001"], timeout=DEADLINE_S)
        with Daemon(feed, ""):
            try:
                snapshot.read(["K0001"], timeout=DEADLINE_S)
            except kestrel.Aborted as error:
                assert "given way to a daemon" in str(error)
                pytest.fail(str(error))


@known_fault("a private terminal listens nowhere, so its lock is all that others can see")
def test_a_private_terminal_keeps_its_deleted_folder(make_feed, tmp_path):
    config, state = make_feed(start=False).terminal_config, tmp_path / "folder"
    with kestrel.Terminal(config, state_folder=state, sharing="private"):
        state.rename(tmp_path / "deleted")
        with contextlib.suppress(kestrel.Refused), kestrel.Terminal(config, state_folder=state):
            pytest.fail("a second terminal runs on the folder")


HOST = """
import kestrel, sys
terminal = kestrel.Terminal(sys.argv[1], state_folder=sys.argv[2])
print("open")
sys.stdin.read()
"""


@known_fault("only the program itself can let go of its folder")
def test_a_daemon_starts_on_the_folder_of_a_paused_program(feed, tmp_path):
    with python(HOST, feed.terminal_config, tmp_path, stdin=subprocess.PIPE) as program:
        assert program.stdout.readline() == "open\n"
        program.send_signal(signal.SIGSTOP)
        os.waitpid(program.pid, os.WUNTRACED)
        command = [programs.KESTREL, "terminal", *Daemon(feed, tmp_path).options]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as daemon:
            try:
                said = daemon.communicate(timeout=DEADLINE_S)[1]
            except subprocess.TimeoutExpired:
                daemon.terminate()
                return
    assert "in use by another process" in said
    pytest.fail(said)


@known_fault("a program chooses its folder once, and waits for a daemon of any release that claims it")
def test_a_program_reads_on_when_its_daemon_comes_back_as_another_release(feed, tmp_path):
    with Daemon(feed, tmp_path):
        (door,), (claim,) = tmp_path.glob("*.socket"), tmp_path.glob("*.claim")
    with contextlib.ExitStack() as held:
        terminal = held.enter_context(kestrel.Terminal(feed.terminal_config, state_folder=tmp_path))
        terminal.read(["K0001"], timeout=DEADLINE_S)
        # As 0.5.0 does, it locks the whole claim, waits for the folder, and opens a door of its own.
        whole_file = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
        fcntl.fcntl(held.enter_context(open(claim, "w")), fcntl.F_OFD_SETLK, whole_file)
        held.callback(os.close, folder := os.open(tmp_path, os.O_RDONLY))
        fcntl.flock(folder, fcntl.LOCK_EX)
        other_door = f"/proc/self/fd/{folder}/{door.name.rpartition('-')[0]}-00000000.socket"
        held.enter_context(socket.create_server(other_door, family=socket.AF_UNIX))
        try:
            terminal.read(["K0001"], timeout=15)
        except kestrel.Stale as error:
            assert error.progress.cause == "no_terminal"
            pytest.fail(str(error))


FORK_WHILE_OPENING = """
import contextlib, ctypes, os, sys, threading, time

def has_folder():
    for descriptor in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError), open(f"/proc/self/fdinfo/{descriptor}") as details:
            if "FLOCK" in details.read() and os.readlink(f"/proc/self/fd/{descriptor}") == sys.argv[2]:
                return True
    return False

@ctypes.CFUNCTYPE(None)
def in_the_fork():
    opener.start()
    end = time.monotonic() + 60
    while not has_folder() and time.monotonic() < end:
        time.sleep(0.01)

# A handler that is registered before the library's runs after it.
getattr(ctypes.CDLL(None), "__register_atfork")(in_the_fork, None, None, None)
import kestrel
def open_terminal(while_open):
    with kestrel.Terminal(sys.argv[1], state_folder=sys.argv[2], sharing="private"):
        while_open()
open_terminal(lambda: None)
assert not has_folder()
child_has_looked = threading.Event()  # Closing would unlock the folder for the child too.
opener = threading.Thread(target=open_terminal, args=[child_has_looked.wait])
if os.fork() == 0:
    print(has_folder())
    os._exit(0)
os.wait()
child_has_looked.set()
opener.join()
"""


@known_fault("a descriptor is opened first, and only then kept from children")
def test_a_child_keeps_no_folder_that_a_thread_opened_during_the_fork(feed, tmp_path):
    with python(FORK_WHILE_OPENING, feed.terminal_config, tmp_path) as program:
        said = program.stdout.readline()
    assert said in ("True\n", "False\n")
    if said == "True\n":
        pytest.fail("the child has the folder's lock")


PINS_OF_A_STRANGER = """
import ctypes, kestrel, os, sys
os.seteuid(int(sys.argv[3]))
ctypes.CDLL(None).setfsuid(0)  # The files stay in reach.
terminal, pins = kestrel.Terminal(sys.argv[1], state_folder=sys.argv[2], sharing="attached"), []
try:
    while len(pins) < int(sys.argv[4]):
        terminal.fields()  # It waits for a daemon that is slow, which a new pin does not.
        pins.append(terminal.pin(2**62))
    print("taken")
except kestrel.Refused as error:
    print(error)
sys.stdin.read()
"""


@known_fault("the kernel shows every user that has no mapping as the same one")
def test_a_daemon_in_a_sandbox_gives_each_user_an_allowance(feed, tmp_path):
    def pins(user, count):
        return python(PINS_OF_A_STRANGER, feed.terminal_config, tmp_path, user, count, stdin=subprocess.PIPE)

    with started_by(["unshare", "--map-root-user"], Daemon(feed, tmp_path)), pins(STRANGER, 5000) as first:
        assert "half of that for one user" in first.stdout.readline()
        with pins(STRANGER + 1, 1) as second:
            said = second.stdout.readline()
    if said != "taken\n":
        assert "half of that for one user" in said
        pytest.fail(said)
