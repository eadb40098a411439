"""A run's batches apply once and in order, and nothing else is ever acknowledged as one of them."""

import json
import shutil
import socket

import pytest
import redis

from harness import DEADLINE_S, ROOT, Feed, kestrel
from server_rig import answered, assert_conflicts, open_run, send_batch, standbys
from test_rolls import deliver_late, intercepted


def pipeline_of(client, run, batches, key, volume):
    """Sends batches 1, 2, ... at once, each to its own key. Gives "OK" or the error's first word for each."""
    pipeline = client.pipeline(transaction=False)
    for number in range(1, batches + 1):
        pipeline.execute_command("MULTI").execute_command("KESTREL.BATCH", run, number)
        pipeline.execute_command("HSET", f"{key}{number}", "volume", volume).execute_command("EXEC")
    replies = pipeline.execute(raise_on_error=False)[3::4]
    return [str(reply).split()[0] if isinstance(reply, Exception) else "OK" for reply in replies]


def test_every_server_tells_a_retry_from_other_commands_whatever_has_happened(make_feed, tmp_path):
    feed = make_feed(servers=3)
    run, replies = open_run(feed.redis()), []

    def commit():
        number = len(replies) + 1
        replies.append(answered(lambda: send_batch(feed.redis(), run, number, "K0001", number)))

    def check(servers):
        for server in servers:
            for number, reply in enumerate(replies, 1):
                assert answered(lambda: send_batch(server.redis(), run, number, "K0001", number)) == reply
                assert_conflicts(server.redis(), run, number, "K0001", -1)
            assert server.redis().hget("K0001", "volume") == str(len(replies))

    commit()
    config = feed.servers[0].config
    kestrel("add-field", "--config", config, "lot", "--type", "int")
    (tmp_path / "offset.json").write_text(json.dumps({"import": {"utc_offset": "+02:00"}}))
    kestrel("schema", "--config", config, "--apply", tmp_path / "offset.json")
    check(feed.servers)

    kestrel("backup", "--config", config, tmp_path / "backup")  # It puts number 1 in a server's checkpoint.
    commit()
    others = standbys(feed)
    next(server for server in feed.servers if server not in others).kill()
    check(others)
    feed.kill()
    check(feed.start().servers)


def test_other_commands_under_used_numbers_have_none_of_their_pipeline_acknowledged_or_applied(feed):
    client = feed.redis()
    run = open_run(client)
    assert pipeline_of(client, run, 2, "reused", 1) == ["OK"] * 2
    assert pipeline_of(client, run, 4, "reused", 2) == ["CONFLICT", "CONFLICT", "TRYAGAIN", "the"]
    assert [client.hget(f"reused{number}", "volume") for number in range(1, 5)] == ["1", "1", None, None]


def test_a_publisher_that_starts_again_with_the_same_commands_has_them_applied(feed):
    send_batch(feed.redis(), open_run(feed.redis()), 1, "daily", 0)
    feed.redis().hset("daily", "volume", 500)
    send_batch(feed.redis(), open_run(feed.redis()), 1, "daily", 0)
    assert feed.redis().hget("daily", "volume") == "0"


@pytest.mark.parametrize("number", [0, 1, 2])
def test_a_self_chosen_name_is_refused_with_the_fix(feed, number):
    with pytest.raises(redis.ResponseError, match="^NORUN .* send KESTREL.OPEN"):
        send_batch(feed.redis(), "mine", number, "mine", 1)
    assert not feed.redis().exists("mine")


def test_a_resent_batch_does_not_undo_a_later_write_though_a_plain_write_does(feed):
    client = feed.redis()
    run = open_run(client)
    first = send_batch(client, run, 1, "resent", 2)  # Its reply is lost.
    client.hset("resent", "volume", 3)
    assert send_batch(feed.redis(), run, 1, "resent", 2) == first
    assert client.hget("resent", "volume") == "3"
    client.hset("resent", "volume", 2)  # These are also the bytes of a price that really returns.
    assert client.hget("resent", "volume") == "2"


def test_a_batch_that_the_network_held_up_on_an_open_connection_does_not_undo_a_later_one(feed):
    (server,), run = feed.servers, open_run(feed.redis())
    with socket.create_connection((server.host, server.port), DEADLINE_S) as abandoned:
        send_batch(feed.redis(), run, 1, "late", 2)
        send_batch(feed.redis(), run, 2, "late", 3)
        # The first try of number 1 arrives only now.
        abandoned.sendall(
            f"MULTI\r\nKESTREL.BATCH {run} 1\r\nHSET late volume 2\r\nEXEC\r\nQUIT\r\n".encode()
        )
        assert [line for line in abandoned.makefile() if line.startswith("-")] == []
    assert feed.redis().hget("late", "volume") == "3"


def test_a_restore_ends_every_run_and_issues_no_id_again(make_feed, tmp_path):
    feed = make_feed()
    (server,), in_backup = feed.servers, open_run(feed.redis())
    send_batch(feed.redis(), in_backup, 1, "K0001", 1)
    kestrel("backup", "--config", server.config, tmp_path / "backup")
    lost = open_run(feed.redis())
    server.stop()
    kestrel("restore", "--config", server.config, tmp_path / "backup")
    client = feed.start().redis()
    assert open_run(client) not in (in_backup, lost)
    for run in (in_backup, lost):
        assert pipeline_of(client, run, 2, "restored", 1) == ["NORUN"] * 2


