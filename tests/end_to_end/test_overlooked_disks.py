"""Starts that would pass over acknowledged updates, or over a restore, wait for the operator."""

import re
import shutil
import signal

import pytest

from harness import kestrel, wait_until
from server_rig import Publisher, edit_settings, members
from terminal_daemon import Daemon
from test_membership import publish
from test_old_disks import bids, log_of, offered_version, recover, recover_where_told


def start_all(feed):
    for server in feed.servers:
        server.start()


def check_asks(feed, words):
    start_all(feed)
    wait_until(lambda: words in log_of(feed.servers[0]) or feed.healthy(), "the question")
    assert words in log_of(feed.servers[0])


def has_kept_discards(server):
    """A log is marked with its site once the copy is whole."""
    sites = [kept.name.removeprefix("for-") for kept in server.data.glob("discarded/*")]
    return any(any(server.data.glob(f"log/*/site-{site}")) for site in sites)


def put_back(server):
    (kept,) = (server.data / "discarded").iterdir()
    for name in ("log", "checkpoints"):
        (server.data / name).rename(server.bundle / f"restored-{name}")
        (kept / name).rename(server.data / name)


def go_back(feed, put=put_back):
    """The steps under "Undoing a restore" in docs/recovery.md."""
    wait_until(lambda: all(map(has_kept_discards, feed.servers)), "the copies")
    feed.kill()
    for server in feed.servers:
        put(server)
    recover_where_told(feed, max(feed.servers, key=offered_version))


def restore_alone(server, backup, *options):
    """The command reaches no other of three servers."""
    others = ",".join(sorted({"s1", "s2", "s3"} - {server.name}))
    return kestrel("restore", "--config", server.config, backup, "--confirm-off", others, *options)


def go_on_without(feed, absent):
    """Gives a publisher whose batches the others have acknowledged."""
    other = next(server for server in feed.servers if server is not absent)
    feed.start_around(absent)
    kestrel("replace", absent.name, "--config", other.config, "--confirm-off")
    writer = Publisher([other])
    writer.advance()
    writer.stop()
    return writer


def test_a_given_up_restore_of_a_later_historys_backup_does_not_win(make_feed, tmp_path):
    feed = make_feed(servers=3)
    first, _, restored = feed.servers
    kestrel("backup", "--config", first.config, tmp_path / "backup")
    feed.kill()
    restore_alone(restored, tmp_path / "backup")
    shutil.copy(max((restored.data / "checkpoints").iterdir()), tmp_path / "later")
    restore_alone(restored, tmp_path / "later")
    writer = go_on_without(feed, restored)
    feed.kill()
    check_asks(feed, "two histories")
    restored.kill()
    shutil.rmtree(restored.data)
    writer.check(feed.start().servers[0])


def test_a_recovery_that_was_run_twice_and_given_up_does_not_win(make_feed):
    feed = make_feed(servers=3)
    recovered = feed.servers[2]
    feed.kill()
    for _ in range(2):
        accept = ("--accept-loss-after", offered_version(recovered))
        kestrel("recover", recovered.config, *accept, "--confirm-off", "s1,s2")
    writer = go_on_without(feed, recovered)
    feed.kill()
    check_asks(feed, "two histories")
    recovered.kill()
    recover(feed, recovered)
    assert not feed.start().redis().exists(writer.key(len(writer.replies)))


def test_servers_that_were_wrongly_confirmed_off_lose_no_later_update_unasked(make_feed, tmp_path):
    feed = make_feed(servers=3)
    *others, restored = feed.servers
    kestrel("backup", "--config", restored.config, tmp_path / "backup")
    restored.stop()
    for server in others:
        server.signal(signal.SIGSTOP)
    restore_alone(restored, tmp_path / "backup")
    for server in others:
        server.signal(signal.SIGCONT)
    publish(others[0], 7)
    restored.start()
    wait_until(lambda: "two histories" in log_of(restored), "the restored server to stay out")
    feed.kill()
    check_asks(feed, "two histories")
    feed.restore(tmp_path / "backup")
    assert feed.start().redis().hget("K0001", "volume") == "100"


