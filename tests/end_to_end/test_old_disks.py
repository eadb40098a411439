"""Disks of several servers that are put back from copies, and restores that are cut short."""

import contextlib
import os
import re
import shutil
import signal
import socket

import pytest
import redis

from harness import kestrel, wait_until
from publisher_rig import TWO_PUBLISHERS, admits, publisher
from server_rig import Publisher, answered, checkpoint_every_second, etcd_leader, etcd_of, members, send_batch
from terminal_daemon import Daemon
from test_known_faults import known_fault


def copy(source, target):
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target, ignore=shutil.ignore_patterns("*:0"))  # etcd's sockets


def bids(daemon):
    request = {"keys": ["K0001", "K0900"], "fields": ["bid"], "timeout_ms": 100_000}
    status, answer = daemon.call("/v1/read", request)
    assert status == 200, answer
    return [record["values"]["bid"] for record in answer["records"]], int(answer["lineage"])


def offered_version(server):
    said = kestrel("recover", server.config, check=False)
    offer = re.search(r"loss-after (\d+)", said.stdout)
    assert offer, said.stderr
    return int(offer[1])


def recover(feed, server):
    """Starts the others, which the command must reach."""
    version = offered_version(server)
    feed.start_around(server)
    kestrel("recover", server.config, "--accept-loss-after", version)


def recover_where_told(feed, server):
    """Of servers that were killed together, any may hold the best log."""
    for _ in feed.servers:
        version = offered_version(server)
        feed.start_around(server)
        done = kestrel("recover", server.config, "--accept-loss-after", version, check=False)
        if not (better := re.search(r"(\w+) holds a better log", done.stderr)):
            break
        server = next(each for each in feed.servers if each.name == better[1])
        server.kill()
    assert done.returncode == 0, done.stderr


def log_of(server):
    return server.status().get("log", {}).get("member", "")


def write_when_able(server, *change):
    def accepts():
        with contextlib.suppress(redis.RedisError):
            return server.redis().hset(*change) >= 0

    wait_until(accepts, "a write")


def checkpoint_now(server, tmp_path):
    kestrel("backup", "--config", server.config, tmp_path / "backup")


@pytest.mark.parametrize("copied", ["before the first start", "later"])
def test_terminals_never_mix_two_histories_when_every_disk_is_put_back(make_feed, tmp_path, copied):
    feed = make_feed(servers=3, start=copied == "later")
    feed.kill()
    for server in feed.servers:
        copy(server.data, tmp_path / server.name)
    feed.start().redis().hset("K0001", "bid", "2.00")
    with Daemon(feed, tmp_path / "sleeping") as sleeping:
        assert bids(sleeping)[0] == ["2.00", "900.00"]
    with Daemon(feed, tmp_path / "listening") as listening:
        _, lineage = bids(listening)
        last = feed.broadcaster().status()["version"]
        feed.kill()
        for server in feed.servers:
            copy(tmp_path / server.name, server.data)
        feed.start()
        assert feed.broadcaster().status()["lineage"] > lineage
        wait_until(lambda: feed.broadcaster().status()["version"] > last, "the new branch to pass the old")
        feed.redis().hset("K0900", "bid", "3.00")
        after, _ = wait_until(lambda: (seen := bids(listening))[0][1] == "3.00" and seen)
        assert after == ["1.00", "3.00"]
    with Daemon(feed, tmp_path / "sleeping") as sleeping:
        assert bids(sleeping)[0] == ["1.00", "3.00"]


