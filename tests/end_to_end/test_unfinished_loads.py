"""A load is one version where it fits a batch. Otherwise every answer that it may change says so."""

import json
import random
import shutil
import subprocess
import time

import pytest
import redis

from harness import DEADLINE_S, KESTREL, kestrel, wait_until
from server_rig import checkpoint_every_second, wait_for_successor
from terminal_daemon import Daemon, next_update
from test_importing import load
from test_seats import install, seats, write_list
from test_traders_page import Page

KEYS = [f"K{n:04}" for n in range(1, 1001)]
HOLDINGS = "symbol,quantity\nK0001,1\nK0900,1\n"
WARNING = "a load is unfinished"


def day(folder, price, keys=KEYS):
    file = folder / "day.csv"
    file.write_text("symbol,last\n" + "".join(f"{key},{price}\n" for key in keys))
    return file


def start_slowly(feed, file, *options):
    """Gives the loader once its first batch has committed. The rest would take a minute."""
    command = [KESTREL, "load", file, "--config", feed.servers[0].config, "--air-percent", "0.1", *options]
    process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
    wait_until(lambda: unfinished(feed), "the first batch")
    return process


def abandon(feed, file, *options):
    with start_slowly(feed, file, *options) as process:
        process.kill()


def unfinished(feed):
    return [each["name"] for each in feed.broadcaster_status()["unfinished_loads"]]


def terminal_of(feed, state):
    import kestrel

    return kestrel.Terminal(feed.terminal_config, state_folder=state)


def read_afresh(feed):
    """With a terminal that has heard nothing yet."""
    options = ["--config", feed.terminal_config, "--state", feed.folder.parent / "afresh", "--json"]
    shutil.rmtree(options[3], ignore_errors=True)
    return json.loads(kestrel("read", "K0001", *options).stdout)


def answers_during(feed, tmp_path, *options):
    """The prices and the warning in each answer of a watch, from before a load until after it."""
    load(feed, day(tmp_path, "1.00"))
    command = [KESTREL, "load", day(tmp_path, "2.00"), "--config", feed.servers[0].config, *options]
    request, seen = {"keys": KEYS[::2], "fields": ["last"]}, []
    with Daemon(feed, tmp_path / "state") as daemon, daemon.open("/v1/watch", request) as lines:

        def note_next():
            answer = next_update(lines, lambda update: update["state"] == "live")
            seen.append(({each["values"]["last"] for each in answer["records"]}, answer["unfinished_load"]))

        note_next()
        with subprocess.Popen(command) as process:
            deadline = time.monotonic() + DEADLINE_S
            while seen[-1] != ({"2.00"}, False):
                assert time.monotonic() < deadline, "the second day never came"
                note_next()
            assert process.wait(DEADLINE_S) == 0
    return seen


def test_a_load_that_fits_a_batch_is_one_version(make_feed, tmp_path):
    feed = make_feed(rate=500_000)
    assert all(len(prices) == 1 and not warned for prices, warned in answers_during(feed, tmp_path))


def test_no_answer_mixes_two_days_without_saying_so(make_feed, tmp_path):
    seen = answers_during(make_feed(), tmp_path, "--air-percent", "2")
    assert ({"1.00", "2.00"}, True) in seen and ({"1.00", "2.00"}, False) not in seen


def test_a_load_that_the_air_cannot_take_at_once_goes_in_parts(make_feed, tmp_path):
    feed, chance = make_feed(rate=500_000), random.Random(1)
    names = {key: chance.randbytes(150).hex() for key in KEYS}
    file = tmp_path / "names.csv"
    file.write_text("symbol,name\n" + "".join(f"{key},{name}\n" for key, name in names.items()))
    assert "several batches" in load(feed, file).stderr
    assert feed.redis().hget("K1000", "name") == names["K1000"] and unfinished(feed) == []


