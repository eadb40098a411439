"""The Python package's publisher, on real feeds."""

import asyncio
import os
import select
import signal
import socket
import sys
import threading
import time
from concurrent.futures import Future
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from enum import Enum

import kestrel
import pytest

import harness
from harness import BUILD, DEADLINE_S, ROOT, wait_until
from rig.programs import run
from server_rig import standbys
from test_python_package import SCHEMA
from test_rolls import deliver_late, intercepted
from test_silent_publishers import feed_with_a_deadline


@pytest.fixture(scope="module")
def feed(make_module_feed):
    return make_module_feed(schema=SCHEMA, records="symbol,price,size\nA,1,1\nB,2,2\n")


def addresses(servers):
    return [f"{server.host}:{server.port}" for server in servers]


@pytest.fixture
def publisher(feed):
    with kestrel.Publisher(addresses(feed.servers)) as opened:
        yield opened


def test_a_batch_sets_clears_and_delists(feed, publisher):
    noon = datetime(2024, 1, 1, 12, tzinfo=timezone.utc)
    fields = {"price": 1e-7, "size": Decimal("1E+3"), "time": noon, "link": "é\r\n", "blob": b"\x00\xff"}
    first = publisher.publish({"NEW": fields, "A": {"size": None}}, delete=["B"])
    assert feed.redis().hgetall("NEW") == {
        "price": "0.000000100",
        "size": "1000",
        "time": "1704110400000000000",
        "link": "é\r\n",
        "blob": "00ff",
    }
    assert (feed.redis().hgetall("A"), feed.redis().exists("B")) == ({"price": "1.000000000"}, 0)
    assert publisher.publish(delete=["NEW"]).version > first.version
    for bad in ({"records": {"A": {"size": True}}}, {"records": {"A": {"link": ["x"]}}}, {"delete": "AB"}):
        with pytest.raises(TypeError):
            publisher.publish(**bad)


@pytest.mark.parametrize("name", ["size", "price", "time", "link"])
@pytest.mark.parametrize("value", [b"100", float("nan"), Decimal("Infinity")])
def test_no_value_is_stored_as_another(feed, publisher, name, value):
    sent = [publisher.send({"other": fields}) for fields in ({name: None}, {name: value}, {"blob": b"1"})]
    with pytest.raises(kestrel.Refused, match=name):
        publisher.flush()
    assert sent[0].result(0) < sent[2].result(0)
    assert feed.redis().hgetall("other") == {"blob": "31"}


def test_close_waits_for_what_callbacks_send(feed):
    sent = []

    def follow(_):
        if len(sent) < 10:
            sent.append(publisher.send({"chained": {"size": len(sent)}}))
            sent[-1].add_done_callback(follow)

    with kestrel.Publisher(addresses(feed.servers)) as publisher:
        follow(None)
    assert [outcome.exception(0) for outcome in sent] == [None] * 10


def test_a_sign_of_life_is_not_kept_through_an_outage(feed):
    tries = []

    def lose_the_first(request):
        tries.append(request)
        return None if tries[1:] else time.sleep(1.5) or b""

    with intercepted(feed, lose_the_first, b"MULTI") as address, kestrel.Publisher([address]) as publisher:
        publisher.alive()
    assert b"ALIVE" not in tries[1]


def test_one_server_that_denies_the_login_does_not_stop_it(feed):
    busy = [b"-TRYAGAIN busy\r\n"] * 3
    with intercepted(feed, lambda _: b"-WRONGPASS it is behind\r\n", b"OPEN") as stale:
        with intercepted(feed, lambda _: busy.pop() if busy else None, b"OPEN") as current:
            with kestrel.Publisher([stale, current]) as publisher:
                assert publisher.publish({"denied": {"size": 1}})


def test_a_batch_is_waited_for_while_its_replies_keep_coming():
    async def read():
        reader = asyncio.StreamReader()
        for second in range(8):
            asyncio.get_running_loop().call_later(second, reader.feed_data, b"+OK\r\n")
        return await kestrel.publisher._Batch([b""] * 5).read_replies(reader)

    assert asyncio.run(read()) == "OK"


def test_a_member_of_an_enum_is_published_as_its_value(feed, publisher):
    class Side(str, Enum):
        BUY = "B"

    publisher.publish({"side": {"link": Side.BUY}})
    assert feed.redis().hget("side", "link") == "B"


def test_batches_share_versions_and_keep_their_order(feed, publisher):
    sent = [publisher.send({"order": {"size": number}}) for number in range(10_000)]
    publisher.flush()
    receipts = [outcome.result(0) for outcome in sent]
    assert receipts == sorted(set(receipts))
    assert len({receipt.version for receipt in receipts}) < len(receipts) / 10
    assert feed.redis().hget("order", "size") == "9999"


