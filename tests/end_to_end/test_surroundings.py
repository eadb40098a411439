"""What surrounds each end-to-end test, as a small run of tests sees it."""

import fcntl
import os
import re
import signal
import sys
import time

import pytest

from harness import ROOT, wait_until
from rig.programs import run
from stall_probe import StallProbe
from surroundings import group_of

PROBED = """
import subprocess

def test_fails(tmp_path):
    (tmp_path / "s1.log").write_text("last words")
    subprocess.run(["sh", "-c", "stat -f -c %T . >$NOTES/disk"], cwd=tmp_path)
    holder = subprocess.Popen("flock $NOTES/lock sh -c 'echo; sleep 600'", shell=True, stdout=subprocess.PIPE)
    holder.stdout.readline()
    assert False
"""
SHARING = """
import subprocess
import pytest

@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    folder = tmp_path_factory.mktemp("shared")
    with subprocess.Popen("cat", stdin=subprocess.PIPE) as server:
        yield
    assert server.returncode == 0 and folder.exists()

def test_uses_it(shared): pass
def test_does_not(): pass
"""
HANGING = """
import time
import pytest
from test_known_faults import known_fault

@known_fault("it shows")
def test_shows(): pytest.fail("here")

@known_fault("it hangs instead")
@pytest.mark.timeout(0.2, func_only=True)
def test_hangs(): time.sleep(600)
"""


def output_of(tests, tmp_path):
    (tmp_path / "test_probed.py").write_text(tests)
    paths = f"{ROOT}/tests:{ROOT}/tests/end_to_end"
    settings = {"PYTHONPATH": paths, "NOTES": str(tmp_path), "KESTREL_FAILURES": str(tmp_path / "kept")}
    command = sys.executable, "-m", "pytest", "-p", "surroundings", f"--basetemp={tmp_path}/base"
    return run(*command, cwd=tmp_path, env=os.environ | settings, check=False).stdout


def is_free(lock):
    with lock.open() as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True


def test_a_failed_test_in_memory_leaves_its_logs_and_no_process(tmp_path):
    said = output_of(PROBED, tmp_path)
    assert "1 failed" in said and re.search(r"The longest stall of cores [\d, ]+ was \d+ ms", said)
    assert [log.read_text() for log in (tmp_path / "kept").rglob("s1.log")] == ["last words"]
    assert (tmp_path / "disk").read_text() == "tmpfs\n" and not any((tmp_path / "base").iterdir())
    wait_until(lambda: is_free(tmp_path / "lock"), "the end of what the test left running")


def test_what_a_file_shares_ends_in_good_order_first(tmp_path):
    assert "= 2 passed in " in output_of(SHARING, tmp_path)


def test_a_hang_does_not_pass_for_a_known_fault(tmp_path):
    said = output_of(HANGING, tmp_path)
    assert "= 1 failed, 1 xfailed in " in said and "FAILED test_probed.py::test_hangs" in said


def test_the_probe_tells_of_a_stall_once():
    probe = StallProbe()
    probe.longest_stall_s()
    probe.process.send_signal(signal.SIGSTOP)
    os.waitpid(probe.process.pid, os.WUNTRACED)
    time.sleep(0.5)
    probe.process.send_signal(signal.SIGCONT)
    stall_s = probe.longest_stall_s()
    assert stall_s >= 0.49 and probe.longest_stall_s() != stall_s
    probe.close()


@pytest.mark.parametrize("size, lengths", [(2, [2]), (7, [7]), (9, [4, 5]), (16, [4, 4, 4, 4])])
def test_workers_are_dealt_to_groups_of_cores(size, lengths):
    cores = list(range(8, 8 + size))
    groups = [group_of(worker, cores) for worker in range(len(lengths))]
    assert list(map(len, groups)) == lengths and sum(groups, []) == cores
    assert group_of(len(lengths), cores) == groups[0]
