"""Backup, restore as a new lineage, and rotation of the signing key, as terminals see them."""

import contextlib
import json
import shutil
import signal
import subprocess

from harness import KESTREL, kestrel, wait_until


def read_bid(feed, state):
    """Switches a terminal on, reads one price, and switches it off."""
    done = kestrel(
        "read", "K0001", "--fields", "bid", "--json", "--config", feed.terminal_config, "--state", state
    )
    return json.loads(done.stdout)


def bid_of(answer):
    return answer["records"][0]["values"]["bid"]


@contextlib.contextmanager
def watching(feed, folder):
    """Gives a function that lists a listening terminal's answers so far."""
    output = folder / "answers"
    command = [
        KESTREL,
        "read",
        "K0001",
        "--fields",
        "bid",
        "--json",
        "--watch",
        "--config",
        feed.terminal_config,
    ]
    with output.open("w") as file, subprocess.Popen(
        [*command, "--state", folder / "listening"], stdout=file
    ) as watch:
        try:
            yield lambda: [a for a in map(json.loads, output.read_text().split("\n")[:-1]) if "records" in a]
        finally:
            watch.terminate()


def test_a_restore_takes_terminals_back_to_the_backup_under_a_higher_lineage(make_feed, tmp_path):
    feed = make_feed(servers=3)
    backup, first = tmp_path / "backup", feed.servers[0]
    feed.redis().hset("K0001", "bid", "2.00")
    kestrel("backup", "--config", first.config, backup)
    feed.redis().hset("K0001", "bid", "3.00")
    assert bid_of(read_bid(feed, tmp_path / "sleeping")) == "3.00"
    assert kestrel("restore", "--config", first.config, backup, check=False).returncode == 1

    with watching(feed, tmp_path) as answers:
        wait_until(answers, "a first answer")
        feed.kill()
        wait_until(lambda: kestrel("restore", "--config", first.config, backup, check=False).returncode == 0)
        feed.start()
        wait_until(lambda: answers()[-1]["lineage"] != answers()[0]["lineage"], "the new lineage")
        seen = [(int(answer["lineage"]), bid_of(answer)) for answer in answers()]
    assert seen == sorted(seen) and set(seen) == {(1, "3.00"), (seen[-1][0], "2.00")}
    assert bid_of(read_bid(feed, tmp_path / "sleeping")) == "2.00"
    assert [server.redis().hget("K0001", "bid") for server in feed.servers] == ["2.00"] * 3


def test_restores_on_emptied_disks_never_repeat_a_lineage(make_feed, tmp_path):
    feed = make_feed()
    server, backup = feed.servers[0], tmp_path / "backup"
    kestrel("backup", "--config", server.config, backup)
    lineages = [1]
    for _ in range(2):
        server.stop()
        shutil.rmtree(server.data)
        kestrel("restore", "--config", server.config, backup)
        feed.start()
        assert int(server.status()["lineage"]) > lineages[-1]
        lineages.append(int(server.status()["lineage"]))


def test_a_damaged_or_foreign_backup_changes_nothing(make_feed, tmp_path):
    feed, other = make_feed(start=False), make_feed(start=False)
    server = feed.servers[0]
    before = sorted(server.data.rglob("*"))
    damaged = tmp_path / "damaged"
    damaged.write_bytes(next(server.data.rglob("*.checkpoint")).read_bytes()[:-20])
    foreign = next(other.servers[0].data.rglob("*.checkpoint"))
    for file, message in [(damaged, "is damaged"), (foreign, "belongs to feed")]:
        assert message in kestrel("restore", "--config", server.config, file, check=False).stderr
    assert (
        "no server could"
        in kestrel("backup", "--config", server.config, tmp_path / "new", check=False).stderr
    )
    assert sorted(server.data.rglob("*")) == before and sorted(tmp_path.iterdir()) == [damaged]


def test_terminals_follow_a_new_signing_key_whether_listening_or_asleep(make_feed, tmp_path):
    feed = make_feed(servers=3)
    read_bid(feed, tmp_path / "sleeping")
    for name in ["skipped.key", "new.key"]:
        rotated = kestrel("rotate-key", "--root", feed.folder / "root.key", "--out", tmp_path / name)
    assert "serial 3" in rotated.stdout

    with watching(feed, tmp_path) as answers:
        wait_until(answers, "a first answer")
        for server in feed.servers:
            shutil.copy(tmp_path / "new.key", server.bundle / "signing.key")
            server.process.send_signal(signal.SIGHUP)
        wait_until(
            lambda: all(server.status()["air"]["key_serial"] == 3 for server in feed.servers), "the new key"
        )
        feed.redis().hset("K0001", "bid", "4.00")
        wait_until(lambda: bid_of(answers()[-1]) == "4.00", "the update")
    assert bid_of(read_bid(feed, tmp_path / "sleeping")) == "4.00"
