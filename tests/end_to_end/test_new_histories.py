"""Records may go back in a new history, but who may sign, publish and read never does."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import time
import tomllib
from pathlib import Path

import pytest
import redis

from air_decoder import Seat, packets_of
from harness import KESTREL, SCHEMA, wait_until
from rig.programs import kestrel, run, running
from server_rig import answered
from terminal_daemon import Daemon
from test_seats import await_reading, install, seats, write_list
from test_server_changes import add, await_end, change, listed, place

PLAIN = "--clear-air", "--no-login"


def lose(*servers):
    for server in servers:
        server.kill()
    for server in servers:
        shutil.rmtree(server.data)


def start(*servers):
    for server in servers:
        server.start()
    wait_until(lambda: all(server.status() for server in servers), "their start")


def assert_encrypted(feed, folder):
    with Daemon(feed, folder / "unseated") as daemon:
        await_reading(daemon, "not_entitled")


def recording(terminal_file, folder):
    """Gives packets that seat 1 can open, and the feed's id."""
    feed_id = int(tomllib.loads(Path(terminal_file).read_text())["feed_id"], 16)

    def record():
        kestrel("inspect", "--config", terminal_file, "--seconds", 4, "--record", folder / "air", check=False)
        packets = packets_of(folder / "air")
        (folder / "air").unlink()
        return Seat(folder / "1/seat.key").open(packets, feed_id) and packets

    return wait_until(record, "a recording with the keys"), feed_id


def command_on_the_last(verb, feed, backup):
    """Loses the first two servers, and gives the command with which the stopped third goes on."""
    *lost, left = feed.servers
    lose(*lost)
    command = verb, "--config", left.config
    if verb == "survive":
        start(left)
        return *command, "--confirm-off", "s1,s2"
    feed.start_around(left)
    if verb == "restore":
        return *command, backup
    return *command, *re.search(r"--accept-loss-after \d+", kestrel(*command, check=False).stdout)[0].split()


@pytest.mark.parametrize("encrypted", [False, True])
@pytest.mark.parametrize("verb", ["restore", "recover", "survive"])
def test_a_state_that_missed_a_change_of_seats_gives_nobody_the_air(make_feed, tmp_path, verb, encrypted):
    feed = make_feed("--sites", "A,A,B", *["--encrypted"] * encrypted, servers=3)
    feed.wait_until_healthy()
    if encrypted:
        seats(feed, "apply", write_list(tmp_path, {1: "*", 2: "*"}))
    kestrel("backup", "--config", feed.servers[0].config, tmp_path / "backup")
    feed.servers[2].stop()
    (tmp_path / "offline").mkdir()
    root = shutil.move(feed.folder / "root.key", tmp_path / "offline")
    seats(feed, "prepare", "--root", root)
    seats(feed, "apply", write_list(tmp_path, {1: "*", 2: "*"}))
    files = {seat: install(feed, tmp_path, seat) for seat in (1, 2)}
    seats(feed, "apply", current := write_list(tmp_path, {1: "*"}), "--no-wait")
    seats(feed, "encrypt", "--no-wait")

    command = command_on_the_last(verb, feed, tmp_path / "backup")
    assert "--key-serial" in kestrel(*command, "--seats", current, check=False).stderr
    for options in (["--root", root], ["--key-serial", 1]):
        refusal = kestrel(*command, *options, check=False).stderr
        assert "--seats" in refusal and (encrypted or "--clear-air" in refusal)
    command = *command, "--root", root, "--seats", current, "--no-login"
    if not encrypted:
        assert "only prepared" in kestrel(*command, check=False).stderr
    kestrel(*command, *["--encrypted"] * (not encrypted))
    assert_encrypted(feed, tmp_path)
    for seat, expected in {1: [100, 20000, 30000], 2: "not_entitled"}.items():
        with Daemon(feed, tmp_path / f"state{seat}", files[seat]) as daemon:
            await_reading(daemon, expected)