def test_a_load_that_is_refused_for_one_record_changes_nothing(make_feed, tmp_path):
    feed = make_feed(start=False)
    with open(feed.servers[0].config, "a") as settings:
        settings.write(
            f'\n[[publishers]]\nname = "files"\ncredential = "{"a" * 32}"\nkey_prefixes = ["K0"]\n'
        )
    feed.start()
    assert "NOPERM" in load(feed, day(tmp_path, "2.00"), "--publisher", "files", check=False).stderr
    assert feed.redis(username="files", password="a" * 32).hget("K0001", "last") == "1.25"


@pytest.fixture(scope="module")
def halfway(make_module_feed, tmp_path_factory):
    """A feed whose load of `last` for K0001 to K0900 was abandoned before any terminal tuned in."""
    feed = make_module_feed()
    abandon(feed, day(tmp_path_factory.mktemp("file"), "2.00", KEYS[:900]))
    return feed


def test_every_kind_of_read_says_so_if_the_load_may_change_it(halfway, tmp_path):
    with terminal_of(halfway, tmp_path) as terminal:
        for reader in (terminal, terminal.pin()):
            assert reader.read(["K0950", "K0900"], ["last"]).stamp.unfinished_load
            assert reader.read(["K0001"]).stamp.unfinished_load
            assert reader.scan("K", ["last"], limit=1).stamp.unfinished_load
            assert all(piece.stamp.unfinished_load for piece in reader.scan_all())
            assert not reader.read(["K0950"], ["last"]).stamp.unfinished_load
            assert not reader.read(["K0001"], ["bid"]).stamp.unfinished_load
            assert not reader.scan("K1", ["last"]).stamp.unfinished_load
        keys = ("K0950", "K0001", "K0960")
        _, stamp = terminal.transact(lambda reads: [reads.read([key], ["last"]) for key in keys])
        assert stamp.unfinished_load
        assert terminal.status().stamp.unfinished_load


def test_no_valuation_calls_its_total_complete(halfway, browser, tmp_path):
    holdings = tmp_path / "mine.csv"
    holdings.write_text(HOLDINGS)
    alone = kestrel("value", holdings, "--config", halfway.terminal_config, check=False)
    with Daemon(halfway, tmp_path / "daemon") as daemon:
        valuation = daemon.call("/v1/value", HOLDINGS)[1]
        assert (valuation["partial"], valuation["unfinished_load"], valuation["unvalued"]) == (True, True, 0)
        assert daemon.call("/v1/read?key=K0001")[1]["unfinished_load"]
        options = ["--config", halfway.terminal_config, "--state", tmp_path / "daemon"]
        assert WARNING in kestrel("read", "K0001", *options).stdout
        through_daemon = kestrel("value", holdings, *options, check=False)
        browser.get(daemon.url)
        page = Page(browser, tmp_path)
        page.choose("#holdings", HOLDINGS)
        page.wait_for("two different days")
        assert "partial" in page.find("#totals").get_attribute("class")
        assert page.find("#badge").text.lower() == "load unfinished"
    for done in (alone, through_daemon):
        assert done.returncode == 4 and "PARTIAL" in done.stdout and WARNING in done.stdout


def test_a_snapshot_keeps_its_warning_and_a_watch_of_changes_hears_the_end(make_feed, tmp_path):
    feed = make_feed()
    abandon(feed, day(tmp_path, "2.00"))
    (name,) = unfinished(feed)
    assert name in kestrel("status", feed.servers[0].config).stdout
    with terminal_of(feed, tmp_path / "state") as terminal:
        with terminal.watch(["K0900"], ["last"], changes=True) as watch:

            def next_answer():
                return wait_until(
                    lambda: (update := watch.next()) and update.answer is not None and update
                ).answer

            assert next_answer().stamp.unfinished_load
            snapshot = terminal.pin()
            kestrel("load", "--clear", name, "--config", feed.servers[0].config)
            assert not next_answer().stamp.unfinished_load
        assert snapshot.read(["K0001"], ["last"]).stamp.unfinished_load
    assert unfinished(feed) == []
    assert (
        "no load named"
        in kestrel("load", "--clear", name, "--config", feed.servers[0].config, check=False).stderr
    )


