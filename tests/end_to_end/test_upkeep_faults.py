"""Faults of the operators' commands. Each has a file in journal/bugs."""

import contextlib
import json
import shutil
import signal

import pytest
import redis

from harness import KESTREL, RECORDS, Server, kestrel, wait_until
from rig.programs import run, running
from rig.sites import joined_sites
from test_known_faults import known_fault
from test_server_machine_faults import with_wall_clock


def command(server, *words, **options):
    return kestrel(*words, "--config", server.config, **options)


def edit(server, old, new):
    text = server.config.read_text()
    assert old in text
    server.config.write_text(text.replace(old, new))


def takes_a_write(server):
    with contextlib.suppress(redis.RedisError):
        return server.redis().hset("K0001", "volume", 7) == 0


def agrees_with_feed_time(server):
    skew = server.status().get("wall_ahead_of_feed_s")
    return skew is not None and abs(skew) < 3600


@pytest.fixture
def from_afar(quiet_disk, make_feed):
    """Runs a command on the host of a stopped server, 600 ms from two others that take writes."""
    with joined_sites("2,1", "600") as sites, contextlib.ExitStack() as stack:
        feed = make_feed(*sites.create_options(), servers=3, start=False, place=quiet_disk)
        stack.callback(feed.kill)
        first, second, far = feed.servers
        sites.start(first, second)
        wait_until(lambda: first.status() and second.status(), "the near servers")
        command(first, "replace", far.name, "--confirm-off")
        wait_until(lambda: takes_a_write(first), "a write")
        there = ["nsenter", f"--net={sites._namespaces[far.host]}", KESTREL]
        yield lambda *words: run(*there, *words, "--config", far.config, check=False)


def test_a_recovery_sees_the_quorum_of_a_distant_site(from_afar):
    done = from_afar("recover")
    if "--accept-loss-after" in done.stdout:
        pytest.fail("it offers to discard the running log")
    assert "have a quorum" in done.stderr


def test_a_command_reaches_a_distant_broadcaster(from_afar):
    done = from_afar("schema")
    assert done.returncode == 0, done.stderr


def test_a_roll_keeps_the_grace_after_fast_clocks_were_set_right(make_feed, tmp_path):
    feed, offset, file = make_feed(servers=3), tmp_path / "offset", tmp_path / "roll.csv"
    first = feed.servers[0]
    file.write_text(RECORDS[: RECORDS.index("K1000")])
    command(first, "load", file, "--replace")
    feed.kill()
    offset.write_text("+40d\n")
    for server in feed.servers:
        server.start(*with_wall_clock(offset))
    wait_until(lambda: all(map(agrees_with_feed_time, feed.servers)), "feed time to follow")
    version = feed.broadcaster().status()["version"]
    wait_until(lambda: all(each.status().get("version", 0) > version for each in feed.servers), "a version")
    feed.kill()
    for server in feed.servers:
        server.start()
    wait_until(lambda: takes_a_write(first), "a write")
    done = command(first, "load", file, "--replace", check=False)
    if "1 to delete" in done.stdout:
        pytest.fail("a key that was marked today is deleted")
    assert first.redis().exists("K1000")


def test_a_new_feed_has_no_field_of_its_own_under_the_marks_name(make_feed, tmp_path):
    records, schema = tmp_path / "own.csv", tmp_path / "own.json"
    create = "create", tmp_path / "new", "--schema", schema, "--records", records
    records.write_text("symbol,volume,dropped_on\nAAPL,1,20240101\nMSFT,1,\n")
    schema.write_text(kestrel("draft", records).stdout)
    assert "Rename that field" in kestrel(*create, check=False).stderr
    assert "Rename that field" in kestrel(*create[:4], check=False).stderr
    schema.write_text(make_feed().redis().execute_command("KESTREL.SCHEMA"))
    records.write_text("symbol,dropped_on\nAAPL,7\n")
    assert "'AAPL' has 7" in kestrel(*create, check=False).stderr
    records.write_text("symbol,dropped_on\nAAPL,20240101\n")
    assert "'AAPL' has 20240101" in kestrel(*create, check=False).stderr
    kestrel(*create, "--keep-marks")


def test_a_roll_leaves_a_feeds_own_field_of_the_marks_name_alone(make_feed, tmp_path):
    (file := tmp_path / "roll.csv").write_text("symbol,volume\nAAPL,1\nMSFT,2\n")
    (server,) = make_feed(records=file).servers
    server.redis().hset("AAPL", "dropped_on", 7)
    assert "would be lost" in command(server, "load", file, "--replace", check=False).stderr
    assert server.redis().hget("AAPL", "dropped_on") == "7"


def test_a_rehearsal_of_an_encrypted_backup_speaks_of_its_encryption(make_feed, tmp_path):
    command(make_feed("--encrypted").servers[0], "backup", tmp_path / "backup")
    (spare,) = make_feed(start=False).servers
    done = command(spare, "restore", tmp_path / "backup", "--rehearsal", check=False)
    spoken = any(word in (done.stdout + done.stderr).lower() for word in ("clear", "encrypt", "seats"))
    if done.returncode == 0 and not spoken:
        pytest.fail("the records go into a clear feed without a word")
    assert "--encrypted" in done.stderr
    command(spare, "restore", tmp_path / "backup", "--rehearsal", "--clear-air")