def test_a_restore_without_a_quorum_learns_what_another_server_remembers(make_feed, tmp_path):
    feed = make_feed("--publisher", "gone", servers=3)
    at = "--config", feed.servers[0].config
    kestrel("backup", *at, tmp_path / "backup")
    kestrel("publisher", "remove", "gone", *at)
    seats(feed, "prepare", "--root", feed.folder / "root.key")
    seats(feed, "apply", current := write_list(tmp_path, {1: "*"}))
    seats(feed, "encrypt", "--no-wait")
    version = feed.broadcaster().status()["version"]
    wait_until(lambda: feed.servers[2].status()["version"] > version, "the third server")
    feed.kill()
    lose(*feed.servers[:2])
    start(*feed.servers)

    restore = "restore", *at, tmp_path / "backup", "--key-serial", 1, "--publishers", "gone"
    assert "cannot be undone" in kestrel(*restore, "--clear-air", check=False).stderr
    assert "need new ones: gone" in kestrel(*restore, "--seats", current).stdout
    assert_encrypted(feed, tmp_path)


def rebuilding(folder, root):
    (folder / "schema.json").write_text(json.dumps(SCHEMA))
    return "create", folder / "rebuilt", "--root", root, "--schema", folder / "schema.json"


def test_a_rebuild_is_clear_and_open_only_on_the_operators_word(make_feed, tmp_path):
    root = make_feed().folder / "root.key"
    before, rebuild = root.read_text(), rebuilding(tmp_path, root)
    for given, wanted in (PLAIN, PLAIN[::-1]):
        assert wanted in kestrel(*rebuild, given, check=False).stderr
    assert root.read_text() == before
    kestrel(*rebuild, *PLAIN)


def test_a_rebuild_learns_from_the_disks_beside_an_outdated_root_key(make_feed, tmp_path):
    feed = make_feed()
    outdated = (root := feed.folder / "root.key").read_text()
    seats(feed, "prepare", "--root", root)
    seats(feed, "apply", current := write_list(tmp_path, {1: "*"}))
    seats(feed, "encrypt", "--no-wait")
    kestrel("publisher", "add", "quotes", "--config", feed.servers[0].config)
    feed.servers[0].stop()
    root.write_text(outdated)
    rebuild = rebuilding(tmp_path, root)
    for word in PLAIN:
        assert f"leave out {word}" in kestrel(*rebuild, word, check=False).stderr
    assert "The air is encrypted" in kestrel(*rebuild, "--seats", current, "--confirm-numbers").stdout


def test_a_rebuild_gives_no_seat_the_keys_of_a_channel_that_it_lacks(make_feed, tmp_path):
    root = make_feed("--encrypted", "--channel", "options=K02").folder / "root.key"
    listed = write_list(tmp_path, {1: "rest", 2: ""})
    rebuild = *rebuilding(tmp_path, root), "--seats", listed, "--no-login"
    assert "other channels' seats would read" in kestrel(*rebuild, check=False).stderr
    rebuild = *rebuild, "--channel", "options=K02", "--channel", "bonds=K03"
    assert "--confirm-channels" in kestrel(*rebuild, check=False).stderr
    kestrel(*rebuild, "--confirm-channels")


def test_a_restore_with_an_old_root_key_encrypts_on_the_operators_word_and_marks_it(make_feed, tmp_path):
    feed = make_feed()
    kestrel("backup", "--config", feed.servers[0].config, tmp_path / "backup")
    restore = (
        "restore",
        "--config",
        feed.servers[0].config,
        tmp_path / "backup",
        "--seats",
        write_list(tmp_path, {1: "*"}),
    )
    assert "whether the air was encrypted" in kestrel(*restore, check=False).stderr
    lose(*feed.servers)
    kestrel(*restore, "--encrypted", "--confirm-numbers", "--no-login")
    assert tomllib.loads((feed.folder / "root.key").read_text())["has_seats"]
    assert_encrypted(feed.start(), tmp_path)


def test_a_backup_from_before_the_first_publisher_does_not_open_the_feed(make_feed, tmp_path):
    feed = make_feed()
    at = "--config", feed.servers[0].config
    kestrel("backup", *at, tmp_path / "backup")
    kestrel("publisher", "add", "quotes", *at)
    (feed.folder / "quotes.credential").unlink()
    lose(*feed.servers)
    restore = "restore", *at, tmp_path / "backup", "--clear-air"
    assert "--publishers ''" in kestrel(*restore, check=False).stderr
    kestrel(*restore, "--publishers", "")
    with pytest.raises(redis.AuthenticationError):
        feed.start().redis().hset("NEW", "volume", 1)


