"""`kestrel terminal`, as another program on the machine uses it."""

import contextlib
import http.client
import itertools
import json
import resource
import select
import socket
import time
from urllib.parse import urlencode

import pytest

from harness import DEADLINE_S, kestrel, wait_until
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


def keys_of(daemon, query):
    return [record["key"] for record in daemon.call(f"/v1/read?{query}")[1]["records"]]


def test_any_key_survives_a_url(daemon, feed):
    feed.redis().pipeline().hset("F", "last", 1).hset("GC=F", "last", 2).execute()
    wanted = [{"key": "GC=F", "values": {"last": "2.00"}}]
    wait_until(
        lambda: daemon.call("/v1/read", {"keys": ["GC=F"], "fields": ["last"]})[1]["records"] == wanted
    )
    assert daemon.call("/v1/read?key=GC=F&field=last")[1]["records"] == wanted
    assert keys_of(daemon, "prefix=GC=") == ["GC=F"]
    typed = ["EURUSD=X", "=", "A==", "^GSPC", "BRK/B", "A?B", "A;B", "A|B", "[A]", '"A"', "A#", "F", "F"]
    assert keys_of(daemon, "&".join(f"key={key}" for key in typed)) == typed
    escaped = [f"{chr(code)}A{chr(code)}" for code in range(256)] + ["%41", "%u0041", "😀"]
    assert keys_of(daemon, urlencode({"key": escaped}, doseq=True)) == escaped


def test_a_url_holds_thousands_of_keys(daemon):
    keys = [f"K{number:04}" for number in range(5000)]
    assert keys_of(daemon, urlencode({"key": keys}, doseq=True)) == keys


def test_a_scan_says_that_there_is_more_and_goes_on(daemon):
    _, first = daemon.call("/v1/read?prefix=K&limit=999")
    _, rest = daemon.call("/v1/read", {"prefix": "K", "after": first["records"][-1]["key"]})
    assert (first["more"], rest["more"], [each["key"] for each in rest["records"]]) == (
        True,
        False,
        ["K1000"],
    )


def test_a_watch_can_leave_out_what_has_not_changed(daemon, feed):
    with daemon.open("/v1/watch", {"keys": ["K0901", "K0902"], "fields": ["bid"], "changes": True}) as lines:
        first = next_update(lines, lambda update: update["state"] == "live")
        assert len(first["records"]) == 2 and "changes_only" not in first
        for bid in itertools.count(1):  # Any pause in the air makes the next answer whole.
            feed.redis().hset("K0902", "bid", bid)
            if "changes_only" in (update := next_update(lines, lambda update: update["state"] == "live")):
                break
    assert [record["key"] for record in update["records"]] == ["K0902"]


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


def test_a_form_is_taken_only_whole(daemon):
    part = '--cut\r\nContent-Disposition: form-data; name="%s"; filename="a.csv"\r\n\r\n%s\r\n'
    form = part % ("aliases", "two,K0002") + part % ("holdings", "symbol,quantity\r\ntwo,100") + "--cut--\r\n"
    headers = {"Content-Type": "multipart/form-data; boundary=cut"}
    assert daemon.call("/v1/value", form, headers)[1]["totals"][0]["value"] == "225.00"
    for broken in (form[:-12], form.replace("Content-", ""), part % ("holdings", "") * 5 + "--cut--"):
        assert daemon.call("/v1/value", broken, headers)[0] == 400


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
        ("/v1/value", 'symbol,quantity\nA,"1\n', 400, "line 2: a quote"),
        ("/v1/value/watch?confirm=1", "A,1\n", 400, "confirms nothing"),
        ("/v1/read?key=5%", None, 400, "%25"),
        ("/v1/read?key=M&M", None, 400, "'M'"),
        ("/v1/read?key=A&after=A", None, 400, "needs one"),
        ("/v1/read?key=A&changes=1", None, 400, "only a watch"),
        ("/v1/read?key=" + "A" * 66_000, None, 414, "POST"),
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
    upgrade = {"Connection": "Upgrade", "Upgrade": "websocket", "Sec-WebSocket-Version": "13"}
    upgrade["Sec-WebSocket-Key"] = "A" * 22 + "=="
    assert daemon.call("/v1/watch", None, upgrade | headers)[0] == 403


