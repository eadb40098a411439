"""One full disk costs no more than an empty one."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import wait_until
from server_rig import Publisher


@pytest.fixture
def small_disk(tmp_path):
    """A folder on a file system of its own, and a prefix that runs a command where it is mounted."""
    folder = tmp_path / "disk"
    folder.mkdir()
    script = 'mount -t tmpfs -o size=600m none "$0"; echo mounted; exec cat'
    command = ["unshare", "--mount", "sh", "-ec", script, folder]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        yield folder, f"/proc/{holder.pid}/root{folder}", ["nsenter", f"--mount=/proc/{holder.pid}/ns/mnt"]


def test_the_others_go_on_from_the_best_log_on_a_full_disk(make_feed, small_disk):
    inside, outside, enter = small_disk
    feed = make_feed(servers=3, start=False)
    full, *others = feed.servers
    shutil.copytree(full.data, outside, dirs_exist_ok=True)
    shutil.rmtree(full.data)
    full.data.symlink_to(inside)
    full.start(*enter)
    feed.start()
    others[1].kill()
    writer = Publisher([full])
    writer.advance()
    writer.stop()
    feed.kill()
    shutil.rmtree(others[0].data / "log")  # Now only the full disk holds the writes.
    free = os.statvfs(outside)
    with open(f"{outside}/filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, free.f_bavail * free.f_frsize)

    promise = Path(outside) / "log" / "promise"
    promised_before = promise.read_bytes()
    full.start(*enter)
    for server in others:
        server.start()
    later = Publisher([others[1]], "later")
    later.advance()
    later.stop()
    writer.check(others[1])
    assert promise.read_bytes() != promised_before, "a promise that is not on disk lets an old log win"
    wait_until(lambda: "free some space" in str(full.status()), "the full disk to be named")
    os.unlink(f"{outside}/filler")
    feed.wait_until_healthy()