def test_a_rebuild_without_the_publishers_does_not_open_the_feed(make_feed, tmp_path):
    feed = make_feed("--publisher", "quotes", start=False)
    (tmp_path / "offline").mkdir()
    rebuild = (
        *rebuilding(tmp_path, shutil.copy(feed.folder / "root.key", tmp_path / "offline")),
        "--clear-air",
    )
    assert "anybody may publish" in kestrel(*rebuild, check=False).stderr
    kestrel(*rebuild, "--publisher", "quotes")


def test_another_feeds_root_key_beside_the_bundle_does_not_stop_a_preparation(make_feed, tmp_path):
    feed = make_feed()
    root = shutil.move(feed.folder / "root.key", tmp_path)
    shutil.copy(other := make_feed(start=False).folder / "root.key", feed.folder)
    assert "has not been marked" in seats(feed, "prepare", "--root", root).stderr
    assert (feed.folder / "root.key").read_text() == other.read_text()


@pytest.mark.parametrize("started", [False, True])
def test_a_restore_on_the_first_bundle_asks_about_encryption(make_feed, tmp_path, started):
    feed = make_feed(start=False)
    (server,) = feed.servers
    shutil.copytree(server.data, tmp_path / "first")
    root = shutil.copy(feed.folder / "root.key", tmp_path)
    feed.start()
    kestrel("backup", "--config", server.config, tmp_path / "backup")
    seats(feed, "prepare", "--root", feed.folder / "root.key")
    seats(feed, "apply", write_list(tmp_path, {1: "*"}))
    seats(feed, "encrypt", "--no-wait")
    lose(server)
    if started:
        server.lose_power()
        shutil.copytree(tmp_path / "first", server.data)
        feed.start()
    else:
        shutil.copy(root, feed.folder)
    options = ["--key-serial", 1] * started
    done = kestrel("restore", "--config", server.config, tmp_path / "backup", *options, check=False)
    assert done.returncode != 0 and "--clear-air" in done.stderr


def test_a_first_bundle_that_is_started_again_takes_no_publisher_back(make_feed, tmp_path):
    feed = make_feed("--publisher", "quotes", start=False)
    (server,) = feed.servers
    at = "--config", server.config
    shutil.copytree(server.data, tmp_path / "first")
    feed.start()
    kestrel("publisher", "add", "later", *at)
    kestrel("backup", *at, tmp_path / "backup")
    lose(server)
    server.lose_power()
    shutil.copytree(tmp_path / "first", server.data)
    feed.start()
    done = kestrel("restore", *at, tmp_path / "backup", "--clear-air", "--publishers", "later,quotes")
    assert "stay good: later, quotes" in done.stdout


def test_a_used_seat_number_is_refused(make_feed, tmp_path):
    feed = make_feed("--encrypted")
    at = "--config", feed.servers[0].config
    seats(feed, "apply", write_list(tmp_path, {1: "*", 2: "*", 3: ""}))
    kestrel("backup", *at, tmp_path / "backup")
    seats(feed, "apply", write_list(tmp_path, {1: "*"}), "--no-wait")
    again = write_list(tmp_path, {1: "*", 2: "*", 3: "*"})
    for command in (["seats", "apply", again], ["restore", tmp_path / "backup", "--seats", again]):
        assert "would work again: 2." in kestrel(*command, *at, check=False).stderr
    assert "2 gain channels" in seats(feed, "apply", again, "--confirm-returns", 1, "--no-wait").stdout


@pytest.mark.parametrize("way", ["rebuild beside the disk", "rebuild", "restore"])
def test_a_new_history_remembers_used_seat_numbers(make_feed, tmp_path, way):
    feed = make_feed("--encrypted")
    root, at = feed.folder / "root.key", ("--config", feed.servers[0].config)
    kestrel("backup", *at, tmp_path / "backup")
    for packages in ({1: "*", 2: "*"}, {1: "*"}):
        seats(feed, "apply", current := write_list(tmp_path, packages), "--no-wait")
    printed = seats(feed, "list").stdout
    feed.servers[0].stop()
    if way != "rebuild beside the disk":
        lose(*feed.servers)
        command = ("restore", *at, tmp_path / "backup") if way == "restore" else rebuilding(tmp_path, root)
        assert "--confirm-numbers" in kestrel(*command, "--encrypted", "--seats", current, check=False).stderr
        current.write_text(printed)
    if way == "restore":
        feed.restore(tmp_path / "backup", "--seats", current)
    feed = feed.start() if way == "restore" else make_feed("--root", root, "--encrypted", "--seats", current)
    assert "would work again: 2." in seats(feed, "apply", write_list(tmp_path, {2: "*"}), check=False).stderr


