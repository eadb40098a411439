"""One very slow disk does not keep the other servers down after a stop of all."""

import shutil
import signal

import pytest

from harness import kestrel, wait_until
from server_rig import Publisher, members
from test_membership import wait_for_words


def start_on_a_very_slow_disk(server):
    syncs = "fsync,fdatasync"
    tracer = ["strace", "--daemonize", "--follow-forks", "--seccomp-bpf", "--output=/dev/null"]
    server.start(*tracer, f"--trace={syncs}", f"--inject={syncs}:delay_exit=900ms")


@pytest.mark.parametrize("keeps_its_vote", [True, False])
def test_the_others_go_on_from_the_best_log_on_a_very_slow_disk(make_feed, quiet_disk, keeps_its_vote):
    """If only two voted, and one of those has lost its disk, an operator must vouch for the other's."""
    feed = make_feed(servers=3, place=quiet_disk)
    slow, emptied, lagging = feed.servers
    if keeps_its_vote:
        lagging.signal(signal.SIGSTOP)
    else:
        lagging.kill()
        wait_until(
            lambda: [each["seat"] for each in members(slow)["members"]].count("voter") == 2,
            "the removal of its vote",
        )
    writer = Publisher([slow])
    writer.advance()
    writer.stop()
    feed.kill()
    shutil.rmtree(emptied.data / "log")

    start_on_a_very_slow_disk(slow)
    emptied.start()
    lagging.start()
    if not keeps_its_vote:
        wait_for_words(lagging, f"if the disk of {slow.name} is an old copy")
        emptied.stop()
        done = kestrel("replace", "--config", lagging.config, emptied.name, "--confirm-off", check=False)
        # Until the third server is back, the only quorum has the slow disk in it.
        assert done.returncode == 0 or "no steady quorum" in done.stderr
        emptied.start()
    wait_until(
        lambda: emptied.status().get("on_air") or lagging.status().get("on_air"), "the others to go on"
    )
    later = Publisher([lagging], "later")
    later.advance()
    later.stop()
    writer.check(lagging)


def test_a_feed_whose_only_disk_is_very_slow_comes_on_air(make_feed, quiet_disk):
    (server,) = make_feed(place=quiet_disk, start=False).servers
    start_on_a_very_slow_disk(server)
    wait_until(lambda: server.status().get("on_air"), "the air", deadline_s=60)
