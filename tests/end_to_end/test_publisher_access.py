"""Credentials and rights that change while a feed runs, and what a restore makes of them."""

import json
import re
import shutil
import signal
import socket
import time

import pytest
import redis

from harness import DEADLINE_S, kestrel, wait_until
from server_rig import edit_settings, members, open_run, send_batch, standbys, wait_for_successor

TWO_PUBLISHERS = ("--publisher", "kept", "--publisher", "gone")


def credential(feed, name):
    return (feed.folder / f"{name}.credential").read_text().strip()


def client(feed, server, name):
    return server.redis(username=name, password=credential(feed, name))


def admits(feed, server, name):
    try:
        return client(feed, server, name).ping()
    except redis.RedisError as error:
        refused = "WRONGPASS|invalid username-password"
        if not re.search(refused, str(error)):
            # A login that comes just before a revocation is cut off, and the next is refused.
            assert re.search("closed by server|reset by peer|Broken pipe", str(error))
            with pytest.raises(redis.RedisError, match=refused):
                client(feed, server, name).ping()
        return False


def reload(server):
    before = server.log.read_text().count("reread")
    server.process.send_signal(signal.SIGHUP)
    wait_until(lambda: server.log.read_text().count("reread") > before, "the settings to be reread")


def remove(servers, name):
    for server in servers:
        edit_settings(server, rf'^\[\[publishers\]\]\nname = "{name}"\ncredential = .*\n', "")
        reload(server)


def silent_on_air(feed):
    answer = kestrel("read", "K0001", "--json", "--config", feed.terminal_config).stdout
    return json.loads(answer)["silent_publishers"]


def test_a_removed_publisher_is_cut_off_and_named_until_it_is_forgotten(make_feed):
    feed = make_feed(*TWO_PUBLISHERS, servers=3)
    away, other = standbys(feed)
    present = [feed.broadcaster(), other]
    kept = client(feed, other, "kept")
    kept_id = kept.client_id()
    with socket.create_connection((other.host, other.port), DEADLINE_S) as connection:
        connection.sendall(f"AUTH {credential(feed, 'gone')}\r\nHSET K0001 bid 5\r\n".encode())
        replies = connection.makefile("rb")
        assert (replies.readline(), replies.readline()) == (b"+OK\r\n", b":0\r\n")
        away.kill()
        remove(present, "gone")
        assert replies.read() == b""
    assert not admits(feed, other, "gone")
    assert "127.0.0.1 failed to log in" in other.log.read_text()
    assert kept.client_id() == kept_id
    wait_until(lambda: silent_on_air(feed) == ["gone"], "answers to name it")

    feed.start()
    assert not admits(feed, away, "gone")
    assert "revoked the credential of publisher gone" in away.log.read_text()
    for server in feed.servers:
        edit_settings(server, r"^name =", 'forgotten_publishers = ["gone"]\nname =')
        reload(server)
    wait_until(lambda: silent_on_air(feed) == [], "answers to stop naming it")
    assert not admits(feed, away, "gone")


def test_rights_change_on_an_open_connection_to_a_standby(make_feed):
    feed = make_feed(*TWO_PUBLISHERS, servers=3)
    server = standbys(feed)[0]
    writer = client(feed, server, "kept")
    before = writer.client_id()
    assert writer.hset("new", "bid", 1) == 1
    edit_settings(server, r'^name = "kept"', 'name = "kept"\nfields = ["bid"]')
    reload(server)
    with pytest.raises(redis.ResponseError, match="may not change the field"):
        writer.hset("new", "ask", 1)
    assert (writer.hdel("new", "bid"), writer.exists("new")) == (1, 1)
    assert writer.client_id() == before
    assert server.status()["publishing"]["writes"] == {"kept": 2}


