"""Backup, restore as a new lineage, and rotation of the signing key, as terminals see them."""

import re
import shutil
import signal
import tomllib
import time

import pytest
import redis

from harness import DEADLINE_S, KESTREL, kestrel, wait_until
from one_price import bid_of, read_bid, watching
from rig.programs import running
from server_rig import standbys
from rig.feed import serial_of
from rig.programs import run
from test_server_machine_faults import with_wall_clock


def test_a_restore_takes_terminals_back_to_the_backup_under_a_higher_lineage(make_feed, tmp_path):
    feed = make_feed(servers=3)
    backup, first = tmp_path / "backup", feed.servers[0]
    lineage = first.status()["lineage"]
    feed.redis().hset("K0001", "bid", "2.00")
    kestrel("backup", "--config", first.config, backup)
    feed.redis().hset("K0001", "bid", "3.00")
    assert bid_of(read_bid(feed, tmp_path / "sleeping")) == "3.00"

    with watching(feed, tmp_path) as answers:
        wait_until(answers, "a first answer")
        feed.restore(backup)
        wait_until(lambda: answers()[-1]["lineage"] != answers()[0]["lineage"], "the new lineage")
        seen = [(int(answer["lineage"]), bid_of(answer)) for answer in answers()]
    assert seen == sorted(seen) and set(seen) == {(lineage, "3.00"), (seen[-1][0], "2.00")}
    assert bid_of(read_bid(feed, tmp_path / "sleeping")) == "2.00"
    assert [server.redis().hget("K0001", "bid") for server in feed.servers] == ["2.00"] * 3


def test_restores_on_emptied_disks_never_repeat_a_lineage(make_feed, tmp_path):
    feed = make_feed()
    server, backup = feed.servers[0], tmp_path / "backup"
    kestrel("backup", "--config", server.config, backup)
    lineages = [1]
    for _ in range(2):
        server.stop()
        shutil.rmtree(server.data)
        restored = kestrel("restore", "--config", server.config, backup)
        # A lone server's start takes a higher number by itself, so the restore's own is checked too.
        assert int(re.search(r"as lineage (\d+)", restored.stdout)[1]) > lineages[-1]
        feed.start()
        assert int(server.status()["lineage"]) > lineages[-1]
        lineages.append(int(server.status()["lineage"]))


def test_a_damaged_or_foreign_backup_changes_nothing(make_feed, tmp_path):
    feed, other = make_feed(start=False), make_feed(start=False)
    server = feed.servers[0]
    before = sorted(server.data.rglob("*"))
    damaged = tmp_path / "damaged"
    damaged.write_bytes(next(server.data.rglob("*.checkpoint")).read_bytes()[:-20])
    foreign = next(other.servers[0].data.rglob("*.checkpoint"))
    for file, message in [(damaged, "is damaged"), (foreign, "belongs to feed")]:
        assert message in kestrel("restore", "--config", server.config, file, check=False).stderr
    assert (
        "no server could"
        in kestrel("backup", "--config", server.config, tmp_path / "new", check=False).stderr
    )
    assert sorted(server.data.rglob("*")) == before and sorted(tmp_path.iterdir()) == [damaged]


def test_terminals_follow_a_new_signing_key_whether_listening_or_asleep(make_feed, tmp_path):
    feed = make_feed(servers=3)
    read_bid(feed, tmp_path / "sleeping")
    for name in ["skipped.key", "new.key"]:
        rotated = kestrel("rotate-key", "--root", feed.folder / "root.key", "--out", tmp_path / name)
    serial = serial_of(tmp_path / "new.key")
    assert f"serial {serial} " in rotated.stdout and serial > serial_of(tmp_path / "skipped.key")

    with watching(feed, tmp_path) as answers:
        wait_until(answers, "a first answer")
        for server in feed.servers:
            shutil.copy(tmp_path / "new.key", server.bundle / "signing.key")
            server.process.send_signal(signal.SIGHUP)
        wait_until(
            lambda: all(server.status()["air"]["key_serial"] == serial for server in feed.servers),
            "the new key",
        )
        feed.redis().hset("K0001", "bid", "4.00")
        wait_until(lambda: bid_of(answers()[-1]) == "4.00", "the update")
    assert bid_of(read_bid(feed, tmp_path / "sleeping")) == "4.00"