@pytest.mark.parametrize(
    "path, status", [(b"/v1/read", 403), (b"/" + b"x" * 66_000, 414)], ids=["origin", "long"]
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


def open_calls(daemon):
    with daemon.open("/metrics") as response:
        lines = response.read().decode().splitlines()
    assert "# TYPE kestrel_terminal_gaps_total counter" in lines
    return next(float(line.split()[1]) for line in lines if line.startswith("kestrel_terminal_open_calls"))


@pytest.fixture
def connect():
    """Opens connections that close with the test."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with contextlib.ExitStack() as connections:

        def open_one(daemon):
            connection = http.client.HTTPConnection("127.0.0.1", daemon.port, timeout=DEADLINE_S)
            connections.callback(connection.close)
            connection.connect()
            return connection

        yield open_one


def test_it_holds_a_thousand_connections_beside_two_hundred_watches(daemon, feed, connect):
    watchers = [connect(daemon) for _ in range(200)]
    for watcher in watchers:
        watcher.request("GET", "/v1/watch?key=K0903&field=bid&changes=1")
    streams = [watcher.getresponse() for watcher in watchers]
    assert {stream.status for stream in streams} == {200}
    pollers = [connect(daemon) for _ in range(1000)]
    for poller in pollers * 2:
        poller.request("GET", "/v1/read?key=K0001&field=last")
        assert json.load(poller.getresponse())["records"][0]["values"] == {"last": "1.25"}
    feed.redis().hset("K0903", "bid", "0.03")
    for stream in streams:
        next_update(
            stream, lambda update: {"key": "K0903", "values": {"bid": "0.03"}} in update.get("records", [])
        )


def test_too_many_calls_are_refused_and_those_of_clients_that_left_are_cancelled(
    make_feed, tmp_path, connect
):
    with Daemon(make_feed(start=False), tmp_path) as deaf:
        callers = [connect(deaf) for _ in range(1500)]
        for number, caller in enumerate(callers):
            caller.request("GET", f"/v1/{'read' if number % 10 else 'watch'}?key=A&timeout_ms=600000")
        wait_until(lambda: open_calls(deaf) == 1500)
        for path in ("read", "watch"):
            status, refusal = deaf.call(f"/v1/{path}?key=A")
            assert (status, refusal["retry"]) == (429, True)
        for caller in callers[:-1]:
            caller.close()
        wait_until(lambda: open_calls(deaf) == 1)
    assert json.load(callers[-1].getresponse())["state"] == "cancelled"


def test_too_many_connections_or_large_bodies_are_refused(feed, tmp_path, connect):
    with Daemon(feed, tmp_path) as daemon:
        senders = [connect(daemon) for _ in range(16)]
        for sender in senders:
            sender.request("POST", "/v1/read", headers={"Content-Length": 16 << 20, "Expect": "100-continue"})
            assert sender.sock.recv(100).startswith(b"HTTP/1.1 100")
        assert daemon.call("/v1/read", {"keys": ["A"]})[0] == 429
        senders[0].close()
        wait_until(lambda: daemon.call("/v1/read", {"keys": ["A"]})[0] == 200)
        idle = [connect(daemon) for _ in range(2000)]
        assert daemon.call("/v1/status")[0] == 429
        for connection in idle:
            connection.close()
        wait_until(lambda: daemon.call("/v1/status")[0] == 200)


def begin_chunks(connection, path):
    connection.putrequest("POST", path)
    connection.putheader("Transfer-Encoding", "chunked")
    connection.putheader("Expect", "100-continue")
    connection.endheaders()
    assert connection.sock.recv(100).startswith(b"HTTP/1.1 100")


def test_a_chunked_body_counts_for_what_has_come_of_it(feed, tmp_path, connect):
    with Daemon(feed, tmp_path) as daemon:
        small = [connect(daemon) for _ in range(40)]
        for sender in small:
            begin_chunks(sender, "/v1/value")
        for sender in small:
            sender.send(b"7\r\nK0001,1\r\n0\r\n\r\n")
            assert json.load(sender.getresponse())["totals"][0]["value"] == "1.25"

        def send_most():
            begin_chunks(sender := connect(daemon), "/v1/read")
            sender.send(b"1000000\r\n" + bytes(16 << 20))
            return sender.sock

        def is_full():
            # A probe may hold the room that a body's last bytes need, and then that body is the one refused.
            for refused in select.select(large, [], [], 0)[0]:
                assert refused.recv(100).startswith(b"HTTP/1.1 429")
                large[large.index(refused)] = send_most()
            return daemon.call("/v1/read", {"keys": ["A"]})[0] == 429

        large = [send_most() for _ in range(16)]
        wait_until(is_full, "a refusal")


def open_web_socket(connection, path):
    upgrade = {"Connection": "Upgrade", "Upgrade": "websocket", "Sec-WebSocket-Version": "13"}
    connection.request("GET", path, headers=upgrade | {"Sec-WebSocket-Key": "A" * 22 + "=="})
    assert connection.sock.recv(1000).startswith(b"HTTP/1.1 101")
    return connection.sock


def test_a_web_socket_takes_the_body_that_a_post_does_and_counts_for_what_has_come(daemon, connect):
    sockets = [open_web_socket(connect(daemon), "/v1/value") for _ in range(20)]
    body = b"symbol,quantity,name\n" + (b"K0001,1," + b" " * 1000 + b"\n") * 18_000
    sockets[0].sendall(b"\x81\x88" + bytes(4) + b"text/csv")  # The mask is zero.
    sockets[0].sendall(b"\x82\xff" + len(body).to_bytes(8, "big") + bytes(4) + body)
    assert b'{"state":"live"' in sockets[0].recv(100, socket.MSG_WAITALL)


def test_a_web_socket_that_is_never_hung_up_does_not_keep_the_daemon_from_stopping(feed, tmp_path):
    body = b'{"keys": ["K0001"]}'
    daemon = Daemon(feed, tmp_path)
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", daemon.port)) as connection, daemon:
        link = open_web_socket(connection, "/v1/watch")
        for text in b"application/json", body:
            link.sendall(bytes([0x81, 0x80 + len(text)]) + bytes(4) + text)
        link.sendall(b"\x88\x82" + bytes(4) + (1000).to_bytes(2, "big"))
        while link.recv(65_536):
            pass


def test_it_listens_only_on_loopback_and_never_shares_a_port(daemon, feed):
    for address, words in (("0.0.0.0:7800", "not a loopback"), (f"127.0.0.1:{daemon.port}", "in use")):
        done = kestrel("terminal", "--config", feed.terminal_config, "--listen", address, check=False)
        assert done.returncode == 1 and words in done.stderr


def test_a_silent_feed_is_stale_and_says_why(make_feed, tmp_path):
    with Daemon(make_feed(start=False), tmp_path) as deaf:
        wait_until(lambda: deaf.call("/v1/status")[1]["state"] == "stale")
        status, progress = deaf.call("/v1/read?key=K0001&timeout_ms=0")
    assert (status, progress["state"], progress["cause"]) == (503, "stale", "no_signal")