def test_a_flood_of_openings_spares_another_publishers_run(make_feed):
    feed = make_feed("--publisher", "modest", "--publisher", "greedy")
    modest, greedy = (
        feed.redis(username=name, password=(feed.folder / f"{name}.credential").read_text().strip())
        for name in ("modest", "greedy")
    )
    spared, flood = open_run(modest), greedy.pipeline(transaction=False)
    for _ in range(17_000):
        flood.execute_command("KESTREL.OPEN")
    runs = flood.execute()
    assert len(set(runs)) == len(runs)
    assert [pipeline_of(greedy, run, 1, "flood", 1) for run in (runs[0], spared, runs[-1])] == [
        ["NORUN"],
        ["NORUN"],
        ["OK"],
    ]
    assert pipeline_of(modest, spared, 1, "flood", 2) == ["OK"]


@pytest.fixture
def upgraded(tmp_path):
    """Three servers of 0.4.0. Batch N of a name set the volume of the key NAME+N to 1, which is now 500.

    "quotes" has the names "daily" (1 to 4) and "zero" (0 to 2), and "news" has its own "daily" (1 and 2).
    Numbers up to 2 are in one server's checkpoint, and the later ones only in the log.
    """
    shutil.unpack_archive(ROOT / "tests/releases/0.4.0/receipts.tar.xz", tmp_path / "upgraded")
    feed = Feed(tmp_path / "upgraded" / "feed")
    try:
        yield feed.start()
    finally:
        feed.kill()
        shutil.rmtree(tmp_path / "upgraded")


def test_an_upgraded_feeds_names_go_on_upwards_and_never_start_again(upgraded):
    receipts = json.loads((upgraded.folder.parent / "receipts.json").read_text())

    def client(name):
        credential = (upgraded.folder / f"{name}.credential").read_text().strip()
        return upgraded.redis(username=name, password=credential)

    def put(publisher, key, volume):
        run = open_run(client(publisher))
        answered(lambda: send_batch(client(publisher), run, 1, key, volume))

    def check():
        for publisher, name, number, receipt in receipts:
            batch = (client(publisher), name, number, f"{name}{number}", 1)
            if number > 1:
                put(publisher, f"{name}{number}", 1)  # Otherwise the repeat might be a restart.
                assert answered(lambda: send_batch(*batch)) == receipt
                put(publisher, f"{name}{number}", 500)
                assert_conflicts(*batch[:-1], 2)
        assert pipeline_of(client("news"), "zero", 3, "zero", 1) == ["NORUN"] * 3
        check_nothing_applied()

    def check_starting_again():
        """Each batch has a connection of its own."""
        for publisher, name, number, _ in reversed(receipts):
            with pytest.raises(redis.ResponseError, match="^NORUN .* send KESTREL.OPEN"):
                answered(lambda: send_batch(client(publisher), name, number, f"{name}{number}", 1))
        check_nothing_applied()

    def check_nothing_applied():
        assert {client("news").hget(f"{name}{number}", "volume") for _, name, number, _ in receipts} == {
            "500"
        }

    for server in upgraded.servers:
        upgraded.hand_to(server)
        check()
    for publisher, number in (("quotes", 5), ("news", 3)):
        receipts.append(
            [publisher, "daily", number, send_batch(client(publisher), "daily", number, f"daily{number}", 1)]
        )
        assert client(publisher).hget(f"daily{number}", "volume") == "1"
        client(publisher).hset(f"daily{number}", "volume", 500)
    kestrel("backup", "--config", upgraded.servers[0].config, upgraded.folder / "backup")  # A new checkpoint.
    upgraded.kill()
    upgraded.start()
    check()
    assert pipeline_of(client("quotes"), "daily", 4, "daily", 1) == ["NORUN"] * 4
    check_starting_again()
    upgraded.kill()
    upgraded.start()
    receipts[:] = [receipt for receipt in receipts if receipt[2] > 1]  # The log alone knows of the restarts.
    for publisher, name, number, _ in receipts:
        put(publisher, f"{name}{number}", 1)  # A living name would now give its receipt.
        for tried in (number, number + 1):
            with pytest.raises(redis.ResponseError, match="^NORUN"):
                answered(lambda: send_batch(client(publisher), name, tried, f"{name}{number}", 1))
        put(publisher, f"{name}{number}", 500)
    check_starting_again()
    assert pipeline_of(client("quotes"), open_run(client("quotes")), 4, "daily", 1) == ["OK"] * 4
    assert client("quotes").hget("daily1", "volume") == "1"


def test_a_load_goes_on_if_the_batch_that_it_withdraws_has_committed(make_feed, tmp_path):
    feed = make_feed()
    (tmp_path / "file.csv").write_text("symbol,volume\nK0001,11\nK0002,12\n")
    replies = [b"", b"-TRYAGAIN busy\r\n", b"-TRYAGAIN busy\r\n"]

    def commit_one_try_unseen_and_refuse_the_rest(request):
        if len(replies) == 3:
            deliver_late(feed, request)
        return replies.pop(0) if replies else None

    with intercepted(feed, commit_one_try_unseen_and_refuse_the_rest) as address:
        assert "several batches" in kestrel("load", tmp_path / "file.csv", "--server", address).stderr
    assert [feed.redis().hget(key, "volume") for key in ("K0001", "K0002")] == ["11", "12"]
