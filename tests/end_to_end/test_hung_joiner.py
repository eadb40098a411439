"""etcd takes one learner at a time, so one that hangs must not keep the other servers out."""

import os

from harness import wait_until
from server_rig import members


def test_a_server_rejoins_past_one_that_hangs_as_a_learner(make_feed):
    def seats():
        return [row["seat"] for row in members(restarted)["members"]]

    feed = make_feed(servers=5)
    restarted, hung = feed.servers[0], feed.servers[4]
    wait_until(lambda: seats() == ["voter"] * 5)
    hung.kill()
    # Opening a pipe that nobody reads never ends, as on a disk that hangs.
    output = hung.data / "log" / "etcd.log"
    output.unlink()
    os.mkfifo(output)
    hung.start()
    wait_until(lambda: seats() == ["voter"] * 4 + ["learner"], "a learner")

    restarted.kill()
    restarted.start()
    wait_until(lambda: restarted.status().get("ready"), "the restarted server to rejoin")
    assert restarted.redis().hset("K0001", "volume", 1) == 0
    assert hung.running() and not hung.status().get("ready")