def test_a_witness_that_heard_more_than_the_disks_hold_stops_publishing(make_feed, tmp_path):
    feed = make_feed(servers=3, start=False)
    witness, first = Daemon(feed, tmp_path / "witness"), feed.servers[0]
    for server in feed.servers:
        with server.config.open("a") as settings:
            settings.write(f'\n[[witnesses]]\nname = "east"\naddress = "127.0.0.1:{witness.port}"\n')

    def start_and_see_it_refuse():
        for server in feed.servers:
            server.start()
        wait_until(lambda: "no longer hold" in str(first.status().get("problems")), "the objection")
        wait_until(lambda: any(server.status().get("refusing") for server in feed.servers), "the refusal")
        with pytest.raises(redis.RedisError):
            first.redis().hset("K0001", "bid", "3.00")

    with witness:
        feed.start().kill()
        for server in feed.servers:
            copy(server.data, tmp_path / server.name)
        feed.start().redis().hset("K0001", "bid", "2.00")
        wait_until(lambda: bids(witness)[0][0] == "2.00", "the witness to hear it")
        feed.kill()
        for server in feed.servers:
            copy(tmp_path / server.name, server.data)
        start_and_see_it_refuse()
        feed.kill()
        start_and_see_it_refuse()
    with witness:
        feed.wait_until_healthy()
        feed.redis().hset("K0001", "bid", "2.00")


def start_and_await(feed, words):
    for server in feed.servers:
        server.start()
    wait_until(lambda: all(words in log_of(server) for server in feed.servers), words)


def test_a_copy_beside_an_empty_disk_is_known_by_the_third_servers_log(make_feed, tmp_path):
    feed = make_feed(servers=3)
    copied, emptied, behind = feed.servers
    copied.kill()
    copy(copied.data, tmp_path / "copy")
    answered(lambda: behind.redis().hset("K0001", "bid", "2.00") == 0)
    feed.start()
    assert behind.redis().hget("K0001", "bid") == "2.00"
    behind.kill()
    answered(lambda: copied.redis().hset("K0001", "bid", "3.00") == 0)
    feed.kill()
    copy(tmp_path / "copy", copied.data)
    shutil.rmtree(emptied.data)
    start_and_await(feed, "s1 and s2 have lost their logs or hold old copies")


def test_a_copy_beside_an_empty_disk_is_known_by_its_own_servers_memory(make_feed, tmp_path):
    feed = make_feed(servers=3)
    copied, emptied, behind = feed.servers
    copied.signal(signal.SIGSTOP)
    copy(copied.data, tmp_path / "copy")
    behind.kill()
    copied.signal(signal.SIGCONT)
    write_when_able(copied, "K0001", "bid", "2.00")
    copied.kill()
    emptied.lose_power()
    copy(tmp_path / "copy", copied.data)
    shutil.rmtree(emptied.data)
    start_and_await(feed, "s1 and s2 have lost their logs or hold old copies")
    assert "this disk is an old copy" in copied.log.read_text()


def test_a_machine_that_is_put_back_with_its_memory_proves_no_disk(make_feed, tmp_path):
    feed = make_feed(servers=3)
    first, behind, copied = feed.servers
    behind.kill()
    copied.kill()
    copy(copied.data, tmp_path / "copy")
    remembered = copied.memory.read_bytes()
    copied.start()
    write_when_able(first, "K0001", "bid", "2.00")
    first.kill()
    copied.kill()
    copy(tmp_path / "copy", copied.data)
    copied.memory.write_bytes(remembered)
    for server in (behind, copied):
        server.start()
    for server in (behind, copied):
        wait_until(lambda server=server: "waiting for s1 to answer" in log_of(server), "the wait")
    assert feed.start().redis().hget("K0001", "bid") == "2.00"


@pytest.mark.parametrize("since", ["a write", "a restore"])
def test_a_lone_server_does_not_go_on_from_a_disk_that_its_memory_disproves(make_feed, tmp_path, since):
    feed = make_feed()
    (server,) = feed.servers
    checkpoint_now(server, tmp_path)
    server.kill()
    copy(server.data, tmp_path / "copy")
    if since == "a restore":
        kestrel("restore", "--config", server.config, tmp_path / "backup")
    server.start()
    write_when_able(server, "K0001", "bid", "2.00")
    server.kill()
    copy(tmp_path / "copy", server.data)
    for _ in range(2):
        server.start()
        wait_until(
            lambda: server.status().get("ready") or "kestrel recover" in log_of(server), "its decision"
        )
        assert "s1 can remember later updates" in log_of(server)
        server.kill()
    recover_where_told(feed, server)
    assert feed.start().redis().hget("K0001", "bid") == "1.00"