@pytest.mark.parametrize("number_first", [True, False])
def test_a_retry_under_narrower_rights_is_told_that_its_number_has_committed(make_feed, number_first):
    feed = make_feed(*TWO_PUBLISHERS, servers=3)
    server = standbys(feed)[0]
    run = open_run(client(feed, server, "kept"))

    def send(number, field):
        commands = [("KESTREL.BATCH", run, number), ("HSET", "K0001", field, number)]
        batch = client(feed, server, "kept").pipeline()
        for command in commands if number_first else reversed(commands):
            batch.execute_command(*command)
        return batch.execute()

    first = send(1, "ask")
    edit_settings(server, r'^name = "kept"', 'name = "kept"\nfields = ["bid"]')
    reload(server)
    if number_first:
        assert send(1, "ask") == first
    else:
        with pytest.raises(redis.ResponseError, match="^COMMITTED .* the last one committed is 1"):
            send(1, "ask")

    def refusal():
        with pytest.raises(redis.ResponseError) as error:
            send(2, "ask")
        return str(error.value)

    assert "differ between the servers" in refusal(), "another server might yet commit a try of 2"
    for other in (each for each in feed.servers if each is not server):
        edit_settings(other, r'^name = "kept"', 'name = "kept"\nfields = ["bid"]')
        reload(other)
    wait_until(lambda: "may not change the field" in refusal(), "the rights to commit")
    send(2, "bid")
    assert client(feed, server, "kept").hmget("K0001", "ask", "bid") == ["1.00", "2.00"]


def test_removing_the_last_publisher_lets_nobody_in_and_fixed_settings_are_named(make_feed):
    feed = make_feed("--publisher", "gone")
    server = feed.servers[0]
    edit_settings(server, r"^name =", "checkpoint_interval_s = 7\nname =")
    edit_settings(server, r"^rate_bits_per_s = .*", "rate_bits_per_s = 3000000")
    remove(feed.servers, "gone")
    with pytest.raises(redis.AuthenticationError):
        server.redis().hset("K0001", "bid", 1)
    assert re.findall(r"(\S+) has changed, but needs a restart", server.log.read_text()) == [
        "checkpoint_interval_s"
    ]


@pytest.mark.parametrize("backup_is_older", [True, False])
@pytest.mark.parametrize("disk_is_older", [True, False])
def test_a_restore_with_old_settings_revives_no_credential(
    make_feed, tmp_path, backup_is_older, disk_is_older
):
    feed = make_feed(*TWO_PUBLISHERS, start=False)
    server, offline, backup = feed.servers[0], tmp_path / "offline", tmp_path / "feed.backup"
    shutil.copytree(server.bundle, offline)
    feed.start()
    kestrel("backup", "--config", server.config, backup)
    remove(feed.servers, "gone")
    wait_until(lambda: server.status()["silent_publishers"] == ["gone"], "the revocation")
    client(feed, server, "kept").hset("K0001", "bid", 1)
    if not backup_is_older:
        backup.unlink()
        kestrel("backup", "--config", server.config, backup)
    server.stop()

    shutil.copy(offline / "server.toml", server.config)
    restore = ["restore", "--config", server.config, backup]
    if disk_is_older:
        shutil.rmtree(server.bundle)
        shutil.copytree(offline, server.bundle)
        refusal = kestrel(*restore, check=False)
        assert refusal.returncode != 0 and "--publishers" in refusal.stderr
    restore += ["--publishers", "kept" if backup_is_older and disk_is_older else "kept,gone"]
    said = kestrel(*restore).stdout
    assert "stay good: kept\n" in said and "need new ones: gone\n" in said
    feed.start()
    assert (admits(feed, server, "kept"), admits(feed, server, "gone")) == (True, False)
    assert server.status()["silent_publishers"] == ["gone"]


def restore_on_first(feed, backup, publishers):
    """The others have lost their disks."""
    first, *others = feed.servers
    for server in others:
        shutil.rmtree(server.data)
    off = ",".join(server.name for server in others)
    kestrel("restore", "--config", first.config, backup, "--publishers", publishers, "--confirm-off", off)


