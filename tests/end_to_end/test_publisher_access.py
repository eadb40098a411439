"""Credentials and rights that change while a feed runs, and what a restore makes of them."""

import shutil
import signal
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis

from harness import DEADLINE_S, kestrel, wait_until
from publisher_rig import TWO_PUBLISHERS, admits, client, credential, listed, publisher, silent_on_air
from server_rig import edit_settings, open_run, send_batch, standbys
from test_unfinished_loads import abandon, day


def problems(feed):
    return " ".join(feed.servers[0].status()["problems"])


def test_a_removed_publisher_is_cut_off_and_named_until_it_is_forgotten(make_feed):
    feed = make_feed(*TWO_PUBLISHERS, servers=3)
    publisher(feed, "set", "kept", "--occasional")
    away, other = standbys(feed)
    kept = client(feed, other, "kept")
    kept_id = kept.client_id()
    with socket.create_connection((other.host, other.port), DEADLINE_S) as connection:
        connection.sendall(f"AUTH {credential(feed, 'gone')}\r\nHSET K0001 bid 5\r\n".encode())
        replies = connection.makefile("rb")
        assert (replies.readline(), replies.readline()) == (b"+OK\r\n", b":0\r\n")
        away.kill()
        publisher(feed, "remove", "gone")
        assert replies.read() == b""
    assert not admits(feed, other, "gone")
    assert "127.0.0.1 failed to log in" in other.log.read_text()
    assert kept.client_id() == kept_id

    feed.start()
    assert not admits(feed, away, "gone")
    wait_until(lambda: kestrel("handover", away.config, "--to", away.name, check=False).returncode == 0)
    assert silent_on_air(feed) == ["gone"]
    publisher(feed, "forget", "gone")
    wait_until(lambda: silent_on_air(feed) == [], "answers to stop naming it")
    assert not admits(feed, away, "gone")


def test_a_publisher_is_added_and_rotated_through_every_server_at_once(make_feed, quiet_disk):
    feed = make_feed(servers=3, place=quiet_disk)
    publisher(feed, "add", "fx", "--key-prefixes", "FX:", "--occasional")
    assert (feed.folder / "fx.credential").stat().st_mode & 0o077 == 0
    secrets = [credential(feed, "fx")]

    def good():
        (verdicts,) = {
            tuple(admits(feed, server, "fx", each, at_once=True) for each in secrets)
            for server in feed.servers
        }
        return verdicts

    for server in feed.servers:
        with pytest.raises(redis.AuthenticationError):
            server.redis().hset("K0001", "bid", 1)
        client(feed, server, "fx").hset("FX:EUR", "bid", 1)
    publisher(feed, "rotate", "fx", "--keep-old")
    secrets.append(credential(feed, "fx"))
    assert good() == (True, True)
    publisher(feed, "rotate", "fx", "--finish")
    assert good() == (False, True)
    publisher(feed, "rotate", "fx")
    secrets.append(credential(feed, "fx"))
    assert good() == (False, False, True)
    assert listed(feed)["fx"]["key_prefixes"] == ["FX:"]

    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda name: publisher(feed, "add", name), "abcdef"))
        # These write no file, so they do not take turns.
        list(pool.map(lambda name: publisher(feed, "set", name, "--key-prefixes", name), "abcdef"))
    assert all(listed(feed)[name]["key_prefixes"] == [name] for name in "abcdef")
    assert all(admits(feed, feed.servers[0], name, at_once=True) for name in "abcdef")


def test_a_change_outlasts_its_broadcaster(make_feed):
    feed = make_feed(*TWO_PUBLISHERS, servers=3)
    with ThreadPoolExecutor() as pool:
        for _ in range(3):
            old, former = feed.broadcaster(), credential(feed, "kept")
            rotation = pool.submit(publisher, feed, "rotate", "kept")
            # The new credential is saved just before it is offered.
            while not rotation.done() and not any(feed.folder.glob("kept.credential.*")):
                pass
            old.kill()
            rotation.result()
            feed.start()
            assert admits(feed, old, "kept") and not admits(feed, old, "kept", former)

        feed.broadcaster().kill()
        publisher(feed, "set", "kept", "--fields", "bid")
        feed.start()
        list(pool.map(lambda _: publisher(feed, "add", "wanted", check=False), range(4)))
    assert admits(feed, old, "wanted") and not any(feed.folder.glob("*.credential.*"))


