"""Files over the air, between real servers and a real daemon."""

import contextlib
import json
import random
import time

from harness import kestrel, wait_until
from lines import carrying_air, terminal_on
from rig import programs
from terminal_daemon import Daemon
from test_server_changes import move
from test_server_machine_faults import with_wall_clock

FILE_FLOW = 9


@contextlib.contextmanager
def lossy_line(feed, folder, port, loss=0.05):
    """Gives the file of a terminal behind it."""
    draws = random.Random(80)

    def carry(packet, out):
        if packet and draws.random() >= loss:
            out.sendto(packet, ("127.0.0.1", port))

    with carrying_air(feed, carry):
        yield terminal_on([("127.0.0.1", port)], feed, folder)


def sending(feed, *arguments):
    config = feed.servers[0].config
    return programs.running(programs.KESTREL, "files", "send", *arguments, "--config", config, "--share", 0.1)


def file_at(daemon, name):
    return next((file for file in daemon.call("/v1/files")[1]["files"] if file["name"] == name), {})


def test_a_file_comes_whole_through_loss_a_restart_and_a_handover(make_feed, tmp_path):
    feed = make_feed(servers=3, rate=8_000_000)
    file = tmp_path / "rates.csv"
    file.write_bytes(random.Random(1).randbytes(500_000))
    kestrel("files", "sign", file, "--root", feed.folder / "root.key")
    with lossy_line(feed, tmp_path / "desk", 9181) as config, sending(feed, file):
        daemon = Daemon(feed, tmp_path / "state", config)
        with daemon:
            wait_until(lambda: file_at(daemon, file.name).get("received_bytes", 0) > 150_000, "a part")
            assert "% " in kestrel("files", "list", "--daemon", f"127.0.0.1:{daemon.port}").stdout
            assert daemon.call("/v1/files/rates.csv")[0] == 404
        assert not (tmp_path / "state/files/rates.csv").exists()
        kestrel("handover", feed.servers[0].config)
        with daemon:
            assert wait_until(lambda: file_at(daemon, file.name))["received_bytes"] > 150_000
            wait_until(lambda: file_at(daemon, file.name)["state"] == "whole", "the file")
            with daemon.open("/v1/files/rates.csv") as reply:
                assert reply.read() == file.read_bytes()
            assert daemon.call("/v1/files/..%2Fpage.key")[0] == 404
            assert daemon.call("/v1/read?key=K0002&field=last")[1]["records"][0]["values"] == {"last": "2.25"}
    assert (tmp_path / "state/files/rates.csv").read_bytes() == file.read_bytes()


def test_a_running_sender_takes_up_a_new_signing(make_feed, tmp_path):
    feed, file = make_feed(), tmp_path / "rates.csv"

    def sign(text):
        file.write_text(text)
        kestrel("files", "sign", file, "--root", feed.folder / "root.key")

    def has(text):
        copy = tmp_path / "state/files/rates.csv"
        return copy.exists() and copy.read_text() == text

    sign("one")
    with Daemon(feed, tmp_path / "state"), sending(feed, file):
        wait_until(lambda: has("one"), "the first file")
        sign("two")
        wait_until(lambda: has("two"), "the second file")


def test_a_manifest_that_comes_before_its_file_does_not_end_the_sender(make_feed, tmp_path):
    feed, file, later = make_feed(), tmp_path / "rates.csv", tmp_path / "later/rates.csv"
    later.parent.mkdir()
    for path, text in (file, "one"), (later, "two"):
        path.write_text(text)
        kestrel("files", "sign", path, "--root", feed.folder / "root.key")
    log, config = tmp_path / "sender.log", feed.servers[0].config
    sender = programs.running(programs.KESTREL, "files", "send", file, "--config", config, log=log)
    with Daemon(feed, tmp_path / "state") as daemon, sender:
        first = wait_until(lambda: file_at(daemon, file.name))["sha256"]
        (tmp_path / "later/rates.csv.manifest").rename(tmp_path / "rates.csv.manifest")
        wait_until(lambda: "The earlier signing stays on air" in log.read_text(), "the sender's warning")
        later.rename(file)
        wait_until(lambda: file_at(daemon, file.name).get("sha256", first) != first, "the second file")


def test_a_running_sender_follows_a_server_that_has_moved(make_feed, tmp_path):
    feed, file = make_feed(servers=3), tmp_path / "rates.csv"
    file.write_text("one")
    with sending(feed, file, "--root", feed.folder / "root.key"):
        with Daemon(feed, tmp_path / "first") as daemon:
            wait_until(lambda: file_at(daemon, file.name), "the file before the move")
        moved = move(feed, feed.servers[2], "127.0.9.1")
        handover = "handover", feed.servers[0].config, "--to", moved.name
        wait_until(lambda: kestrel(*handover, check=False).returncode == 0, "the handover")
        with Daemon(feed, tmp_path / "second") as daemon:
            wait_until(lambda: file_at(daemon, file.name), "the file after it")


