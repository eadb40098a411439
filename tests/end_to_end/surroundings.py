"""The cores and the disk that a test gets, and what is kept or ended after it. conftest.py loads this."""

import contextlib
import os
import re
import shutil
import signal
import sys
from pathlib import Path

import pytest

from harness import BUILD
from rig.network import enter_mount_namespace
from rig.programs import run
from stall_probe import StallProbe

CORES_IN_A_GROUP = 4
FAILURES = Path(os.environ.get("KESTREL_FAILURES", BUILD / "failures"))


def group_of(worker, cores):
    """The cores are divided evenly into groups, and the workers are dealt to those in turn."""
    groups = max(len(cores) // CORES_IN_A_GROUP, 1)
    group = worker % groups
    return cores[len(cores) * group // groups : len(cores) * (group + 1) // groups]


def descendants(process):
    for thread in Path(f"/proc/{process}/task").glob("*"):
        with contextlib.suppress(OSError):  # It has just ended.
            for child in (thread / "children").read_text().split():
                yield int(child)
                yield from descendants(child)


def end_what_is_left(but):
    for process in set(descendants(os.getpid())) - {but}:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process, signal.SIGKILL)


@pytest.fixture(scope="session", autouse=True)
def stall_probe(request):
    """Pins this worker, and all that it starts, so that a greedy test can starve only a few others."""
    if worker := getattr(request.config, "workerinput", {}).get("workerid"):
        os.sched_setaffinity(0, group_of(int(worker.removeprefix("gw")), sorted(os.sched_getaffinity(0))))
    with contextlib.closing(StallProbe()) as probe:
        yield probe


@pytest.fixture(scope="module", autouse=True)
def folder_of_the_file(request, tmp_path_factory, stall_probe):
    """Temporary folders are in memory, where no other test holds up a sync, unless the disk is on trial."""
    folder = tmp_path_factory.getbasetemp()
    # The file's own finalizers run after all its fixtures have ended. This fixture's might run before.
    if not request.node.get_closest_marker("on_disk"):
        enter_mount_namespace()
        run("mount", "-t", "tmpfs", "-o", "mode=700", "none", folder)
        request.node.addfinalizer(lambda: run("umount", "--lazy", folder))
    # Mounts are each thread's own, so those that served an earlier file's event loops cannot see this folder.
    if asynchronous := sys.modules.get("kestrel.aio"):
        asynchronous._threads.cache_clear()
    request.node.addfinalizer(lambda: end_what_is_left(but=stall_probe.process.pid))
    return folder


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    probe, folder = (
        getattr(item, "funcargs", {}).get(name) for name in ("stall_probe", "folder_of_the_file")
    )
    if not folder or call.when == "teardown":
        return
    stall_s = item.stall_s = max(probe.longest_stall_s(), getattr(item, "stall_s", 0))
    if report.failed:
        kept = FAILURES / re.sub(r"[^\w.-]+", "-", f"{item.path.stem}-{item.name}")[:200]
        keep_logs(folder, kept)
        cores = ", ".join(map(str, sorted(os.sched_getaffinity(0))))
        said = f"The longest stall of cores {cores} was {stall_s * 1000:.0f} ms. The logs are in {kept}."
        report.sections.append(("Surroundings", said))


class Hung(BaseException):
    """A test ran out of time. The plugin would call `pytest.fail`, which is how a known fault shows."""


@pytest.hookimpl(hookwrapper=True, optionalhook=True)
def pytest_timeout_set_timer():
    yield
    fail = signal.getsignal(signal.SIGALRM)

    def give_up(*arguments):
        try:
            fail(*arguments)
        except pytest.fail.Exception as timeout:
            raise Hung(timeout.msg) from None

    if callable(fail):
        signal.signal(signal.SIGALRM, give_up)


def keep_logs(folder, kept):
    """Also those of the file's earlier tests, which may share a feed with this one."""
    shutil.rmtree(kept, ignore_errors=True)
    for parent, _, names in os.walk(folder):
        for log in (Path(parent, name) for name in names if name.endswith(".log")):
            with contextlib.suppress(OSError):  # A running program may remove it.
                (kept / log.relative_to(folder)).parent.mkdir(parents=True, exist_ok=True)
                shutil.copy(log, kept / log.relative_to(folder))