def test_rotations_at_once_leave_the_good_credential_in_its_file(make_feed):
    feed = make_feed(*TWO_PUBLISHERS, servers=3)
    with ThreadPoolExecutor(6) as pool:
        for _ in range(15):
            list(pool.map(lambda _: publisher(feed, "rotate", "kept"), range(6)))
            assert admits(feed, feed.servers[0], "kept")


def test_a_refused_command_changes_neither_the_feed_nor_a_credentials_file(make_feed, tmp_path):
    feed = make_feed(*TWO_PUBLISHERS)
    unusable = {"wide": "secret".encode("utf-16"), "lines": b"one\ntwo\n", "long": b"x" * 5000}
    for name, content in {**unusable, "marked": "secret\r\n".encode("utf-8-sig")}.items():
        (tmp_path / name).write_bytes(content)
    publisher(feed, "add", "marked", "--credential-file", tmp_path / "marked")
    assert admits(feed, feed.servers[0], "marked", "secret", at_once=True)
    publisher(feed, "remove", "gone")
    before = listed(feed), credential(feed, "kept"), sorted(feed.folder.iterdir())
    for words, advice in {
        ("add", "kept"): "already has a publisher",
        ("add", "gone"): "kestrel publisher rotate",
        ("add", "two words"): "letters, digits",
        ("add", "new", "--out", feed.folder / "missing" / "new"): "missing",
        ("add", "new", "--out", feed.folder / "kept.credential"): "credential of publisher 'kept'",
        ("rotate", "kept", "--out", tmp_path): "is not a file",
        **{("rotate", "kept", "--credential-file", tmp_path / name): "one line" for name in unusable},
        ("add", "new", "--credential-file", feed.folder / "kept.credential"): "already has that credential",
        ("rotate", "gone", "--credential-file", feed.folder / "gone.credential"): "has been revoked",
        ("set", "kept", "--fields", "offer"): "the schema does not have",
        ("set", "kept", "--key-prefixes", ""): "no key starts like that",
        ("set", "kept", "--rename", "gone"): "has been removed",
        ("remove", "nobody"): "no publisher named",
        ("forget", "kept"): "kestrel publisher remove",
    }.items():
        refusal = publisher(feed, *words, check=False)
        assert refusal.returncode != 0 and advice in refusal.stderr, words
    assert (listed(feed), credential(feed, "kept"), sorted(feed.folder.iterdir())) == before


def test_rights_change_on_an_open_connection_to_a_standby(make_feed):
    feed = make_feed(*TWO_PUBLISHERS, servers=3)
    server = standbys(feed)[0]
    writer = client(feed, server, "kept")
    before = writer.client_id()
    assert writer.hset("new", "bid", 1) == 1
    publisher(feed, "set", "kept", "--fields", "bid")
    with pytest.raises(redis.ResponseError, match="may not change the field"):
        writer.hset("new", "ask", 1)
    assert (writer.hdel("new", "bid"), writer.exists("new")) == (1, 1)
    publisher(feed, "set", "kept", "--all-fields")
    assert writer.hset("new", "ask", 1) == 1
    assert writer.client_id() == before
    assert server.status()["publishing"]["writes"] == {"kept": 3}


