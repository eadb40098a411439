"""Faults that clients have met, each with a file in journal/bugs."""

import contextlib
import errno
import os
import random
import socket
import ssl
import subprocess
import sys
import time

import pytest

import kestrel
import publisher_rig
from harness import BUILD, DEADLINE_S, SCHEMA, wait_until
from rig.programs import run
from terminal_daemon import Daemon


def address(feed):
    return f"{feed.servers[0].host}:{feed.servers[0].port}"


@pytest.mark.parametrize("version", ["TLSv1_2", "TLSv1_3"])
def test_a_write_that_comes_with_a_tls_close_does_not_undo_a_later_one(make_feed, version):
    feed = make_feed("--tls", "--publisher", "quotes")
    (server,), authority = feed.servers, str(feed.folder / "authority.pem")
    secret = publisher_rig.credential(feed, "quotes")
    other = server.redis(username="quotes", password=secret, ssl=True, ssl_ca_certs=authority)
    plain = socket.create_connection((server.host, server.port), DEADLINE_S)
    context = ssl.create_default_context(cafile=authority)
    context.maximum_version = ssl.TLSVersion[version]
    with context.wrap_socket(plain, server_hostname=server.host) as link:
        link.sendall(f"AUTH quotes {secret}\r\n".encode())
        assert link.recv(100) == b"+OK\r\n"
        # The first write is on its way, until its publisher gives up, closes and writes again.
        other.hset("K0001", "bid", "3.00")
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        # So large a read keeps the server from parsing further until the write is answered.
        link.sendall(b"HSET K0001 bid 2.00\r\nEXISTS" + b" K" * 4500 + b"\r\n")
        link.setblocking(False)
        with contextlib.suppress(ssl.SSLWantReadError):
            link.unwrap()
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
        link.settimeout(DEADLINE_S)
        link.recv(100)
    assert other.hget("K0001", "bid") == "3.00"


def test_a_portfolio_is_valued_rightly_after_a_refusal(make_feed, tmp_path):
    schema = {**SCHEMA, "valuation": {**SCHEMA["valuation"], "rate_key": "{from}{to}"}}
    feed = make_feed(schema=schema, records="symbol,last,currency\nAAPL,10,USD\nSAP,50,EUR\nEURUSD,2,USD\n")
    state = tmp_path / "daemon"
    with Daemon(feed, state), kestrel.Terminal(feed.terminal_config, state_folder=state) as terminal:
        terminal.read(["AAPL"])
        watches = []
        with contextlib.suppress(kestrel.Refused):
            while len(watches) < 5000:
                watches.append(terminal.watch(["AAPL"], ["last"]))
                terminal.fields()  # It waits for a daemon that is slow, which a new watch does not.
        assert len(watches) < 5000
        watches.pop()
        portfolio = terminal.portfolio("symbol,quantity\nSAP,1\nAAPL,1\n", currency="USD")
        with contextlib.suppress(kestrel.Refused):
            portfolio.value()
        watches.clear()
        if (totals := portfolio.value().totals) != {"USD": 110}:
            pytest.fail(f"the totals are {totals}")


def test_a_sign_of_life_from_before_an_outage_revives_no_publisher(make_feed):
    feed = make_feed("--publisher", "quotes")
    publisher_rig.publisher(feed, "set", "quotes", "--silence-deadline-ms", 12_000)
    login = {"name": "quotes", "credential": publisher_rig.credential(feed, "quotes"), "timeout": 300}
    cut = f"type filter hook input priority 0; tcp dport {feed.servers[0].port} reject with tcp reset"
    with kestrel.Terminal(feed.terminal_config) as terminal, kestrel.Publisher(
        [address(feed)], **login
    ) as own:

        def stamp():
            return terminal.read(["K0001"], ["bid"]).stamp

        own.publish({"K0001": {"bid": 1}})
        run("nft", f"table ip outage {{ chain cut {{ {cut}; }}; }}")
        try:
            own.alive()
            time.sleep(13)
            wait_until(lambda: stamp().silent_publishers)
        finally:
            run("nft", "delete table ip outage")
        version = own.publish().version  # An empty batch is no sign of life.
        wait_until(lambda: stamp().version > version + 1)
        if not stamp().silent_publishers:
            pytest.fail("the publisher is no longer named")


