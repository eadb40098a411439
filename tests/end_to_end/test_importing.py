"""Real files into new feeds, and files into live ones."""

import csv
import gzip
import io
import json
import select
import socket
import subprocess
import zipfile
from decimal import Decimal

import pytest

from harness import DEADLINE_S, KESTREL, RECORDS, SHARE_PRICES, kestrel, wait_until

KOSPI_COLUMNS = "captured,accepted,isin,bid5,bid4,bid3,bid2,bid1,ask1,ask2,ask3,ask4,ask5"
# The commands in docs/importing.md, each with the file's number of records and one of its values.
FILES = {
    "nse-fo-bhavcopy-20250224.csv.zip": (
        ["--key", "FinInstrmNm", "--no-value", "LastPric=0.00"],
        (
            40440,
            "ABCAPITAL25APR210CE",
            {"ClsPric": "4.55", "LastPric": None, "XpryDt": "1745452800000000000"},
        ),
    ),
    "upstox-complete-2024-09.csv.gz": ([], (78715, "NSE_INDEX|Nifty 50", {"last_price": "25198.7000"})),
    "nasdaqtraded-2020-11-11.txt": (
        ["--trim"],
        (9277, "AA", {"Security Name": "Alcoa Corporation Common Stock", "Market Category": None}),
    ),
    "ivolatility-spx-sample.csv": (
        ["--key", "option_symbol,date", "--date-format", "%m/%d/%Y", "--no-final-break"],
        (9832, "SPXW  110107P01050000:01/03/2011", {"theta": "-0.000054000", "date": "1294012800000000000"}),
    ),
    "kospi200-options-2011-02-16.txt.gz": (
        ["--separator", " ", "--columns", KOSPI_COLUMNS, "--key", "isin", "--repeated-keys", "last"]
        + ["--date-format", "captured=seconds"],
        (160, "KR4201F32705", {"captured": "1297814429942798000"}),
    ),
    "ishares-IVV-2023-04-06.csv": (
        ["--no-value", "-"],
        (507, "AAPL", {"Shares": "132089986.00", "Accrual Date": None}),
    ),
    "ishares-de-SXR8-2022-03-01.csv": ([], (513, "AAPL", {"Nominale": "24071001.00"})),
}


def load(feed, file, *options, **settings):
    return kestrel("load", file, "--config", feed.servers[0].config, *options, **settings)


def contents(client, fields):
    keys = list(client.scan_iter(count=10_000))
    pipeline = client.pipeline(transaction=False)
    for key in keys:
        pipeline.hmget(key, fields)
    return dict(zip(keys, pipeline.execute()))


def saved(tmp_path, content):
    file = tmp_path / "file.csv"
    file.write_bytes(content if isinstance(content, bytes) else content.encode())
    return file


@pytest.mark.parametrize("name", FILES)
def test_every_real_file_loads(name, shared_data, make_feed):
    options, (count, key, values) = FILES[name]
    schema = json.loads(kestrel("draft", shared_data / name, *options, *SHARE_PRICES).stdout)
    feed = make_feed(*options, "--overrule", "multiplier", schema=schema, records=shared_data / name)
    for given in ([], options):
        assert f"{count} unchanged" in load(feed, shared_data / name, "--replace", "--dry-run", *given).stdout
    client = feed.redis()
    assert client.dbsize() == count
    assert dict(zip(values, client.hmget(key, list(values)))) == values


def test_the_overnight_roll_between_two_real_days(shared_data, make_feed):
    first, second = sorted(shared_data.glob("nse-fo-bhavcopy-*.zip"))
    schema = json.loads(kestrel("draft", first, *SHARE_PRICES).stdout)
    options = "--no-value", "LastPric=0.00", "--overrule", "multiplier"
    feed = make_feed(*options, schema=schema, records=first, rate=40_000_000)
    first_values = contents(feed.redis(), fields := ["FinInstrmId", "ClsPric", "TtlTrfVal"])
    load(feed, second, "--replace")
    assert feed.redis().hget("ABCAPITAL25MAR125PE", "LastPric") is None
    with zipfile.ZipFile(second) as archive:
        rows = csv.DictReader(io.StringIO(archive.read(archive.namelist()[0]).decode()))
    wanted = {row["FinInstrmNm"]: [Decimal(row[field]) for field in fields] for row in rows}
    found = contents(feed.redis(), fields)
    assert {key: [Decimal(value) for value in values] for key, values in found.items()} == wanted
    assert f"{len(wanted)} unchanged" in load(feed, second, "--replace", "--dry-run").stdout
    load(feed, first, "--replace")
    marked = {key for key, (mark,) in contents(feed.redis(), ["dropped_on"]).items() if mark}
    assert marked == set(wanted) - set(first_values) and marked
    kestrel("source", "purge", "main", "--config", feed.servers[0].config)
    assert contents(feed.redis(), fields) == first_values


