"""A daemon whose state folder is deleted or changed under it."""

import shutil
import subprocess

from harness import DEADLINE_S, wait_until
from rig import programs
from terminal_daemon import Daemon

SCHEMA = {"key": "symbol", "fields": [{"name": "symbol", "type": "text"}, {"name": "size", "type": "int"}]}


def test_a_daemon_makes_its_deleted_folder_again_and_is_found_there(make_feed, tmp_path):
    feed, state = make_feed(schema=SCHEMA, records="symbol,size\nA,4321\n"), tmp_path / "state"
    with Daemon(feed, state) as daemon:
        assert daemon.call("/v1/read?key=A")[0] == 200
        shutil.rmtree(state.rename(tmp_path / "going"))
        wait_until(lambda: list(state.glob("*.floor")) and list(state.glob("*.daemon")), "the folder's files")
        command = [programs.KESTREL, "read", "--config", feed.terminal_config, "--state", state, "A"]
        assert b"4321" in subprocess.run(command, capture_output=True, timeout=DEADLINE_S, check=True).stdout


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