def test_a_fast_clock_signs_nothing_that_airs(make_feed, tmp_path):
    feed, file = make_feed(), tmp_path / "rates.csv"
    file.write_text("one")
    root, config = feed.folder / "root.key", feed.servers[0].config
    (tmp_path / "offset").write_text("+1d")
    fast = *with_wall_clock(tmp_path / "offset"), programs.KESTREL
    programs.run(*fast, "files", "sign", file, "--root", root)
    done = kestrel("files", "send", file, "--config", config, check=False)
    assert done.returncode != 0 and "ahead of the feed's time" in done.stderr
    sender = *fast, "files", "send", file, "--root", root, "--config", config
    with Daemon(feed, tmp_path / "state") as daemon, programs.running(*sender):
        assert int(wait_until(lambda: file_at(daemon, file.name))["signed_ns"]) < time.time_ns() + 3600e9


def test_every_package_of_a_refused_command_is_noted_as_refused(make_feed, tmp_path):
    feed, packages = make_feed(), []
    root, config = feed.folder / "root.key", feed.servers[0].config
    (tmp_path / "offset").write_text("+1d")
    fast = *with_wall_clock(tmp_path / "offset"), programs.KESTREL
    for architecture in ("amd64", "arm64"):
        (tree := tmp_path / architecture / "DEBIAN").mkdir(parents=True)
        control = f"Package: kestrel\nVersion: 9.9.9\nArchitecture: {architecture}\n"
        (tree / "control").write_text(control + "Maintainer: A\nDescription: a\n")
        (tree.parent / "usr/bin").mkdir(parents=True)
        (tree.parent / "usr/bin/kestrel").write_text("#!/bin/sh\n")
        packages.append(tmp_path / f"kestrel_{architecture}.deb")
        programs.run("dpkg-deb", "--build", tree.parent, packages[-1])
        programs.run(*fast, "files", "sign", packages[-1], "--root", root, "--release")

    def schema_version():
        return json.loads(kestrel("schema", "--config", config).stdout)["version"]

    before = schema_version()
    done = kestrel("files", "send", *packages, "--config", config, check=False)
    assert done.returncode != 0 and "ahead of the feed's time" in done.stderr
    assert schema_version() == before + len(packages), "each note is a change of the schema"


def test_two_senders_keep_to_one_share_and_reach_a_capped_channel(make_feed, tmp_path):
    feed = make_feed("--channel", "late=K09", "--cap", "late=1000000", rate=4_000_000)
    for name in "ab":
        (tmp_path / name).write_bytes(name.encode() * 20_000)
    config = tmp_path / "terminal.toml"
    config.write_text('channels = ["late"]\n' + feed.terminal_config.read_text())
    sizes = []

    def count(packet, _):
        if packet and packet[6] == FILE_FLOW:
            sizes.append(len(packet) + 28)

    options = ["--root", feed.folder / "root.key", "--channels", "late"]
    began = time.monotonic()
    with carrying_air(feed, count, channel=1), Daemon(feed, tmp_path / "state", config) as daemon:
        with sending(feed, tmp_path / "a", *options), sending(feed, tmp_path / "b", *options):
            wait_until(lambda: all(file_at(daemon, name).get("state") == "whole" for name in "ab"), "both")
    assert 40_000 < sum(sizes) < 0.1 * 1_000_000 / 8 * (time.monotonic() - began) + 1500


def test_the_sender_refuses_what_no_terminal_would_take(feed, make_feed, tmp_path):
    def refusal(*arguments):
        done = kestrel("files", "send", *arguments, "--config", feed.servers[0].config, check=False)
        assert done.returncode != 0
        return done.stderr

    root, file = feed.folder / "root.key", tmp_path / "a"
    file.write_text("one")
    assert "has no manifest" in refusal(file)
    assert "this feed's root key" in refusal(file, "--root", make_feed(start=False).folder / "root.key")
    assert "not in range" in refusal(file, "--root", root, "--share", 0.5)
    assert "dpkg-deb" in refusal(file, "--root", root, "--release")
    kestrel("files", "sign", file, "--root", root, "--max-packet-bytes", 9000)
    assert "--max-packet-bytes 1500" in refusal(file)
    file.write_text("two")
    assert "has changed" in refusal(file)
    assert "cannot be a file's name" in refusal(file.rename(tmp_path / ".profile"), "--root", root)
    assert json.loads(kestrel("status", feed.servers[0].config, "--json").stdout)["healthy"]
