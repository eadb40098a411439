"""A silent publisher is named in the answers that it could change, and in no others."""

import contextlib
import itertools
import time

import pytest
import redis

from harness import kestrel as command, wait_until
from publisher_rig import client as log_in, publisher, silent_on_air
from server_rig import answered, open_run, send_batch, standbys
from terminal_daemon import Daemon
from test_rolls import declare

RIGHTS = {
    "keys": ["--key-prefixes", "K01"],
    "fields": ["--fields", "volume"],
    "both": ["--key-prefixes", "K02,X", "--fields", "bid"],
}


def feed_with_a_deadline(make_feed, servers, deadline_ms=1000):
    """Gives the feed, and a client of its publisher at each server."""
    feed = make_feed("--publisher", "quotes", servers=servers)
    publisher(feed, "set", "quotes", "--silence-deadline-ms", deadline_ms)
    return feed, [log_in(feed, server, "quotes") for server in feed.servers]


@pytest.fixture(scope="module")
def terminal(make_module_feed, tmp_path_factory):
    import kestrel

    feed = make_module_feed()
    for name, rights in RIGHTS.items():
        publisher(feed, "add", name, "--silence-deadline-ms", 100, *rights)
    wait_until(lambda: len(feed.servers[0].status()["silent_publishers"]) == len(RIGHTS))
    with kestrel.Terminal(feed.terminal_config, state_folder=tmp_path_factory.mktemp("state")) as opened:
        yield opened


@pytest.mark.parametrize(
    "keys, fields, silent",
    [
        (["K0001"], ["bid"], []),
        (["K0001", "K0100"], ["bid"], ["keys"]),
        (["K0001"], None, ["fields"]),
        (["K0200"], ["ask"], []),
        (["K0200"], ["ask", "bid"], ["both"]),
        (["X"], ["ask"], ["both", "fields"]),  # Either could list this absent key.
    ],
)
def test_a_read_names_those_that_could_change_it(terminal, keys, fields, silent):
    assert terminal.read(keys, fields).stamp.silent_publishers == silent


@pytest.mark.parametrize("prefix, silent", [("K0", sorted(RIGHTS)), ("K010", ["fields", "keys"])])
def test_a_scan_names_those_that_could_list_a_key(terminal, prefix, silent):
    assert terminal.scan(prefix, ["ask"], limit=2).stamp.silent_publishers == silent


def test_a_transaction_names_those_of_all_its_reads(terminal):
    _, stamp = terminal.transact(
        lambda reads: [reads.read([key], ["bid"]) for key in ("K0100", "K0200", "K0001")]
    )
    assert stamp.silent_publishers == ["both", "keys"]


def test_a_stuck_publisher_that_still_pings_is_named(make_feed):
    feed, (client,) = feed_with_a_deadline(make_feed, 1, 2000)
    server = feed.servers[0]
    client.hset("K0001", "bid", "2.00")
    # On this link, 30 versions take 3 s or more.
    overdue, named = wait_until(server.status)["version"] + 30, []
    while len(named) < 10:
        client.ping()
        if (status := server.status()).get("version", 0) >= overdue:
            named.append(status["silent_publishers"])
        time.sleep(0.05)
    assert named == [["quotes"]] * 10


REFUSED_FOR_GOOD = {
    "a bad value": (2, "K0001", "N/A"),
    "a hole": (500, "K0001", 2),
    "a used number": (1, "K0001", 2),
}


def test_a_publisher_whose_writes_are_all_refused_for_good_is_named_until_one_commits(make_feed):
    feed, _ = feed_with_a_deadline(make_feed, 3, 2000)
    for server in (feed.broadcaster(), standbys(feed)[0]):
        client = log_in(feed, server, "quotes")
        run = open_run(client)
        answered(lambda: send_batch(client, run, 1, "K0001", 1))
        for why, batch in REFUSED_FOR_GOOD.items():

            def silent_after(send):
                with contextlib.suppress(redis.RedisError):
                    send()
                return wait_until(server.status)["silent_publishers"]

            wait_until(lambda: not silent_after(lambda: client.hset("K0002", "volume", 1)), "a sign of life")
            wait_until(lambda: silent_after(lambda: send_batch(client, run, *batch)), f"its name after {why}")