def rotate_without_a_clock(root, file, *options):
    """An offline machine with a flat battery counts on from the serial in its copy of the root key."""
    (clock := file.with_name("clock")).write_text("-200y\n")
    run(*with_wall_clock(clock), KESTREL, "rotate-key", "--root", root, "--out", file, *options)
    return file


def rotate(feed, file):
    return rotate_without_a_clock(feed.folder / "root.key", file)


def test_an_old_copy_of_the_root_key_makes_a_later_key(make_feed, tmp_path):
    root = make_feed(start=False).folder / "root.key"
    old_root = shutil.copy(root, tmp_path)
    (clock := tmp_path / "clock").write_text("-1h\n")
    for name in ("second.key", "third.key"):
        run(*with_wall_clock(clock), KESTREL, "rotate-key", "--root", root, "--out", tmp_path / name)
    kestrel("rotate-key", "--root", old_root, "--out", tmp_path / "fourth.key")
    assert serial_of(tmp_path / "fourth.key") > serial_of(tmp_path / "third.key")


def test_a_rotation_through_a_link_leaves_no_copy_of_the_root_key(make_feed, tmp_path):
    link = tmp_path / "link.key"
    link.symlink_to(make_feed().folder / "root.key")
    kestrel("rotate-key", "--root", link, "--out", tmp_path / "new.key")
    assert link.is_symlink()
    assert tomllib.loads(link.resolve().read_text())["last_serial"] == serial_of(tmp_path / "new.key")


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_an_interrupted_backup_leaves_nothing(make_feed, tmp_path, number):
    feed = make_feed(servers=3)
    for server in feed.servers:
        server.signal(signal.SIGSTOP)
    folder = tmp_path / "backups"
    folder.mkdir()
    with running(KESTREL, "backup", "--config", feed.servers[0].config, folder / "monday") as backup:
        wait_until(lambda: any(folder.iterdir()), "the backup to begin")
        backup.send_signal(number)
        assert backup.wait() != 0
    assert not any(folder.iterdir())


def test_a_backup_ends_if_the_quorum_goes_before_its_checkpoint_begins(make_feed, tmp_path):
    first, *others = make_feed(servers=3).servers
    slowly = ["--trace=rename", "--inject=rename:delay_enter=5s", "--output=/dev/null"]
    backup = (KESTREL, "backup", "--config", first.config)
    with running(
        "strace", "--follow-forks", f"--attach={first.process.pid}", *slowly, log=tmp_path / "trace"
    ):
        wait_until(lambda: "attached" in (tmp_path / "trace").read_text(), "the slow disk")
        with running(*backup, tmp_path / "earlier"):
            wait_until(
                lambda: any((first.data / "checkpoints").glob("*.partial")), "a checkpoint to be in the way"
            )
            with running(*backup, tmp_path / "later") as later:
                time.sleep(1)  # If the server has not been asked by then, it refuses at once.
                for server in others:
                    server.kill()
                assert (later.wait(DEADLINE_S) == 0) == (tmp_path / "later").exists()


def install(key, server):
    shutil.copy(key, server.bundle / "signing.key")
    if server.running():
        server.process.send_signal(signal.SIGHUP)


def restart(server):
    server.stop()
    server.start()
    wait_until(lambda: server.status().get("role") in ("standby", "broadcaster"), "the restart")


def test_a_new_key_on_one_server_of_three_stays_off_the_air(make_feed, tmp_path):
    feed = make_feed(servers=3)
    early, *others = feed.servers
    with watching(feed, tmp_path) as answers:
        wait_until(answers, "a first answer")
        early.stop()
        install(rotate(feed, tmp_path / "new.key"), early)
        feed.start()
        for _ in feed.servers:
            kestrel("handover", "--config", early.config)
        assert early.status()["takeovers"] == 0
        restart(early)
        feed.broadcaster().kill()
        survivor = wait_until(lambda: next((s for s in others if s.running()), None))
        feed.start()
        survivor.redis().hset("K0001", "bid", "4.00")
        wait_until(lambda: bid_of(answers()[-1]) == "4.00", "the update")


