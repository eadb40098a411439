"""What a command makes of its daemon's lines."""

import contextlib
import fcntl
import json
import os
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

import kestrel as kestrel_package
from harness import DEADLINE_S, KESTREL, kestrel, wait_until
from rig import programs
from server_rig import answered
from terminal_daemon import Daemon


def test_a_field_may_have_the_name_of_a_lines_date(make_feed, tmp_path):
    fields = [{"name": "symbol", "type": "text"}, {"name": "sent_ns", "type": "int"}]
    feed = make_feed(schema={"key": "symbol", "fields": fields}, records="symbol,sent_ns\nA,5\n")
    options = ["--config", feed.terminal_config, "--state", tmp_path, "--json"]
    alone = json.loads(kestrel("read", "A", *options).stdout)["records"]
    with Daemon(feed, tmp_path):
        for keys in ["A"], ["--prefix", "A", "--all"]:
            assert json.loads(kestrel("read", *keys, *options).stdout.splitlines()[0])["records"] == alone


def test_words_that_are_not_utf8_reach_a_daemon_unchanged(make_feed, tmp_path):
    feed = make_feed(records="symbol,last\nA,1\né,2\nê,3\n\ufffd,4\n")
    half = os.fsdecode("é".encode()[:1])
    with Daemon(feed, tmp_path):
        options = ["--config", feed.terminal_config, "--state", tmp_path, "--json"]

        def records(*words):
            found = json.loads(kestrel("read", *words, *options).stdout)["records"]
            return {record["key"]: record["values"] for record in found}

        assert list(records("--prefix", half)) == ["é", "ê"]
        assert list(records("--prefix", "", "--after", half)) == ["é", "ê", "\ufffd"]
        assert list(records("--start", half, "--all")) == ["é", "ê", "\ufffd"]
        assert list(records("--end", half)) == ["A"]
        assert [record is not None for record in records("é", half, "A").values()] == [True, False, True]
        assert "has no field" in kestrel("read", "A", "--fields", half, *options, check=False).stderr


@pytest.fixture(scope="module")
def large_feed(make_module_feed):
    """A scan of it is more than sockets and pipes hold."""
    return make_module_feed(
        records="symbol,last\n" + "".join(f"K{n:06},1\n" for n in range(200_000)), rate=700_000
    )


@contextlib.contextmanager
def running(feed, state, *words, wrapper=()):
    command = [*wrapper, KESTREL, *words, "--json", "--config", feed.terminal_config, "--state", state]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def longest_life(daemon):
    return max(10, 1.6 * daemon.call("/v1/status")[1]["cycle_ms"] / 1000)


def test_a_suspended_command_prints_no_answer_that_grew_old_meanwhile(make_feed, tmp_path):
    feed = make_feed(start=False)
    (tmp_path / "held.csv").write_text("K0001,1\n")
    calls = [["read", "K0001"], ["value", tmp_path / "held.csv"], ["read", "--all"]]
    with Daemon(feed, tmp_path) as daemon, contextlib.ExitStack() as stack:
        due = int(time.time()) + 10
        pin = ["--at", time.strftime("%FT%TZ", time.gmtime(due))]
        newest = [stack.enter_context(running(feed, tmp_path, *call)) for call in calls]
        pinned = [stack.enter_context(running(feed, tmp_path, *call, *pin)) for call in calls]
        for command in newest + pinned:
            assert command.stderr.readline()  # It says why it waits, so the daemon has the call.
            command.send_signal(signal.SIGSTOP)
        feed.start()
        wait_until(lambda: int(daemon.call("/v1/status")[1]["time_ns"]) > due * 10**9)
        time.sleep(longest_life(daemon) + 2)
        resumed = time.time()
        for command in newest + pinned:
            command.send_signal(signal.SIGCONT)
        for command in newest:
            answer = json.loads(command.communicate(timeout=DEADLINE_S)[0].splitlines()[0])
            assert command.returncode == 0 and int(answer["time_ns"]) / 1e9 > resumed - 2
        for command in pinned:
            assert (command.communicate(timeout=DEADLINE_S)[0], command.returncode) == ("", 1)


def with_boot_clock(offset_s):
    return "unshare", "--time", f"--boottime={offset_s}"


def test_a_command_judges_ages_by_its_own_clock_though_the_daemons_is_another(feed, tmp_path):
    (tmp_path / "held.csv").write_text("K0001,1\n")
    with Daemon(feed, tmp_path) as daemon, contextlib.ExitStack() as stack:
        watches = []
        for call in ["read", "K0001"], ["value", tmp_path / "held.csv"], ["read", "--where", "volume=100"]:
            for offset_s in -30, 30:
                clock = with_boot_clock(offset_s)
                with running(feed, tmp_path, *call, "--timeout", "60", wrapper=clock) as command:
                    assert json.loads(command.communicate(timeout=DEADLINE_S)[0])["state"] == "live"
                # A pipe would keep only the last line.
                file = tmp_path / f"watch{len(watches)}"
                options = "--watch", "--json", "--config", feed.terminal_config, "--state", tmp_path
                watch = stack.enter_context(programs.running(*clock, KESTREL, *call, *options, log=file))
                watches.append((watch, file))

        def times_in(file):
            lines = file.read_text().split("\n")[:-1]
            return [int(json.loads(each)["time_ns"]) / 1e9 for each in lines if '"state":"live"' in each]

        for watch, file in watches:
            wait_until(lambda: times_in(file), "the first answer")
            watch.send_signal(signal.SIGSTOP)
        life = longest_life(daemon)
        time.sleep(life + 4)
        for watch, file in watches:
            seen, resumed = len(times_in(file)), time.time()
            watch.send_signal(signal.SIGCONT)
            wait_until(lambda: times_in(file)[-1] > resumed, "a new answer")
            # One may have been past its last check when the signal came.
            assert sum(stamp < resumed - life for stamp in times_in(file)[seen:]) <= 1