def test_a_restore_on_an_empty_disk_counts_the_added_servers(make_feed, tmp_path):
    feed = make_feed(servers=3)
    first, _, emptied = feed.servers
    command(first, "backup", tmp_path / "backup")
    bundle = feed.folder / "s4"
    command(first, "server", "add", "s4", "--host", first.host, "--port", first.port + 30, "--out", bundle)
    feed.servers.append(Server(bundle))
    feed.start()
    emptied.stop()
    shutil.rmtree(emptied.data)
    assert "s4 gives up" in command(emptied, "restore", tmp_path / "backup", "--dry-run").stdout


@known_fault("no disk that it reaches knows of them")
def test_a_restore_on_the_only_disk_counts_the_servers_that_were_added_after_its_backup(make_feed, tmp_path):
    feed = make_feed(servers=3)
    first = feed.servers[0]
    command(first, "backup", tmp_path / "backup")
    bundle = feed.folder / "s4"
    command(first, "server", "add", "s4", "--host", first.host, "--port", first.port + 30, "--out", bundle)
    feed.servers.append(Server(bundle))
    feed.start().kill()
    restore = "restore", tmp_path / "backup", "--confirm-off", "s2,s3", "--dry-run"
    assert "no answer from s4" in command(first, *restore, check=False).stderr, "while its disk knows"
    shutil.rmtree(first.data)
    if command(first, *restore, check=False).returncode == 0:
        pytest.fail("it would go ahead without a word of s4")


def test_a_restore_keeps_a_server_whose_popularity_file_was_refused(make_feed, tmp_path):
    (weights := tmp_path / "weights.csv").write_text("key,weight\nK0001,5\n")
    (server,) = make_feed("--popularity", weights).servers
    command(server, "backup", tmp_path / "backup")
    (server.bundle / "popularity.csv").write_text("key,weight\nK0001,5\nK0002,n/a\n")
    server.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "keeping the old settings" in server.log.read_text(), "the refusal")
    with running(
        KESTREL, "restore", tmp_path / "backup", "--clear-air", "--config", server.config
    ) as restore:
        wait_until(lambda: restore.poll() is not None or not server.running(), "the restore")
    if not server.running():
        pytest.fail("the server has ended")


def test_sighup_refuses_a_rate_that_is_too_low_for_the_channels(make_feed):
    (server,) = make_feed(*(f"--channel={name}={name}:" for name in "abc")).servers
    edit(server, "rate_bits_per_s = 2000000\n", "rate_bits_per_s = 64000\n")
    server.process.send_signal(signal.SIGHUP)
    taken, refused = "reread the air's settings", "keeping the old settings"
    wait_until(lambda: any(words in server.log.read_text() for words in (taken, refused)), "a verdict")
    if taken in server.log.read_text():
        pytest.fail("four channels have the least rate of one")


def test_a_split_that_a_restore_undid_is_not_called_done(make_feed, tmp_path):
    (server,), log = make_feed().servers, tmp_path / "log"
    command(server, "backup", tmp_path / "backup")
    # A split cannot end while nothing hears the air.
    server.stop()
    settings = server.config.read_text()
    edit(server, "[air]\n", '[air]\nmonitor = { address = "239.254.1.1:7699", interface = "lo" }\n')
    server.start()
    wait_until(lambda: server.status().get("role") == "broadcaster", "a broadcaster")
    with running(KESTREL, "add-channel", "late", "K09", "--config", server.config, log=log) as split:
        wait_until(lambda: "Waiting until" in log.read_text(), "the split to begin")
        split.send_signal(signal.SIGSTOP)
        try:
            server.stop()
            server.config.write_text(settings)
            command(server, "restore", tmp_path / "backup")
            server.start()
            wait_until(lambda: takes_a_write(server), "a write")
        finally:
            split.send_signal(signal.SIGCONT)
        wait_until(lambda: split.poll() is not None, "the command to end")
    assert "channels" not in json.loads(command(server, "schema").stdout)
    if split.returncode == 0:
        pytest.fail("it says that the channel carries its keys")


def test_a_rebuild_takes_settings_that_name_a_witness(make_feed, tmp_path):
    feed, settings = make_feed(start=False, place=tmp_path), tmp_path / "feed.toml"
    shared = feed.servers[0].config.read_text().split("The rest is the same on every server.")[1]
    settings.write_text(shared + '\n[[witnesses]]\nname = "east"\naddress = "127.0.0.1:7843"\n')
    options = ["--root", feed.folder / "root.key", "--config", settings, "--schema", tmp_path / "schema.json"]
    done = kestrel("create", tmp_path / "rebuilt", *options, "--clear-air", check=False)
    assert done.returncode == 0, done.stderr
    assert 'name = "east"' in (tmp_path / "rebuilt/s1/server.toml").read_text()


def test_a_restore_speaks_of_the_sold_channel_that_it_undoes(make_feed, tmp_path):
    (server,) = make_feed("--encrypted").servers
    command(server, "backup", tmp_path / "backup")
    command(server, "add-channel", "options", "K09")
    (seats := tmp_path / "seats.csv").write_text("seat,channels,last_day\n1,rest,\n2,*,\n")
    command(server, "seats", "apply", seats)
    done = command(server, "restore", tmp_path / "backup", "--seats", seats, check=False)
    if done.returncode == 0 and "options" not in done.stdout + done.stderr:
        pytest.fail("seat 1 gets the keys of a channel that it lacks, without a word")
    assert "lacks the channels options" in done.stderr
    seats.write_text("seat,channels,last_day\n2,*,\n")
    command(server, "restore", tmp_path / "backup", "--seats", seats)
