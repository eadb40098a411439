"""`kestrel plan`, and the same figures from `create` and from a running feed."""

import json
import random

import pytest

from harness import RECORDS, kestrel, wait_until
from test_server_operation import fetch

SCHEMA = {
    "key": "id",
    "fields": [
        {"name": "id", "type": "text", "width": 8},
        {"name": "px", "type": "int", "width": 8},
        {"name": "blob", "type": "bytes", "width": 150},
    ],
    "groups": [["px"], ["blob"]],
}
KEYS = [f"k{number:05}" for number in range(40_000)]
RATE, CACHE = 8_000_000, 4_000_000
LINK = ["--rate", RATE, "--cache-bytes", CACHE]


@pytest.fixture(scope="module")
def market(tmp_path_factory):
    """A market of 6 MB that cannot be compressed, and a sample of updates."""
    folder, draw = tmp_path_factory.mktemp("market"), random.Random(1)

    def values():
        return {"px": str(draw.randrange(1000)), "blob": draw.randbytes(150).hex()}

    def table(rows):
        return "id,px,blob\n" + "".join(f"{key},{row['px']},{row['blob']}\n" for key, row in rows)

    (folder / "schema.json").write_text(json.dumps(SCHEMA))
    (folder / "records.csv").write_text(table((key, values()) for key in KEYS))
    (folder / "sample.csv").write_text(table((draw.choice(KEYS), values()) for _ in range(2000)))
    return folder


def plan(market, *options, check=True):
    return kestrel("plan", market / "records.csv", "--schema", market / "schema.json", *options, check=check)


def test_the_cache_that_it_advises_holds_the_market(market):
    said = plan(market, *LINK, "--updates-per-second", 1000).stdout
    assert "The market does not fit" in said and "1000 made-up updates a second" in said
    cache = said.split("--cache-bytes ")[1].split(",")[0]
    again = plan(market, "--rate", RATE, "--cache-bytes", cache, "--updates-per-second", 1000).stdout
    assert "The market fits" in again and "A first read none none" in " ".join(again.split())


def test_a_link_that_cannot_carry_the_updates_fails(market):
    done = plan(market, *LINK, "--updates", market / "sample.csv", "--updates-per-second", 9000, check=False)
    assert done.returncode == 1 and "The link cannot carry 9000 updates a second" in done.stdout
    assert "first read" not in done.stdout


def test_a_file_needs_no_schema(tmp_path):
    (tmp_path / "records.csv").write_text(RECORDS)
    said = kestrel("plan", tmp_path / "records.csv", "--updates-per-second", 50).stdout
    assert "1000 records" in said and "The market fits" in said


@pytest.mark.parametrize(
    "sample, words", [("id,px\n", "it has no updates"), ("id,px\nk1,3\nk2,cheap\n", "line 3")]
)
def test_a_bad_sample_is_named(market, tmp_path, sample, words):
    (tmp_path / "bad.csv").write_text(sample)
    done = plan(market, "--updates", tmp_path / "bad.csv", "--updates-per-second", 5, check=False)
    assert done.returncode == 1 and "bad.csv" in done.stderr and words in done.stderr


def test_create_tells_a_market_that_fits_from_one_that_does_not(market, tmp_path):
    def create(cache):
        files = ["--schema", market / "schema.json", "--records", market / "records.csv"]
        return kestrel("create", tmp_path / str(cache), *files, "--rate", RATE, "--cache-bytes", cache).stdout

    small, large = create(CACHE), create(4 * CACHE)
    assert "passes a cache of 4.0 MB by" in small and "none on a first read" not in small
    assert "fits a cache of 16.0 MB" in large and "none on a first read" in large


def test_every_server_shows_the_figures_of_the_plan(market, make_feed, browser):
    planned = json.loads(plan(market, *LINK, "--updates-per-second", 0, "--json").stdout)
    files = {"schema": market / "schema.json", "records": market / "records.csv"}
    feed = make_feed("--cache-bytes", CACHE, servers=3, rate=RATE, **files)

    def agrees(air):
        figures = ["market_bytes", "headroom_bytes", "first_read_wait_s", "power_on_wait_s"]
        return all(air[figure] == pytest.approx(planned[figure], rel=0.25) for figure in figures)

    for server in feed.servers:
        wait_until(lambda: agrees(server.status()["air"]), "the plan's figures")
        assert "\nkestrel_server_air_headroom_bytes -" in fetch(server, "/metrics")
    assert "MORE than a terminal's cache holds" in kestrel("status", server.config).stdout
    browser.get(f"http://{server.host}:{server.status_port}/")
    wait_until(lambda: "beyond the cache" in browser.find_element("id", "tables").text, "the page's figures")
