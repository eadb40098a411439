"""The feed itself knows which keys its files listed, whichever machine a roll runs on."""

import shutil

import pytest
import redis

from harness import ROOT, Feed, kestrel, wait_until
from test_importing import load, saved
from test_rolls import intercepted

KEYS = [f"K{n:04}" for n in range(1, 1001)]
EXPIRING = [f"EXPIRING{n}" for n in range(89)]


def file_of(tmp_path, keys):
    """It has the columns of the file that the feed was created from."""
    rows = "".join(f"{key},1.00,1.50,1.25,USD,100,Company 1\n" for key in keys)
    return saved(tmp_path, "symbol,bid,ask,last,currency,volume,name\n" + rows)


def roll(server, file, *options):
    return kestrel("load", file, "--config", server.config, "--replace", *options)


def listed(feed):
    return set(feed.broadcaster().redis().scan_iter(count=10_000))


def test_a_roll_deletes_what_expired_after_the_last_rolls_server_is_replaced(make_feed, tmp_path):
    feed = make_feed(servers=3, start=False)
    lost, other, _ = feed.servers
    spare = shutil.copytree(lost.bundle, tmp_path / "spare", ignore=shutil.ignore_patterns("data"))
    feed.start()
    roll(lost, file_of(tmp_path, KEYS + EXPIRING))
    other.redis().hset("EURUSD", "bid", "1.10")
    lost.kill()
    wait_until(lambda: shutil.rmtree(lost.bundle, ignore_errors=True) or not lost.bundle.exists())
    shutil.copytree(spare, lost.bundle)
    feed.start()
    assert "89 to delete" in roll(lost, file_of(tmp_path, KEYS)).stdout
    assert listed(feed) == {*KEYS, "EURUSD"}


def test_a_backup_has_the_ledger_of_its_own_version(make_feed, tmp_path):
    feed = make_feed()
    server, backup = feed.servers[0], tmp_path / "backup"
    roll(server, file_of(tmp_path, KEYS + EXPIRING))
    feed.redis().hset("EURUSD", "bid", "1.10")
    kestrel("backup", "--config", server.config, backup)
    roll(server, file_of(tmp_path, KEYS))
    server.stop()
    shutil.rmtree(server.data)
    kestrel("restore", "--config", server.config, backup)
    feed.start()
    kestrel("load", file_of(tmp_path, KEYS), "--replace", "--server", f"{server.host}:{server.port}")
    assert listed(feed) == {*KEYS, "EURUSD"}


def test_a_key_that_moves_to_another_page_stays_in_its_series(make_feed, tmp_path):
    feed = make_feed()
    others = [f"{key}-{n}" for key in KEYS for n in range(2)]
    writes = feed.redis().pipeline(transaction=False)
    for key in others:
        writes.hset(key, "bid", "1.00")
    writes.execute()
    roll(feed.servers[0], file_of(tmp_path, KEYS[:1]), "--max-delete-percent", 100)
    assert listed(feed) == {KEYS[0], *others}


def test_a_publisher_cannot_take_keys_that_it_may_not_write(make_feed, tmp_path):
    feed = make_feed(start=False)
    with open(feed.servers[0].config, "a") as settings:
        settings.write(f'\n[[publishers]]\nname = "files"\ncredential = "{"a" * 32}"\n')
        settings.write(f'[[publishers]]\nname = "fx"\ncredential = "{"b" * 32}"\nkey_prefixes = ["FX:"]\n')
    feed.start()
    feed.redis(username="fx", password="b" * 32).execute_command("KESTREL.LOAD", "OWN", 7, "K0001")
    assert (
        "1 to delete: 'K0001'"
        in roll(feed.servers[0], file_of(tmp_path, KEYS[1:]), "--publisher", "files").stdout
    )


@pytest.fixture
def upgraded(tmp_path):
    """A feed from 0.2.0, whose bundle's ledger has K0001 to K1000. K0002 has gone, and NEW came over RESP."""
    shutil.unpack_archive(ROOT / "tests" / "releases" / "0.2.0" / "stored.tar.xz", tmp_path / "stored")
    feed = Feed(tmp_path / "stored" / "feed")
    yield feed.start()
    feed.kill()
    shutil.rmtree(feed.servers[0].data)


def ledger_of(feed):
    return feed.servers[0].bundle / "loads" / "keys"


