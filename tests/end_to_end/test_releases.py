"""What each release stored opens whole in this one. save_release.py makes the samples."""

import json
import re
import shutil
import tomllib

import pytest
import redis

from harness import ROOT, Feed, kestrel, wait_until
from rig.programs import run
from server_rig import send_batch
from terminal_daemon import Daemon
from test_private_log import PEER_CALLS, SUPERVISOR, certificate_of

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
    config = stored.servers[0].config
    names = ",".join(each["name"] for each in tomllib.loads(config.read_text()).get("publishers", []))
    stored.restore(stored.folder.parent / "feed.backup", *(["--publishers", names] if names else []))
    client = stored.start().redis()
    check_common_records(client)
    assert client.hget("K0003", "bid") == "3.00"


def saved_state_warnings(daemon):
    return [warning for warning in daemon.call("/v1/status")[1]["warnings"] if "saved" in warning]


def test_a_saved_floor_opens_and_is_kept(stored):
    state = stored.folder.parent / "state"
    (floor,) = state.glob("*.floor")
    saved = floor.read_bytes()
    with Daemon(stored, state) as daemon:
        assert saved_state_warnings(daemon) == []
    assert floor.read_bytes() == saved
    floor.write_bytes(saved[:-1])
    with Daemon(stored, state) as daemon:
        assert "without the saved floor" in saved_state_warnings(daemon)[0]


def test_a_saved_cache_is_never_taken_as_current_and_answers_are_right(stored):
    with Daemon(stored, stored.folder.parent / "state") as daemon:
        readings = daemon.call("/v1/status")[1]["readings"]
        assert readings["pages_held"] == 0 and readings["contradictions"] == 0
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
        lineage = feed.servers[0].status()["lineage"]
        for server in feed.servers:
            assert server.stop() == 0
            feed.start()
        if (place / "run.json").exists():  # Up to 0.4.0, publishers named their own runs.
            first = json.loads((place / "run.json").read_text())
            assert send_batch(feed.servers[0].redis(), first["run"], 1, "K0001", 1) == first["receipt"]
            send_batch(feed.servers[2].redis(), first["run"], 2, "K0002", 2)
        else:
            send_batch(feed.servers[2].redis(), "desk", 2, "K0002", 2)
            with pytest.raises(redis.ResponseError, match="^NORUN a self-chosen name cannot start again"):
                send_batch(feed.servers[0].redis(), "desk", 1, "K0001", 1)
        with Daemon(feed, place / "state") as daemon:
            answer = daemon.call("/v1/read?key=K0001&key=K0002&field=volume")[1]
        assert [record["values"]["volume"] for record in answer["records"]] == ["1", "2"]
        assert answer["lineage"] == lineage > 1
    finally:
        feed.kill()
        shutil.rmtree(place)


@pytest.mark.parametrize("release", RELEASES, ids=lambda release: release.name)
def test_every_setting_of_a_release_is_taken(release, make_feed, tmp_path):
    settings = tomllib.loads((release / "feed.toml").read_text())
    feed = make_feed("--config", release / "feed.toml")
    (server,), (desk,) = feed.servers, settings["publishers"]
    client = server.redis(username=desk["name"], password=desk["credential"])
    client.hset("K0001", "bid", "7.25")
    for key, field in (("K0001", "ask"), ("NEW", "bid")):
        with pytest.raises(redis.ResponseError):
            client.hset(key, field, "1.00")
    wait_until(lambda: server.status()["silent_publishers"] == ["desk"], "the silence deadline")
    assert "7.25" in kestrel("read", "K0001", "--config", feed.terminal_config).stdout
    air = json.loads(kestrel("inspect", "--config", feed.terminal_config, "--seconds", 2, "--json").stdout)
    assert air["announced"]["terminal_cache_bytes"] == settings["air"]["terminal_cache_bytes"]
    assert server.status()["air"]["rate_bits_per_s"] == settings["air"]["rate_bits_per_s"]


def grpc_status(server, offset, method):
    """Calls as another of the feed's servers. It sends no message, as curl fails if refused while sending."""
    call = ["--http2", "--insecure", "--noproxy", "*", "--cert", certificate_of(server), "--dump-header", "-"]
    call += ["-H", "content-type: application/grpc", "-H", "te: trailers", "--request", "POST"]
    reply = run("curl", "-s", *call, f"https://{server.host}:{server.port + offset}/{method}")
    return int(re.findall(r"grpc-status: (\d+)", reply.stdout)[0])


def test_the_calls_of_earlier_releases_servers_are_refused(feed):
    unimplemented = 12
    for offset, method in (
        (PEER_CALLS, "kestrel.peer.v{}.Peer/Ask"),
        (SUPERVISOR, "kestrel.supervision.v{}.Supervision/Ask"),
    ):
        for earlier in (1, 2, 3, 4, 5, 6, 7, 8):
            assert grpc_status(feed.servers[0], offset, method.format(earlier)) == unimplemented
        assert grpc_status(feed.servers[0], offset, method.format(9)) != unimplemented


def test_status_names_a_server_that_does_not_know_this_releases_calls(feed):
    (server,) = feed.servers
    # The supervisor's port stands in for such a server.
    ports = f"peer_port = {server.port + SUPERVISOR}\nsupervisor_port = {server.port + PEER_CALLS}\n"
    swapped = server.bundle / "swapped.toml"
    swapped.write_text(server.config.read_text().replace("[[servers]]\n", f"[[servers]]\n{ports}"))
    done = kestrel("status", swapped, check=False)
    assert done.returncode == 1 and "s1 runs a release that cannot work with this one" in done.stdout
    assert "No server is broadcasting" not in done.stdout
    done = kestrel("members", swapped, check=False)
    assert done.returncode == 1 and "s1 runs a release" in done.stderr and "NO quorum" not in done.stdout


@pytest.mark.parametrize("release", RELEASES, ids=lambda release: release.name)
def test_a_recording_can_be_inspected(release):
    assert json.loads(kestrel("inspect", "--from", release / "air", "--json").stdout)["disks"]
