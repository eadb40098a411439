"""One full disk costs no more than an empty one."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness import kestrel, wait_until
from server_rig import Publisher, asks_to_vouch_for, kill_and_await_removal


@pytest.fixture
def small_disk(tmp_path):
    """A folder on a file system of its own, and a prefix that runs a command where it is mounted."""
    folder = tmp_path / "disk"
    folder.mkdir()
    script = 'mount -t tmpfs -o size=600m,nr_inodes=500 none "$0"; echo mounted; exec cat'
    command = ["unshare", "--mount", "sh", "-ec", script, folder]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        yield folder, f"/proc/{holder.pid}/root{folder}", ["nsenter", f"--mount=/proc/{holder.pid}/ns/mnt"]


def move_data(server, disk):
    inside, outside, _ = disk
    shutil.copytree(server.data, outside, dirs_exist_ok=True)
    shutil.rmtree(server.data)
    server.data.symlink_to(inside)


def fill(folder, leaving=0):
    free = os.statvfs(folder)
    with open(f"{folder}/filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, free.f_bavail * free.f_frsize - leaving)


@pytest.mark.parametrize("keeps_its_vote", [True, False])
def test_the_others_go_on_from_the_best_log_on_a_full_disk(make_feed, small_disk, keeps_its_vote):
    _, outside, enter = small_disk
    feed = make_feed(servers=3, start=False)
    full, *others = feed.servers
    move_data(full, small_disk)
    full.start(*enter)
    feed.start()
    others[1].signal(signal.SIGSTOP) if keeps_its_vote else kill_and_await_removal(others[1], full)
    writer = Publisher([full])
    writer.advance()
    writer.stop()
    feed.kill()
    shutil.rmtree(others[0].data / "log")  # Now only the full disk holds the writes.
    fill(outside)

    promise = Path(outside) / "log" / "promise"
    promised_before = promise.read_bytes()
    full.start(*enter)
    for server in others:
        server.start()
    if not keeps_its_vote:
        wait_until(lambda: asks_to_vouch_for(full, others[1]), "the question")
        others[0].stop()
        done = kestrel("replace", "--config", others[1].config, others[0].name, "--confirm-off", check=False)
        assert "no steady quorum" in done.stderr, "the full disk cannot make a quorum with one other"
        others[0].start()
    later = Publisher([others[1]], "later")
    later.advance()
    later.stop()
    writer.check(others[1])
    assert promise.read_bytes() != promised_before, "a promise that is not on disk lets an old log win"
    wait_until(lambda: "free some space" in str(full.status()), "the full disk to be named")
    os.unlink(f"{outside}/filler")
    feed.wait_until_healthy()


def test_the_others_go_on_from_the_best_log_on_a_disk_that_takes_no_more_files(make_feed, small_disk):
    _, outside, enter = small_disk
    feed = make_feed(servers=3, start=False)
    full, *others = feed.servers
    move_data(full, small_disk)
    full.start(*enter)
    feed.start().redis().hset("K0001", "bid", "2.00")
    for server in (*others, full):
        server.kill()
    for number in range(os.statvfs(outside).f_favail):
        Path(f"{outside}/filler{number}").touch()

    full.start(*enter)
    for server in others:
        server.start()
    wait_until(lambda: others[0].status().get("ready"), "the others to go on")
    assert others[0].redis().hget("K0001", "bid") == "2.00"
    wait_until(lambda: "free some space" in str(full.status()), "the full disk to be named")


def test_the_others_start_from_a_restore_on_a_server_with_no_room_for_a_log(make_feed, small_disk, tmp_path):
    _, outside, enter = small_disk
    feed = make_feed(servers=3)
    cramped, *others = feed.servers
    feed.redis().hset("K0001", "bid", "2.00")
    kestrel("backup", "--config", cramped.config, tmp_path / "backup")
    feed.kill()
    for server in feed.servers:
        shutil.rmtree(server.data)
    kestrel("restore", "--config", cramped.config, tmp_path / "backup", "--confirm-off", "s2,s3")
    move_data(cramped, small_disk)
    fill(outside, leaving=50_000_000)

    cramped.start(*enter)
    for server in others:
        server.start()
    wait_until(lambda: others[0].status().get("ready"), "the others to go on")
    assert others[0].redis().hget("K0001", "bid") == "2.00"


def test_the_others_go_on_beside_a_disk_that_comes_back_read_only(make_feed, small_disk):
    inside, _, enter = small_disk
    feed = make_feed(servers=3, start=False)
    broken, *others = feed.servers
    move_data(broken, small_disk)
    broken.start(*enter)
    feed.start().redis().hset("K0001", "bid", "2.00")
    feed.kill()
    remount = [*enter, "mount", "-o", "remount,ro", inside]
    wait_until(lambda: subprocess.run(remount, check=False).returncode == 0, "its member to have ended")
    broken.start(*enter)
    for server in others:
        server.start()
    wait_until(lambda: others[0].status().get("ready") or not broken.running(), "the others to go on")
    assert broken.running()
    later = Publisher([others[0]], "later")
    later.advance()
    later.stop()
    assert others[0].redis().hget("K0001", "bid") == "2.00"
