"""A disk on which writes never return. strace stands in for it, since freezing one needs true root."""

import contextlib
import signal

from harness import kestrel, wait_until
from rig.programs import running
from server_rig import etcd_of, members


@contextlib.contextmanager
def hung_syncs(server, log):
    """Its etcd member still answers, but stores nothing more. Gives the tracer."""
    hang = ["--trace=fsync,fdatasync", "--inject=fsync,fdatasync:delay_enter=600s", "--output=/dev/null"]
    with running("strace", "--follow-forks", f"--attach={etcd_of(server)}", *hang, log=log) as tracer:
        try:
            wait_until(lambda: "attached" in log.read_text(), "the hung disk")
            yield tracer
        finally:
            tracer.kill()
            server.kill()


def test_one_of_five_rejoins_while_the_disk_of_the_first_hangs(make_feed, tmp_path):
    hung, restarted, *others = make_feed(servers=5).servers
    # Its supervisor waits for the disk too, and so does not end the member.
    hung.process.send_signal(signal.SIGSTOP)
    with hung_syncs(hung, tmp_path / "trace"):
        wait_until(lambda: members(others[0])["quorum"], "the others to write")
        restarted.kill()
        restarted.start()
        wait_until(lambda: restarted.status().get("ready"), "its return", deadline_s=30)


def test_a_server_whose_disk_hangs_can_be_stopped_and_replaced(make_feed, tmp_path):
    first, _, hung = make_feed(servers=3).servers
    with hung_syncs(hung, tmp_path / "trace") as tracer:
        # The member's end now goes unreported, like that of a process which is stuck in the kernel.
        tracer.send_signal(signal.SIGSTOP)
        hung.process.terminate()
        wait_until(lambda: not hung.running(), "its end", deadline_s=30)
        kestrel("replace", "--config", first.config, hung.name, "--confirm-off")


def test_a_server_whose_member_cannot_end_falls_silent_and_is_done_without(make_feed, tmp_path):
    first, restarted, hung = make_feed(servers=3).servers
    with hung_syncs(hung, tmp_path / "trace") as tracer:
        tracer.send_signal(signal.SIGSTOP)
        wait_until(lambda: not members(first)["members"][2]["reachable"], "its silence")
        restarted.kill()
        restarted.start()
        wait_until(restarted.status, "the start")
        kestrel("replace", "--config", first.config, hung.name, "--confirm-off")
        wait_until(lambda: restarted.status().get("on_air"), "the two to go on")
