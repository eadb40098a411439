"""`kestrel server`: adding, moving and removing the servers of a feed that runs."""

import shutil
import time
import tomllib

import pytest

from harness import KESTREL, kestrel, wait_until
from rig.feed import Server
from rig.programs import running
from server_rig import Publisher, members

DISPLACED = 3


def change(feed, *words, **options):
    return kestrel("server", *words, "--config", feed.servers[-1].config, **options)


def refusal(feed, *words):
    done = change(feed, *words, check=False)
    assert done.returncode == 1
    return done.stderr


def place(feed, action, name, host, *options):
    """Gives the server that the new bundle is for, which has yet to start."""
    bundle = feed.folder.with_name(host) / name
    change(feed, action, name, "--host", host, "--out", bundle, *options)
    return Server(bundle)


def add(feed, name, host, *options):
    feed.servers.append(place(feed, "add", name, host, "--port", feed.servers[0].port, *options))
    feed.start()


def await_end(feed, server):
    wait_until(lambda: not server.running(), f"{server.name} to end")
    assert server.process.returncode == DISPLACED
    feed.servers.remove(server)


def move(feed, server, host, *options):
    """Gives the server at its new address, once the feed is healthy."""
    moved = place(feed, "move", server.name, host, *options)
    moved.start()
    await_end(feed, server)
    feed.servers.append(moved)
    feed.start()
    return moved


def listed(server):
    text = kestrel("server", "list", "--toml", "--config", server.config).stdout
    return {each["name"]: each["host"] for each in tomllib.loads(text)["servers"]}


def copy_disk(feed, server):
    server.stop()
    shutil.copytree(server.data, server.bundle / "copy", ignore=shutil.ignore_patterns("client:0"))
    feed.start()


def put_disk_back(server):
    shutil.rmtree(server.data)
    (server.bundle / "copy").rename(server.data)


def test_three_servers_become_five_and_then_three_others_under_load(make_feed):
    feed = make_feed(servers=3)
    first, second, third = old = feed.servers[:]
    copy_disk(feed, first)
    lineage = third.status()["lineage"]
    writer = Publisher(old)
    for name, host in (("s4", "127.0.4.1"), ("s5", "127.0.5.1")):
        add(feed, name, host)
        writer.clients.append(feed.servers[-1].redis())
        writer.advance()
    assert [member["seat"] for member in members(first)["members"]] == ["voter"] * 5
    for server in (first, second):
        change(feed, "remove", server.name)
        await_end(feed, server)
        feed.wait_until_healthy()
        writer.advance()
    moved = move(feed, third, "127.0.3.1")
    writer.advance()
    assert listed(first) == {"s3": "127.0.3.1", "s4": "127.0.4.1", "s5": "127.0.5.1"}
    assert moved.status()["lineage"] == lineage
    writer.check(moved)

    # By their settings, and by one old disk, the first three are still a whole feed.
    feed.kill()
    put_disk_back(first)
    feed.servers += old
    for server in old:
        server.start()
    await_end(feed, second)
    await_end(feed, third)
    wait_until(lambda: "waiting for s2, s3 to answer" in members(first)["members"][0]["state"], "its verdict")
    first.kill()
    feed.servers.remove(first)
    writer.check(feed.start().servers[0])


def test_a_server_whose_settings_name_no_present_address_is_told_the_list(make_feed):
    feed = make_feed(servers=3)
    kept, *others = feed.servers
    writer = Publisher([kept])
    for server, host in zip(others, ("127.0.2.1", "127.0.3.1")):
        move(feed, server, host)
    writer.advance()
    assert kept.stop() == 0
    shutil.rmtree(kept.data)
    feed.start()
    writer.check(kept)


def test_servers_that_are_lost_are_removed_or_moved_and_end_if_they_return(make_feed):
    feed = make_feed(servers=5)
    removed, lost = feed.servers[:2]
    writer = Publisher(feed.servers[2:])
    removed.kill()
    lost.kill()
    writer.advance()
    wait_until(lambda: all(member["writes"] for member in members(lost)["members"][2:]), "the others")
    assert "needs 3 other servers" in refusal(feed, "remove", "s3")
    change(feed, "remove", removed.name)
    with pytest.raises(AssertionError, match="--confirm-off"):
        place(feed, "move", lost.name, "127.0.2.1")
    feed.servers.append(place(feed, "move", lost.name, "127.0.2.1", "--confirm-off"))
    for server in (removed, lost):
        server.start()
        await_end(feed, server)
    writer.check(feed.start().servers[-1])


def test_a_crash_in_the_removal_of_a_fourth_server_does_not_stop_the_feed(make_feed):
    feed = make_feed(servers=3)
    add(feed, "s4", "127.0.4.1")
    leaders = wait_until(
        lambda: [each["name"] for each in members(feed.servers[0])["members"] if each["leads"]]
    )
    leader, removed, *others = sorted(feed.servers, key=lambda server: server.name not in leaders)
    writer = Publisher(others)
    with running(KESTREL, "server", "remove", removed.name, "--config", leader.config) as command:
        # The leader removes the member within 0.25 s, which is too soon for `wait_until`.
        while command.poll() is None and not any("revision 2" in s.log.read_text() for s in feed.servers):
            time.sleep(0.001)
        leader.kill()
        await_end(feed, removed)
    feed.start()
    writer.advance()
    writer.check(leader)