@pytest.mark.parametrize(
    "bad, reason",
    [
        ({"size": "many"}, "size"),
        ({"nope": 1}, "unknown field"),
        ({"link": "n" * 16_000, "blob": bytes(999)}, "bytes"),
        ({"link": "n" * 5_000_000}, "a request may take at most"),
    ],
)
def test_a_refused_batch_is_told_once_and_stops_no_other(feed, publisher, caplog, bad, reason):
    before = publisher.send({"kept": {"size": 1}})
    refused = publisher.send({"spoilt": {"size": 1}, "bad": bad})
    after = publisher.send({"kept": {"size": 2}})
    with pytest.raises(kestrel.Refused, match=reason):
        publisher.flush()
    assert isinstance(refused.exception(0), kestrel.Refused) and reason in caplog.text
    assert before.result(0) < after.result(0)
    with pytest.raises(kestrel.Refused, match=reason):
        publisher.publish({"bad": bad})
    assert (feed.redis().hget("kept", "size"), feed.redis().exists("spoilt", "bad")) == ("2", 0)


def test_a_pipeline_of_bad_batches_is_not_sent_again_for_each(feed, publisher):
    sent = [publisher.send({f"deep{n}": {"size": "bad" if n % 2 else n}}) for n in range(1000)]
    with pytest.raises(kestrel.Refused):
        publisher.flush()
    assert all(isinstance(outcome.exception(0), kestrel.Refused) for outcome in sent[1::2])
    assert len({outcome.result(0).version for outcome in sent[::2]}) < 100
    assert feed.redis().exists(*(f"deep{n}" for n in range(1000))) == 500


def test_a_refusal_is_no_reason_to_leave_a_server(feed):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        with kestrel.Publisher(
            [*addresses(feed.servers), f"127.0.0.1:{silent.getsockname()[1]}"]
        ) as publisher:
            for _ in range(len(feed.servers)):
                with pytest.raises(kestrel.Refused):
                    publisher.publish({"A": {"size": "bad"}})
        assert select.select([silent], [], [], 0)[0] == []


def test_a_callback_may_send_and_is_told_that_it_may_not_wait(feed, publisher):
    followed = Future()

    def follow(_):
        for wait in (lambda: publisher.publish({"waited": {"size": 1}}), publisher.flush):
            with pytest.raises(RuntimeError, match="callback"):
                wait()
        followed.set_result([publisher.send({"followed": {"size": n}}) for n in range(5000)])

    (server,) = feed.servers
    server.process.send_signal(signal.SIGSTOP)  # Otherwise the callback might run at once, on this thread.
    publisher.send({"followed": {"size": 0}}).add_done_callback(follow)
    server.process.send_signal(signal.SIGCONT)
    assert followed.result(DEADLINE_S)[-1].result(DEADLINE_S)
    assert (feed.redis().hget("followed", "size"), feed.redis().exists("waited")) == ("4999", 0)


INTERRUPTED = """
import contextlib, gc, signal, sys
import kestrel

gc.disable()  # Python drops an interruption that falls in a finalizer.
signal.signal(signal.SIGALRM, signal.default_int_handler)
for turn in range(60):
    with contextlib.suppress(KeyboardInterrupt), kestrel.Publisher(sys.argv[1:]) as publisher:
        # Every other turn goes on to close it in good order.
        with contextlib.suppress(*[KeyboardInterrupt] * (turn % 2)):
            if turn % 10 == 0:  # These are interrupted while replies pour in.
                [publisher.send() for _ in range(1000)][0].result()
            signal.setitimer(signal.ITIMER_REAL, 0.0005 + turn / 40_000)
            while True:
                publisher.send()
"""


def test_ctrl_c_never_hangs_it(feed):
    command = [sys.executable, "-c", INTERRUPTED, *addresses(feed.servers)]
    run(*command, env=os.environ | {"PYTHONPATH": str(BUILD / "python")}, timeout=DEADLINE_S)


def test_ctrl_c_as_it_starts_leaves_no_thread_behind(feed, monkeypatch):
    start, started = threading.Thread.start, []

    def start_and_be_interrupted(thread):
        monkeypatch.undo()
        start(thread)
        started.append(thread)
        raise KeyboardInterrupt

    monkeypatch.setattr(threading.Thread, "start", start_and_be_interrupted)
    with pytest.raises(KeyboardInterrupt):
        kestrel.Publisher(addresses(feed.servers))
    assert [thread.is_alive() for thread in started] == [False]


def test_a_batch_whose_reply_was_lost_does_not_undo_a_later_write(feed):
    lost = []

    def commit_unseen(request):
        if lost:
            return None
        lost.append(deliver_late(feed, request))
        feed.redis().hset("lost", "size", 2)
        return b""

    with intercepted(feed, commit_unseen) as address, kestrel.Publisher([address]) as publisher:
        assert publisher.publish({"lost": {"size": 1}}).version > 0
    assert feed.redis().hget("lost", "size") == "2"


def test_a_lost_reply_to_the_opening_only_wastes_an_id(feed):
    replies = [b"", b"-TRYAGAIN busy\r\n"]
    with intercepted(feed, lambda _: replies.pop(0) if replies else None, b"OPEN") as address:
        with kestrel.Publisher([address]) as publisher:
            assert publisher.publish({"opened": {"size": 1}}) and not replies


