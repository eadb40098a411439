"""An encrypted feed: its operator's commands, its terminals, and what a dishonest seat can read."""

import contextlib
import hashlib
import json
import re
import shutil
import signal
import subprocess
import tomllib

from air_decoder import Seat, packets_of
from harness import KESTREL, kestrel, wait_until
from rig.programs import running
from terminal_daemon import Daemon, behind_a_relay

CHANNELS = ("--channel", "options=K02", "--channel", "futures=K03", "--cap", "futures=400000")
ONE_OF_EACH = ["K0001", "K0200", "K0300"]


def seats(feed, *words, **options):
    return kestrel("seats", *words, "--config", feed.servers[0].config, **options)


def listed_seats(feed):
    """Without the column of the channels' prefixes."""
    return [line.rpartition(",")[0] for line in seats(feed, "list").stdout.splitlines()[1:]]


def write_list(folder, packages):
    lines = [f"{seat},{channels},\n" for seat, channels in packages.items()]
    (folder / "seats.csv").write_text("seat,channels,last_day\n" + "".join(lines))
    return folder / "seats.csv"


def install(feed, folder, seat):
    """Gives the terminal's file."""
    seats(feed, "issue", seat, "--out", folder)
    return shutil.copy(feed.terminal_config, folder / str(seat))


def reading(daemon):
    """Each key's volume or status, or else why there is no answer."""
    status, reply = daemon.call("/v1/read?timeout_ms=200", {"keys": ONE_OF_EACH, "fields": ["volume"]})
    if status != 200:
        return reply["cause"]
    return [record.get("status") or int(record["values"]["volume"]) for record in reply["records"]]


def await_reading(daemon, expected):
    wait_until(lambda: reading(daemon) == expected, f"the reading {expected}")


def mark(word):
    """Bytes that no codec can shorten, so that they air as they are if their length is new."""
    return hashlib.shake_128(word.encode()).digest(32 + len(word))


def has_mark(air, word):
    """It may begin at any bit, and a packet's end may cut either half."""
    shifted = [(int.from_bytes(mark(word), "little") << bits).to_bytes(64, "little") for bits in range(8)]
    return any(each[4:14] in air or each[18:28] in air for each in shifted)


def plant(feed, daemon, word):
    """Marks a record of each channel, and waits until a terminal has those marks."""
    batch = feed.redis().pipeline()
    for channel, key in enumerate(ONE_OF_EACH):
        batch.hset(key, "mark", mark(f"{word}#{channel}").hex())
    batch.execute()
    wait_until(lambda: mark(f"{word}#0").hex() in json.dumps(daemon.call("/v1/read", {"keys": ONE_OF_EACH})))