def put_back_logs(backup, data):
    """As a snapshot of the volume would, it leaves the mark of the last run as it is."""
    for member in (backup / "log").glob("etcd-*"):
        copy(member, data / "log" / member.name)


@pytest.mark.real_time
@pytest.mark.parametrize("stalls", [True, False])
def test_a_version_that_has_aired_outlasts_a_copy_from_just_before_it(make_feed, tmp_path, stalls):
    """If the copied server stalls while its member stores the version, its memory has less than its disk."""
    feed = make_feed(servers=3)
    broadcaster = etcd_leader(feed)  # So that no election holds the write up.
    kestrel("handover", broadcaster.config, "--to", broadcaster.name)
    copied, behind = (server for server in feed.servers if server is not broadcaster)
    answered(lambda: broadcaster.redis().hset("K0900", "bid", "2.00") == 0)
    with Daemon(feed, tmp_path / "state") as daemon:
        wait_until(lambda: bids(daemon)[0] == ["1.00", "2.00"], "the saved write")
        member = etcd_of(copied)
        copied.signal(signal.SIGSTOP)
        copy(copied.data, tmp_path / "copy")
        os.kill(member, signal.SIGCONT)
        behind.kill()
        if not stalls:
            copied.signal(signal.SIGCONT)
        with socket.create_connection((broadcaster.host, broadcaster.port)) as publisher:
            publisher.sendall(b"HSET K0001 bid 3.00\r\n")
            request = {"keys": ["K0001"], "fields": ["bid"], "timeout_ms": 100}
            shown = set()

            def has_aired():
                status, answer = daemon.call("/v1/read", request)
                shown.update(
                    record["values"]["bid"] for record in (answer["records"] if status == 200 else [])
                )
                return "3.00" in shown

            wait_until(
                lambda: has_aired() or (stalls and broadcaster.status().get("role") == "standby"),
                "the write on the air, or a broadcaster that gives up",
            )
            broadcaster.kill()
            reply = publisher.recv(100)
        copied.kill()
        put_back_logs(tmp_path / "copy", copied.data)
        for server in (copied, behind):
            server.start()
        if not stalls:
            wait_until(lambda: "to answer" in log_of(copied), "the wait for the broadcaster")
            broadcaster.start()
        write_when_able(copied, "K0900", "ask", "4.00")
        unsaved, saved = bids(daemon)[0]
        assert saved == "2.00"
        assert unsaved == "3.00" or "3.00" not in shown
        was_refused = reply.startswith(b"-") and unsaved != "3.00"
        assert not stalls or reply == b"" or was_refused, "one server of three cannot save a write"


def test_a_server_that_heard_more_than_the_disks_hold_stops_the_start(make_feed, tmp_path):
    feed = make_feed(servers=3)
    copied, emptied, listener = feed.servers
    note = listener.data / "log" / "aired"

    def noted():
        return note.read_bytes() if note.exists() else b""

    listener.kill()
    wait_until(lambda: members(copied)["members"][2]["seat"] == "none", "its removal")
    # It cannot join while its folder has no place for a new member.
    obstacles = [listener.data / "log" / f"etcd-{number:08}" for number in range(1, 20)]
    obstacles = [each for each in obstacles if not each.exists()]
    for each in obstacles:
        each.touch()
    listener.start()
    copied.signal(signal.SIGSTOP)
    copy(copied.data, tmp_path / "copy")
    copied.signal(signal.SIGCONT)
    answered(lambda: copied.redis().hset("K0001", "bid", "3.00") == 0)
    for _ in range(3):
        before = noted()
        wait_until(lambda: noted() != before, "a note of the air")
    feed.kill()
    for each in obstacles:
        each.unlink()
    copy(tmp_path / "copy", copied.data)
    shutil.rmtree(emptied.data)
    start_and_await(feed, "s3 heard")


