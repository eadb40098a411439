"""A restore, a reunion or a move that cannot be carried through leaves the feed as it was."""

import shutil
import signal

import pytest

from harness import kestrel, wait_until
from rig.feed import Server
from rig.programs import run
from server_rig import answered
from test_old_disks import copy, log_of, write_when_able
from test_server_changes import await_end, place
from test_two_sites import start, survive


def backed_up_and_stopped(make_feed, backup, servers):
    feed = make_feed(servers=servers)
    kestrel("backup", "--config", feed.servers[0].config, backup)
    feed.redis().hset("K0001", "bid", "2.00")
    for server in feed.servers:
        server.kill()
    return feed


def test_two_servers_that_a_restore_did_not_reach_wait_for_the_third(make_feed, tmp_path):
    feed = backed_up_and_stopped(make_feed, tmp_path / "backup", 3)
    first, *others = feed.servers
    kestrel("restore", "--config", first.config, tmp_path / "backup", "--confirm-off", "s2,s3")
    start(others)
    wait_until(lambda: all("waiting for s1 to answer" in log_of(each) for each in others), "their wait")
    assert all("a restore has come between" in each.log.read_text() for each in others)


def test_a_restore_is_refused_while_a_majority_that_could_go_on_is_off(make_feed, tmp_path):
    feed = backed_up_and_stopped(make_feed, tmp_path / "backup", 5)
    restore = "restore", "--config", feed.servers[0].config, tmp_path / "backup", "--confirm-off"
    assert "s2,s3,s4,s5 are a majority" in kestrel(*restore, "s2,s3,s4,s5", check=False).stderr
    client = feed.start().redis()
    assert answered(lambda: client.hget("K0001", "bid")) == "2.00"


@pytest.mark.parametrize("fault", ["a full disk", "a fault that shows only after the stop"])
def test_a_refused_reunion_leaves_the_feed_running(make_feed, quiet_disk, fault):
    feed = make_feed("--sites", "A,A,B", servers=3, place=quiet_disk)
    *lost, survivor = feed.servers
    for server in lost:
        server.lose_power()
        shutil.rmtree(server.data)
    wait_until(lambda: "waiting for" in log_of(survivor), "the loss of the quorum")
    survive(survivor, lost)
    write_when_able(survivor, "K0001", "bid", "2.00")
    faulty = lost[1].data
    if fault == "a full disk":
        faulty.mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=8m,mode=700", "none", faulty)
    start(lost)
    wait_until(lambda: all("waiting for" in log_of(each) for each in lost), "their wait")
    obstacle = faulty / "checkpoints" / "restore.partial"
    (obstacle / "in the way").mkdir(parents=True)
    said = kestrel("reunite", survivor.config, check=False).stderr
    assert "nothing has been changed" in said and "--confirm-off" not in said
    write_when_able(survivor, "K0900", "bid", "3.00")
    shutil.rmtree(obstacle)
    if fault == "a full disk":
        assert "the disk of s2 is full" in said and "was stopped" not in said
        lost[1].kill()
        run("umount", "--lazy", faulty)
        start(lost[1:])
    else:
        assert "was stopped meanwhile, and goes on" in said
    kestrel("reunite", survivor.config)
    feed.wait_until_healthy()
    assert [lost[0].redis().hget(key, "bid") for key in ("K0001", "K0900")] == ["2.00", "3.00"]


def test_a_machine_that_cannot_run_a_server_makes_no_move(make_feed):
    feed = make_feed(servers=3)
    old = feed.servers[0]
    new = place(feed, "move", old.name, "127.0.1.1")
    settings = new.config.read_text()
    for wrapper, text, fault in [
        (["env", "PATH=/nowhere"], settings, "etcd"),
        ([], settings.replace('interface = "lo"', 'interface = "absent7"'), "absent7"),
    ]:
        new.config.write_text(text)
        new.start(*wrapper)
        wait_until(lambda: not new.running(), "its end")
        assert new.process.returncode == 1 and fault in new.log.read_text().splitlines()[-1]
        assert old.running() and "127.0.1.1" not in kestrel("server", "list", "--config", old.config).stdout
    new.config.write_text(settings)
    new.start()
    await_end(feed, old)
    feed.servers.append(new)
    feed.wait_until_healthy()


def test_bundles_take_their_places_though_all_the_other_servers_have_moved(make_feed, tmp_path):
    feed = make_feed(servers=3)
    moves = [(old, place(feed, "move", old.name, f"127.0.1.{old.name[1]}")) for old in feed.servers]
    first = moves[0][1]
    offline = shutil.copytree(first.config.parent, tmp_path / "spare" / "feed" / first.name)
    for old, new in moves:
        new.start()
        await_end(feed, old)
        feed.servers.append(new)
        feed.wait_until_healthy()
    first.lose_power()
    feed.servers[feed.servers.index(first)] = Server(offline)
    assert feed.start().redis().hget("K0001", "bid") == "1.00"


def gone_on_alone(make_feed, quiet_disk, sites):
    feed = make_feed("--sites", ",".join(sites), servers=len(sites), place=quiet_disk)
    lost, left = feed.servers[: sites.count("A")], feed.servers[sites.count("A") :]
    kestrel("backup", "--config", left[0].config, feed.folder / "backup")
    for server in lost:
        server.lose_power()
        shutil.rmtree(server.data)
    wait_until(lambda: all("waiting for" in log_of(each) for each in left), "the loss of the quorum")
    return feed, lost, left


def test_the_last_of_two_sites_restores_once_it_has_gone_on_alone(make_feed, quiet_disk):
    feed, lost, left = gone_on_alone(make_feed, quiet_disk, "AAABB")
    restore = "restore", "--config", left[0].config, feed.folder / "backup", "--confirm-off", "s1,s2,s3"
    assert "first run `kestrel survive`" in kestrel(*restore, check=False).stderr
    survive(left[0], lost)
    write_when_able(left[0], "K0001", "bid", "2.00")
    assert "move their `data` folders away" in kestrel(*restore).stdout
    survive(left[0], lost)
    write_when_able(left[0], "K0900", "bid", "3.00")
    assert left[0].redis().hget("K0001", "bid") == "1.00"


def test_a_refused_survive_leaves_its_server_waiting_for_the_others(make_feed, quiet_disk):
    _, lost, (survivor,) = gone_on_alone(make_feed, quiet_disk, "AAB")
    (survivor.data / "checkpoints" / "restore.partial" / "in the way").mkdir(parents=True)
    assert "nothing has been changed" in survive(survivor, lost, check=False).stderr
    wait_until(lambda: "waiting for s1, s2 to answer" in log_of(survivor), "its wait")


def test_a_reunion_says_that_the_survivors_disk_is_an_old_copy(make_feed, quiet_disk, tmp_path):
    _, lost, (survivor,) = gone_on_alone(make_feed, quiet_disk, "AAB")
    survive(survivor, lost)
    survivor.signal(signal.SIGSTOP)
    copy(survivor.data, tmp_path / "copy")
    survivor.signal(signal.SIGCONT)
    write_when_able(survivor, "K0001", "bid", "2.00")
    survivor.kill()
    copy(tmp_path / "copy", survivor.data)
    start([survivor, *lost])
    wait_until(lambda: "kestrel recover" in log_of(survivor), "the question")
    assert "later updates may be lost" in kestrel("reunite", survivor.config, check=False).stdout
