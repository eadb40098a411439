"""`kestrel terminal`, as another program on the machine uses it."""

import contextlib
import socket
import time

import pytest

from harness import kestrel, wait_until
from terminal_daemon import Daemon, next_update


@pytest.fixture(scope="module")
def daemon(feed, tmp_path_factory):
    with Daemon(feed, tmp_path_factory.mktemp("state")) as running:
        yield running


def test_reads_exact_values_and_absence(daemon):
    status, answer = daemon.call("/v1/read", {"keys": ["K0007", "nothing"], "fields": ["last", "volume"]})
    assert (status, answer["state"], answer["silent_publishers"]) == (200, "live", [])
    assert answer["version"] > 0 and answer["age_ms"] >= 0
    assert answer["records"] == [
        {"key": "K0007", "values": {"last": "7.25", "volume": "700"}},
        {"key": "nothing", "values": None},
    ]
    _, scan = daemon.call("/v1/read?prefix=K012&limit=2&field=name")
    assert [record["values"]["name"] for record in scan["records"]] == ["Company 120", "Company 121"]


def test_any_text_survives_json(daemon, feed):
    text = 'quote " slash \\ tab \t bell \x07 é \u2028 😀'
    feed.redis().hset(text, "name", text)
    wanted = [{"key": text, "values": {"name": text, "bid": None}}]
    wait_until(
        lambda: daemon.call("/v1/read", {"keys": [text], "fields": ["name", "bid"]})[1]["records"] == wanted
    )


def test_a_watch_streams_changes(daemon, feed):
    with daemon.open("/v1/watch?key=K0900&field=bid") as lines:
        first = next_update(lines, lambda update: update["state"] == "live")
        feed.redis().hset("K0900", "bid", "0.01")
        changed = next_update(
            lines, lambda update: update.get("records", first["records"]) != first["records"]
        )
    assert changed["records"][0]["values"] == {"bid": "0.01"} and changed["version"] > first["version"]


def test_values_a_file_and_pins_a_time(daemon):
    holdings = "symbol,quantity\nK0002,10\nK0003,-1\nnothing,5\n"
    at = time.time_ns() + 3 * 10**9
    status, valuation = daemon.call(
        f"/v1/value?at_ns={at}", holdings, {"Content-Type": "application/x-www-form-urlencoded"}
    )
    assert (status, valuation["partial"]) == (200, True) and int(valuation["time_ns"]) >= at
    assert valuation["totals"] == [{"currency": "USD", "value": "19.25", "positions": 2}]


@pytest.mark.parametrize(
    "path, body, status, words",
    [
        ("/v1/read", "{", 400, "not JSON"),
        ("/v1/read", "[" * 100_000, 400, "nested"),
        ("/v1/read", {"keys": [1]}, 400, "list of strings"),
        ("/v1/read", {"keys": ["A"], "feilds": ["bid"]}, 400, "'feilds'"),
        ("/v1/read", {"keys": ["A"], "fields": ["colour"]}, 400, "colour"),
        ("/v1/read", {"keys": ["A"], "prefix": "A"}, 400, "not both"),
        ("/v1/read", {"keys": ["A"], "timeout_ms": -1}, 400, "timeout_ms"),
        ("/v1/read", {"keys": ["A"] * 100_001}, 413, "100000 keys"),
        ("/v1/read", " " * (17 << 20), 413, "at most"),
        ("/v1/value", 'symbol,quantity\nA,"1,234"\n', 400, "could be 1234 or 1.234"),
        ("/v1/nothing", None, 404, "no such path"),
    ],
    ids=lambda value: str(value)[:20],
)
def test_bad_requests_are_refused_with_a_reason(daemon, path, body, status, words):
    given, refusal = daemon.call(path, body)
    assert (given, refusal["state"]) == (status, "refused") and words in refusal["reason"]


@pytest.mark.parametrize(
    "headers",
    [
        {"Host": "other.example"},
        {"Origin": "http://other.example"},
        {"Origin": "null"},
        {"Sec-Fetch-Site": "cross-site"},
    ],
)
def test_other_origins_are_refused(daemon, headers):
    assert daemon.call("/v1/read", {"keys": ["K0001"]}, headers)[0] == 403


@pytest.mark.parametrize(
    "path, status", [(b"/v1/read", 403), (b"/" + b"x" * 9000, 414)], ids=["origin", "long"]
)
def test_a_refused_body_is_not_taken_for_a_request(daemon, path, status):
    inner = b"GET /v1/status HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
    head = b"POST %s HTTP/1.1\r\nHost: localhost\r\nOrigin: null\r\n" % path
    head += b"Content-Length: %d\r\n\r\n" % len(inner)
    with socket.create_connection(("127.0.0.1", daemon.port)) as connection:
        connection.sendall(head)
        replies = connection.recv(65536)
        with contextlib.suppress(ConnectionError):
            connection.sendall(inner)
            replies += connection.makefile("rb").read()
    assert replies.startswith(b"HTTP/1.1 %d" % status) and replies.count(b"HTTP/1.1") == 1


def test_too_many_watches_are_refused_and_closed_ones_make_room(daemon):
    def metrics():
        with daemon.open("/metrics") as response:
            return response.read().decode()

    wait_until(lambda: "kestrel_terminal_open_calls 0" in metrics())
    with contextlib.ExitStack() as watches:
        statuses = [watches.enter_context(daemon.open("/v1/watch?key=K0001")).status for _ in range(50)]
        assert statuses == [200] * 48 + [429] * 2
        assert "# TYPE kestrel_terminal_gaps_total counter" in metrics()
    wait_until(lambda: daemon.call("/v1/read?key=K0001")[0] == 200)


def test_it_listens_only_on_loopback_and_never_shares_a_port(daemon, feed):
    for address, words in (("0.0.0.0:7800", "not a loopback"), (f"127.0.0.1:{daemon.port}", "in use")):
        done = kestrel("terminal", "--config", feed.terminal_config, "--listen", address, check=False)
        assert done.returncode == 1 and words in done.stderr


def test_a_silent_feed_is_stale_and_says_why(make_feed, tmp_path):
    with Daemon(make_feed(start=False), tmp_path) as deaf:
        wait_until(lambda: deaf.call("/v1/status")[1]["state"] == "stale")
        status, progress = deaf.call("/v1/read?key=K0001&timeout_ms=0")
    assert (status, progress["state"], progress["cause"]) == (503, "stale", "no_signal")