@pytest.mark.parametrize("disk", ["kept", "lost"])
def test_a_restore_revokes_a_credential_that_only_other_servers_list(make_feed, tmp_path, disk):
    feed = make_feed(*TWO_PUBLISHERS, servers=3, start=False)
    first, backup = feed.servers[0], tmp_path / "feed.backup"
    shutil.copy(next(first.data.rglob("*.checkpoint")), backup)
    feed.start()
    client(feed, first, "gone").hset("K0001", "bid", 1)
    feed.kill()
    edit_settings(first, r'^\[\[publishers\]\]\nname = "gone"\ncredential = .*\n', "")
    if disk == "lost":
        shutil.rmtree(first.data)
    restore_on_first(feed, backup, "kept")
    feed.start()
    for server in feed.servers:
        client(feed, server, "kept").hset("K0001", "bid", 2)
        assert not admits(feed, server, "gone")


def test_a_restore_revokes_a_credential_that_only_a_late_server_lists(make_feed, tmp_path):
    feed = make_feed(*TWO_PUBLISHERS, servers=3, start=False)
    (first, second, late), backup = feed.servers, tmp_path / "feed.backup"
    shutil.copy(next(first.data.rglob("*.checkpoint")), backup)
    feed.start()
    remove([first, second], "gone")
    wait_until(lambda: not admits(feed, late, "gone"), "the revocation")
    feed.kill()
    shutil.rmtree(first.data)
    restore_on_first(feed, backup, "kept")
    first.start()
    second.start()
    wait_until(lambda: first.status() and second.status(), "the start")
    kestrel("replace", "--config", first.config, late.name, "--confirm-off")
    wait_until(lambda: first.status().get("on_air") and second.status().get("on_air"), "the restored feed")

    # A credential that is added meanwhile is no stranger.
    (feed.folder / "new.credential").write_text("ab" * 32)
    for server in feed.servers:
        with server.config.open("a") as settings:
            settings.write(f'\n[[publishers]]\nname = "new"\ncredential = "{credential(feed, "new")}"\n')
        if server is not late:
            reload(server)
    wait_until(lambda: admits(feed, first, "new"), "the new publisher")

    feed.start()
    client(feed, late, "new").hset("K0001", "bid", 2)
    assert not admits(feed, late, "gone")
    second.stop()
    second.config.write_text(late.config.read_text().replace('name = "s3"', 'name = "s2"', 1))
    feed.start()
    assert not any(admits(feed, server, "gone") for server in (second, late))


def restore_without_the_last_server(feed, backup):
    kestrel("backup", "--config", feed.servers[0].config, backup)
    feed.kill()
    restore_and_start_without_the_last(feed, backup)


def restore_and_start_without_the_last(feed, backup, writer="kept"):
    first, *_, late = feed.servers
    restore_on_first(feed, backup, "kept,gone")
    present = feed.servers[:-1]
    for server in present:
        server.start()
    wait_until(lambda: all(server.status() for server in present), "the start")
    kestrel("replace", "--config", first.config, late.name, "--confirm-off")
    wait_until(lambda: all(server.status().get("on_air") for server in present), "the restored feed")
    wait_until(lambda: all(each["writes"] for each in members(first)["members"][:-1]), "the voters")
    wait_until(lambda: writes(feed, first, writer), "a write")


def writes(feed, server, name):
    """False while it is refused for now. A refused login is an error."""
    assert admits(feed, server, name)
    try:
        client(feed, server, name).hset("K0001", "bid", 2)
    except redis.ResponseError as error:
        assert re.match("TRYAGAIN|REFUSED|UNKNOWN", str(error))
        return False
    return True


def renew_credential(feed, name):
    """Edits every server's settings, and gives the old credential."""
    old = credential(feed, name)
    (feed.folder / f"{name}.credential").write_text("cd" * 32)
    for server in feed.servers:
        edit_settings(server, re.escape(old), credential(feed, name))
    return old


def assert_renewed(feed, name, old):
    for server in feed.servers:
        wait_until(lambda s=server: writes(feed, s, name), "a write under the new credential")
        with pytest.raises(redis.RedisError, match="WRONGPASS|invalid username-password"):
            server.redis(username=name, password=old).ping()


