"""`kestrel rebuild`, and the steps that `kestrel upgrade --check` prints."""

import json
import shutil
import tomllib

from harness import ROOT, Feed, kestrel, wait_until
from terminal_daemon import Daemon
from test_forgetful_restores import watch
from test_seats import install, listed_seats, seats, write_list


def command(feed, *words, **options):
    return kestrel(*words, "--config", feed.servers[0].config, **options)


def rebuild(feed, folder, change):
    schema = json.loads(command(feed, "schema").stdout)
    change({field["name"]: field for field in schema["fields"]}, schema)
    (folder / "new.json").write_text(json.dumps(schema))
    files = "--root", feed.folder / "root.key", "--schema", folder / "new.json"
    return command(feed, "rebuild", folder / "rebuilt", *files, check=False)


def test_a_finer_tick_keeps_the_records_sources_publishers_seats_and_witnesses(make_feed, tmp_path):
    old = make_feed("--encrypted", "--publisher", "ticks", "--channel", "options=K02", servers=3)
    login = {"username": "ticks", "password": (old.folder / "ticks.credential").read_text().strip()}
    for packages in {1: "rest", 2: "*", 3: "*"}, {1: "rest", 2: "*"}:
        seats(old, "apply", write_list(tmp_path, packages), "--no-wait")
    desk = install(old, tmp_path, 1)
    old.redis(**login).hset("K0001", "bid", "1.01")
    old.redis(**login).hset("NEW", "name", "Listed by hand")
    witness = watch(old.servers[0], "secret")

    def lists(feed):
        access = "--publisher", "ticks", "--credential-file", old.folder / "ticks.credential"
        sources = kestrel("source", "list", "--server", f"127.0.0.1:{feed.servers[0].port}", *access).stdout
        grants = [line.split(",")[:2] for line in listed_seats(feed)]
        return sources, command(feed, "publisher", "list").stdout, grants

    before = lists(old)
    done = rebuild(old, tmp_path, lambda fields, _: fields["bid"].update(scale=4))
    assert done.returncode == 0, done.stderr
    old.kill()
    new = Feed(tmp_path / "rebuilt")
    for server in new.servers:
        assert tomllib.loads(server.config.read_text())["witnesses"] == [witness]
        assert (server.bundle / "tokens/east").read_text() == "secret"
        server.config.write_text(server.config.read_text().partition("\n[[witnesses]]")[0])
    try:
        client = new.start().redis(**login)
        assert lists(new) == before and ["3", ""] in before[2]
        assert (client.hget("K0001", "bid"), client.hget("NEW", "name")) == ("1.0100", "Listed by hand")
        client.hset("K0002", "bid", "2.0025")
        with Daemon(new, tmp_path / "state", desk) as daemon:
            read = wait_until(lambda: daemon.call("/v1/read?key=K0002&key=K0200&field=bid")[1].get("records"))
            assert (read[0]["values"], read[1]["status"]) == ({"bid": "2.0025"}, "not_entitled")
    finally:
        new.kill()


def test_a_rebuild_refuses_what_it_could_not_carry_over(feed, tmp_path):
    for change, words in [
        (lambda fields, _: fields["last"].update(scale=1), "last of 'K0001' does not fit"),
        (lambda _, schema: schema["fields"].reverse(), "must keep its name and its place"),
        (lambda _, schema: schema.update(channels=[{"name": "a", "prefixes": ["K1"]}]), "channels must stay"),
    ]:
        done = rebuild(feed, tmp_path, change)
        assert done.returncode == 1 and words in done.stderr, done.stderr
        assert not (tmp_path / "rebuilt").exists()


def steps(path):
    return kestrel("upgrade", "--check", path).stdout


def test_the_check_prints_only_the_steps_that_apply(make_feed, tmp_path):
    shutil.unpack_archive(ROOT / "tests/releases/0.6.0/stored.tar.xz", tmp_path / "stored")
    plain = steps(tmp_path / "stored/feed")
    shutil.rmtree(tmp_path / "stored")
    options = "--encrypted", "--publisher", "ticks", "--send-to", "127.0.0.1:7701"
    feed = make_feed(*options, start=False)
    rich = steps(feed.servers[0].config)
    assert "Take a backup" in plain and "Take a backup" in rich
    assert "--multiplier" in plain and "--multiplier" not in rich
    for words in "relay at or beyond 127.0.0.1:7701", "seats list", "Have ticks send":
        assert words in rich and words not in plain

    assert "Confirm each portfolio" not in steps(feed.terminal_config)
    (tmp_path / "config/kestrel/layouts").mkdir(parents=True)
    (tmp_path / "config/kestrel/layouts/broker.toml").touch()
    assert "Confirm each portfolio" in steps(feed.terminal_config)
    assert kestrel("upgrade", check=False).returncode == 2
