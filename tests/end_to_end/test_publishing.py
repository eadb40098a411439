"""Stock Redis clients against a real server."""

import contextlib
import socket
import ssl
import subprocess
from pathlib import Path

import pytest
import redis

from harness import DEADLINE_S, kestrel, wait_until
from server_rig import Uplink

IOREDIS = Path(__file__).parent / "ioredis"


def redis_cli(feed, *arguments, **options):
    command = ["redis-cli", "-p", str(feed.servers[0].port), *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=DEADLINE_S, **options).stdout


def connect(feed):
    return socket.create_connection(("127.0.0.1", feed.servers[0].port), DEADLINE_S)


def everything_said_to(feed, request):
    with connect(feed) as connection:
        connection.sendall(request)
        connection.shutdown(socket.SHUT_WR)
        return connection.makefile("rb").read()


def test_redis_py_reads_what_it_wrote(feed):
    client = feed.redis(client_name="test")
    assert client.hset("py", mapping={"bid": 1e-2, "name": "a\r\nb", "volume": 7}) == 3
    assert client.hgetall("py") == {"bid": "0.01", "volume": "7", "name": "a\r\nb"}
    assert client.hdel("py", "name", "ask") == 1
    assert client.hmget("py", "name", "volume") == [None, "7"]
    assert sorted(client.scan_iter("K00[01]?", count=7)) == [f"K{n:04}" for n in range(1, 20)]
    assert client.info()["loading"] == 0
    assert client.command()["hset"]["arity"] == -4
    assert (client.delete("py"), client.exists("py")) == (1, 0)


def test_a_bad_command_spoils_its_whole_batch(feed):
    client = feed.redis()
    with pytest.raises(redis.ResponseError, match="more than 2 digits"):
        client.pipeline().delete("K0001").hset("K0002", "bid", "1.001").execute()
    with pytest.raises(redis.ResponseError, match="bytes"):
        client.pipeline().delete("K0001").hset(
            "K0002", mapping={"name": "n" * 16_000, "currency": "c" * 999}
        ).execute()
    assert client.exists("K0001") == 1


def test_a_numbered_batch_applies_once(feed):
    client = feed.redis()
    run = client.execute_command("KESTREL.OPEN")

    def send(sequence, volume):
        batch = client.pipeline().execute_command("KESTREL.BATCH", run, sequence)
        return batch.hset("once", "volume", volume).hget("once", "volume").execute()

    first = send(1, 10)
    assert first[1:] == [1, "10"]
    assert send(2, 20)[0] > first[0]
    assert send(1, 10) == first
    with pytest.raises(redis.ResponseError, match="hole"):
        send(4, 40)
    assert client.hget("once", "volume") == "20"


def test_a_pipeline_reads_its_own_writes_in_order(feed):
    pipeline = feed.redis().pipeline(transaction=False)
    for volume in range(3000):
        pipeline.hset("order", "volume", volume).hget("order", "volume")
    assert pipeline.execute()[1::2] == [str(volume) for volume in range(3000)]


def test_redis_cli(feed):
    assert redis_cli(feed, "-3", "--json", "HMGET", "K0007", "bid", "currency") == '["7.00","USD"]\n'
    assert redis_cli(feed, "--scan", "--pattern", "K1*") == "K1000\n"
    commands = "".join(f"HSET cli volume {volume}\r\n" for volume in range(500))
    assert "errors: 0, replies: 500" in redis_cli(feed, "--pipe", input=commands)
    assert redis_cli(feed, input="MULTI\nHGET cli volume\nEXEC\n") == "OK\nQUEUED\n499\n"


@pytest.fixture(params=["ioredis5", "ioredis6"])
def module(request):
    if not (IOREDIS / "node_modules" / request.param).is_dir():
        pytest.skip("needs: make ioredis")
    return request.param


def test_ioredis(feed, module):
    subprocess.run(
        ["node", IOREDIS / "publish.js", module, str(feed.servers[0].port)], check=True, timeout=DEADLINE_S
    )


def test_replies_reach_a_publisher_that_has_stopped_sending(feed):
    assert everything_said_to(feed, b"HSET half volume 1\r\nHGET half volume\r\n") == b":1\r\n$1\r\n1\r\n"


def test_an_oversized_request_is_refused_by_its_header(feed):
    reply = everything_said_to(feed, b"*2\r\n$4\r\nECHO\r\n$999999999\r\n" + b"x" * 1_000_000)
    assert reply.startswith(b"-ERR Protocol error: a request may take at most")


def test_connections_past_the_limit_are_refused(feed):
    connections = [connect(feed) for _ in range(513)]
    assert connections[-1].recv(100) == b"-ERR max number of clients reached\r\n"
    for connection in connections:
        connection.close()
    wait_until(lambda: redis_cli(feed, "PING") == "PONG\n", "room for a connection")


def test_tls_and_credentials(make_feed, tmp_path):
    feed = make_feed("--tls", "--publisher", "quotes")
    authority, credential = feed.folder / "authority.pem", feed.folder / "quotes.credential"
    secure = {
        "ssl": True,
        "ssl_ca_certs": authority,
        "ssl_cert_reqs": ssl.CERT_REQUIRED,
        "ssl_check_hostname": True,
    }
    assert (
        feed.redis(username="quotes", password=credential.read_text().strip(), **secure).hset("new", "bid", 1)
        == 1
    )
    with pytest.raises(redis.AuthenticationError):
        feed.redis(**secure).hget("new", "bid")
    with pytest.raises(redis.RedisError, match="WRONGPASS"):
        feed.redis(username="quotes", password="wrong", **secure).ping()
    with pytest.raises(redis.RedisError):
        feed.redis().ping()

    file = tmp_path / "one.csv"
    file.write_text("symbol,bid\nnew,2\n")
    server = f"127.0.0.1:{feed.servers[0].port}"
    load = ["load", file, "--server", server, "--credential-file", credential, "--authority"]
    assert "1 to change" in kestrel(*load, authority).stdout
    assert (
        "1 unchanged"
        in kestrel("load", file, "--config", feed.servers[0].config, "--publisher", "quotes").stdout
    )
    stranger = make_feed("--tls", start=False).folder / "authority.pem"
    assert "does not vouch" in kestrel(*load, stranger, check=False).stderr


def test_a_library_that_resends_never_reports_tryagain_for_a_write_that_committed(make_feed, module):
    feed = make_feed(start=False)
    server = feed.servers[0]
    with contextlib.closing(Uplink(feed)) as uplink:
        feed.start()
        command = ["timeout", str(DEADLINE_S), "node", IOREDIS / "resend.js", module, str(server.port)]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as client:
            # The server refuses writes soon after the cut, and node may take longer than that to start.
            assert client.stdout.readline() == "connected\n"
            uplink.cut.add(server.name)
            reported = client.communicate()[0]
        uplink.cut.clear()
        assert feed.start().redis().hget("resent", "volume") == "1"
    assert "REFUSED" in reported and "an earlier one may have committed" in reported


def test_client_info_has_the_numbers_that_redis_py_looks_for(feed):
    info = feed.redis(client_name="desk").client_info()
    assert (info["name"], info["db"], info["multi"]) == ("desk", 0, -1)