def test_replace_changes_only_the_files_columns(make_feed, tmp_path):
    feed = make_feed()
    rows = "".join(f"K{n:04},{'' if n == 7 else n * 100}\n" for n in range(3, 1002))
    file = saved(tmp_path, "symbol,volume\n" + rows)
    before = contents(feed.redis(), ["bid", "volume"])
    drafted = kestrel("source", "draft", file, "--name", "main").stdout
    kestrel("source", "apply", "-", "--config", feed.servers[0].config, input=drafted)
    plan = load(feed, file, "--replace", "--dry-run").stdout
    for line in [
        "1 to list: 'K1001'",
        "1 to change: 'K0007'",
        "2 to mark as dropped: 'K0001' 'K0002'",
        "997 unchanged",
    ]:
        assert line in plan
    assert contents(feed.redis(), ["bid", "volume"]) == before
    load(feed, file, "--replace")
    assert contents(feed.redis(), ["bid", "volume"]) == before | {
        "K0007": ["7.00", None],
        "K1001": [None, "100100"],
    }


def test_a_stated_footer_and_decimal_mark_are_obeyed_and_remembered(make_feed, tmp_path):
    def export(bid, footer):
        return saved(tmp_path, f"symbol;bid\nA;{bid}\nB;2.500\n{footer}\n")

    options = ("--footer-rows", 1, "--decimal-mark", ",")
    file = export("1.250", "END;2")
    assert kestrel("draft", file, "--footer-rows", 1, check=False).returncode == 1, "1.250 may be either"
    schema = json.loads(kestrel("draft", file, *options, *SHARE_PRICES).stdout)
    assert (schema["import"]["footer_rows"], schema["import"]["decimal_mark"]) == (1, ",")
    del schema["import"]
    feed = make_feed(*options, schema=schema, records=file)
    assert contents(feed.redis(), ["bid"]) == {"A": ["1250"], "B": ["2500"]}

    load(feed, export("3.750", "END;2"))
    assert contents(feed.redis(), ["bid"]) == {"A": ["3750"], "B": ["2500"]}
    no_footer = export("4.000", "C;5.000")
    assert load(feed, no_footer, check=False).returncode == 1
    assert feed.redis().hget("A", "bid") == "3750"


def test_a_short_or_damaged_file_deletes_nothing(feed, tmp_path):
    half = RECORDS[: RECORDS.index("K0501")]
    packed = gzip.compress(RECORDS.encode(), compresslevel=0)
    for content, options, message in [
        (half, [], "--max-delete-percent 50"),
        (RECORDS[:-20], [], "line 1001"),
        (RECORDS.replace("9.25", "x", 1), ["--max-bad-rows", 1], "bad rows"),
        (packed[:-300], [], "cut short"),
        (packed.replace(b"K0900", b"K0X00"), [], "damaged"),
    ]:
        done = load(feed, saved(tmp_path, content), "--replace", *options, check=False)
        assert done.returncode == 1 and message in done.stderr, done.stderr
    assert feed.redis().dbsize() == 1000


class Pipe(io.BytesIO):
    def seek(self, *_):
        raise OSError("a pipe has no places")


@pytest.mark.parametrize("method", ["STORED", "DEFLATED", "BZIP2", "LZMA"])
def test_a_zip_that_was_written_to_a_pipe_is_read_only_if_it_is_whole(tmp_path, method):
    pipe = Pipe()
    with zipfile.ZipFile(pipe, "w", getattr(zipfile, f"ZIP_{method}")) as archive:
        archive.writestr("records.csv", RECORDS)
    packed, plain = pipe.getvalue(), kestrel("draft", saved(tmp_path, RECORDS)).stdout
    assert kestrel("draft", saved(tmp_path, packed)).stdout == plain
    half = len(packed) // 2
    for damaged in (packed[:half], packed[:half] + bytes([packed[half] ^ 1]) + packed[half + 1 :]):
        assert kestrel("draft", saved(tmp_path, damaged), check=False).returncode == 1