def test_a_disk_of_another_start_from_the_same_copies_does_not_join(make_feed, tmp_path):
    feed = make_feed(servers=3)
    *_, stranger = feed.servers
    feed.kill()
    for server in feed.servers:
        copy(server.data, tmp_path / server.name)
    feed.start().redis().hset("K0001", "bid", "2.00")
    assert stranger.redis().hget("K0001", "bid") == "2.00"
    feed.kill()
    copy(stranger.data, tmp_path / "first start")
    for server in feed.servers:
        copy(tmp_path / server.name, server.data)
    feed.start()
    stranger.kill()
    copy(tmp_path / "first start", stranger.data)
    stranger.start()
    wait_until(lambda: "two histories" in log_of(stranger), "the question")
    feed.kill()
    for server in feed.servers[:2]:
        shutil.rmtree(server.data)
    recover(feed, stranger)
    assert feed.start().redis().hget("K0001", "bid") == "2.00"


def put_back_copies_from_before_some_writes(make_feed, tmp_path, copies, noted=True):
    """Gives the stopped feed, whose last server has a current disk, and the writer."""
    feed = make_feed(servers=3, start=False)
    checkpoint_every_second(feed)
    old, current = feed.start().servers[:copies], feed.servers[-1]
    feed.kill()
    for server in old:
        copy(server.data, tmp_path / server.name)
    writer = Publisher(feed.start().servers)
    writer.advance()
    writer.stop()
    for server in old if noted else []:  # A server notes what it holds before it is ready.
        server.kill()
        feed.start()
    assert current.redis().exists(writer.key(len(writer.replies)))
    feed.kill()
    for server in old:
        copy(tmp_path / server.name, server.data)
    return feed, writer


def start_unasked(feed):
    def waits():
        return any("hold old copies" in log_of(server) for server in feed.servers)

    for server in feed.servers:
        if not server.running():
            server.start()
    if wait_until(lambda: waits() and "waits" or feed.healthy(), "their verdict") == "waits":
        pytest.fail("they wait for an operator")


TWO_OLD_OF_THREE = known_fault("the two may have held a later write, so the feed waits")


@pytest.mark.parametrize("copies", [1, pytest.param(2, marks=TWO_OLD_OF_THREE)])
def test_a_current_disk_beside_old_ones_keeps_every_write_and_receipt(make_feed, tmp_path, copies):
    feed, writer = put_back_copies_from_before_some_writes(make_feed, tmp_path, copies)
    start_unasked(feed)
    for server in feed.servers:
        writer.check(server)


def test_so_does_one_beside_two_copies_whose_later_writes_nobody_has_noted(make_feed, tmp_path):
    feed, writer = put_back_copies_from_before_some_writes(make_feed, tmp_path, 2, noted=False)
    for server in feed.servers:
        server.start()

    def waits():
        return any("run `kestrel recover`" in log_of(server) for server in feed.servers)

    if wait_until(lambda: waits() and "waits" or feed.healthy(), "their verdict") == "waits":
        recover_every_write(feed, writer)
    else:
        for server in feed.servers:
            writer.check(server)


def test_one_current_disk_beside_two_old_ones_waits_for_a_recovery_that_keeps_every_write(
    make_feed, tmp_path
):
    feed, writer = put_back_copies_from_before_some_writes(make_feed, tmp_path, 2)
    start_and_await(feed, f"run `kestrel recover` on {feed.servers[-1].name}")
    recover_every_write(feed, writer)


def recover_every_write(feed, writer):
    current = feed.servers[-1]
    current.kill()
    recover(feed, current)
    for server in feed.start().servers:
        # A recovery ends every run, so a batch that is sent again is refused, and does not apply twice.
        for sequence in (1, len(writer.replies)):
            with pytest.raises(redis.ResponseError, match="^NORUN "):
                send_batch(server.redis(), writer.run_id, sequence, writer.key(1), -1)
        for sequence in range(1, len(writer.replies) + 1):
            assert server.redis().hget(writer.key(sequence), "volume") == str(sequence)