def test_a_confirmed_restore_is_on_the_disk_of_a_minority(make_feed, tmp_path):
    feed = make_feed(servers=3)
    first = feed.servers[0]
    kestrel("backup", "--config", first.config, tmp_path / "backup")
    lose(*feed.servers)
    start(first)
    kestrel("restore", "--config", first.config, tmp_path / "backup", "--confirm-off", "s2,s3", *PLAIN)
    first.kill()
    assert feed.start().redis().hget("K0001", "volume") == "100"


def test_a_refused_reunion_leaves_the_feed_running(make_feed, tmp_path):
    feed = make_feed("--sites", "A,A,B", servers=3)
    feed.wait_until_healthy()
    *lost, left = feed.servers
    left.stop()
    kestrel(*command_on_the_last("survive", feed, None), *PLAIN)
    kestrel("rotate-key", "--root", feed.folder / "root.key", "--out", tmp_path / "signing.key")
    start(*lost)
    assert "has retired" in kestrel("reunite", left.config, check=False).stderr
    assert answered(lambda: left.redis().hset("NEW", "volume", 1)) == 1


def test_a_rehearsal_names_no_publisher_of_the_real_feed(make_feed, tmp_path):
    feed = make_feed("--publisher", "quotes")
    kestrel("publisher", "remove", "quotes", "--config", feed.servers[0].config)
    kestrel("backup", "--config", feed.servers[0].config, tmp_path / "backup")
    rehearsal = make_feed()
    rehearsal.restore(tmp_path / "backup", "--rehearsal")
    rehearsal.wait_until_healthy()
    assert not rehearsal.servers[0].status()["silent_publishers"]


def test_a_backup_knows_of_an_added_server(make_feed, tmp_path):
    feed = make_feed(servers=3)
    add(feed, "s4", "127.0.4.1")
    at = "--config", feed.servers[0].config
    kestrel("backup", *at, tmp_path / "backup")
    lose(*feed.servers)
    start(*feed.servers[:3])
    assert "no answer from s4" in kestrel("restore", *at, tmp_path / "backup", check=False).stderr
    kestrel("restore", *at, tmp_path / "backup", "--confirm-off", "s4", *PLAIN)
    assert "s4" in listed(feed.servers[1])
    feed.start().wait_until_healthy()


def test_a_reunion_keeps_a_site_that_the_emptied_servers_settings_lack(make_feed):
    feed = make_feed("--sites", "A,A,A", servers=3)
    add(feed, "s4", "127.0.4.1", "--site", "B")
    feed.wait_until_healthy()
    *lost, left = feed.servers
    lose(*lost)
    kestrel("survive", left.config, "--confirm-off", "s1,s2,s3", "--key-serial", 1, *PLAIN)
    start(*lost)
    kestrel("reunite", left.config)
    feed.wait_until_healthy()
    assert "s4" in listed(lost[0])


def feed_with_a_removed_server(make_feed, backup):
    feed = make_feed("--tls", servers=3)
    add(feed, "s4", "127.0.4.1", "--authority", feed.folder)
    removed = feed.servers[3]
    kestrel("backup", "--config", removed.config, backup)
    change(feed, "remove", "s4")
    await_end(feed, removed)
    feed.wait_until_healthy()
    return feed, removed


def test_a_removed_servers_bundle_runs_no_command(make_feed, tmp_path):
    _, removed = feed_with_a_removed_server(make_feed, tmp_path / "backup")
    restore = "restore", tmp_path / "backup", "--key-serial", 1, "--clear-air"
    for command in (["backup", tmp_path / "later"], restore):
        assert "no longer" in kestrel(*command, "--config", removed.config, check=False).stderr


def peer_context(caller, folder="tls/servers"):
    """It accepts the server whatever that shows, so that only the server can refuse."""
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(caller.bundle / folder / "server.pem", caller.bundle / folder / "server.key")
    return context