def test_a_server_with_a_retired_key_neither_sends_nor_vouches(make_feed, tmp_path):
    feed = make_feed(servers=3)
    key, (first, second, late) = rotate(feed, tmp_path / "new.key"), feed.servers
    with watching(feed, tmp_path) as answers:
        wait_until(answers, "a first answer")
        feed.kill()
        for server in (first, second):
            install(key, server)
        for server in feed.servers:
            server.start()
        # Any of them may take the air first. The new key is committed once one of its holders does.
        if feed.broadcaster() is late:
            feed.wait_until_healthy()
            kestrel("handover", "--config", first.config)
        wait_until(lambda: "key 1 is retired" in late.status().get("refusing", ""), "the refusal")
        feed.redis().hset("K0001", "bid", "4.00")
        wait_until(lambda: bid_of(answers()[-1]) == "4.00", "the update")

        # Even once it has forgotten what it heard, the log tells it.
        late.stop()
        (late.data / "highest-air").unlink()
        late.start()
        wait_until(lambda: late.status().get("role") == "standby", "the restart")
        status = kestrel("status", "--config", first.config, check=False)
        assert status.returncode == 1 and "refused by s3: signing key 1 is retired" in status.stdout
        with pytest.raises(redis.ResponseError, match="retired"):
            late.redis().hset("K0001", "bid", "5.00")

        sender = feed.broadcaster()
        next(server for server in standbys(feed) if server is not late).kill()
        wait_until(lambda: "no monitor hears" in sender.status()["refusing"], "the air to go unheard")
        assert late.status()["takeovers"] == 0

        install(key, late)
        feed.start()
        late.redis().hset("K0001", "bid", "6.00")
        wait_until(lambda: bid_of(answers()[-1]) == "6.00", "the update")


def leave_only(key, stopped):
    """With its spare key, a server would mend itself within a second."""
    install(key, stopped)
    (stopped.bundle / "signing.key.spare").unlink(missing_ok=True)


def test_a_lone_server_remembers_that_its_key_is_retired(make_feed, tmp_path):
    feed = make_feed()
    server = feed.servers[0]
    old_key = shutil.copy(server.bundle / "signing.key", tmp_path / "old.key")
    install(rotate(feed, tmp_path / "new.key"), server)
    wait_until(lambda: server.status()["air"]["key_serial"] == 2, "the new key")
    server.stop()
    leave_only(old_key, server)
    (server.data / "highest-air").unlink(missing_ok=True)
    server.start()
    wait_until(lambda: server.status().get("role") == "standby", "the restart")
    assert "key 1 is retired" in server.status()["refusing"] and server.status()["takeovers"] == 0
    install(tmp_path / "new.key", server)
    feed.wait_until_healthy()


def test_another_feeds_key_is_refused_before_it_can_retire_the_true_one(make_feed, tmp_path):
    feed, other = make_feed(), make_feed(start=False)
    server = feed.servers[0]
    install(rotate(other, tmp_path / "foreign.key"), server)
    wait_until(lambda: "is not certified by" in server.log.read_text(), "the refusal")
    server.redis().hset("K0001", "bid", "4.00")
    assert server.status()["air"]["key_serial"] == 1