def test_a_load_is_a_sign_of_life_though_it_changes_nothing_but_not_if_it_is_refused(make_feed, tmp_path):
    feed, _ = feed_with_a_deadline(make_feed, 1, 2000)
    (server,) = feed.servers
    file = tmp_path / "roll.csv"

    def save(keys):
        file.write_text("symbol,volume\n" + "".join(f"N{number},1\n" for number in range(keys)))
        return file

    def silent_after_roll(keys):
        options = ["--config", server.config, "--publisher", "quotes", "--source", "vendor"]
        done = command("load", save(keys), "--replace", *options, check=False)
        assert (done.returncode == 0) == (keys == 40), done.stderr
        return wait_until(server.status)["silent_publishers"]

    declare(feed, save(40), "vendor", access=["--publisher", "quotes"])
    silent_after_roll(40)
    wait_until(lambda: silent_after_roll(10), "its name while its rolls are refused")
    wait_until(lambda: not silent_after_roll(40), "a sign of life")


def test_a_closed_session_raises_no_alarm_until_it_should_have_reopened(make_feed):
    feed, clients = feed_with_a_deadline(make_feed, servers=3)
    reopens = time.time() + 6
    assert clients[0].execute_command("KESTREL.SESSION", "CLOSED", int(reopens * 1e9)) == "OK"
    command("handover", "--config", feed.servers[0].config)
    wait_until(lambda: feed.servers[1].status()["silent_publishers"], "its name")
    assert time.time() > reopens
    assert silent_on_air(feed) == ["quotes"]
    with pytest.raises(redis.ResponseError, match="within 31 days"):
        clients[1].execute_command("KESTREL.SESSION", "CLOSED", "2200-01-01T09:00:00Z")


def test_by_default_a_dead_publisher_is_named_though_it_has_only_loaded(make_feed, tmp_path):
    feed = make_feed("--publisher", "files,nightly,quotes")
    (server,) = feed.servers
    command("publisher", "set", "nightly", "--occasional", "--config", server.config)
    (tmp_path / "prices.csv").write_text("symbol,volume\nK0001,7\n")
    for name in ("files", "nightly"):
        command("load", tmp_path / "prices.csv", "--config", server.config, "--publisher", name)
    written = time.time()
    log_in(feed, server, "quotes").hset("K0001", "bid", 1)
    time.sleep(25)
    wait_until(lambda: "quotes" in server.status()["silent_publishers"], "its name")
    assert time.time() > written + 29
    assert server.status()["silent_publishers"] == ["files", "quotes"]


def test_a_live_publisher_is_named_for_values_that_it_may_no_longer_write_until_they_have_an_heir(
    make_feed, tmp_path
):
    feed = make_feed("--publisher", "quotes,other")
    publisher(feed, "set", "other", "--silence-deadline-ms", 3_600_000)
    (server,) = feed.servers
    change = "publisher", "set", "quotes", "--config", server.config, "--silence-deadline-ms", 3_600_000
    log_in(feed, server, "quotes").hset("K0501", "bid", 1)
    assert "--heirs" in command(*change, "--key-prefixes", "K00").stderr
    with Daemon(feed, tmp_path / "state") as daemon:

        def named_for(key):
            return daemon.call(f"/v1/read?key={key}")[1].get("silent_publishers")

        wait_until(lambda: named_for("K0501") == ["quotes"])
        assert not named_for("K0001")
        assert "heirs other" in command(*change, "--heirs", "other").stdout
        wait_until(lambda: named_for("K0501") == [])
        command(*change, "--key-prefixes", "K000")
        wait_until(lambda: named_for("K0050") == ["quotes"])
        command(*change, "--all-keys")
        wait_until(lambda: not server.status()["silent_publishers"])