FORKING_PUBLISHER = """
import kestrel, multiprocessing, sys
publisher = kestrel.Publisher(sys.argv[1:], timeout=5)
child = multiprocessing.get_context("fork").Process(target=publisher.publish, daemon=True)
child.start()
child.join(12)
print(child.is_alive())
"""


def test_a_publisher_that_a_child_inherits_does_not_hang(make_feed):
    environment = {**os.environ, "PYTHONPATH": str(BUILD / "python")}
    command = sys.executable, "-c", FORKING_PUBLISHER, address(make_feed())
    if run(*command, env=environment, timeout=DEADLINE_S).stdout == "True\n":
        pytest.fail("the call outlasted the publisher's timeout")


def test_a_publisher_outlasts_a_route_that_is_prohibited_for_a_moment(make_feed, monkeypatch):
    server, connect = address(make_feed()), socket.socket.connect
    failures = [OSError(errno.EACCES, "Permission denied") for _ in range(3)]

    def prohibited_at_first(link, where):
        if failures:
            raise failures.pop()
        connect(link, where)

    monkeypatch.setattr(socket.socket, "connect", prohibited_at_first)
    try:
        kestrel.Publisher([server]).close()
    except kestrel.Refused as error:
        assert "Permission denied" in str(error)
        pytest.fail(str(error))


def test_a_watch_waits_for_the_daemon_though_its_program_can_make_no_folder(make_feed, tmp_path, monkeypatch):
    feed = make_feed()
    with contextlib.ExitStack() as opened:
        with Daemon(feed, tmp_path / "daemon"):
            monkeypatch.setenv("XDG_STATE_HOME", str(feed.terminal_config / "under a file"))
            watch = opened.enter_context(kestrel.Terminal(feed.terminal_config)).watch(["K0001"], ["bid"])
            watch.read()
        end = time.monotonic() + 50  # A daemon is awaited for 30 s.
        try:
            while time.monotonic() < end:
                watch.next(timeout=1)
        except kestrel.Refused as error:
            assert "cannot create" in str(error)
            pytest.fail(str(error))


def test_a_scan_of_large_records_begins_in_a_small_cache(make_feed):
    noise = random.Random(1)
    records = "symbol,name\n" + "".join(f"K{n:04},n{noise.randbytes(4000).hex()}\n" for n in range(2000))
    feed = make_feed("--cache-bytes", 4_000_000, "--trust-file", records=records, rate=10_000_000)
    with kestrel.Terminal(feed.terminal_config) as terminal:
        try:
            assert "K0000" in next(terminal.scan_all(fields=["name"], timeout=2 * DEADLINE_S))
        except kestrel.Refused as error:
            assert "cache" in str(error)
            pytest.fail(str(error))


HOST_WITH_FEW_DESCRIPTORS = """
import kestrel, resource, sys
terminal = kestrel.Terminal(sys.argv[1])
terminal.read([])
resource.setrlimit(resource.RLIMIT_NOFILE, (64, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
for _ in sys.stdin:
    try:
        open(sys.argv[1]).close()
        print(0, flush=True)
    except OSError as error:
        print(error.errno, flush=True)
"""


def test_guests_leave_their_host_some_descriptors(make_feed):
    config = make_feed().terminal_config
    command = ["env", f"PYTHONPATH={BUILD}/python", sys.executable, "-c", HOST_WITH_FEW_DESCRIPTORS, config]
    with contextlib.ExitStack() as opened:
        host = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        opened.enter_context(host)
        for _ in range(100):
            print(file=host.stdin, flush=True)
            if int(host.stdout.readline()) == errno.EMFILE:
                pytest.fail("the host can open no file")
            opened.enter_context(kestrel.Terminal(config, sharing="attached"))