@pytest.mark.parametrize("rotations, words", [(1, "serial 2 is another key's"), (2, "serial 2 is retired")])
def test_a_key_from_an_old_copy_of_the_root_key_is_refused_aloud(make_feed, tmp_path, rotations, words):
    feed = make_feed()
    server, old_root = feed.servers[0], shutil.copy(feed.folder / "root.key", tmp_path / "old-root.key")
    for serial in range(2, 2 + rotations):
        install(rotate(feed, tmp_path / f"{serial}.key"), server)
        wait_until(lambda s=serial: server.status()["air"]["key_serial"] == s, "the new key")
        # A key retires those before it only once it is committed, as it is by the time a write is.
        server.redis().hset("K0001", "bid", serial)

    rotate_without_a_clock(old_root, tmp_path / "stale.key")
    install(tmp_path / "stale.key", server)
    wait_until(lambda: "keeping the old settings" in server.log.read_text(), "the refusal")
    status = kestrel("status", server.config, check=False)
    assert status.returncode == 1 and words in status.stdout and words in server.log.read_text()
    assert f"--above-serial {serial}" in status.stdout
    server.redis().hset("K0001", "bid", "4.00")

    rotate_without_a_clock(old_root, tmp_path / "good.key", "--above-serial", serial)
    install(tmp_path / "good.key", server)
    wait_until(lambda: server.status()["air"]["key_serial"] == serial + 1, "the good key")
    feed.wait_until_healthy()
    restart(server)
    assert bid_of(read_bid(feed, tmp_path / "state")) == "4.00"


def feed_with_an_outdated_key(make_feed, tmp_path, rotations):
    """Gives a running feed, and a key that is made from a copy of the root key from before its rotations."""
    feed = make_feed()
    server, old_root = feed.servers[0], shutil.copy(feed.folder / "root.key", tmp_path / "old-root.key")
    for serial in range(2, 2 + rotations):
        install(rotate(feed, tmp_path / f"{serial}.key"), server)
        wait_until(lambda s=serial: server.status()["air"]["key_serial"] == s, "the new key")
        server.redis().hset("K0001", "bid", serial)
    rotate_without_a_clock(old_root, tmp_path / "stale.key")
    return feed, tmp_path / "stale.key"


def goes_on_air(server):
    def verdict():
        status = server.status()
        if "retired" in status.get("refusing", ""):
            return "barred"
        return status.get("on_air") and status["ready"] and "on air"

    return wait_until(verdict, "the start") == "on air"


@pytest.mark.parametrize("rotations", [1, 2])
def test_a_key_that_a_refused_one_has_overwritten_outlasts_a_crash(make_feed, tmp_path, rotations):
    feed, stale = feed_with_an_outdated_key(make_feed, tmp_path, rotations)
    server, kept = feed.servers[0], feed.servers[0].data / "kept-signing.key"
    good = (server.bundle / "signing.key").read_text()
    install(stale, server)
    wait_until(lambda: "keeping the old settings" in server.log.read_text(), "the refusal")
    server.kill()
    server.start()
    assert goes_on_air(server)
    assert (kept.read_text(), kept.stat().st_mode & 0o777) == (good, 0o600)
    server.redis().hset("K0001", "bid", "4.00")
    assert bid_of(read_bid(feed, tmp_path / "state")) == "4.00"
    assert "signing key in its file" in kestrel("status", server.config, check=False).stdout

    # With one rotation the kept key is put back, and with two a later one is made.
    if rotations == 1:
        install(kept, server)
    else:
        server.stop()
        install(rotate(feed, tmp_path / "later.key"), server)
    feed.start()
    assert not kept.exists()


def test_the_right_key_replaces_a_later_one_that_a_waiting_server_was_started_with(make_feed, tmp_path):
    feed = make_feed(servers=3)
    mistaken = feed.servers[2]
    right = shutil.copy(mistaken.bundle / "signing.key", tmp_path / "right.key")
    feed.kill()
    install(rotate(feed, tmp_path / "later.key"), mistaken)
    mistaken.log.write_text("")
    mistaken.start()
    wait_until(mistaken.status, "its start")
    install(right, mistaken)
    wait_until(lambda: re.search("reread|keeping the old", mistaken.log.read_text()), "the reload")
    mistaken.stop()
    assert not (mistaken.data / "kept-signing.key").exists()
    feed.start()
    assert [server.status()["air"]["key_serial"] for server in feed.servers] == [1, 1, 1]


