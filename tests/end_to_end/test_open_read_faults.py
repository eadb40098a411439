"""Open faults of reads, as strict expected failures. Each has a file in journal/bugs."""

import contextlib
import random
import string

import kestrel as library
import pytest

from harness import DEADLINE_S, SCHEMA, kestrel, wait_until


def terminal_with(feed, folder, settings):
    folder.mkdir(exist_ok=True)
    (folder / "terminal.toml").write_text(f"{settings}\n{feed.terminal_config.read_text()}")
    return library.Terminal(folder / "terminal.toml", state_folder=folder / "state")


def test_a_range_that_is_left_out_holds_the_keys_of_a_cyrillic_prefix(make_feed, tmp_path):
    feed = make_feed(schema={**SCHEMA, "channels": [{"name": "options", "prefixes": ["оп"]}]})
    with terminal_with(feed, tmp_path, 'channels = ["rest"]') as terminal:
        (omission,) = terminal.scan("о", timeout=DEADLINE_S).left_out
    if not omission.start <= "оп1" < omission.end <= "ор":
        pytest.fail(f"{omission} is not the channel's range")


def test_a_new_terminal_reads_a_small_channel_of_a_feed_with_words_in_a_few_cycles(make_feed, tmp_path):
    dice = random.Random(1)
    words = ["".join(dice.choices(string.ascii_lowercase, k=10)) for _ in range(3000)]
    records = "symbol,bid,name,token\n" + "".join(
        f"K{n:05},1.00,{' '.join(dice.choices(words, k=8))},{dice.randbytes(500).hex()}\n"
        for n in range(32_000)
    )
    schema = {**SCHEMA, "fields": [*SCHEMA["fields"], {"name": "token", "type": "bytes"}]}
    feed = make_feed("--cache-bytes", 16_000_000, schema=schema, records=records, rate=4_000_000)
    kestrel("add-channel", "small", "K0000", "--config", feed.servers[0].config)
    settings = 'feed_channels = ["rest", "small"]\nchannels = ["small"]'
    # A terminal that starts just before the models air is lucky, and the next then starts just after them.
    for name in ("first", "second", "third"):
        with terminal_with(feed, tmp_path / name, settings) as terminal:
            try:
                terminal.read(["K00007"], ["bid"], timeout=25)
            except (library.Waiting, library.Stale) as error:
                pytest.fail(f"the {name} terminal had no price after five cycles: {error}")


def test_records_under_a_kept_prefix_are_answered_at_once(make_feed, tmp_path):
    dice = random.Random(1)
    records = "symbol,bid,token\n" + "".join(
        f"K{n:05},1.00,{dice.randbytes(200).hex()}\n" for n in range(30_000)
    )
    schema = {**SCHEMA, "fields": [*SCHEMA["fields"], {"name": "token", "type": "bytes"}]}
    feed = make_feed("--cache-bytes", 2_000_000, schema=schema, records=records, rate=16_000_000)
    kept = range(0, 30_000, 1500)
    with terminal_with(feed, tmp_path, f"keep = {[f'K{n // 100:03}' for n in kept]}") as terminal:

        def are_at_hand_after_a_turn(part):
            terminal.read([f"K{n + 300 * (part + 1):05}" for n in kept], timeout=DEADLINE_S)
            with contextlib.suppress(library.Waiting, library.Stale):
                return terminal.read([f"K{n + 50:05}" for n in kept[part::4]], timeout=0)

        # What has been asked for is kept too, so each try asks under other prefixes, all over the market.
        assert any(are_at_hand_after_a_turn(part) for part in range(4))


def test_a_snapshot_outlasts_a_removal_in_a_small_channel(make_feed, tmp_path):
    dice, small = random.Random(1), [f"A{n:03}" for n in range(900)]
    records = "symbol,bid,token\n" + "".join(
        f"{key},1.00,{dice.randbytes(200).hex()}\n" for key in [*small, *(f"K{n:05}" for n in range(30_000))]
    )
    schema = {**SCHEMA, "fields": [*SCHEMA["fields"], {"name": "token", "type": "bytes"}]}
    feed = make_feed("--channel", "small=A", schema=schema, records=records, rate=4_000_000)
    with terminal_with(feed, tmp_path, "") as terminal:
        terminal.read(small, timeout=DEADLINE_S)
        snapshot = terminal.pin()
        snapshot.read(small[:1], timeout=DEADLINE_S)
        feed.redis().delete(*small)
        wait_until(lambda: not terminal.read(small[:1], timeout=DEADLINE_S)[small[0]], "the removal")
        try:
            assert all(snapshot.read(small, timeout=DEADLINE_S).values())
        except library.Aborted as error:
            pytest.fail(str(error))