@pytest.mark.parametrize("number_first", [True, False])
def test_a_retry_under_narrower_rights_is_told_that_its_number_has_committed(make_feed, number_first):
    feed = make_feed(*TWO_PUBLISHERS)
    kept = client(feed, feed.servers[0], "kept")
    run = open_run(kept)

    def send(number, field):
        commands = [("KESTREL.BATCH", run, number), ("HSET", "K0001", field, number)]
        batch = kept.pipeline()
        for command in commands if number_first else reversed(commands):
            batch.execute_command(*command)
        return batch.execute()

    first = send(1, "ask")
    publisher(feed, "set", "kept", "--fields", "bid")
    if number_first:
        assert send(1, "ask") == first
    else:
        with pytest.raises(redis.ResponseError, match="^COMMITTED .* the last one committed is 1"):
            send(1, "ask")
    with pytest.raises(redis.ResponseError, match="may not change the field"):
        send(2, "ask")
    send(2, "bid")
    assert kept.hmget("K0001", "ask", "bid") == ["1.00", "2.00"]


def test_a_run_outlasts_a_new_name_and_credential_but_not_its_publisher(make_feed):
    feed = make_feed(*TWO_PUBLISHERS)
    (server,) = feed.servers
    run = open_run(client(feed, server, "kept"))
    first = send_batch(client(feed, server, "kept"), run, 1, "K0001", 1)
    client(feed, server, "gone").hset("K0001", "volume", 2)
    publisher(feed, "set", "kept", "--rename", "renamed")
    publisher(feed, "rotate", "renamed")
    assert send_batch(client(feed, server, "renamed"), run, 1, "K0001", 1) == first
    publisher(feed, "add", "kept")
    with pytest.raises(redis.ResponseError, match="NORUN"):
        send_batch(client(feed, server, "kept"), run, 2, "K0001", 1)
    assert client(feed, server, "gone").hget("K0001", "volume") == "2"


def test_a_publisher_keeps_its_name_while_its_load_is_unfinished(make_feed, tmp_path):
    feed = make_feed(*TWO_PUBLISHERS)
    abandon(feed, day(tmp_path, "2.00"), "--publisher", "kept")
    assert "finish the load" in publisher(feed, "set", "kept", "--rename", "new", check=False).stderr
    publisher(feed, "remove", "kept")
    assert "finish the load" in publisher(feed, "forget", "kept", check=False).stderr
    assert list(listed(feed)) == ["gone", "kept"]


def test_forgetting_the_last_publisher_lets_nobody_in_even_after_a_restart(make_feed):
    feed = make_feed("--publisher", "gone")
    publisher(feed, "remove", "gone")
    publisher(feed, "forget", "gone")
    feed.kill()
    with pytest.raises(redis.AuthenticationError):
        feed.start().redis().hset("K0001", "bid", 1)


def test_one_servers_settings_decide_nothing_and_make_the_feed_unhealthy(make_feed):
    feed = make_feed(*TWO_PUBLISHERS, servers=3)
    stale = standbys(feed)[0]
    good = stale.config.read_text()
    assert credential(feed, "kept") not in good
    publisher(feed, "remove", "gone")
    publisher(feed, "set", "kept", "--silence-deadline-ms", 100)
    sections = (
        f'[[publishers]]\nname = "{n}"\ncredential = "{credential(feed, n)}"\n' for n in ("kept", "gone")
    )
    stale.config.write_text(
        'forgotten_publishers = ["gone"]\ncheckpoint_interval_s = 7\n' + good + "".join(sections)
    )
    edit_settings(stale, r"^design_loss = .*", "design_loss = 0.05")
    stale.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "`kestrel publisher`" in problems(feed), "the advice")
    assert "air.design_loss is" in problems(feed)
    assert "checkpoint_interval_s has changed, but needs a restart" in stale.log.read_text()
    wait_until(lambda: kestrel("handover", stale.config, "--to", stale.name, check=False).returncode == 0)
    assert silent_on_air(feed) == ["gone", "kept"]
    assert not admits(feed, stale, "gone")
    stale.config.write_text(good)
    stale.process.send_signal(signal.SIGHUP)
    wait_until(lambda: not problems(feed), "health")

    stale.stop()
    edit_settings(stale, r"^\[air\]", '[air]\ndestinations = ["127.0.0.1:9"]')
    stale.start()
    wait_until(stale.status)
    wait_until(lambda: "the number of air.destinations is" in problems(feed), "the difference to be named")