def test_an_old_restore_does_not_win_beside_a_lost_disk_and_a_damaged_log(make_feed, tmp_path):
    feed = make_feed(servers=3)
    lost, damaged, restored = feed.servers
    kestrel("backup", "--config", lost.config, tmp_path / "backup")
    feed.kill()
    restore_alone(restored, tmp_path / "backup")
    go_on_without(feed, restored)
    feed.kill()
    shutil.rmtree(lost.data)
    flip_a_bit(damaged, "**/*.wal", b"state/")
    check_asks(feed, "two histories: s3 against s2")


def test_what_a_restore_discards_can_be_recovered(make_feed, tmp_path):
    feed = make_feed()
    (server,) = feed.servers
    kestrel("backup", "--config", server.config, tmp_path / "backup")
    feed.redis().hset("K0001", "bid", "2.00")
    feed.kill()
    kestrel("restore", "--config", server.config, tmp_path / "backup")
    assert feed.start().redis().hget("K0001", "bid") == "1.00"
    for name in ("second", "third"):  # Each checkpoint removes an older one.
        kestrel("backup", "--config", server.config, tmp_path / name)
    go_back(feed)
    assert feed.start().redis().hget("K0001", "bid") == "2.00"


def test_the_way_back_keeps_what_was_acknowledged_without_the_restored_server(make_feed, tmp_path):
    feed = make_feed(servers=3)
    first, _, restored = feed.servers
    kestrel("backup", "--config", first.config, tmp_path / "backup")
    restored.stop()
    first.redis().hset("K0001", "bid", "2.00")
    feed.restore(tmp_path / "backup", on=restored)
    assert feed.start().redis().hget("K0001", "bid") == "1.00"
    go_back(feed)
    assert feed.start().redis().hget("K0001", "bid") == "2.00"


def test_the_way_back_refuses_a_shorter_copy(make_feed, tmp_path):
    feed = make_feed(servers=3)
    first, _, short = feed.servers
    kestrel("backup", "--config", first.config, tmp_path / "backup")
    short.stop()
    first.redis().hset("K0001", "bid", "2.00")
    feed.restore(tmp_path / "backup", on=short)
    feed.start()
    wait_until(lambda: all(map(has_kept_discards, feed.servers)), "the copies")
    feed.kill()
    for server in feed.servers:
        put_back(server)
    recovery = "recover", short.config, "--accept-loss-after", offered_version(short)
    assert "no answer from s1,s2" in kestrel(*recovery, check=False).stderr
    feed.start_around(short)
    wait_until(lambda: "Recover there" in kestrel(*recovery, check=False).stderr, "the longer copy's name")


def replace_all_data(server):
    old = server.data.rename(server.bundle / "old data")
    next((old / "discarded").iterdir()).rename(server.data)


@pytest.mark.parametrize("put", [put_back, replace_all_data])
def test_terminals_follow_the_way_back_from_a_restore_that_was_ahead_of_the_clock(make_feed, tmp_path, put):
    feed = make_feed()
    (server,) = feed.servers
    kestrel("backup", "--config", server.config, tmp_path / "backup")
    feed.redis().hset("K0001", "bid", "2.00")
    feed.kill()
    kestrel("restore", "--config", server.config, tmp_path / "backup", "--above-lineage", 2**52)
    with Daemon(feed.start(), tmp_path / "terminal") as terminal:
        seen, restored = bids(terminal)
        assert seen[0] == "1.00"
        server.stop()
        go_back(feed, put)
        assert feed.start().broadcaster().status()["lineage"] > restored
        wait_until(lambda: bids(terminal)[0][0] == "2.00", "the terminal to follow")


def test_discards_that_were_removed_do_not_come_back(make_feed, tmp_path):
    feed = make_feed()
    (server,) = feed.servers
    kestrel("backup", "--config", server.config, tmp_path / "backup")
    feed.kill()
    kestrel("restore", "--config", server.config, tmp_path / "backup")
    feed.start()
    wait_until(lambda: not (server.data / "log" / "permit").exists(), "the permit to be used up")
    feed.kill()
    shutil.rmtree(server.data / "discarded")
    feed.start()
    assert not (server.data / "discarded").exists()


