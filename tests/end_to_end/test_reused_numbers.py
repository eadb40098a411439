"""A number that has committed acknowledges its own commands, and no others."""

import json

import pytest
import redis

from harness import kestrel, wait_until
from server_rig import assert_conflicts, send_batch, standbys
from test_rolls import deliver_late, intercepted


def answered(send):
    """The reply to a batch, which is sent again for as long as the manual says."""

    def attempt():
        try:
            return send()
        except redis.ResponseError as error:
            if not str(error).startswith("TRYAGAIN"):
                raise
        except redis.ConnectionError:
            pass
        return None

    return wait_until(attempt, "an answer")


def test_every_server_tells_a_retry_from_other_commands_whatever_has_happened(make_feed, tmp_path):
    feed = make_feed(servers=3)
    replies = []

    def commit():
        number = len(replies) + 1
        replies.append(answered(lambda: send_batch(feed.redis(), "run", number, "K0001", number)))

    def check(servers):
        for server in servers:
            for number, reply in enumerate(replies, 1):
                assert answered(lambda: send_batch(server.redis(), "run", number, "K0001", number)) == reply
                assert_conflicts(server.redis(), "run", number, "K0001", -1)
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


def test_a_run_that_reuses_a_name_has_none_of_its_pipeline_acknowledged_or_applied(feed):
    def run(name, batches, volume):
        pipeline = feed.redis().pipeline(transaction=False)
        for number in range(1, batches + 1):
            pipeline.execute_command("MULTI").execute_command("KESTREL.BATCH", name, number)
            pipeline.execute_command("HSET", f"reused{number}", "volume", volume).execute_command("EXEC")
        replies = pipeline.execute(raise_on_error=False)[3::4]
        return [str(reply).split()[0] if isinstance(reply, Exception) else "OK" for reply in replies]

    def volumes():
        return [feed.redis().hget(f"reused{number}", "volume") for number in range(1, 5)]

    assert run("reused", 2, 1) == ["OK"] * 2
    assert run("reused", 4, 2) == ["CONFLICT", "CONFLICT", "TRYAGAIN", "the"]
    assert volumes() == ["1", "1", None, None]
    assert run("fresh", 4, 2) == ["OK"] * 4
    assert volumes() == ["2"] * 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has the bytes of a retry")
def test_a_later_run_with_the_same_name_and_commands_is_applied_or_refused(feed):
    send_batch(feed.redis(), "daily", 1, "daily", 0)
    feed.redis().hset("daily", "volume", 500)
    try:
        send_batch(feed.redis(), "daily", 1, "daily", 0)
    except redis.ResponseError:
        return
    assert feed.redis().hget("daily", "volume") == "0"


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


def test_a_zero_of_a_later_run_is_not_acknowledged_without_its_writes(feed):
    send_batch(feed.redis(), "twice", 1, "twice", 1)
    with pytest.raises(redis.ResponseError, match="was not applied"):
        send_batch(feed.redis(), "twice", 0, "twice", 2)
    assert feed.redis().hget("twice", "volume") == "1"