def test_a_recording_gives_a_seat_no_other_channel_and_nothing_after_its_cut_off(make_feed, tmp_path):
    feed = make_feed(*CHANNELS, "--encrypted", servers=3, rate=2_000_000)
    seats(feed, "apply", write_list(tmp_path, {1: "*", 2: "rest", 3: "options futures"}))
    kestrel("add-field", "mark", "--type", "bytes", "--config", feed.servers[0].config)
    files = [install(feed, tmp_path, seat) for seat in (1, 2, 3)]
    record = [KESTREL, "inspect", "--config", files[0], "--seconds", "9999", "--record", tmp_path / "air"]
    with contextlib.ExitStack() as stack:
        recorder = stack.enter_context(
            subprocess.Popen(record, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
        )
        stack.callback(recorder.send_signal, signal.SIGINT)
        next(line for line in recorder.stderr if b"listening" in line)
        paying, cut_off, downgraded = (
            stack.enter_context(Daemon(feed, tmp_path / f"state{at}", file)) for at, file in enumerate(files)
        )
        await_reading(cut_off, [100, "not_entitled", "not_entitled"])
        await_reading(downgraded, ["not_entitled", 20000, 30000])
        plant(feed, paying, "before")
        fewer = write_list(tmp_path, {1: "*", 3: "futures"})
        assert "2 lose some" in seats(feed, "apply", fewer, "--no-wait").stdout
        feed.broadcaster().kill()
        feed.start()
        seats(feed, "apply", fewer)
        plant(feed, paying, "after")
        await_reading(cut_off, "not_entitled")
        await_reading(downgraded, ["not_entitled", "not_entitled", 30000])

    packets = packets_of(tmp_path / "air")
    feed_id = int(tomllib.loads(feed.terminal_config.read_text())["feed_id"], 16)
    planted = [f"{word}#{channel}" for word in ("before", "after") for channel in range(3)]

    def found_in(bodies):
        return [word for word in planted if has_mark(b"".join(bodies), word)]

    assert found_in([packet for _, packet in packets]) == []
    for seat, expected in {1: planted, 2: ["before#0"], 3: ["before#1", "before#2", "after#2"]}.items():
        opened = Seat(tmp_path / str(seat) / "seat.key").open(packets, feed_id)
        assert found_in([body for _, _, body in opened]) == expected
        assert {channel for _, channel, _ in opened} == {int(word[-1]) for word in expected}
    assert "encrypted" in kestrel("inspect", "--from", tmp_path / "air", check=False).stderr
    survey = kestrel("inspect", "--from", tmp_path / "air", "--seat", tmp_path / "1/seat.key", "--json")
    assert list(json.loads(survey.stdout)["channels"]) == ["0", "1", "2"]


def test_a_running_feed_is_encrypted_behind_a_relay_with_no_key(make_feed, tmp_path):
    feed = make_feed(*CHANNELS, "--max-packet-bytes", 576, rate=2_000_000)
    assert "seats prepare" in seats(feed, "list", check=False).stderr
    seats(feed, "prepare", "--root", feed.folder / "root.key")
    assert "seats apply" in seats(feed, "encrypt", check=False).stderr
    install(feed, tmp_path, 5)
    relay = behind_a_relay(feed, config := tmp_path / "5/terminal.toml")
    with running(*relay), Daemon(feed, tmp_path / "state", config) as daemon:
        await_reading(daemon, [100, 20000, 30000])
        seats(feed, "apply", write_list(tmp_path, {5: "options"}))
        seats(feed, "encrypt")
        feed.redis().hset("K0200", "volume", 7)
        await_reading(daemon, ["not_entitled", 7, "not_entitled"])
        (tmp_path / "held.csv").write_text("symbol,quantity\nK0001,1\nK0200,1\n")
        total = kestrel(
            "value", tmp_path / "held.csv", "--config", config, "--state", tmp_path / "state", check=False
        )
        assert total.stdout.startswith("PARTIAL total") and "200.25" in total.stdout
    with Daemon(feed, tmp_path / "unseated") as daemon:
        await_reading(daemon, "not_entitled")


def test_a_restore_revives_no_seat(make_feed, tmp_path):
    feed = make_feed("--encrypted")
    seats(feed, "apply", write_list(tmp_path, dict.fromkeys(range(1, 14), "*")))
    kestrel("backup", "--config", feed.servers[0].config, tmp_path / "backup")
    current = write_list(tmp_path, {1: "*", 20: "*"})
    assert "--confirm-cut-offs 12" in seats(feed, "apply", current, check=False).stderr
    seats(feed, "apply", current, "--confirm-cut-offs", 12, "--no-wait")
    files = {seat: install(feed, tmp_path, seat) for seat in (2, 20)}
    refused = kestrel("restore", "--config", feed.servers[0].config, tmp_path / "backup", check=False)
    assert "--seats" in refused.stderr
    feed.restore(tmp_path / "backup", "--seats", current)
    used = [f"{seat},,,cut off" for seat in range(2, 14)]
    assert listed_seats(feed) == ["1,*,,entitled", *used, "20,*,,entitled"]
    for seat, expected in {20: [100, 20000, 30000], 2: "not_entitled"}.items():
        with Daemon(feed, tmp_path / f"state{seat}", files[seat]) as daemon:
            await_reading(daemon, expected)
    assert len(list((tmp_path / "state20").glob("*.keys"))) == 1

    feed.kill()
    rebuilt = make_feed("--root", feed.folder / "root.key", "--seats", current)
    for seat, expected in {20: [100, 20000, 30000], 2: "not_entitled"}.items():
        file = shutil.copy(rebuilt.terminal_config, tmp_path / str(seat))
        with Daemon(rebuilt, tmp_path / f"state{seat}", file) as daemon:
            await_reading(daemon, expected)


def test_a_restore_to_empty_disks_learns_of_the_seats_from_the_root_key(make_feed, tmp_path):
    feed = make_feed()
    config = feed.servers[0].config
    kestrel("backup", "--config", config, tmp_path / "backup")
    seats(feed, "prepare", "--root", feed.folder / "root.key")
    assert "seats apply" in kestrel("add-channel", "bonds", "K04", "--no-wait", "--config", config).stdout
    feed.servers[0].stop()
    shutil.rmtree(feed.servers[0].data)
    assert "--seats" in kestrel("restore", "--config", config, tmp_path / "backup", check=False).stderr
    restore = tmp_path / "backup", "--seats", write_list(tmp_path, {1: "*"})
    assert "AIR IS CLEAR" in feed.restore(*restore, "--clear-air", "--dry-run")
    assert "only prepared" in kestrel("restore", "--config", config, *restore, check=False).stderr
    assert "The air is encrypted" in feed.restore(*restore, "--encrypted")
    assert listed_seats(feed.start()) == ["1,*,,entitled"]


def test_the_commands_can_fetch_half_a_million_seats(make_feed, tmp_path):
    feed = make_feed("--encrypted")
    kestrel("backup", "--config", feed.servers[0].config, tmp_path / "backup")
    feed.servers[0].stop()
    lines = "".join(f"{seat},*,2999-12-31\n" for seat in range(1, 500_001))
    (tmp_path / "seats.csv").write_text("seat,channels,last_day\n" + lines)
    feed.restore(tmp_path / "backup", "--seats", tmp_path / "seats.csv")
    assert seats(feed.start(), "list").stdout.count("entitled") == 500_000


def test_another_feeds_encrypted_air_is_named_as_such(make_feed, tmp_path):
    own, other = make_feed(start=False), make_feed("--encrypted")
    lines = [re.search(r"(?m)^address = .*", feed.terminal_config.read_text())[0] for feed in (own, other)]
    own.terminal_config.write_text(own.terminal_config.read_text().replace(*lines))
    with Daemon(own, tmp_path / "state") as daemon:
        await_reading(daemon, "other_feed")