def test_a_server_that_has_yet_to_catch_up_does_not_lose_its_key_to_a_retired_one(make_feed, tmp_path):
    feed = make_feed(servers=3)
    emptied, stale = feed.servers[2], shutil.copy(
        feed.servers[2].bundle / "signing.key", tmp_path / "old.key"
    )
    key = rotate(feed, tmp_path / "new.key")
    for server in feed.servers:
        install(key, server)
    wait_until(lambda: all(s.status()["air"]["key_serial"] == 2 for s in feed.servers), "the new key")
    wait_until((emptied.bundle / "signing.key.spare").exists, "the spare key")
    feed.kill()
    shutil.rmtree(emptied.data)
    emptied.log.write_text("")
    emptied.start()
    wait_until(emptied.status, "its start")
    install(stale, emptied)
    wait_until(lambda: re.search("reread|keeping the old", emptied.log.read_text()), "the reload")
    emptied.kill()
    for server in feed.servers:
        server.start()
    await_spare_key(emptied, 2)


def test_a_key_that_is_overwritten_in_a_stop_is_not_lost(make_feed, tmp_path):
    feed, stale = feed_with_an_outdated_key(make_feed, tmp_path, rotations=2)
    server = feed.servers[0]
    wait_until(lambda: any("serial = 3" in each.read_text() for each in server.bundle.glob("*.spare")))
    server.stop()
    install(stale, server)
    server.start()
    await_spare_key(server, 3)


def test_a_start_refuses_another_key_under_the_serial_in_use(make_feed, tmp_path):
    feed, twin = feed_with_an_outdated_key(make_feed, tmp_path, rotations=1)
    server = feed.servers[0]
    wait_until((server.bundle / "signing.key.spare").exists, "the spare key")
    server.stop()
    install(twin, server)
    server.start()
    await_spare_key(server, 2)
    assert "serial 2 is another key's" in kestrel("status", server.config, check=False).stdout
    install(rotate(feed, tmp_path / "later.key"), server)
    feed.wait_until_healthy()


def await_spare_key(server, serial):
    def has_it():
        status = server.status()
        return status.get("on_air") and status["ready"] and status["air"]["key_serial"] == serial

    wait_until(has_it, "the spare key")
    assert "signing key in its file" in kestrel("status", server.config, check=False).stdout


def test_a_restore_on_offline_bundles_establishes_the_current_key(make_feed, tmp_path):
    feed = make_feed(servers=3)
    first, backup, key = feed.servers[0], tmp_path / "backup", rotate(feed, tmp_path / "new.key")
    old_key = shutil.copy(first.bundle / "signing.key", tmp_path / "old.key")
    root = shutil.move(feed.folder / "root.key", tmp_path / "root.key")
    kestrel("backup", "--config", first.config, backup)
    for server in feed.servers:
        install(key, server)
    wait_until(lambda: all(s.status()["air"]["key_serial"] == 2 for s in feed.servers), "the new key")
    kestrel("backup", "--config", first.config, tmp_path / "later")
    read_bid(feed, tmp_path / "sleeping")
    feed.kill()
    for server in feed.servers:
        shutil.rmtree(server.data)
        leave_only(old_key, server)

    restore = ("restore", "--config", first.config, "--confirm-off", "s2,s3")
    for arguments, message in [
        ([backup], "Give the feed's root.key"),
        ([backup, "--root", root], "which key 2 has retired"),
        ([backup, "--key-serial", 2], "which key 2 has retired"),
        ([tmp_path / "later", "--key-serial", 1], "which key 2 has retired"),
    ]:
        assert message in kestrel(*restore, *arguments, check=False).stderr
        assert not first.data.exists()

    install(key, first)
    kestrel(*restore, backup, "--root", root, "--clear-air")
    for server in feed.servers:
        server.start()
    for server in feed.servers[1:]:
        wait_until(lambda s=server: "key 1 is retired" in s.status().get("refusing", ""), "the refusal")
    assert kestrel("status", "--config", first.config, check=False).returncode == 1
    for server in feed.servers[1:]:
        assert server.status()["takeovers"] == 0
        install(key, server)
    feed.wait_until_healthy()
    feed.redis().hset("K0001", "bid", "4.00")
    assert bid_of(read_bid(feed, tmp_path / "sleeping")) == "4.00"