def test_old_logs_do_not_go_on_while_a_checkpoint_holds_later_writes(make_feed, tmp_path):
    feed = make_feed(servers=3)
    first, *old = feed.servers
    feed.kill()
    for server in old:
        copy(server.data, tmp_path / server.name)
    feed.start().redis().hset("K0001", "bid", "2.00")
    checkpoint_now(first, tmp_path)
    feed.kill()
    shutil.rmtree(first.data / "log")
    for server in old:
        copy(tmp_path / server.name, server.data)
    for server in feed.servers:
        server.start()
    advice = f"run `kestrel recover` on {first.name}"
    wait_until(lambda: advice in log_of(first), "the advice")
    old[0].kill()
    assert f"{first.name} holds a later checkpoint" in kestrel("recover", old[0].config, check=False).stderr
    first.kill()
    recover(feed, first)
    assert feed.start().redis().hget("K0001", "bid") == "2.00"


@pytest.mark.parametrize(
    "returned, parts",
    [(2, "log checkpoints"), pytest.param(1, "log checkpoints", marks=TWO_OLD_OF_THREE), (2, "log")],
)
def test_old_logs_do_not_go_on_once_a_later_lineage_has_been_heard(make_feed, tmp_path, returned, parts):
    def copy_records(source, target):
        for part in parts.split():
            copy(source / part, target / part)

    feed = make_feed(servers=3)
    first = feed.servers[0]
    feed.kill()
    for server in feed.servers:
        copy_records(server.data, tmp_path / server.name)
    feed.start().redis().hset("K0001", "bid", "2.00")
    for server in feed.servers[1:]:  # A server notes what it holds before it is ready.
        server.kill()
        feed.start()
    assert first.redis().hget("K0001", "bid") == "2.00"
    if parts == "log":
        checkpoint_now(feed.servers[-1], tmp_path)
    feed.kill()
    for server in feed.servers:
        copy_records(server.data, tmp_path / f"current {server.name}")
        copy_records(tmp_path / server.name, server.data)
    for server in feed.servers:
        server.start()
    reason = "heard a later lineage" + ("|run `kestrel recover`" if parts == "log" else "")
    wait_until(lambda: re.search(reason, log_of(first)), "the advice")
    for server in feed.servers[:returned]:
        server.kill()
        copy_records(tmp_path / f"current {server.name}", server.data)
    start_unasked(feed)
    assert feed.redis().hget("K0001", "bid") == "2.00"


def test_a_restore_that_was_given_up_discards_no_later_writes(make_feed, tmp_path):
    feed = make_feed(servers=3)
    first, second, restored = feed.servers
    kestrel("backup", "--config", first.config, tmp_path / "backup")
    feed.kill()
    kestrel("restore", "--config", restored.config, tmp_path / "backup", "--confirm-off", "s1,s2")
    for server in (first, second):
        server.start()
    wait_until(lambda: all("waiting for" in log_of(server) for server in (first, second)), "both to wait")
    kestrel("replace", restored.name, "--config", first.config, "--confirm-off")
    feed.broadcaster()
    wait_until(lambda: first.status().get("epoch", 0) > 1, "the two to go on")
    first.redis().hset("K0001", "bid", "2.00")
    feed.kill()
    for server in feed.servers:
        server.start()
    wait_until(lambda: "two histories" in log_of(first), "the question")
    restored.kill()
    shutil.rmtree(restored.data)
    assert feed.start().redis().hget("K0001", "bid") == "2.00"