def test_a_watch_whose_request_was_held_up_asks_again(feed, tmp_path):
    with Daemon(feed, tmp_path) as daemon:
        daemon.process.send_signal(signal.SIGSTOP)
        with running(feed, tmp_path, "read", "K0001", "--watch", "--interval", "3600") as command:
            try:
                wait_until(lambda: has_a_waiting_caller(daemon), "the request")
                time.sleep(1.5)
            finally:
                daemon.process.send_signal(signal.SIGCONT)
            assert any('"state":"live"' in line for line in command.stdout)


def has_a_waiting_caller(daemon):
    return programs.run("ss", "-Htn", "state", "established", "dport", f":{daemon.port}").stdout


def test_a_command_that_runs_its_own_terminal_checks_an_answer_again_once_it_is_spelled(feed, tmp_path):
    """It is held up as it writes the summary of its rows, to a reader that takes nothing."""
    errors, blocked = os.pipe()
    room = os.write(blocked, b" " * fcntl.fcntl(blocked, fcntl.F_GETPIPE_SZ))
    words = "read", "K0001", "--config", feed.terminal_config, "--state", tmp_path
    with kestrel_package.Terminal(feed.terminal_config, state_folder=tmp_path) as host:
        life = json.loads(kestrel(*words, "--json").stdout)["max_age_ms"] / 1000
        command = subprocess.Popen([KESTREL, *words, "--csv"], stdout=subprocess.PIPE, stderr=blocked)
        try:
            wait_until(lambda: "pipe_write" in Path(f"/proc/{command.pid}/wchan").read_text(), "its summary")
            time.sleep(life + 1)
            answered(lambda: feed.redis().hset("K0001", "name", "Written meanwhile") == 0)
            wait_until(lambda: host.read(["K0001"])["K0001"]["name"] == "Written meanwhile")
            os.read(errors, room)
            assert b"Written meanwhile" in command.communicate(timeout=DEADLINE_S)[0]
        finally:
            command.kill()
            os.close(errors)
            os.close(blocked)


def test_a_command_that_is_merely_slow_takes_its_first_answer_and_states_its_age(feed, tmp_path):
    with Daemon(feed, tmp_path) as daemon, socket.create_server(("127.0.0.1", 0)) as slow_link:
        slow_link.settimeout(DEADLINE_S)
        address = f"127.0.0.1:{slow_link.getsockname()[1]}"
        with running(feed, tmp_path / "other", "read", "K0001", "--daemon", address) as command:
            with slow_link.accept()[0] as caller:
                slow_link.close()  # A second request would fail.
                assert caller.recv(65_536)
                with daemon.open("/v1/read?key=K0001&progress=1") as lines:
                    reply = lines.read()
                time.sleep(1.5)
                caller.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(reply), reply))
                out, error = command.communicate(timeout=DEADLINE_S)
    assert command.returncode == 0, error
    assert json.loads(out)["age_ms"] >= 1500


def test_a_pinned_answer_outlasts_a_short_suspension_and_states_its_age(feed, tmp_path):
    with Daemon(feed, tmp_path) as daemon:
        assert daemon.call("/v1/read?key=K0001")[0] == 200
        due = int(time.time()) + 8
        pin = time.strftime("%FT%TZ", time.gmtime(due))
        with running(feed, tmp_path, "read", "--all", "--at", pin) as command:
            assert command.stderr.readline()
            command.send_signal(signal.SIGSTOP)
            time.sleep(due + 3 - time.time())
            command.send_signal(signal.SIGCONT)
            out, error = command.communicate(timeout=DEADLINE_S)
    assert command.returncode == 0, error
    piece = json.loads(out.splitlines()[0])
    assert int(piece["time_ns"]) / 1e9 + piece["age_ms"] / 1000 > due + 2.5


def test_a_scans_reader_may_pause_for_as_long_as_the_snapshot_lasts(large_feed, tmp_path):
    def scan(pause):
        with running(large_feed, tmp_path, "read", "--all") as command:
            command.stdout.readline()
            time.sleep(pause)
            return command.stdout.read(), command.stderr.read(), command.wait(DEADLINE_S)

    with Daemon(large_feed, tmp_path) as daemon:
        out, error, status = scan(6)
        assert status == 0 and '"K199999"' in out, error
        _, error, status = scan(longest_life(daemon) + 1)
        assert status == 1 and "snapshot" in error


def test_a_timeout_holds_though_the_daemon_hangs_just_before_it(make_feed, tmp_path):
    feed = make_feed(start=False)
    with Daemon(feed, tmp_path) as daemon, running(feed, tmp_path, "read", "A", "--timeout", "12") as command:
        assert command.stderr.readline()
        time.sleep(10)
        daemon.process.send_signal(signal.SIGSTOP)
        try:
            assert command.wait(10) == 3
        finally:
            daemon.process.send_signal(signal.SIGCONT)


def test_a_daemon_takes_any_limit_that_its_cache_has_room_for(feed, tmp_path):
    command = ["read", "--config", feed.terminal_config, "--state", tmp_path, "--prefix", "K000", "--limit"]
    with Daemon(feed, tmp_path):
        assert "K0009" in kestrel(*command, "150000").stdout
        assert "cannot fit" in kestrel(*command, str(2**63 - 1), check=False).stderr
