"""One very slow disk does not keep the other servers down after a stop of all."""

import shutil

from harness import wait_until
from server_rig import Publisher


def test_the_others_go_on_from_the_best_log_on_a_very_slow_disk(make_feed, quiet_disk):
    feed = make_feed(servers=3, place=quiet_disk)
    slow, emptied, lagging = feed.servers
    lagging.kill()
    writer = Publisher([slow])
    writer.advance()
    writer.stop()
    feed.kill()
    shutil.rmtree(emptied.data / "log")

    syncs = "fsync,fdatasync"
    tracer = ["strace", "--daemonize", "--follow-forks", "--seccomp-bpf", "--output=/dev/null"]
    slow.start(*tracer, f"--trace={syncs}", f"--inject={syncs}:delay_exit=900ms")
    emptied.start()
    lagging.start()
    wait_until(
        lambda: emptied.status().get("on_air") or lagging.status().get("on_air"), "the others to go on"
    )
    later = Publisher([lagging], "later")
    later.advance()
    later.stop()
    writer.check(lagging)
