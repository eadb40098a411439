"""What a scan and `inspect` say of channels that their terminal file does not name."""

import json
import sys

import kestrel
from harness import DEADLINE_S
from rig import programs


def test_a_range_that_is_left_out_has_no_end_after_the_last_character(make_feed, tmp_path):
    last = chr(sys.maxunicode)
    feed = make_feed("--channel", f"last={last}")
    for heard, ranges in ("rest", [(last, "")]), ("last", [("", last)]):
        (tmp_path / "terminal.toml").write_text(f'channels = ["{heard}"]\n{feed.terminal_config.read_text()}')
        with kestrel.Terminal(tmp_path / "terminal.toml", state_folder=tmp_path / heard) as terminal:
            left_out = terminal.scan(fields=[], limit=2000, timeout=DEADLINE_S).left_out
        assert [(each.start, each.end) for each in left_out] == ranges


def test_inspect_finds_a_channel_that_its_file_does_not_name(make_feed):
    feed = make_feed()
    programs.run(programs.KESTREL, "add-channel", "small", "K000", "--config", feed.servers[0].config)
    done = programs.run(programs.KESTREL, "inspect", "--config", feed.terminal_config, "--json")
    assert list(json.loads(done.stdout)["channels"]) == ["rest", "small"]