def test_a_roll_imports_its_bundles_ledger(upgraded, tmp_path):
    file = file_of(tmp_path, KEYS[10:])
    assert "9 to delete" in load(upgraded, file, "--replace", "--dry-run").stdout
    assert (
        upgraded.redis().execute_command("KESTREL.LEDGER", "PIECE", 0) == "" and ledger_of(upgraded).exists()
    )
    load(upgraded, file, "--replace")
    assert listed(upgraded) == {*KEYS[10:], "NEW"} and not ledger_of(upgraded).exists()


def test_an_imported_ledger_serves_without_its_bundle(upgraded, tmp_path):
    server = upgraded.servers[0]
    assert "took 999 keys" in kestrel("load", "--import-ledger", "--config", server.config).stderr
    kestrel("load", file_of(tmp_path, KEYS[10:]), "--replace", "--server", f"{server.host}:{server.port}")
    assert listed(upgraded) == {*KEYS[10:], "NEW"}


def test_a_bundles_ledger_adds_to_the_feeds_and_takes_nothing_from_it(upgraded, tmp_path):
    server = upgraded.servers[0]
    client = upgraded.redis()
    client.execute_command("KESTREL.LOAD", "OWN", 7, *KEYS[100:], "NEW")
    client.execute_command("KESTREL.LOAD", "OWN", 8, "K0003")
    kestrel("load", "--import-ledger", "--config", server.config)
    roll(server, file_of(tmp_path, KEYS[10:]), "--take-over")
    assert listed(upgraded) == {*KEYS[10:], "K0003"}


def test_without_a_ledger_a_roll_keeps_the_records_unlike_its_rows(upgraded, tmp_path):
    ledger_of(upgraded).unlink()
    client = upgraded.redis()
    client.hset("EURUSD", "bid", "1.10")
    client.hset("B1", mapping={"currency": "EUR", "bid": "1.10"})
    rows = "".join(f"{key},USD,1.00\n" for key in KEYS[1:])
    file = saved(tmp_path, "symbol,currency,bid\n" + rows)
    assert "no ledger" in load(upgraded, file, "--replace", check=False).stderr and client.exists("K0001")
    load(upgraded, file, "--replace", "--take-over")
    assert [client.exists(key) for key in ["K0001", "EURUSD", "B1"]] == [0, 1, 1]


def test_a_second_bundles_ledger_claims_no_key_that_was_listed_again(upgraded, tmp_path):
    stale = ledger_of(upgraded).read_bytes()
    load(upgraded, file_of(tmp_path, KEYS[10:]), "--replace")
    upgraded.redis().hset("K0001", mapping=upgraded.redis().hgetall("K0500"))
    ledger_of(upgraded).write_bytes(stale)
    load(upgraded, file_of(tmp_path, KEYS[10:]), "--replace")
    assert upgraded.redis().exists("K0001")


def test_a_series_of_an_earlier_release_goes_on_only_with_files_like_its_records(upgraded, tmp_path):
    prices = saved(tmp_path, "symbol,bid\n" + "".join(f"{key},1.00\n" for key in KEYS[10:]))
    assert "unlike its rows" in load(upgraded, prices, "--replace", check=False).stderr
    assert upgraded.redis().exists("K0001")


def test_a_damaged_ledger_deletes_nothing(upgraded, tmp_path):
    ledger_of(upgraded).write_bytes(ledger_of(upgraded).read_bytes()[:-1])
    done = load(upgraded, file_of(tmp_path, KEYS[10:]), "--replace", check=False)
    assert done.returncode == 1 and "damaged" in done.stderr
    assert upgraded.redis().exists("K0001")


def test_a_loader_of_an_earlier_release_is_told_to_upgrade(feed):
    with pytest.raises(redis.ResponseError, match="upgrade it"):
        feed.redis().execute_command("KESTREL.LEDGER", 0)


def test_no_batch_of_an_earlier_releases_loader_commits(feed):
    with pytest.raises(redis.ResponseError, match="^NORUN"):
        feed.redis().pipeline().execute_command("KESTREL.BATCH", "load-0123456789abcdef", 1).delete(
            "K0001"
        ).execute()
    assert feed.redis().exists("K0001")


def test_a_load_names_the_release_of_servers_that_are_too_old(feed, tmp_path):
    info = b"# Server\r\nkestrel_version:0.3.0\r\n"
    with intercepted(feed, lambda _: b"$%d\r\n%b\r\n" % (len(info), info), b"INFO") as address:
        done = kestrel("load", file_of(tmp_path, KEYS), "--server", address, "--patience", 0, check=False)
    assert done.returncode == 1 and "the servers run release '0.3.0'" in done.stderr
