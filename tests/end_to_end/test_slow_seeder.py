"""One very slow disk does not keep the other servers down after a stop of all."""

import shutil
import signal

from harness import wait_until
from server_rig import Publisher


def start_on_a_very_slow_disk(server):
    syncs = "fsync,fdatasync"
    tracer = ["strace", "--daemonize", "--follow-forks", "--seccomp-bpf", "--output=/dev/null"]
    server.start(*tracer, f"--trace={syncs}", f"--inject={syncs}:delay_exit=900ms")


def test_the_others_go_on_from_the_best_log_on_a_very_slow_disk(make_feed, quiet_disk):
    feed = make_feed(servers=3, place=quiet_disk)
    slow, emptied, lagging = feed.servers
    lagging.signal(signal.SIGSTOP)  # It keeps its vote, so the start needs no operator.
    writer = Publisher([slow])
    writer.advance()
    writer.stop()
    feed.kill()
    shutil.rmtree(emptied.data / "log")

    start_on_a_very_slow_disk(slow)
    emptied.start()
    lagging.start()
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