def test_an_abandoned_load_outlasts_a_failover_a_restart_and_a_restore(make_feed, tmp_path):
    feed = make_feed(servers=3, start=False)
    checkpoint_every_second(feed)
    feed.start()
    file, backup, first = day(tmp_path, "2.00"), tmp_path / "backup", feed.servers[0]
    abandon(feed, file)
    names = unfinished(feed)
    old = feed.broadcaster()
    old.kill()
    wait_for_successor(feed, old)
    assert read_afresh(feed)["unfinished_load"] and unfinished(feed) == names
    kestrel("backup", "--config", first.config, backup)
    feed.kill()
    feed.start()
    assert read_afresh(feed)["unfinished_load"] and unfinished(feed) == names
    load(feed, file)
    assert unfinished(feed) == []
    feed.restore(backup)
    feed.start()
    assert read_afresh(feed)["unfinished_load"] and unfinished(feed) == names


def test_only_a_load_that_leaves_nothing_of_an_abandoned_one_finishes_it(make_feed, tmp_path):
    feed = make_feed()
    drafted = kestrel("source", "draft", day(tmp_path, "2.00"), "--name", "main").stdout
    kestrel("source", "apply", "-", "--config", feed.servers[0].config, input=drafted)
    abandon(feed, day(tmp_path, "2.00", KEYS[:-10]), "--replace")
    (name,) = unfinished(feed)
    assert name in load(feed, day(tmp_path, "3.00", KEYS[:5])).stderr
    assert name in load(feed, day(tmp_path, "2.00", KEYS[:-10])).stderr, "its drops are still to do"
    load(feed, day(tmp_path, "4.00", KEYS[20:]), "--replace")
    assert unfinished(feed) == [] and not read_afresh(feed)["unfinished_load"]


def test_a_load_that_is_cleared_while_it_runs_sends_no_more(make_feed, tmp_path):
    feed = make_feed()
    with start_slowly(feed, day(tmp_path, "2.00")) as process:
        kestrel("load", "--clear", *unfinished(feed), "--config", feed.servers[0].config)
        assert process.wait(DEADLINE_S) == 1 and "partly done" in process.stderr.read()
    assert feed.redis().hget("K1000", "last") == "1000.25" and unfinished(feed) == []


@pytest.mark.parametrize(
    "words",
    [
        ["BEGIN", "name", "source", "A"],
        ["BEGIN", "name", "source", "B", "A"],
        ["BEGIN", "name", "source", "A", "B", "no such field"],
        ["BEGIN", "n" * 65, "source", "A", "B"],
        ["PART", "never begun"],
        ["DROP", "no such source", "K0001"],
        ["LIST", "main", *range(70_000)],
        ["TURN", "256", "0"],
        ["TURN", "0", "99"],
        ["OTHER", "name"],
    ],
    ids=lambda words: " ".join(map(str, words))[:40],
)
def test_a_bad_mark_refuses_its_whole_batch(feed, words):
    batch = feed.redis().pipeline()
    batch.hset("K0001", "last", "9.00")
    batch.execute_command("KESTREL.LOAD", *words)
    with pytest.raises(redis.ResponseError):
        batch.execute()
    assert feed.redis().hget("K0001", "last") == "1.25" and unfinished(feed) == []


def test_an_encrypted_feed_airs_no_key_of_a_load_to_other_channels(make_feed, tmp_path):
    import kestrel

    feed = make_feed("--channel", "first=K00", "--encrypted")
    seats(feed, "apply", write_list(tmp_path, {1: "*"}))
    abandon(feed, day(tmp_path, "2.00", KEYS[109:950]))
    with kestrel.Terminal(install(feed, tmp_path, 1), state_folder=tmp_path / "state") as terminal:
        keys = ("K0099", "K0100", "K0500", "K1000")
        assert [terminal.read([key]).stamp.unfinished_load for key in keys] == [False, True, True, True]
