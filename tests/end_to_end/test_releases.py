"""What each release stored opens whole in this one. save_release.py makes the samples."""

import json
import shutil

import pytest

from harness import ROOT, Feed, kestrel
from server_rig import send_batch
from terminal_daemon import Daemon

RELEASES = sorted((ROOT / "tests" / "releases").iterdir())


@pytest.fixture(params=RELEASES, ids=lambda release: release.name)
def stored(request, tmp_path):
    shutil.unpack_archive(request.param / "stored.tar.xz", tmp_path / "stored")
    feed = Feed(tmp_path / "stored" / "feed")
    yield feed
    feed.kill()
    shutil.rmtree(feed.servers[0].data)


def check_common_records(client):
    assert client.hget("K0001", "bid") == "7.25"
    assert not client.exists("K0002")
    pipeline = client.pipeline(transaction=False)
    for number in range(3, 1001):
        pipeline.hmget(f"K{number:04}", "ask", "name")
    assert pipeline.execute() == [[f"{number}.50", f"Company {number}"] for number in range(3, 1001)]


def test_a_data_folder_opens_with_its_checkpoint_and_its_log(stored):
    client = stored.start().redis()
    check_common_records(client)
    assert client.hgetall("NEW") == {"bid": "1.50", "name": "Listed after the checkpoint"}
    assert client.hget("K0003", "bid") == "9.75"


def test_a_backup_restores(stored):
    kestrel("restore", "--config", stored.servers[0].config, stored.folder.parent / "feed.backup")
    client = stored.start().redis()
    check_common_records(client)
    assert client.hget("K0003", "bid") == "3.00"


def test_a_saved_cache_is_taken_as_suspect_and_then_answers_rightly(stored):
    with Daemon(stored, stored.folder.parent / "state") as daemon:
        assert daemon.call("/v1/status")[1]["readings"]["pages_suspect"] > 0
        stored.start()
        request = {"keys": ["K0002", "K0003", "K0900"], "fields": ["bid"], "timeout_ms": 100_000}
        status, answer = daemon.call("/v1/read", request)
    assert status == 200, answer
    assert [record["values"] for record in answer["records"]] == [None, {"bid": "9.75"}, {"bid": "900.00"}]


@pytest.mark.parametrize("release", RELEASES, ids=lambda release: release.name)
def test_three_servers_and_a_terminal_upgrade_by_a_full_stop(release, tmp_path):
    place = tmp_path / "cluster"
    shutil.unpack_archive(release / "cluster.tar.xz", place)
    feed = Feed(place / "feed")
    try:
        feed.start()
        receipt = json.loads((place / "receipt.json").read_text())
        assert send_batch(feed.servers[1].redis(), "desk", 1, "K0001", -1) == receipt
        for server in feed.servers:
            assert server.stop() == 0
            feed.start()
        send_batch(feed.servers[2].redis(), "desk", 2, "K0002", 2)
        with Daemon(feed, place / "state") as daemon:
            answer = daemon.call("/v1/read?key=K0001&key=K0002&field=volume")[1]
        assert [record["values"]["volume"] for record in answer["records"]] == ["1", "2"]
        assert answer["lineage"] == 1
    finally:
        feed.kill()
        shutil.rmtree(place)


@pytest.mark.parametrize("release", RELEASES, ids=lambda release: release.name)
def test_a_recording_can_be_inspected(release):
    assert json.loads(kestrel("inspect", "--from", release / "air", "--json").stdout)["disks"]