def slow_load(feed, tmp_path, bid):
    """Starts a load that takes some seconds, and returns once it has begun to publish."""
    file = saved(tmp_path, "symbol,bid\n" + "".join(f"K{n:04},{bid}\n" for n in range(1, 3001)))
    drafted = kestrel("source", "draft", file, "--name", "bids", "--config", feed.servers[0].config).stdout
    kestrel("source", "apply", "-", "--config", feed.servers[0].config, input=drafted)
    command = [KESTREL, "load", file, "--config", feed.servers[0].config, "--air-percent", "6"]
    process = subprocess.Popen(command)
    wait_until(lambda: feed.redis().hget("K0001", "bid") == bid, "the first batch")
    return file, process


def test_an_interrupted_load_resumes(make_feed, tmp_path):
    feed = make_feed()
    file, process = slow_load(feed, tmp_path, "0.50")
    process.kill()
    process.wait()
    assert "'K0001'" not in load(feed, file).stdout
    assert list(contents(feed.redis(), ["bid"]).values()) == [["0.50"]] * 3000


def test_a_load_outlives_its_server_and_repeats_nothing(make_feed, tmp_path):
    feed = make_feed(servers=3)
    kestrel("handover", "--config", feed.servers[0].config, "--to", feed.servers[0].name, check=False)
    _, process = slow_load(feed, tmp_path, "0.50")
    feed.servers[1].redis().hset("K0001", "bid", "9.00")
    feed.servers[0].kill()
    assert process.wait(DEADLINE_S) == 0
    assert list(contents(feed.redis(), ["bid"]).values()) == [["9.00"]] + [["0.50"]] * 2999


@pytest.mark.parametrize("changed_first", [0, 12_000])
def test_a_part_that_is_too_large_is_split(make_feed, tmp_path, changed_first):
    """New keys count for every field of a wide schema, so the first part or a later one is refused."""
    fields = [{"name": "symbol", "type": "text"}] + [{"name": f"f{n}", "type": "int"} for n in range(250)]

    def file_of(values):
        return saved(tmp_path, "symbol,f0\n" + "".join(f"{key},{value}\n" for key, value in values.items()))

    old = {f"A{n:05}": 1 for n in range(changed_first)} | {f"B{n:05}": 1 for n in range(0, 24_000, 2)}
    new = {f"A{n:05}": 2 for n in range(changed_first)} | {f"B{n:05}": n for n in range(1, 24_000, 2)}
    feed = make_feed(schema={"key": "symbol", "fields": fields}, records=file_of(old), rate=100_000_000)
    load(feed, file_of(new), "--air-percent", 100, timeout=None)
    assert contents(feed.redis(), ["f0"]) == {key: [str(value)] for key, value in (old | new).items()}
    assert feed.broadcaster_status()["unfinished_loads"] == []


def test_create_and_plan_read_standard_input(tmp_path):
    records = "symbol,bid\nAAA,1\nBBB,2\n"
    schema = tmp_path / "schema.json"
    schema.write_text(kestrel("draft", "-", *SHARE_PRICES, input=records).stdout)
    created = kestrel("create", tmp_path / "feed", "--schema", schema, "--records", "-", input=records)
    assert "with 2 records" in created.stdout
    plan = ["plan", "-", "--updates-per-second", 1]
    kestrel(*plan, "--schema", schema, input=records)
    kestrel(*plan, input=records)


def test_nothing_leaves_loopback_in_the_clear(tmp_path):
    own_address = "192.0.2.77"
    subprocess.run(["ip", "address", "replace", own_address, "dev", "lo"], check=True)
    with socket.create_server((own_address, 0)) as listener:
        server = f"{own_address}:{listener.getsockname()[1]}"
        done = kestrel("load", saved(tmp_path, RECORDS), "--server", server, check=False)
        assert done.returncode == 1 and "needs TLS" in done.stderr
        assert select.select([listener], [], [], 0)[0] == []
