"""Neither a restore nor a rebuild makes a dead publisher's prices look fresh."""

import shutil
import time

import pytest

from harness import kestrel
from publisher_rig import client, silent_on_air


@pytest.mark.parametrize("disk_survives", [True, False])
def test_a_publisher_that_died_after_a_backup_in_its_close_is_named_after_the_restore(
    make_feed, tmp_path, disk_survives
):
    feed = make_feed("--publisher", "quotes")
    server = feed.servers[0]
    quotes = client(feed, server, "quotes")
    quotes.hset("K0001", "bid", "2.00")
    quotes.execute_command("KESTREL.SESSION", "CLOSED", time.time_ns() + 86_400 * 10**9)
    kestrel("backup", "--config", server.config, tmp_path / "backup")
    quotes.execute_command("KESTREL.SESSION", "OPEN")
    if not disk_survives:
        server.kill()
        shutil.rmtree(server.config.parent / "data")
    feed.restore(tmp_path / "backup", "--publishers", "quotes")
    feed.start()
    assert silent_on_air(feed) == ["quotes"]
    client(feed, server, "quotes").hset("K0001", "bid", "3.00")
    assert silent_on_air(feed) == []
