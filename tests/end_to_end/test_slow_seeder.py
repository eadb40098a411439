"""One very slow disk does not keep the other servers down after a stop of all."""

import shutil
import signal

import pytest

from harness import wait_until
from server_rig import Publisher, asks_to_vouch_for, kill_and_await_removal
from test_known_faults import known_fault


def start_on_a_very_slow_disk(server):
    syncs = "fsync,fdatasync"
    tracer = ["strace", "--daemonize", "--follow-forks", "--seccomp-bpf", "--output=/dev/null"]
    server.start(*tracer, f"--trace={syncs}", f"--inject={syncs}:delay_exit=900ms")


@pytest.mark.parametrize(
    "keeps_its_vote, reboot",
    [
        (True, True),
        (False, False),
        pytest.param(False, True, marks=known_fault("the last of two voters is not trusted")),
    ],
)
def test_the_others_go_on_from_the_best_log_on_a_very_slow_disk(
    make_feed, quiet_disk, keeps_its_vote, reboot
):
    feed = make_feed(servers=3, place=quiet_disk)
    slow, emptied, lagging = feed.servers
    lagging.signal(signal.SIGSTOP) if keeps_its_vote else kill_and_await_removal(lagging, slow)
    writer = Publisher([slow])
    writer.advance()
    writer.stop()
    for server in feed.servers:
        server.kill()
    if reboot:
        feed.kill()
    shutil.rmtree(emptied.data / "log")

    start_on_a_very_slow_disk(slow)
    emptied.start()
    lagging.start()

    def have_gone_on():
        if asks_to_vouch_for(slow, lagging):
            pytest.fail("they wait for an operator")
        return emptied.status().get("on_air") or lagging.status().get("on_air")

    wait_until(have_gone_on, "the others to go on")
    later = Publisher([lagging], "later")
    later.advance()
    later.stop()
    writer.check(lagging)


def test_a_feed_whose_only_disk_is_very_slow_comes_on_air(make_feed, quiet_disk):
    (server,) = make_feed(place=quiet_disk, start=False).servers
    start_on_a_very_slow_disk(server)
    wait_until(lambda: server.status().get("on_air"), "the air", deadline_s=60)