def test_a_change_of_credential_after_a_restore_outlasts_the_broadcaster(make_feed, tmp_path):
    feed = make_feed(*TWO_PUBLISHERS, servers=5)
    restore_without_the_last_server(feed, tmp_path / "feed.backup")
    present, broadcaster = feed.servers[:-1], feed.broadcaster()
    first, *others = (server for server in present if server is not broadcaster)
    old = renew_credential(feed, "kept")
    reload(first)
    broadcaster.kill()
    wait_for_successor(feed, broadcaster)
    wait_until(lambda: writes(feed, first, "gone"), "a write under the next broadcaster")
    assert admits(feed, first, "kept")
    for server in others:
        reload(server)
    feed.start()
    assert_renewed(feed, "kept", old)


@pytest.mark.parametrize("late_has_been_back", [True, False])
def test_a_credential_is_changed_in_a_stop_after_a_restore(make_feed, tmp_path, late_has_been_back):
    feed = make_feed(*TWO_PUBLISHERS, servers=5 if late_has_been_back else 3)
    restore_without_the_last_server(feed, tmp_path / "feed.backup")
    if late_has_been_back:
        # No one broadcaster hears them all.
        broadcaster, late = feed.broadcaster(), feed.servers[-1]
        gone, *others = (server for server in feed.servers[:-1] if server is not broadcaster)
        gone.kill()
        wait_until(lambda: all(s.status()["peers"][gone.name] == "silent" for s in others), "its silence")
        kestrel("handover", "--config", broadcaster.config)
        late.start()
        wait_until(lambda: late.status().get("ready") and writes(feed, late, "kept"), "the late server")
    feed.kill()
    old = renew_credential(feed, "kept")
    feed.start()
    assert_renewed(feed, "kept", old)


def test_a_credential_is_changed_between_a_restore_and_the_start(make_feed, tmp_path):
    feed = make_feed(*TWO_PUBLISHERS, servers=3)
    first, backup = feed.servers[0], tmp_path / "feed.backup"
    kestrel("backup", "--config", first.config, backup)
    feed.kill()
    restore_on_first(feed, backup, "kept")
    old = renew_credential(feed, "gone")
    feed.start()
    assert_renewed(feed, "gone", old)


def test_a_new_credential_outlasts_a_crash_of_the_restored_server_at_the_start(make_feed, tmp_path):
    feed = make_feed(*TWO_PUBLISHERS, servers=5)
    (first, *others), backup = feed.servers, tmp_path / "feed.backup"
    kestrel("backup", "--config", first.config, backup)
    feed.kill()
    restore_on_first(feed, backup, "kept")
    old = renew_credential(feed, "gone")
    for server in feed.servers:
        server.log.write_text("")
        server.start()
    wait_until(lambda: all(s.status().get("peers", {}).get("s1", "silent") != "silent" for s in others), "s1")
    # The first version follows within moments.
    deadline = time.monotonic() + DEADLINE_S
    while sum("fetching a checkpoint" in server.log.read_text() for server in others) < 3:
        assert time.monotonic() < deadline
        time.sleep(0.002)
    first.kill()
    # The others go on without it only if enough of them vote by now.
    deadline = time.monotonic() + 7
    while not any(server.status().get("on_air") for server in others) and time.monotonic() < deadline:
        time.sleep(0.1)
    feed.start()
    assert_renewed(feed, "gone", old)


@pytest.mark.parametrize("in_backup", [False, True])
@pytest.mark.parametrize("narrow", ['key_prefixes = ["K"]', 'fields = ["bid"]'])
def test_a_restore_keeps_withdrawn_rights_from_a_server_with_old_settings(
    make_feed, tmp_path, narrow, in_backup
):
    """Either the backup or the restored server knows of the withdrawal. Of those that start, one does."""
    feed = make_feed(*TWO_PUBLISHERS, servers=3)
    (first, second, away), backup = feed.servers, tmp_path / "feed.backup"
    informed, stale = (second, first) if in_backup else (first, second)

    def back_up():
        wait_until(lambda: writes(feed, stale, "kept"), "a write")
        kestrel("backup", "--config", first.config, backup)

    def is_denied():
        try:
            client(feed, stale, "kept").hset("other", "ask", 1)
        except redis.ResponseError as error:
            return "may not change" in str(error)
        return False

    if not in_backup:
        back_up()
    for server in (informed, away):
        edit_settings(server, r'^name = "kept"', f'name = "kept"\n{narrow}')
        reload(server)
    wait_until(is_denied, "the rights to commit")
    if in_backup:
        back_up()
    feed.kill()
    restore_and_start_without_the_last(feed, backup)
    wait_until(lambda: writes(feed, stale, "kept"), "a write")
    assert is_denied()