def lists_members(server, caller, folder="tls/servers"):
    context = peer_context(caller, folder)
    with socket.create_connection((server.host, server.port + 3)) as link, contextlib.suppress(OSError):
        with context.wrap_socket(link, server_hostname=server.host) as secure:
            secure.sendall(b"GET /members HTTP/1.0\r\n\r\n")
            return b" 200 " in secure.recv(100)


def test_the_certificate_of_a_server_that_never_voted_is_revoked_too(make_feed):
    feed = make_feed("--tls", servers=3)
    unused = place(feed, "add", "s5", "127.0.5.1")
    change(feed, "remove", unused.name)
    add(feed, "s4", "127.0.4.1")
    change(feed, "remove", "s4")
    await_end(feed, voter := feed.servers[3])
    wait_until(lambda: not lists_members(feed.servers[0], voter), "a later revocation")
    if lists_members(feed.servers[0], unused):
        pytest.fail("it lists the members")


def test_a_removed_servers_certificate_does_not_open_the_logs_port(make_feed, tmp_path):
    feed, removed = feed_with_a_removed_server(make_feed, tmp_path / "backup")
    wait_until(lambda: not any(lists_members(server, removed) for server in feed.servers), "the revocation")
    removed.bundle = shutil.move(removed.bundle, tmp_path / "removed")
    add(feed, "s4", removed.host, "--authority", feed.folder)
    feed.restore(tmp_path / "backup")
    for server in feed.start().servers:
        assert lists_members(server, feed.servers[0]) and not lists_members(server, removed)


@pytest.mark.parametrize("noted_by", ["create", "its server"])
def test_a_removed_server_is_told_apart_from_another_on_its_host(make_feed, tmp_path, noted_by):
    feed = make_feed("--tls", servers=5, start=False)
    if noted_by == "its server":
        for server in feed.servers:
            (server.data / "certificates").unlink()
    removed = feed.start().servers[0]
    wait_until((removed.data / "certificates").exists, "its certificate to be noted")
    kestrel("server", "remove", removed.name, "--config", removed.config)
    refused = kestrel("backup", "--config", removed.config, tmp_path / "b", check=False)
    assert "that of a server which the feed no longer has" in refused.stderr
    seen = kestrel("members", "--config", removed.config, check=False).stdout
    assert "no longer takes" in seen and "voting" not in seen


def test_a_feed_is_not_healthy_without_a_server_that_its_restore_overlooked(make_feed, tmp_path):
    feed = make_feed(servers=3)
    first = feed.servers[0]
    kestrel("backup", "--config", first.config, tmp_path / "backup")
    add(feed, "s4", "127.0.4.1")
    lose(*feed.servers)
    start(*feed.servers[:3])
    kestrel("restore", "--config", first.config, tmp_path / "backup", *PLAIN)
    start(added := feed.servers[3])
    wait_until(lambda: "later list" in str(first.status().get("problems")), "the problem")
    root = "--root", feed.folder / "root.key"
    kestrel("restore", "--config", added.config, tmp_path / "backup", *root, "--clear-air")
    feed.wait_until_healthy()


@pytest.mark.parametrize("encrypted", [False, True])
def test_a_restore_of_a_running_feed_asks_only_about_the_air(make_feed, tmp_path, encrypted):
    feed = make_feed(*["--encrypted"] * encrypted, servers=3)
    first, listed_seats = feed.servers[0], write_list(tmp_path, {1: "*"})
    if encrypted:
        seats(feed, "apply", listed_seats)
    kestrel("backup", "--config", first.config, tmp_path / "backup")
    feed.redis().hset("K0001", "bid", "2.00")
    restore = "restore", "--config", first.config, tmp_path / "backup"
    word = ["--seats", listed_seats] if encrypted else ["--clear-air"]
    assert word[0] in kestrel(*restore, check=False).stderr
    kestrel(*restore, *word)
    assert feed.start().redis().hget("K0001", "bid") == "1.00"


