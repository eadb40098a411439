"""What a command makes of its daemon's lines."""

import json

from harness import kestrel
from terminal_daemon import Daemon


def test_a_field_may_have_the_name_of_a_lines_date(make_feed, tmp_path):
    fields = [{"name": "symbol", "type": "text"}, {"name": "sent_ns", "type": "int"}]
    feed = make_feed(schema={"key": "symbol", "fields": fields}, records="symbol,sent_ns\nA,5\n")
    options = ["--config", feed.terminal_config, "--state", tmp_path, "--json"]
    alone = json.loads(kestrel("read", "A", *options).stdout)["records"]
    with Daemon(feed, tmp_path):
        for keys in ["A"], ["--prefix", "A", "--all"]:
            assert json.loads(kestrel("read", *keys, *options).stdout.splitlines()[0])["records"] == alone
