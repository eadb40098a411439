"""Timestamps as people write and read them."""

import json

import pytest
import redis

from harness import kestrel

SCHEMA = {"key": "id", "fields": [{"name": "id", "type": "text"}, {"name": "at", "type": "timestamp"}]}
SPELLINGS = {
    "2025-02-24": "2025-02-23T18:30:00Z",
    "2025-02-24 15:30": "2025-02-24T10:00:00Z",
    "2025-02-24T15:30:10.25Z": "2025-02-24T15:30:10.250Z",
    "1969-12-31T18:59:59.000001-05:00": "1969-12-31T23:59:59.000001Z",
    "1740411000000000001": "2025-02-24T15:30:00.000000001Z",
}


def test_hset_takes_what_a_file_may_hold_and_tables_print_it_as_a_time(make_feed):
    records = "id,at\n" + "".join(f"loaded{n},{text}\n" for n, text in enumerate(SPELLINGS))
    feed = make_feed("--utc-offset", "+05:30", schema=SCHEMA, records=records)
    client = feed.redis()
    for n, text in enumerate(SPELLINGS):
        client.hset(f"set{n}", "at", text)
        assert client.hget(f"set{n}", "at") == client.hget(f"loaded{n}", "at"), text
    for bad in ["2025-02-30", "2025-02-24T25:00", "24/02/2025", "9999-01-01", "20250224", "1740411000"]:
        with pytest.raises(redis.ResponseError, match="ISO 8601"):
            client.hset("set0", "at", bad)

    search = kestrel("read", "--where", "at=20250224", "--config", feed.terminal_config, check=False)
    assert search.returncode != 0 and "ISO 8601" in search.stderr

    read = ["read", "--config", feed.terminal_config, *(f"set{n}" for n in range(len(SPELLINGS)))]
    assert [line.split()[-1] for line in kestrel(*read).stdout.splitlines()[2:]] == list(SPELLINGS.values())
    assert json.loads(kestrel(*read, "--json").stdout)["records"][-1]["values"]["at"] == "1740411000000000001"
    assert "1740411000000000001" in kestrel(*read, "--csv").stdout