@pytest.mark.parametrize("earlier_try_commits", [False, True])
def test_a_batch_is_called_refused_only_if_no_try_of_it_can_commit(feed, earlier_try_commits):
    key, tries = f"held-{earlier_try_commits}", []

    def hold_one_try_and_refuse_the_next(request):
        tries.append(request)
        if len(tries) == 1:
            return b""
        if earlier_try_commits:
            deliver_late(feed, tries[0])
        return b"+OK\r\n+QUEUED\r\n+QUEUED\r\n-NOPERM the rights have changed\r\n"

    with intercepted(feed, hold_one_try_and_refuse_the_next) as address:
        publisher = kestrel.Publisher([address])
        error = publisher.send({key: {"size": 1}}).exception(DEADLINE_S)
        deliver_late(feed, tries[0])
        assert (error is None) == earlier_try_commits == bool(feed.redis().exists(key))
        publisher.close() if earlier_try_commits else pytest.raises(kestrel.Refused, publisher.close)


def test_every_batch_applies_once_and_in_order_while_servers_die_and_pause(make_feed):
    feed = make_feed(servers=3)
    broadcaster, (paused, other) = feed.broadcaster(), standbys(feed)
    sent = []

    def send(batches):
        for _ in range(batches):
            sent.append(publisher.send({f"N{len(sent)}": {"volume": 1}, "K0001": {"volume": len(sent)}}))
            time.sleep(0.001)

    with kestrel.Publisher(addresses([paused, broadcaster, other])) as publisher:
        send(300)
        paused.process.send_signal(signal.SIGSTOP)
        send(300)
        sent[-1].result(DEADLINE_S)
        paused.process.send_signal(signal.SIGCONT)
        send(300)
        broadcaster.kill()
        send(300)
    receipts = [outcome.result(0) for outcome in sent]
    assert receipts == sorted(set(receipts))
    assert other.redis().exists(*(f"N{number}" for number in range(1200))) == 1200
    assert other.redis().hget("K0001", "volume") == "1199"


def test_it_stops_at_a_restore_and_when_no_server_works(make_feed, tmp_path):
    feed = make_feed()
    (server,) = feed.servers
    patient, impatient = (kestrel.Publisher(addresses([server]), timeout=each) for each in (DEADLINE_S, 0.5))
    harness.kestrel("backup", "--config", server.config, tmp_path / "backup")
    server.stop()
    with pytest.raises(kestrel.PublisherStopped, match="no server has worked"):
        impatient.publish({"K0001": {"volume": 1}})
    harness.kestrel("restore", "--config", server.config, tmp_path / "backup")
    feed.start()
    outcome = patient.send({"restored": {"volume": 1}})
    assert isinstance(outcome.exception(DEADLINE_S), kestrel.PublisherStopped)
    for call in (patient.send, patient.flush, patient.close):
        with pytest.raises(kestrel.PublisherStopped, match="restored"):
            call()
    assert not feed.redis().exists("restored")


def test_tls_and_credentials(make_feed):
    feed = make_feed("--tls", "--publisher", "quotes")
    servers, credential = addresses(feed.servers), (feed.folder / "quotes.credential").read_text()
    good = {"name": "quotes", "credential": credential, "authority": feed.folder / "authority.pem"}
    with kestrel.Publisher(servers, **good) as publisher:
        assert publisher.publish({"K0001": {"volume": 1}})
    with pytest.raises(kestrel.PublisherStopped, match="closed"):
        publisher.send()
    stranger = make_feed("--tls", start=False).folder / "authority.pem"
    for change, reason in (
        ({"credential": "wrong"}, "WRONGPASS"),
        ({"credential": ""}, "NOAUTH"),
        ({"authority": stranger}, "certificate"),
    ):
        with pytest.raises(kestrel.Refused, match=reason):
            kestrel.Publisher(servers, **good | change)


def test_signs_of_life_and_sessions(make_feed):
    feed, _ = feed_with_a_deadline(make_feed, servers=1)
    credential = (feed.folder / "quotes.credential").read_text()

    def is_silent():
        return wait_until(feed.servers[0].status)["silent_publishers"] == ["quotes"]

    with kestrel.Publisher(addresses(feed.servers), name="quotes", credential=credential) as publisher:
        publisher.publish({"K0001": {"volume": 1}})
        wait_until(is_silent, "its name")
        wait_until(lambda: publisher.alive() or not is_silent(), "a sign of life")
        with pytest.raises(kestrel.Refused, match="offset"):
            publisher.close_session(datetime.now() + timedelta(hours=1))
        publisher.close_session(datetime.now(timezone.utc) + timedelta(hours=1))
        time.sleep(2)
        assert not is_silent()
        publisher.open_session()
        wait_until(is_silent, "its name")


def test_a_credential_never_leaves_the_machine_without_tls():
    with pytest.raises(kestrel.Refused, match="needs TLS"):
        kestrel.Publisher(["server.invalid:7400"], credential="secret")


def test_the_example(feed):
    command = [sys.executable, ROOT / "examples/publish_prices.py", "size", *addresses(feed.servers)]
    run(*command, input="X,1\nX,2\n", env=os.environ | {"PYTHONPATH": str(BUILD / "python")})
    assert feed.redis().hget("X", "size") == "2"
