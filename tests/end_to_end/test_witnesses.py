"""Servers that ask a real terminal whether it can read."""

import time

from harness import kestrel, wait_until
from test_cut_link import ip, machines  # noqa: F401
from test_failing_destinations import EAST, make_site, router  # noqa: F401
from test_remote_desks import HOST, PORT, Site


def add_witness(site, folder, behind):
    """Gives a terminal behind the relay, which has yet to start."""
    desk = Site(site.feed, folder)
    (folder / "witness.token").write_text(desk.secret + "\r\n")
    section = f"""
[[witnesses]]
name = "east"
address = "{HOST}:{PORT}"
authority = "{desk.certificate}"
token_file = "{folder}/witness.token"
"""
    for server in site.feed.servers:
        server.stop()
        server.config.write_text(server.config.read_text() + section + behind)
    for server in site.feed.servers:
        server.start(*site.hosts[server.host].wrapper)
    site.daemon.process.terminate()
    site.daemon.process.wait()
    site.daemon = desk.local
    return desk.local


def test_a_witness_moves_the_air_from_a_server_whose_packets_vanish(
    make_site, router, tmp_path  # noqa: F811
):
    site = make_site(EAST)
    with add_witness(site, tmp_path, f'behind = "{EAST}:7701"\n'):
        site.feed.wait_until_healthy()
        old = site.feed.broadcaster()
        ip(f"rule add from {old.host} to {EAST} blackhole", *router.wrapper)
        for _ in range(12):
            volume = wait_until(site.write)
            wait_until(lambda: site.shows(volume), deadline_s=10)
            time.sleep(0.5)
        assert site.feed.broadcaster() is not old

        ip(f"rule add to {EAST} blackhole", *router.wrapper)
        wait_until(lambda: "no witness behind it hears" in site.problems())
        assert [site.write() for _ in range(8)] == [None] * 8


def test_one_server_that_hears_from_a_deaf_witness_stops_them_all(make_site, router, tmp_path):  # noqa: F811
    site = make_site(EAST)
    with add_witness(site, tmp_path, f'behind = "{EAST}:7701"\n'):
        site.feed.wait_until_healthy()
        (tmp_path / "witness.token").write_text("not the token")
        for server in site.feed.servers[1:]:
            server.stop()
        for server in site.feed.servers[1:]:
            server.start(*site.hosts[server.host].wrapper)
        wait_until(site.write)

        ip(f"rule add to {EAST} blackhole", *router.wrapper)
        wait_until(lambda: "no witness behind it hears" in site.problems())
        assert [site.write() for _ in range(8)] == [None] * 8


def test_the_feed_is_healthy_only_while_its_witness_can_read(make_site, router, tmp_path):  # noqa: F811
    site = make_site(EAST)
    with add_witness(site, tmp_path, ""):
        site.feed.wait_until_healthy()
        ip(f"rule add to {EAST} blackhole", *router.wrapper)
        wait_until(lambda: "The witness east cannot read" in site.problems())
        ip(f"rule delete to {EAST} blackhole", *router.wrapper)
        site.feed.wait_until_healthy()
    wait_until(lambda: site.problems() == "The witness east does not answer.")
    assert site.write()


def test_a_witness_on_another_machine_needs_tls(make_feed):
    server = make_feed(start=False).servers[0]
    server.config.write_text(
        server.config.read_text() + f'[[witnesses]]\nname = "far"\naddress = "{HOST}:1"\n'
    )
    assert "authority" in kestrel("serve", server.config, check=False).stderr