@pytest.mark.parametrize("sign", ["PING ALIVE", "HSET K0001 bid 1"])
def test_a_sign_of_life_that_may_have_been_held_up_for_a_deadline_revives_nobody(make_feed, sign):
    """To a server, one that the network held up is the same as the first of an idle connection."""
    feed, (client,) = feed_with_a_deadline(make_feed, 1, 3000)
    (server,) = feed.servers

    def silent_after_a_sign():
        client.execute_command(*sign.split())
        due = server.status()["version"] + 3
        wait_until(lambda: server.status()["version"] >= due)
        return server.status()["silent_publishers"]

    client.ping()
    time.sleep(3.5)
    assert silent_after_a_sign() == ["quotes"]
    wait_until(lambda: not silent_after_a_sign(), "a sign of life")


def test_refused_writes_that_take_the_servers_in_turn_are_no_sign_of_life(make_feed):
    feed, clients = feed_with_a_deadline(make_feed, servers=3)
    run = open_run(clients[0])
    answered(lambda: send_batch(clients[0], run, 1, "K0001", 1))
    turns = itertools.cycle(clients)

    def silent_after_a_refusal():
        with pytest.raises(redis.ResponseError):
            send_batch(next(turns), run, 500, "K0001", 2)
        time.sleep(0.5)
        return wait_until(feed.servers[0].status)["silent_publishers"]

    wait_until(lambda: all(silent_after_a_refusal() for _ in range(6)), "its name to stay")


@pytest.mark.parametrize("drops_a_bad_batch", [False, True])
def test_an_empty_batch_is_no_sign_of_life(make_feed, drops_a_bad_batch):
    feed, (client,) = feed_with_a_deadline(make_feed, servers=1)
    run, numbers = open_run(client), itertools.count(1)

    def silent_after_an_empty_batch():
        number = next(numbers)
        if drops_a_bad_batch:
            with pytest.raises(redis.ResponseError):
                send_batch(client, run, number, "K0001", "N/A")
        answered(lambda: client.pipeline().execute_command("KESTREL.BATCH", run, number).execute())
        return wait_until(feed.servers[0].status)["silent_publishers"]

    wait_until(lambda: all(silent_after_an_empty_batch() for _ in range(6)), "its name to stay")


def test_a_load_of_a_file_with_no_records_is_no_sign_of_life(make_feed, tmp_path):
    feed, _ = feed_with_a_deadline(make_feed, servers=1)
    (server,) = feed.servers

    def silent_after_a_load(rows):
        (tmp_path / "prices.csv").write_text("symbol,volume\n" + rows)
        command("load", tmp_path / "prices.csv", "--config", server.config, "--publisher", "quotes")
        return wait_until(server.status)["silent_publishers"]

    silent_after_a_load("K0001,7\n")
    wait_until(lambda: all(silent_after_a_load("") for _ in range(6)), "its name to stay")
    wait_until(lambda: not silent_after_a_load("K0001,7\n"), "a sign of life")


def test_a_repeat_between_refused_writes_is_no_sign_of_life(make_feed):
    feed, clients = feed_with_a_deadline(make_feed, servers=3)
    run = open_run(clients[0])
    for number in (1, 2):
        answered(lambda n=number: send_batch(clients[0], run, n, "K0001", n))

    def silent_after_a_repeat_and_a_conflict():
        for client in clients:
            answered(lambda c=client: send_batch(c, run, 1, "K0001", 1))
            with pytest.raises(redis.ResponseError):
                send_batch(client, run, 2, "K0001", 99)
        return wait_until(feed.servers[0].status)["silent_publishers"]

    wait_until(lambda: all(silent_after_a_repeat_and_a_conflict() for _ in range(6)), "its name to stay")


def test_repeats_alone_are_no_sign_of_life(make_feed):
    feed, clients = feed_with_a_deadline(make_feed, servers=3)
    run = open_run(clients[0])

    def silent_after(number):
        for client in clients:
            answered(lambda c=client: send_batch(c, run, number, "K0001", 1))
        return wait_until(feed.servers[0].status)["silent_publishers"]

    wait_until(lambda: all(silent_after(1) for _ in range(6)), "its name to stay")
    numbers = itertools.count(2)
    wait_until(lambda: not silent_after(next(numbers)), "a sign of life")