def test_a_restore_keeps_the_checkpoints_of_a_disk_that_has_lost_its_log(make_feed, tmp_path):
    feed = make_feed(servers=3)
    kestrel("backup", "--config", feed.servers[0].config, tmp_path / "backup")
    feed.kill()
    for server in feed.servers:
        shutil.rmtree(server.data / "log")
    feed.restore(tmp_path / "backup")
    feed.start()
    wait_until(lambda: all(any(s.data.glob("discarded/*/checkpoints/*")) for s in feed.servers), "the copies")


def test_a_bundle_is_restored_before_it_has_its_certificates(make_feed, tmp_path):
    feed = make_feed("--tls", servers=3, start=False)
    server = feed.servers[0]
    shutil.copy(next(feed.folder.rglob("*.checkpoint")), tmp_path / "backup")
    (server.bundle / "tls").rename(tmp_path / "tls")
    assert "were not asked" in restore_alone(server, tmp_path / "backup").stderr
    (tmp_path / "tls").rename(server.bundle / "tls")
    feed.start()


@pytest.mark.parametrize("outranked", [False, True])
def test_a_restore_that_the_others_never_heard_of_is_not_dropped(make_feed, tmp_path, outranked):
    feed = make_feed(servers=3)
    first, backup = feed.servers[0], tmp_path / "backup"
    kestrel("backup", "--config", first.config, backup)
    feed.restore(backup, "--above-lineage", 2**52 if outranked else 0)
    feed.start().redis().hset("K0001", "bid", "2.00")
    feed.kill()
    shutil.rmtree(first.data)
    restore_alone(first, backup)
    check_asks(feed, "two histories")
    feed.restore(backup)
    assert feed.start().redis().hget("K0001", "bid") == "1.00"


def test_a_server_does_not_go_on_alone_once_the_others_are_cut_from_its_settings(make_feed):
    feed = make_feed(servers=3)
    feed.kill()
    del feed.servers[1:]
    for name in ("s2", "s3"):
        edit_settings(feed.servers[0], rf'^\[\[servers\]\]\nname = "{name}"\n(?:(?!\[).*\n)*', "")
    check_asks(feed, "put them back")


def test_replace_fails_if_too_few_would_be_left_to_take_the_server_off(make_feed, tmp_path):
    feed = make_feed(servers=5)
    kestrel("backup", "--config", feed.servers[0].config, tmp_path / "backup")
    replace = ("replace", "--confirm-off", "--config", feed.servers[0].config)
    for server in feed.servers[3:]:
        server.stop()
        kestrel(*replace, server.name)
    feed.servers[2].stop()
    wait_until(lambda: members(feed.servers[0])["quorum"], "the two to write")
    refusal = kestrel(*replace, "s3", check=False)
    assert "s3 still counts" in refusal.stderr and "nothing can be lost" not in refusal.stdout
    shared = feed.servers[0].status()["version"]
    wait_until(lambda: feed.servers[0].status().get("version", 0) > shared + 10, "the two to commit alone")
    restore = ("restore", "--config", feed.servers[2].config, tmp_path / "backup", "--confirm-off")
    feed.kill()
    for server in feed.servers[3:]:
        server.start()
        wait_until(server.status, "its start")
    kestrel(*restore, "s1,s2")
    check_asks(feed, "two histories")


def flip_a_bit(server, files, after):
    with max((server.data / "log").glob(files)).open("r+b") as file:
        head = file.read(1 << 20)
        place = file.seek(head.index(after) + 2)
        file.write(bytes([head[place] ^ 1]))


@pytest.mark.real_time  # The servers must be killed before their first checkpoint.
@pytest.mark.parametrize("damaged, after", [("**/*.wal", b"state/"), ("promise", b"")])
def test_a_recovery_does_not_pass_over_a_damaged_disk_that_holds_more(make_feed, damaged, after):
    feed = make_feed(servers=3)
    behind, lost, best = feed.servers
    behind.kill()
    volumes = range(5000, 5030)  # Damage may cost the last few.
    for volume in volumes:
        publish(best, volume)
    feed.kill()
    shutil.rmtree(lost.data)
    flip_a_bit(best, damaged, after)
    behind.start()
    best.start()
    wait_until(lambda: all("waiting for s2" in log_of(each) for each in (behind, best)), "the disks")
    assert members(best)["best_disk"] is None
    assert "s3 has a damaged log" in kestrel("members", best.config, check=False).stdout
    behind.stop()
    assert "s3 holds a damaged log" in kestrel("recover", behind.config, check=False).stderr
    best.stop()
    assert offered_version(behind) < offered_version(best)
    kestrel("recover", best.config, "--accept-loss-after", offered_version(best), "--confirm-off", "s1,s2")
    check_asks(feed, "two histories")
    best.stop()
    recover(feed, best)
    assert int(feed.start().redis().hget("K0001", "volume")) in volumes


