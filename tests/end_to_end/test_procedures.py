"""The manual's procedures for operators, step by step, with TLS, a publisher and a running terminal."""

import re
import shutil

import pytest

from harness import Feed, Server, kestrel, wait_until
from server_rig import edit_settings, members, open_run, send_batch
from terminal_daemon import Daemon
from test_old_disks import log_of


@pytest.fixture
def feed(make_feed):
    return make_feed("--hosts", "127.0.1.1,127.0.1.2,127.0.1.3", "--tls", "--publisher", "desk", servers=3)


def desk(feed, server):
    secret = (feed.folder / "desk.credential").read_text().strip()
    return server.redis(
        ssl=True, ssl_ca_certs=feed.folder / "authority.pem", username="desk", password=secret
    )


def publish(feed, server, run, sequence):
    return send_batch(desk(feed, server), run, sequence, "K0001", sequence)


def wait_for_volume(daemon, volume):
    def read():
        status, answer = daemon.call("/v1/read?key=K0001&field=volume")
        return status == 200 and answer["records"][0]["values"]["volume"] == str(volume) and answer

    return wait_until(read, f"volume {volume} on the terminal")


def copy_bundle(feed, source, target, host):
    shutil.copytree(source.bundle, target, ignore=shutil.ignore_patterns("data", "tls"))
    kestrel("certify", host, "--authority", feed.folder, "--out", target / "tls")


def stop(servers):
    for server in servers:
        assert server.stop() == 0


def test_growing_from_three_servers_to_five(feed, tmp_path):
    first, added = feed.servers[0], {"s4": "127.0.1.4", "s5": "127.0.1.5"}
    run = open_run(desk(feed, first))
    receipt = publish(feed, first, run, 1)
    with Daemon(feed, tmp_path / "state") as daemon:
        lineage = wait_for_volume(daemon, 1)["lineage"]
        entries = "".join(
            f'[[servers]]\nname = "{n}"\nhost = "{h}"\nport = 7400\n\n' for n, h in added.items()
        )
        for server in feed.servers:
            edit_settings(server, r"^\[air\]", entries + "[air]")
        for name, host in added.items():
            copy_bundle(feed, first, feed.folder / name, host)
            config = feed.folder / name / "server.toml"
            config.write_text(config.read_text().replace('name = "s1"', f'name = "{name}"', 1))
        running, early = feed.servers[:], Server(feed.folder / "s4")
        feed.servers += [early, Server(feed.folder / "s5")]
        early.start()
        wait_until(
            lambda: any(word in log_of(early) for word in ("runs with other", "voting")), "its verdict"
        )
        assert "runs with other [[servers]]" in log_of(early)
        stop([*running, early])
        feed.start()
        assert [member["seat"] for member in members(first)["members"]] == ["voter"] * 5

        for server in feed.servers[:2]:
            server.kill()
        wait_until(lambda: feed.servers[4].status()["broadcaster"] in ("s3", "s4", "s5"))
        assert publish(feed, feed.servers[4], run, 1) == receipt
        publish(feed, feed.servers[3], run, 2)
        assert wait_for_volume(daemon, 2)["lineage"] == feed.servers[3].status()["lineage"] > lineage


def test_moving_to_a_second_site(feed, tmp_path):
    for server in feed.servers:
        bundle = tmp_path / "site" / "feed" / server.name
        copy_bundle(feed, server, bundle, server.host.replace("127.0.1.", "127.0.2."))
        (bundle / "server.toml").write_text(re.sub(r"127\.0\.1\.", "127.0.2.", server.config.read_text()))
    site = Feed(tmp_path / "site" / "feed")
    with Daemon(feed, tmp_path / "state") as daemon:
        run = open_run(desk(feed, feed.servers[0]))
        publish(feed, feed.servers[0], run, 1)
        publish(feed, feed.servers[1], run, 2)
        lineage = wait_for_volume(daemon, 2)["lineage"]
        kestrel("backup", "--config", feed.servers[0].config, tmp_path / "move.backup")
        stop(feed.servers)
        options = ("--root", feed.folder / "root.key", "--publishers", "desk", "--confirm-off", "s2,s3")
        kestrel("restore", "--config", site.servers[0].config, tmp_path / "move.backup", *options)
        try:
            site.start()
            wait_until(lambda: wait_for_volume(daemon, 2)["lineage"] > lineage, "the second site's air")
            publish(feed, site.servers[2], open_run(desk(feed, site.servers[2])), 1)
            wait_for_volume(daemon, 1)
        finally:
            site.kill()
            shutil.rmtree(site.folder)