def test_a_server_that_has_yet_to_start_does_not_count_as_a_failed_one(make_feed):
    feed = make_feed(servers=3)
    place(feed, "add", "s4", "127.0.4.1")
    crashed, *others = feed.servers
    crashed.kill()
    writer = Publisher(others)
    writer.advance()
    writer.check(others[0])


def test_a_server_that_is_lost_beside_a_move_needs_no_operator(make_feed):
    feed = make_feed("--tls", servers=3)
    old, lost, left = feed.servers
    moved = place(feed, "move", old.name, "127.0.1.1")
    lost.kill()
    feed.servers.append(moved)
    moved.start()
    wait_until(lambda: "s2 does not answer" in str(moved.status().get("problems")), "what the move waits for")
    assert not moved.status()["ready"]
    assert members(left)["quorum"] and old.status()["ready"]
    lost.start()
    await_end(feed, old)
    feed.start()
    assert listed(left)["s1"] == "127.0.1.1" and not (moved.bundle / "move").exists()


def test_a_bundle_makes_its_move_only_once_and_only_from_its_own_address(make_feed):
    feed = make_feed(servers=3)
    old = feed.servers[0]
    writer = Publisher(feed.servers[1:])
    outdated = place(feed, "move", old.name, "127.0.9.1")
    moved = place(feed, "move", old.name, "127.0.1.1")
    shutil.copytree(moved.bundle / "move", kept := feed.folder / "kept")
    old.stop()
    feed.servers[0] = moved
    feed.start()
    assert kestrel("serve", outdated.config, check=False).returncode == DISPLACED
    moved.lose_power()
    shutil.rmtree(moved.data)
    kept.rename(moved.bundle / "move")
    feed.start()
    writer.advance()
    writer.check(moved)


def test_a_server_that_is_lost_beside_the_move_of_a_lost_one_needs_no_recovery(make_feed):
    feed = make_feed(servers=3)
    old, lost, left = feed.servers
    writer = Publisher([left])
    old.kill()
    moved = place(feed, "move", old.name, "127.0.1.1", "--confirm-off")
    writer.advance()
    lost.kill()
    feed.servers.append(moved)
    moved.start()
    wait_until(lambda: "waiting for s2 to answer" in moved.log.read_text(), "the moved server")
    kestrel("replace", "--config", left.config, lost.name, "--confirm-off")
    writer.advance()
    writer.check(left)


def test_the_servers_change_only_while_a_second_site_can_store_the_list(make_feed):
    feed = make_feed("--sites", "B,A,A,A,A", servers=5)
    far, removed, *others = feed.servers
    far.kill()
    assert "no second site" in refusal(feed, "remove", removed.name)
    assert len(listed(others[0])) == 5
    kestrel("replace", "--config", others[0].config, far.name, "--confirm-off")
    change(feed, "remove", removed.name)
    await_end(feed, removed)


def test_the_last_server_with_an_uplink_is_not_removed(make_feed):
    feed = make_feed(servers=5, start=False)
    sender, *others = feed.servers
    for server in others:
        server.config.write_text(server.config.read_text().replace("[air]\n", '[air]\nuplink = "none"\n'))
    feed.start()
    assert "last running server with an uplink" in refusal(feed, "remove", sender.name)


def test_a_restore_keeps_the_changed_servers(make_feed, tmp_path):
    feed = make_feed(servers=3)
    kestrel("backup", "--config", feed.servers[0].config, tmp_path / "backup")
    add(feed, "s4", "127.0.4.1")
    feed.restore(tmp_path / "backup")
    feed.wait_until_healthy()
    change(feed, "remove", "s1")
    await_end(feed, feed.servers[0])
    feed.wait_until_healthy()
    assert list(listed(feed.servers[0])) == ["s2", "s3", "s4"]


def test_a_new_server_gets_a_certificate_and_mistakes_change_nothing(make_feed, tmp_path):
    feed = make_feed("--tls", "--sites", "A,B,C", servers=3)
    first, out = feed.servers[0], ("--out", tmp_path / "bundle")
    adding = ("add", "s4", "--site", "A", *out, "--host")
    for words, said in [
        (("remove", "s1"), "3 to 5 servers"),
        (("remove", "s9"), "no server called s9"),
        (("move", "s9", *out), "no server called s9"),
        (("add", "s2", "--host", "127.0.4.1", *out), "use move"),
        (("add", "s4", "--host", "127.0.4.1", *out), "a site for every server"),
        (("add", "s 4", *adding[2:], "127.0.4.1"), "letters, digits"),
        ((*adding, first.host, "--port", first.port + 2), "is used twice"),
        ((*adding, "127.0.4.1", "--authority", tmp_path), "needs a certificate"),
    ]:
        assert said in refusal(feed, *words)
    assert len(listed(first)) == 3 and not (tmp_path / "bundle").exists()
    add(feed, "s4", "127.0.4.1", "--site", "A")
    # The same command again makes the bundle again.
    kestrel("server", *adding, "127.0.4.1", "--config", first.config)
    assert (tmp_path / "bundle/server.toml").read_text() == feed.servers[-1].config.read_text()