def offered_lineage(server):
    return int(re.search(r"lineage is (\d+)", kestrel("recover", server.config, check=False).stdout)[1])


def test_the_advice_on_a_damaged_log_does_not_lead_to_a_discarded_history(make_feed, tmp_path):
    feed = make_feed(servers=3)
    restored, lost, discarded = feed.servers
    kestrel("backup", "--config", restored.config, tmp_path / "backup")
    for volume in range(200):
        publish(discarded, volume)
    feed.kill()
    flip_a_bit(discarded, "**/*.wal", b"state/")
    restored.start()
    lost.start()
    wait_until(lambda: restored.status() and lost.status(), "the start")
    kestrel("restore", "--config", restored.config, tmp_path / "backup", "--confirm-off", discarded.name)
    wait_until(lambda: restored.status().get("on_air"), "the restored feed")
    publish(restored, 5000)
    feed.kill()
    shutil.rmtree(lost.data)

    discarded.start()
    wait_until(lambda: members(discarded)["members"][2].get("damaged_log"), "the damage")
    assert "the one with the higher lineage" in kestrel("recover", restored.config, check=False).stderr
    discarded.stop()
    assert offered_lineage(restored) > offered_lineage(discarded)
    kestrel(
        "recover", restored.config, "--accept-loss-after", offered_version(restored), "--confirm-off", "s2,s3"
    )
    check_asks(feed, "two histories")
    discarded.kill()
    shutil.rmtree(discarded.data)
    assert feed.start().redis().hget("K0001", "volume") == "5000"


def test_a_recovery_does_not_pass_over_a_survivor_that_kept_running(make_feed):
    feed = make_feed(servers=5)
    behind, survivor, *lost = feed.servers
    behind.kill()
    for volume in range(20):
        publish(survivor, volume)
    # The last write may have committed without it, and a read waits until it has caught up.
    assert survivor.redis().hget("K0001", "volume") == "19"
    for server in lost:
        server.signal(signal.SIGSTOP)
    for server in lost:
        server.kill()
        shutil.rmtree(server.data)
    wait_until(lambda: "waiting for s1, s3, s4, s5" in log_of(survivor), "the loss of the quorum")
    refusal = kestrel("recover", behind.config, check=False)
    assert "s2 has not read its disk" in refusal.stderr and "--accept-loss-after" not in refusal.stdout
    assert "s2 waits for the others" in kestrel("members", behind.config, check=False).stdout

    survivor.stop()
    survivor.start()
    behind.start()
    wait_until(lambda: members(behind)["best_disk"] == "s2", "the best disk")
    survivor.stop()
    recover(feed, survivor)
    assert feed.start().redis().hget("K0001", "volume") == "19"


def test_a_repeated_restore_leaves_a_way_back_on_a_disk_that_has_lost_its_log(make_feed, tmp_path):
    feed = make_feed()
    server = feed.servers[0]
    kestrel("backup", "--config", server.config, tmp_path / "old")
    feed.redis().hset("K0001", "bid", "2.00")
    kestrel("backup", "--config", server.config, tmp_path / "checkpointed")
    feed.kill()
    shutil.rmtree(server.data / "log")
    for _ in range(3):
        kestrel("restore", "--config", server.config, tmp_path / "old")
    assert feed.start().redis().hget("K0001", "bid") == "1.00"
    feed.kill()
    for part in ("log", "checkpoints"):
        shutil.rmtree(server.data / part)
    (min(server.data.glob("discarded/*")) / "checkpoints").rename(server.data / "checkpoints")
    version = kestrel("recover", server.config, check=False).stdout.split()[-1]
    kestrel("recover", server.config, "--accept-loss-after", version)
    assert feed.start().redis().hget("K0001", "bid") == "2.00"