def test_recover_follows_the_log_past_a_checkpoint_of_a_branch_that_was_left(make_feed, tmp_path):
    feed = make_feed(servers=3)
    first = feed.servers[0]
    feed.kill()
    for server in feed.servers:
        copy(server.data, tmp_path / server.name)
    feed.start().redis().hset("K0001", "bid", "9.00")
    checkpoint_now(first, tmp_path)
    feed.kill()
    copy(first.data / "checkpoints", tmp_path / "left")
    for server in feed.servers:
        copy(tmp_path / server.name, server.data)
    _, behind, emptied = feed.start().servers
    behind.stop()  # Of servers that die together, any may have the best log.
    first.redis().hset("K0001", "bid", "2.00")
    feed.kill()
    shutil.rmtree(emptied.data)
    shutil.copytree(tmp_path / "left", first.data / "checkpoints", dirs_exist_ok=True)
    recover(feed, first)
    assert feed.start().redis().hget("K0001", "bid") == "2.00"


@pytest.mark.parametrize("log_is_lost", [False, True])
def test_a_restore_that_is_cut_short_leaves_nothing_that_recover_believes(make_feed, tmp_path, log_is_lost):
    feed = make_feed()
    server = feed.servers[0]
    kestrel("backup", "--config", server.config, tmp_path / "old")
    feed.redis().hset("K0001", "bid", "2.00")
    checkpoint_now(server, tmp_path)
    feed.kill()
    obstacle = server.data / "log" / "permit.partial"
    obstacle.mkdir()
    assert kestrel("restore", "--config", server.config, tmp_path / "old", check=False).returncode != 0
    obstacle.rmdir()
    if log_is_lost:
        shutil.rmtree(server.data / "log")
    recover(feed, server)
    assert feed.start().redis().hget("K0001", "bid") == "2.00"


@pytest.mark.parametrize("verb", ["restore", "recover"])
def test_a_copy_of_a_whole_server_revives_no_credential(make_feed, tmp_path, verb):
    feed = make_feed(*TWO_PUBLISHERS)
    server = feed.servers[0]
    checkpoint_now(server, tmp_path)
    feed.kill()
    copy(server.bundle, tmp_path / "whole")
    publisher(feed.start(), "remove", "gone")
    wait_until(lambda: server.status()["silent_publishers"] == ["gone"], "the revocation")
    feed.kill()
    copy(tmp_path / "whole", server.bundle)

    command = [verb, "--config", server.config]
    if verb == "restore":
        command.append(tmp_path / "backup")
    else:
        command += ["--accept-loss-after", kestrel(*command, check=False).stdout.split()[-1]]
    refusal = kestrel(*command, check=False)
    assert refusal.returncode != 0 and "--publishers" in refusal.stderr
    kestrel(*command, "--publishers", "kept")
    feed.start()
    assert (admits(feed, server, "kept"), admits(feed, server, "gone")) == (True, False)


def test_a_recovery_names_the_best_of_two_better_logs(make_feed):
    feed = make_feed(servers=5)
    feed.wait_until_healthy()
    worst, better, best, *_ = feed.servers
    writer = Publisher([best])
    for server in (worst, better):
        server.kill()
        writer.advance()
    writer.stop()
    feed.kill()
    for server in (better, best):
        server.start()
    wait_until(lambda: all("to answer" in log_of(each) for each in (better, best)), "their disks")
    assert "s3 holds a better log" in kestrel("recover", worst.config, check=False).stderr


def test_a_recovery_that_reached_only_one_other_server_can_be_run_again(make_feed, tmp_path):
    feed = make_feed(servers=3)
    survivor, reached, missed = feed.servers
    feed.redis().hset("K0001", "bid", "2.00")
    assert survivor.redis().hget("K0001", "bid") == "2.00"
    feed.kill()
    # This leaves on one disk what the order would have.
    copy(survivor.data, reached.data)
    kestrel(
        "recover", reached.config, "--accept-loss-after", offered_version(reached), "--confirm-off", "s1,s3"
    )
    shutil.rmtree(missed.data)
    recover(feed, survivor)
    assert feed.start().redis().hget("K0001", "bid") == "2.00"