@pytest.mark.parametrize("survivor_dies", [False, True])
def test_a_reunion_is_run_again_for_a_server_that_missed_its_order(make_feed, survivor_dies):
    feed = make_feed("--sites", "A,A,B", servers=3)
    feed.wait_until_healthy()
    *lost, left = feed.servers
    left.stop()
    kestrel(*command_on_the_last("survive", feed, None), *PLAIN)
    start(*lost)
    slowly = (
        "strace",
        "-f",
        "-o",
        "/dev/null",
        "-e",
        "trace=sendmsg",
        "-e",
        "inject=sendmsg:delay_enter=50000",
    )
    with subprocess.Popen(
        ["env", "LSAN_OPTIONS=detect_leaks=0", *slowly, KESTREL, "reunite", left.config],
        start_new_session=True,
    ) as command:
        while command.poll() is None and "restored to version" not in lost[0].log.read_text():
            time.sleep(0.002)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(command.pid, signal.SIGKILL)
    if survivor_dies:
        left.kill()
        start(left)
    wait_until(lambda: feed.healthy() or not kestrel("reunite", left.config, check=False).returncode)
    feed.wait_until_healthy()


def test_a_new_signing_key_is_synced_when_it_is_taken(make_feed, tmp_path):
    feed = make_feed()
    (server,) = feed.servers
    kestrel("rotate-key", "--root", feed.folder / "root.key", "--out", tmp_path / "signing.key")
    shutil.copy(tmp_path / "signing.key", server.bundle)
    syncs = "--follow-forks", f"--attach={server.process.pid}", "--trace=fsync", "--decode-fds=path"
    with running("strace", *syncs, log=(trace := tmp_path / "trace")):
        wait_until(lambda: "attached" in trace.read_text(), "the tracer")
        server.process.send_signal(signal.SIGHUP)
        wait_until(lambda: "reread the air's settings" in server.log.read_text(), "the reload")
        assert "/signing.key>" in trace.read_text()


def test_a_new_credentials_name_is_synced(make_feed, tmp_path):
    feed = make_feed()
    syncs = "strace", f"--output={tmp_path / 'trace'}", "--trace=fsync,/^rename", "--decode-fds=path"
    adding = "publisher", "add", "quotes", "--config", feed.servers[0].config
    run("env", "LSAN_OPTIONS=detect_leaks=0", *syncs, KESTREL, *adding)
    assert f"<{feed.folder.resolve()}>" in (tmp_path / "trace").read_text().split('quotes.credential"')[1]


@pytest.mark.parametrize("reloads", [False, True])
def test_a_server_starts_with_its_kept_key_if_the_installed_one_is_empty(make_feed, reloads):
    feed = make_feed()
    (server,) = feed.servers
    kept = server.data / "kept-signing.key"
    if not reloads:
        shutil.copy(server.bundle / "signing.key", kept)
    (server.bundle / "signing.key").write_text("")
    if reloads:
        server.process.send_signal(signal.SIGHUP)
        wait_until(kept.exists, "the kept key")
    server.kill()
    server.start()
    wait_until(lambda: server.status().get("on_air") or not server.running(), "its start")
    assert "cannot use its signing key's file" in server.status()["latent_faults"]


def test_a_seat_with_no_channel_cannot_help_one_that_is_cut_off(make_feed, tmp_path):
    feed = make_feed("--encrypted", rate=2_000_000)
    seats(feed, "apply", write_list(tmp_path, {1: "*", 2: "*"}))
    files = [install(feed, tmp_path, seat) for seat in (1, 2, 7)]
    seats(feed, "apply", write_list(tmp_path, {1: "*"}))
    packets, feed_id = recording(files[0], tmp_path)
    cut_off, empty = (Seat(tmp_path / f"{seat}/seat.key") for seat in (2, 7))
    assert not empty.open(packets, feed_id)
    cut_off.common |= empty.common
    assert not cut_off.open(packets, feed_id)


def test_a_new_seat_cannot_read_an_earlier_recording(make_feed, tmp_path):
    feed = make_feed("--encrypted", rate=2_000_000)
    seats(feed, "apply", write_list(tmp_path, {1: "*"}))
    packets, feed_id = recording(install(feed, tmp_path, 1), tmp_path)
    seats(feed, "apply", write_list(tmp_path, {1: "*", 2: "*"}))
    install(feed, tmp_path, 2)
    late = Seat(tmp_path / "2/seat.key")
    assert late.open(*recording(tmp_path / "1/terminal.toml", tmp_path))
    assert not late.open(packets, feed_id)
    # The first seat can work out both weeks of that file, so the decoder does follow steps.
    early = Seat(tmp_path / "1/seat.key")
    early.open(packets, feed_id)
    tags = [name for sort, name in Seat(tmp_path / "2/seat.key").named]
    assert all(early.keys_at_step(tag) & late.named["of_channels", tag] for tag in tags[:2])