@pytest.mark.parametrize("in_backup", [False, True])
@pytest.mark.parametrize(
    ("setting", "old", "new", "still_writes"),
    [
        ("key_prefixes", ["K", "other"], ["K0", "new"], True),
        ("fields", ["bid", "ask"], ["bid", "volume"], True),
        ("key_prefixes", ["other"], ["K"], False),
        ("fields", ["ask"], ["bid"], False),
    ],
)
def test_a_restore_gives_back_no_rights_that_were_exchanged_for_others(
    make_feed, tmp_path, setting, old, new, still_writes, in_backup
):
    feed = make_feed(*TWO_PUBLISHERS, servers=3, start=False)
    (first, second, away), backup = feed.servers, tmp_path / "feed.backup"
    informed, stale = (second, first) if in_backup else (first, second)

    def outcome(key, field):
        try:
            client(feed, stale, "kept").hset(key, field, 1)
        except redis.ResponseError as error:
            return "may not change" in str(error) and "denied"
        return "written"

    def may_write(key, field):
        return wait_until(lambda: outcome(key, field), "an outcome") == "written"

    def exchange(*servers):
        for server in servers:
            edit_settings(server, rf"^{setting} = .*", f"{setting} = {json.dumps(new)}")
            reload(server)

    def back_up():
        wait_until(lambda: writes(feed, first, "gone"), "a write")
        kestrel("backup", "--config", first.config, backup)

    for server in feed.servers:
        edit_settings(server, r'^name = "kept"', f'name = "kept"\n{setting} = {json.dumps(old)}')
    feed.start()
    wait_until(lambda: may_write("other", "ask"), "a write under the old rights")
    if not in_backup:
        back_up()
    exchange(informed, away)
    wait_until(lambda: not may_write("other", "ask"), "the rights to commit")
    if in_backup:
        back_up()
    feed.kill()
    restore_and_start_without_the_last(feed, backup, writer="gone")
    wait_until(lambda: writes(feed, stale, "gone"), "a write")
    assert not may_write("other", "ask")
    assert may_write("K0001", "bid") is still_writes
    exchange(stale)
    wait_until(lambda: may_write("K0001", "bid"), "the new rights")


def test_a_batch_applies_once_though_its_publisher_is_renamed_before_the_retry(make_feed):
    feed = make_feed(*TWO_PUBLISHERS)
    (server,), secret = feed.servers, credential(feed, "kept")
    run = open_run(client(feed, server, "kept"))
    send_batch(client(feed, server, "kept"), run, 1, "K0001", 1)
    client(feed, server, "gone").hset("K0001", "volume", 2)
    edit_settings(server, r'^name = "kept"', 'name = "renamed"')
    reload(server)
    with contextlib.suppress(redis.ResponseError):
        send_batch(server.redis(username="renamed", password=secret), run, 1, "K0001", 1)
    assert client(feed, server, "gone").hget("K0001", "volume") == "2"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The broadcaster's own list decides")
def test_one_servers_old_list_does_not_forget_a_removed_publisher(make_feed):
    feed = make_feed(*TWO_PUBLISHERS, servers=3)
    stale, *others = feed.servers
    # It missed the edit that took the name off the list, when the publisher came back.
    edit_settings(stale, r"^name =", 'forgotten_publishers = ["gone"]\nname =')
    reload(stale)
    wait_until(lambda: writes(feed, stale, "gone"), "a write")
    remove(others, "gone")
    wait_until(lambda: not admits(feed, stale, "gone"), "the revocation")

    def broadcasts():
        kestrel("handover", "--config", stale.config, "--to", stale.name, check=False)
        return feed.broadcaster() is stale

    wait_until(broadcasts, "the handover")
    for _ in range(2):
        wait_until(lambda: writes(feed, stale, "kept"), "a write")
    assert silent_on_air(feed) == ["gone"]