@pytest.mark.parametrize("backup_is_older", [True, False])
@pytest.mark.parametrize("disk_is_older", [True, False])
def test_a_restore_gives_back_no_credential_or_right(make_feed, tmp_path, backup_is_older, disk_is_older):
    feed = make_feed(*TWO_PUBLISHERS, start=False)
    server, offline, backup = feed.servers[0], tmp_path / "offline", tmp_path / "feed.backup"
    shutil.copytree(server.bundle, offline)
    feed.start()
    if backup_is_older:
        kestrel("backup", "--config", server.config, backup)
    former = credential(feed, "kept")
    publisher(feed, "remove", "gone")
    publisher(feed, "rotate", "kept")
    publisher(feed, "set", "kept", "--key-prefixes", "K", "--occasional")
    if not backup_is_older:
        kestrel("backup", "--config", server.config, backup)
    server.stop()

    restore = ["restore", "--config", server.config, backup]
    if disk_is_older:
        shutil.rmtree(server.bundle)
        shutil.copytree(offline, server.bundle)
    refusal = kestrel(*restore, check=False)
    assert refusal.returncode != 0 and "--publishers" in refusal.stderr
    only_the_operator_knows = backup_is_older and disk_is_older
    good = f"kept={feed.folder / 'kept.credential'}" if only_the_operator_knows else "kept,gone"
    said = kestrel(*restore, "--publishers", good).stdout
    assert "stay good: kept\n" in said and "need new ones: gone\n" in said
    feed.start()
    assert [admits(feed, server, *login) for login in (["kept"], ["kept", former], ["gone"])] == [
        True,
        False,
        False,
    ]
    # Only the later states know that it is occasional.
    assert server.status()["silent_publishers"] == (["gone", "kept"] if only_the_operator_knows else ["gone"])
    assert only_the_operator_knows or listed(feed)["kept"]["key_prefixes"] == ["K"]
    publisher(feed, "rotate", "gone")
    client(feed, server, "gone").hset("K0001", "bid", 1)


def test_a_restore_names_a_forgotten_publisher_whose_values_it_brings_back(make_feed, tmp_path):
    feed = make_feed(*TWO_PUBLISHERS)
    (server,), backup = feed.servers, tmp_path / "feed.backup"
    kestrel("backup", "--config", server.config, backup)
    publisher(feed, "remove", "gone")
    publisher(feed, "forget", "gone")
    publisher(feed, "add", "new")
    server.stop()
    kestrel("restore", "--config", server.config, backup, "--publishers", "kept,new")
    feed.start()
    assert "gone" in silent_on_air(feed)
    assert admits(feed, server, "new") and not admits(feed, server, "gone")


def test_a_server_that_missed_a_revocation_and_a_restore_revives_nothing_and_revokes_nothing(
    make_feed, tmp_path
):
    feed = make_feed(*TWO_PUBLISHERS, servers=3)
    (first, _, late), backup = feed.servers, tmp_path / "feed.backup"
    kestrel("backup", "--config", first.config, backup)
    assert late.stop() == 0
    publisher(feed, "remove", "gone")
    kestrel(
        "restore", "--config", first.config, backup, "--publishers", "kept,gone", "--confirm-off", late.name
    )
    wait_until(lambda: publisher(feed, "add", "new", check=False).returncode == 0, "the restored feed")
    feed.start()
    for server in feed.servers:
        client(feed, server, "new").hset("K0001", "bid", 2)
        assert not admits(feed, server, "gone")


def test_a_rehearsal_keeps_its_own_publishers(make_feed, tmp_path):
    real, backup = make_feed("--publisher", "real"), tmp_path / "feed.backup"
    kestrel("backup", "--config", real.servers[0].config, backup)
    real.kill()
    rehearsal = make_feed("--publisher", "trial", start=False)
    rehearsal.restore(backup, "--rehearsal")
    assert list(listed(rehearsal.start())) == ["trial"]
