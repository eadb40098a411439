"""Open faults of the voters and the sites, as strict expected failures."""

import os
import shutil
import signal
import subprocess

import pytest

from harness import KESTREL, kestrel, wait_until
from publisher_rig import TWO_PUBLISHERS
from server_rig import members
from test_hung_disk import hung_syncs
from test_known_faults import known_fault
from test_seats import write_list


@known_fault("only a running log shows that the publishers have not changed")
def test_an_interrupted_reunion_is_run_again_without_naming_the_publishers(make_feed, tmp_path):
    feed = make_feed("--encrypted", "--sites", "A,A,B", *TWO_PUBLISHERS, servers=3)
    (*lost, survivor), listed = feed.servers, write_list(tmp_path, {1: "*"})
    for server in lost:
        server.kill()
        shutil.rmtree(server.data)
    options = "--config", survivor.config, "--seats"
    kestrel("survive", "--confirm-off", "s1,s2", "--publishers", "kept,gone", *options, listed)
    feed.start_around(survivor)
    # It reads the list before it stops the log, and again afterwards.
    os.mkfifo(pipe := tmp_path / "seats")
    with subprocess.Popen([KESTREL, "reunite", "--publishers", "kept,gone", *options, pipe]) as first:
        with pipe.open("w") as first_list:
            pipe.unlink()
            os.mkfifo(pipe)
            first_list.write(listed.read_text())
        with pipe.open("w"):
            first.kill()
    second = kestrel("reunite", *options, listed, check=False)
    if "--publishers gone,kept" in second.stderr:
        pytest.fail("it demands the publishers")
    assert second.returncode == 0


@known_fault("a joining member believes the first one that answers, and the last three voters all stay")
def test_a_server_joins_three_voters_of_five_while_the_first_hangs(make_feed, tmp_path):
    hung, asked, _, joiner, off = make_feed(servers=5).servers
    for server in (joiner, off):
        server.kill()
    wait_until(lambda: [each["seat"] for each in members(asked)["members"][3:]] == ["none"] * 2, "removals")
    hung.process.send_signal(signal.SIGSTOP)
    with hung_syncs(hung, tmp_path / "trace"):
        wait_until(lambda: members(asked)["quorum"], "the others to write")
        joiner.start()

        def failed_joins():
            return joiner.log.read_text().count("the new member did not catch up: it ended")

        wait_until(lambda: failed_joins() >= 3 or joiner.status().get("ready"), "its tries")
        if not joiner.status()["ready"]:
            pytest.fail("each of its members has ended")
