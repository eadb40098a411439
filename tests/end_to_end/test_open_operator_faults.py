"""Faults of the operators' commands. Each has a file in journal/bugs."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess

import pytest
import redis

from harness import KESTREL, RECORDS, kestrel, wait_until
from rig.feed import serial_of
from rig.programs import running
from terminal_daemon import Daemon
from test_old_disks import offered_version
from test_seats import await_reading, install, reading, seats, write_list
from test_upkeep_faults import command

# A split lasts for as long as these packets are dropped, as one of a large market would.
NEW_GROUP = "ip daddr 239.255.78.1"
# Otherwise a command can take 5 s to see that the servers have restarted, and fails on a dead connection.
ALERT = ["env", "GRPC_CLIENT_CHANNEL_BACKUP_POLL_INTERVAL_MS=10"]


def restore_beside_a_limited_seat(feed, backup, folder):
    """Seat 1 has only the channel `rest`, and must never read K0200."""
    server, listed = feed.servers[0], write_list(folder, {1: "rest", 2: "options"})
    seats(feed, "apply", listed)
    with Daemon(feed, folder / "state", install(feed, folder, 1)) as daemon:
        await_reading(daemon, [100, "not_entitled", "not_entitled"])
        done = command(server, "restore", backup, "--seats", listed, check=False)
        if done.returncode != 0:
            assert "other channels' seats would read" in done.stderr
            return
        wait_until(lambda: accepts(server), "a write")
        seen = wait_until(lambda: (now := reading(daemon))[0] == 7 and now, "the restored feed")
        if seen[1] != "not_entitled":
            pytest.fail(f"the seat reads {seen[1]}")


def accepts(server, **login):
    with contextlib.suppress(redis.RedisError):
        return server.redis(**login).hset("K0001", "volume", 7) == 0


def test_a_backup_from_before_a_rebuild_gives_no_seat_the_keys_that_it_moved(make_feed, tmp_path):
    first = make_feed("--encrypted", "--channel", "options=K03")
    command(first.servers[0], "backup", tmp_path / "backup")
    first.kill()
    listed = write_list(tmp_path, {3: "*"})
    feed = make_feed("--root", first.folder / "root.key", "--seats", listed, "--channel", "options=K02,K03")
    restore_beside_a_limited_seat(feed, tmp_path / "backup", tmp_path)


def test_a_backup_from_the_middle_of_a_split_gives_no_seat_its_keys(make_feed, tmp_path):
    feed = make_feed("--encrypted")
    server = feed.servers[0]
    with dropping(NEW_GROUP):
        command(server, "add-channel", "options", "K02", "K03", "--no-wait")
        command(server, "backup", tmp_path / "backup")
    command(server, "add-channel", "options", "K02", "K03")
    with dropping(NEW_GROUP):
        restore_beside_a_limited_seat(feed, tmp_path / "backup", tmp_path)


@contextlib.contextmanager
def dropping(packets):
    chain = f"chain drops {{ type filter hook input priority 0; {packets} drop; }}"
    subprocess.run(["nft", "-f", "-"], input=f"table ip operator {{\n{chain}\n}}\n", text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "operator"], check=True)


def test_a_credential_that_is_revoked_during_a_restore_stays_revoked(make_feed, tmp_path):
    feed = make_feed("--encrypted", "--publisher", "quotes")
    server = feed.servers[0]
    old = {"username": "quotes", "password": (feed.folder / "quotes.credential").read_text().strip()}
    command(server, "backup", tmp_path / "backup")
    os.mkfifo(pipe := tmp_path / "seats")
    words = ["restore", tmp_path / "backup", "--seats", pipe, "--publishers", "quotes"]
    with subprocess.Popen([KESTREL, *words, "--config", server.config]), pipe.open("w") as slow_list:
        rotation = command(server, "publisher", "rotate", "quotes", check=False)
        slow_list.write("seat,channels,last_day\n1,*,\n")
    feed.wait_until_healthy()
    if rotation.returncode == 0 and wait_until(lambda: login_of(server, old), "a login's answer") == "OK":
        pytest.fail("the revoked credential is good again")


def login_of(server, login):
    try:
        return server.redis(**login).ping() and "OK"
    except redis.RedisError as error:
        return "invalid username-password" in str(error) and "refused"


def test_a_rebuild_from_an_export_keeps_every_value(make_feed, tmp_path):
    feed = make_feed("--no-value", "0")
    feed.redis().hset("K0001", "volume", 0)
    export = kestrel("read", "--all", "--csv", "--config", feed.terminal_config).stdout
    schema = json.loads(command(feed.servers[0], "schema").stdout)
    feed.kill()
    options = ["--root", feed.folder / "root.key", "--ignore-columns", "present"]
    volume = make_feed(*options, schema=schema, records=export).redis().hget("K0001", "volume")
    if volume is None:
        pytest.fail("the acknowledged value is gone")
    assert volume == "0"


def test_a_roll_leaves_another_publishers_roll_unfinished(make_feed, tmp_path):
    others = RECORDS.replace("\nK", "\nFX:")
    terms = "--publisher", "shares,fx", "--foreign-prefixes", "FX:"
    feed = make_feed(*terms, records=RECORDS + others.partition("\n")[2], rate=500_000)
    server, config = feed.servers[0], feed.servers[0].config
    command(server, "publisher", "set", "fx", "--key-prefixes", "FX:")
    client = server.redis(username="fx", password=(feed.folder / "fx.credential").read_text().strip())
    (tmp_path / "fx.csv").write_text(others.replace(".25,", ".30,"))
    (tmp_path / "shares.csv").write_text(RECORDS)
    rates = command(server, "source", "draft", tmp_path / "fx.csv", "--name", "rates", "--publisher", "fx")
    kestrel("source", "apply", "-", "--publisher", "fx", "--config", config, input=rates.stdout)
    slowly = ["--replace", "--source", "rates", "--air-percent", "1", "--publisher", "fx", "--config", config]
    with running(KESTREL, "load", tmp_path / "fx.csv", *slowly):
        wait_until(lambda: client.execute_command("KESTREL.LOADS"), "the first part")
    command(server, "load", tmp_path / "shares.csv", "--replace", "--source", "main", "--publisher", "shares")
    answer = kestrel("read", "FX:0001", "FX:1000", "--config", feed.terminal_config).stdout
    assert "1.30" in answer and "1000.25" in answer
    if "MAY MIX" not in answer:
        pytest.fail("the answer mixes two days, and does not say so")


def test_a_dry_run_gives_no_server_another_list(make_feed, tmp_path):
    feed = make_feed(servers=3)
    first, _, third = feed.servers
    command(first, "backup", tmp_path / "backup")
    moved = first.config.read_text().replace(f"port = {third.port}", f"port = {third.port + 10}")
    (planned := first.bundle / "planned.toml").write_text("servers_revision = 1\n" + moved)
    kestrel("restore", tmp_path / "backup", "--dry-run", "--confirm-off", third.name, "--config", planned)
    for server in feed.servers[1:]:
        server.kill()
    wait_until(lambda: "no quorum" in first.status().get("log", {}).get("member", ""), "the quorum's loss")
    if f":{third.port + 10}" in command(first, "server", "list").stdout:
        pytest.fail("the server has taken the dry run's list")


def test_a_reunion_with_servers_whose_key_is_retired_leaves_the_feed_running(make_feed, tmp_path):
    feed = make_feed("--sites", "A,A,B", servers=3)
    *lost, survivor = feed.servers
    for server in lost:
        server.kill()
    command(survivor, "survive", "--confirm-off", "s1,s2")
    kestrel("rotate-key", "--root", feed.folder / "root.key", "--out", tmp_path / "key")
    change_key(survivor, tmp_path / "key")
    for server in lost:
        shutil.rmtree(server.data)
    feed.start_around(survivor)
    done = command(survivor, "reunite", check=False)
    if "The new lineage is" in done.stdout:
        wait_until(lambda: all("retired" in each.status().get("refusing", "") for each in lost), "refusals")
        if not any(accepts(survivor) for _ in range(3)):
            pytest.fail("publishing has stopped")
    wait_until(lambda: accepts(survivor), "a write")


def test_a_prepared_feed_is_encrypted_without_a_gap_after_a_restore(make_feed, tmp_path):
    feed = make_feed()
    server, listed = feed.servers[0], write_list(tmp_path, dict.fromkeys(range(1, 80_000, 2), "*"))
    seats(feed, "prepare", "--root", feed.folder / "root.key")
    seats(feed, "apply", listed)
    command(server, "backup", tmp_path / "backup")
    command(server, "restore", tmp_path / "backup", "--seats", listed, "--clear-air")
    seats(feed, "encrypt")
    try:
        server.redis().hset("K0001", "volume", 7)
    except redis.ResponseError as error:
        assert "keys have yet to air" in str(error)
        pytest.fail("the air is encrypted with keys that the seats lack")


def test_a_file_with_no_key_of_the_feed_ends_no_silence(make_feed, tmp_path):
    feed = make_feed("--publisher", "closes")
    server, file, source = feed.servers[0], tmp_path / "closes.csv", tmp_path / "closes.toml"
    file.write_text("symbol,last\nK0001.O,9.00\nK0002.O,8.00\n")
    terms = ["--name", "closes", "--role", "updates", "--publisher", "closes"]
    source.write_text(command(server, "source", "draft", file, *terms).stdout)
    command(server, "source", "apply", source, "--publisher", "closes")
    command(server, "backup", tmp_path / "backup")
    command(server, "restore", tmp_path / "backup", "--publishers", "closes")
    assert "silent: closes" in kestrel("read", "K0001", "--config", feed.terminal_config).stdout
    command(server, "load", file, "--publisher", "closes", check=False)
    if "silent: closes" not in kestrel("read", "K0001", "--config", feed.terminal_config).stdout:
        pytest.fail("the restored price looks fresh")


def test_a_rebuild_beside_the_old_bundles_makes_no_retired_key(make_feed, tmp_path):
    first = make_feed()
    server, offline = first.servers[0], shutil.copy(first.folder / "root.key", tmp_path)
    # Above the clock, so that only the old bundles can tell the rebuild of it.
    kestrel("rotate-key", "--root", offline, "--above-serial", 10**9, "--out", tmp_path / "later")
    change_key(server, tmp_path / "later")
    assert "1.25" in kestrel("read", "K0001", "--config", first.terminal_config).stdout
    first.kill()
    feed = make_feed("--root", first.folder / "root.key")
    wait_until(lambda: accepts(feed.servers[0]), "a write")
    if feed.broadcaster_status()["air"]["key_serial"] <= serial_of(tmp_path / "later"):
        pytest.fail("the write is acknowledged under a key that the terminal refuses")


def change_key(server, file):
    shutil.copy(file, server.bundle / "signing.key")
    server.process.send_signal(signal.SIGHUP)
    wait_until(lambda: server.status().get("air", {}).get("key_serial") == serial_of(file), "the new key")


def test_a_rebuild_with_the_first_servers_lets_no_removed_one_back_in(make_feed, tmp_path):
    first = make_feed("--tls", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", servers=3)
    server = first.servers[0]
    command(server, "server", "add", "s4", "--host", "127.0.0.4", "--out", tmp_path / "s4")
    command(server, "server", "remove", "s4")
    backup = ["backup", tmp_path / "backup", "--config", tmp_path / "s4/server.toml"]
    assert "that of a server which the feed no longer has" in kestrel(*backup, check=False).stderr
    first.kill()
    (tmp_path / "feed.toml").write_text(server.config.read_text().partition("same on every server.")[2])
    make_feed("--root", first.folder / "root.key", "--config", tmp_path / "feed.toml")
    if kestrel(*backup, check=False).returncode == 0:
        pytest.fail("the removed server's bundle has taken a backup")


def test_a_new_certificate_for_a_removed_servers_host_takes_no_backup(make_feed, tmp_path):
    feed = make_feed("--tls", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3", servers=3)
    command(feed.servers[0], "server", "add", "s4", "--host", "127.0.0.4", "--out", tmp_path / "s4")
    command(feed.servers[0], "server", "remove", "s4")
    shutil.rmtree(tmp_path / "s4/tls")
    kestrel("certify", "127.0.0.4", "--authority", feed.folder, "--out", tmp_path / "s4/tls")
    refused = kestrel("backup", tmp_path / "backup", "--config", tmp_path / "s4/server.toml", check=False)
    assert "for a host that is no longer among the feed's servers" in refused.stderr


def test_a_repeated_restore_leaves_a_way_back_on_every_server(make_feed, tmp_path):
    feed = make_feed(servers=3)
    first = feed.servers[0]
    saved = re.search(r"at version \d+", command(first, "backup", tmp_path / "backup").stdout)[0]
    for server in feed.servers:
        wait_until(lambda: accepts(server) and server.redis().hget("K0001", "volume"), "a write")

    def has_stalled(restores):
        logs = [each.log.read_text().split("restored to version") for each in feed.servers]
        # A restore passes over its own server while that is still starting again from the last one.
        restarted = all(len(log) > restores and "loaded" in log[-1] for log in logs)
        return restarted and any("majority to join" in log[-1] for log in logs)

    def stalls_a_restore(count):
        """A server may not answer while it tries to join, and the command then asks to be run again."""
        words = ["restore", tmp_path / "backup", "--clear-air", "--no-login"]
        with running(KESTREL, *words, "--config", first.config) as restore:
            wait_until(lambda: has_stalled(count) or restore.poll() is not None, "the restore's effect")
        return has_stalled(count)

    with dropping("tcp dport { %s }" % ", ".join(str(each.port + 3) for each in feed.servers)):
        for count in (1, 2):
            wait_until(lambda: stalls_a_restore(count), "a restored log that nobody can join")
    feed.wait_until_healthy()
    feed.kill()
    for server in feed.servers:
        for part in ("log", "checkpoints"):
            shutil.rmtree(server.data / part)
            (min(server.data.glob("discarded/*")) / part).rename(server.data / part)
        found = command(server, "recover", check=False).stdout
        if f"{saved}," in found:
            pytest.fail(f"the way back on {server.name} leads to the backup")
        assert "--accept-loss-after" in found


def test_a_restore_gives_no_load_to_a_namesake_of_its_publisher(make_feed, tmp_path):
    feed = make_feed("--publisher", "fx")
    server = feed.servers[0]
    batch = server.redis(
        username="fx", password=(feed.folder / "fx.credential").read_text().strip()
    ).pipeline()
    batch.execute_command("KESTREL.LOAD", "BEGIN", "half", "file", "K0001", "K1000").execute()
    command(server, "backup", tmp_path / "backup")
    clear = ["load", "--clear", "half", "--publisher", "fx"]
    command(server, *clear)
    for words in (["remove", "fx"], ["forget", "fx"], ["add", "fx", "--key-prefixes", "FX:"]):
        command(server, "publisher", *words)
    command(server, "restore", tmp_path / "backup", "--publishers", "fx")
    done = command(server, *clear, check=False)
    if done.returncode == 0:
        pytest.fail("a publisher with limited rights has cleared another's load")
    assert "belongs to publisher" in done.stderr


def test_a_slow_recovery_discards_no_write_of_a_feed_that_has_gone_on(make_feed, tmp_path):
    feed = make_feed("--encrypted", servers=3)
    (survivor, *lost), listed = feed.servers, write_list(tmp_path, {1: "*"})
    command(survivor, "backup", tmp_path / "backup")
    feed.kill()
    for server in lost:
        shutil.rmtree(server.data)
    word = "--accept-loss-after", str(offered_version(survivor)), "--no-login", "--confirm-numbers"
    feed.start_around(survivor)
    os.mkfifo(pipe := tmp_path / "seats")
    recovery = [*ALERT, KESTREL, "recover", *word, "--seats", pipe, "--config", survivor.config]
    with subprocess.Popen(recovery, stderr=subprocess.PIPE, text=True) as slow:
        with pipe.open("w") as slow_list:
            command(lost[0], "restore", tmp_path / "backup", "--confirm-off", "s1", "--seats", listed)
            wait_until(lambda: accepts(lost[0]), "a write")
            slow_list.write(listed.read_text())
        assert "has gone on meanwhile" in slow.communicate()[1]
    assert lost[0].redis().hget("K0001", "volume") == "7"


def ready_to_reunite(make_feed, tmp_path):
    feed = make_feed("--encrypted", "--sites", "A,A,B", servers=3)
    (*lost, survivor), listed = feed.servers, write_list(tmp_path, {1: "*"})
    for server in lost:
        server.kill()
    command(survivor, "survive", "--confirm-off", "s1,s2", "--seats", listed)
    for server in lost:
        shutil.rmtree(server.data)
    feed.start_around(survivor)
    return feed, survivor, listed


def test_the_slower_of_two_reunions_does_not_stop_the_feed(make_feed, tmp_path):
    feed, survivor, listed = ready_to_reunite(make_feed, tmp_path)
    os.mkfifo(pipe := tmp_path / "seats")
    reunion = [*ALERT, KESTREL, "reunite", "--seats", pipe, "--config", survivor.config]
    with subprocess.Popen(reunion, stderr=subprocess.PIPE, text=True) as slow:
        with pipe.open("w") as slow_list:
            shutil.copy(listed, tmp_path / "again").replace(pipe)
            command(survivor, "reunite")
            feed.wait_until_healthy()
            slow_list.write(listed.read_text())
        assert "has begun a later history meanwhile" in slow.communicate()[1]
    feed.wait_until_healthy()


def test_the_slower_of_two_reunions_discards_no_write(make_feed, tmp_path):
    feed, survivor, listed = ready_to_reunite(make_feed, tmp_path)
    # It reads the list before it stops the log, and again afterwards.
    os.mkfifo(pipe := tmp_path / "seats")
    with subprocess.Popen([*ALERT, KESTREL, "reunite", "--seats", pipe, "--config", survivor.config]):
        with pipe.open("w") as first_list:
            pipe.unlink()
            os.mkfifo(pipe)
            first_list.write(listed.read_text())
        with pipe.open("w") as slow_list:
            command(survivor, "reunite")
            feed.wait_until_healthy()
            wait_until(lambda: accepts(survivor), "a write")
            slow_list.write(listed.read_text())
    feed.wait_until_healthy()
    if feed.redis().hget("K0001", "volume") != "7":
        pytest.fail("the acknowledged write is gone")


@contextlib.contextmanager
def held_at_its_first_sync(trace, *words):
    """The command goes on to its end after the block."""
    held = ["strace", "-o", trace, "-e", "inject=fsync,fdatasync:signal=STOP:when=1"]
    no_leak_check = ["-E", f"ASAN_OPTIONS={os.environ['ASAN_OPTIONS']}:detect_leaks=0"]
    with running(*held, *no_leak_check, KESTREL, *words) as process:
        wait_until(
            lambda: trace.exists() and "stopped by SIGSTOP" in trace.read_text(), "the credential's sync"
        )
        yield process
        wait_until(lambda: process.poll() is not None or os.killpg(process.pid, signal.SIGCONT), "its end")


def test_a_change_that_began_before_a_restore_revives_nobody_whom_it_removed(make_feed, tmp_path):
    feed = make_feed("--publisher", "leaked,quotes")
    server, trace = feed.servers[0], tmp_path / "trace"
    command(server, "backup", tmp_path / "backup")
    with held_at_its_first_sync(trace, "publisher", "add", "new", "--config", server.config):
        command(server, "restore", tmp_path / "backup", "--publishers", "quotes")
    if "leaked: removed" not in command(server, "publisher", "list").stdout:
        pytest.fail("the publisher that the restore removed is back")


def test_a_rebuild_takes_a_lineage_above_the_one_that_its_bundles_know(make_feed, tmp_path):
    first = make_feed()
    command(first.servers[0], "backup", tmp_path / "backup")
    command(first.servers[0], "restore", tmp_path / "backup", "--above-lineage", 2**52)
    first.kill()
    assert make_feed("--root", first.folder / "root.key").broadcaster().status()["lineage"] > 2**52


def test_a_change_that_a_restore_has_overtaken_is_not_confirmed(make_feed, tmp_path):
    feed = make_feed("--publisher", "quotes")
    server, trace = feed.servers[0], tmp_path / "trace"
    command(server, "backup", tmp_path / "backup")
    with held_at_its_first_sync(trace, "publisher", "add", "new", "--config", server.config) as adding:
        command(server, "restore", tmp_path / "backup", "--publishers", "quotes")
    assert adding.returncode == 1
