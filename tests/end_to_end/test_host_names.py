"""Servers and relays that are known by name. Each test has a mount namespace and its own /etc/hosts."""

import ctypes
import socket

import pytest

from harness import kestrel, wait_until
from rig.programs import run
from test_evidence import SITE_GROUP, refuses, relay, write
from test_links import set_air

CLONE_NEWNS = 0x20000
ADDRESSES = {f"h{number}.test": f"127.0.1.{number}" for number in range(1, 6)}


@pytest.fixture
def resolve_only(tmp_path):
    """Gives a function that sets the names that resolve, for this thread and all that it starts."""

    def set_names(names, addresses=ADDRESSES):
        lines = (f"{addresses[name]} {name}\n" for name in names)
        (tmp_path / "hosts").write_text("127.0.0.1 localhost\n" + "".join(lines))

    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
    run("mount", "--make-rprivate", "/")
    set_names(ADDRESSES)
    (tmp_path / "resolv.conf").write_text("nameserver 127.0.0.1\n")
    for file in ("hosts", "resolv.conf"):
        run("mount", "--bind", tmp_path / file, f"/etc/{file}")
    yield set_names
    run("umount", "/etc/hosts", "/etc/resolv.conf")


def test_a_restart_does_not_wait_for_the_name_of_a_dead_server(resolve_only, make_feed):
    feed = make_feed(
        "--hosts",
        ",".join(ADDRESSES),
        "--publisher",
        "quotes",
        "--interface",
        "lo",
        "--no-witness",
        servers=5,
    )
    *living, dead = feed.servers
    dead.kill()
    resolve_only(server.host for server in living)
    for server in living:
        server.stop()
        server.start()
        wait_until(lambda: server.status().get("ready"), f"{server.name} to be ready")
        # etcd logs this once a second, for as long as it waits for a name.
        assert "failed to resolve URL" not in (server.data / "log/etcd.log").read_text()


def test_a_name_with_both_kinds_of_address_takes_publishers_by_ipv4(resolve_only, make_feed, tmp_path):
    (tmp_path / "hosts").write_text("::1 localhost\n127.0.0.1 localhost\n")
    server = make_feed("--hosts", "localhost").servers[0]
    socket.create_connection(("127.0.0.1", server.port)).close()


def test_a_server_whose_own_name_is_on_loopback_says_so(resolve_only, make_feed, tmp_path):
    (tmp_path / "hosts").write_text("127.0.1.1 h1.test\n192.0.2.2 h2.test\n192.0.2.3 h3.test\n")
    options = (
        "--hosts",
        "h1.test,h2.test,h3.test",
        "--publisher",
        "quotes",
        "--interface",
        "lo",
        "--no-witness",
    )
    server = make_feed(*options, servers=3, start=False).servers[0]
    assert "loopback address 127.0.1.1" in kestrel("serve", server.config, check=False).stderr


@pytest.mark.parametrize("sender", ["the server", "a relay"])
def test_the_air_follows_a_relay_whose_name_moves(resolve_only, make_feed, sender):
    feed = make_feed(start=False)
    first = "h1.test:9101" if sender == "the server" else "127.0.0.1:9102"
    set_air(feed, f'destinations = ["{first}"]')
    to_site = "--to", SITE_GROUP, "--interface", "lo"
    with relay("127.0.0.1:9102", "--to", "h1.test:9101"):
        with relay("127.0.1.1:9101", *to_site):
            feed.start()
            wait_until(lambda: write(feed), "an acknowledgement")
        with relay("127.0.1.2:9101", *to_site):
            assert refuses(feed, "at 127.0.1.1" if sender == "the server" else "cannot pass the air on")
            resolve_only(["h1.test"], {"h1.test": "127.0.1.2"})
            wait_until(lambda: write(feed), "publishing to resume")


def test_an_optional_relays_name_may_be_found_after_the_start(resolve_only, make_feed):
    feed = make_feed(start=False)
    server = feed.servers[0]
    set_air(feed, 'destinations = ["h1.test:9101"]', "terminals_on_group = true")
    resolve_only([])
    assert "cannot find an IPv4 address" in kestrel("serve", server.config, check=False).stderr
    set_air(feed, 'optional = ["h1.test:9101"]')
    with relay("127.0.1.1:9101", "--to", SITE_GROUP, "--interface", "lo"):
        server.start()
        wait_until(lambda: write(feed), "an acknowledgement")
        wait_until(
            lambda: "cannot find an IPv4 address" in " ".join(server.status()["problems"]), "the cause"
        )
        resolve_only(["h1.test"], {"h1.test": "127.0.1.1"})
        feed.wait_until_healthy()
