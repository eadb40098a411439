"""A day's file is held against its source's earlier ones, and against the values in the feed."""

import itertools
import json
import random

import pytest

from harness import kestrel
from test_importing import load, saved
from test_rolls import listed, roll

KEYS = ["".join(letters) for letters in itertools.product("BCDFG", "AEIO", "KLMNP")][:40]
HEADER = "Symbol,Close,Prev,Dividend\n"


def prices(keys, close=lambda n: f"{900 + n}.25", end=""):
    rows = [f"{key},{close(n)},{890 + n}.50,{'1.25' if n == 9 else ''}{end}\n" for n, key in enumerate(keys)]
    return HEADER + "".join(rows)


def amid(line, text):
    return text.replace(KEYS[20], f"{line}\n{KEYS[20]}")


@pytest.fixture
def feed_of(make_feed, tmp_path):
    def make(text):
        file = saved(tmp_path, text)
        return make_feed(schema=json.loads(kestrel("draft", file).stdout), records=file)

    return make


@pytest.mark.parametrize("place", ["above", "amid", "below"])
def test_no_new_line_lets_a_roll_delete(feed_of, tmp_path, place):
    feed, short = feed_of(prices(KEYS)), prices(KEYS[:36])
    for line in [
        "Partial extract",
        "Prices of 40 instruments",
        "Service unavailable",
        "Teillieferung",
        "数据不完整",
        "has_more: true",
        "Total: 38",
        "Page 1",
        "...",
    ]:
        text = {"above": f"{line}\n{short}", "amid": amid(line, short), "below": f"{short}{line}\n"}[place]
        assert roll(feed, tmp_path, text).returncode == 1, line
    assert listed(feed.redis()) == set(KEYS)


def test_a_refusal_names_the_new_line_and_is_settled_once(feed_of, tmp_path):
    feed = feed_of("Closing prices\n" + prices(KEYS))
    titles = "Closing prices\nOfficial list\n"
    assert roll(feed, tmp_path, titles + prices(KEYS)).returncode == 0
    refusal = roll(feed, tmp_path, titles + prices(KEYS[:39])).stderr
    assert "line 2 is not understood" in refusal and "--new-ending" in refusal
    roll(feed, tmp_path, titles + prices(KEYS[:39]), "--new-ending")
    roll(feed, tmp_path, titles + prices(KEYS[:38]))
    assert listed(feed.redis()) == set(KEYS[:38])


def test_the_usual_lines_may_have_other_dates_and_numbers(feed_of, tmp_path):
    feed = feed_of(f"Report no: 56 of Monday 24 February 2025\n{prices(KEYS)}Generated in 31 ms\n")
    roll(feed, tmp_path, f"Report no: 57 of Tuesday 4 March 2025\n{prices(KEYS[:38])}Generated in 52 ms\n")
    assert listed(feed.redis()) == set(KEYS[:38])


def test_a_row_that_may_be_a_message_or_a_damaged_key_stops_a_roll(feed_of, tmp_path):
    names = [f"Index of {key}" for key in KEYS[:-1]] + ["00700"]
    feed = feed_of(prices(names))
    for text, doubt in [
        (prices([*names[1:-1], "700"]), "may be the record of '00700'"),
        (prices(names[1:]).replace(names[20], f"Try again,,,\n{names[20]}"), "may be a message"),
        (prices(names[1:-1]).replace(names[20], f"ERROR,,,\n{names[20]}"), "may be a message"),
    ]:
        assert doubt in roll(feed, tmp_path, text).stderr
    assert listed(feed.redis()) == set(names)
    roll(feed, tmp_path, prices(names[1:-1]) + "NEWCO,,,\n")
    assert listed(feed.redis()) == {*names[1:-1], "NEWCO"}


def test_a_failed_lookup_or_a_footnote_in_place_of_a_key_stops_a_roll(feed_of, tmp_path):
    feed = feed_of(prices(KEYS))
    marks = ["#N/A", "#REF!", "nan", "NULL", "<NA>", "\\N", "undefined", "Err:502", "0", " "]
    for key in (*marks, f"{KEYS[20]}*", f"'{KEYS[20]}"):
        refusal = roll(feed, tmp_path, prices(KEYS).replace(KEYS[20], key)).stderr
        assert "line 22" in refusal and listed(feed.redis()) == set(KEYS), key
    assert roll(feed, tmp_path, prices([*KEYS[1:], "NA", "NAN"])).returncode == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a change of ticker")
def test_a_roll_deletes_no_record_whose_key_became_one_that_may_be_real(feed_of, tmp_path):
    feed = feed_of(prices(KEYS))
    roll(feed, tmp_path, prices(KEYS).replace(KEYS[20], "TRUE"))
    assert feed.redis().exists(KEYS[20])


def test_a_roll_deletes_no_record_whose_key_a_spreadsheet_made_a_date(feed_of, tmp_path):
    feed = feed_of(prices([*KEYS, "MAR1"]))
    for key in (
        "01-Mar",
        "Mar-01",
        "1-Mar-27",
        "01. Mrz",
        "3/1/2027",
        "2027-03-01",
        "01.03.2027",
        "01-Mar|N",
    ):
        refusal = roll(feed, tmp_path, prices([*KEYS, key])).stderr
        assert feed.redis().exists("MAR1") and "line 42" in refusal, key
    roll(feed, tmp_path, prices([*KEYS, "01-Mar"]), "--trust-file")
    assert listed(feed.redis()) == {*KEYS, "01-Mar"}


def test_keys_that_are_dates_come_and_go(feed_of, tmp_path):
    feed = feed_of(prices([*KEYS, "Mar-27", "2027-03-01"]))
    for keys in (KEYS + ["Apr-27", "2027-03-01", "MAR28"], KEYS[1:] + ["Apr-27", "2027-03-01", "2027-03-02"]):
        roll(feed, tmp_path, prices(keys))
        assert listed(feed.redis()) == set(keys)


@pytest.mark.parametrize("form", ["{} 2027", "25-{}-2027"])
def test_may_follows_months_whose_names_are_written_in_full(feed_of, tmp_path, form):
    march, april, may = ("FUT:" + form.format(month) for month in ("March", "April", "May"))
    feed = feed_of(prices([*KEYS, march, april]))
    roll(feed, tmp_path, prices([*KEYS, april, may]))
    assert listed(feed.redis()) == {*KEYS, april, may}


def numbered(keys, kept=slice(None), column="No", start=1):
    rows = [f"{key},{n},9.25\n" for n, key in enumerate(keys, start)]
    return f"Symbol,{column},Close\n" + "".join(rows[kept])


UNKNOWN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like any other column")


@pytest.mark.parametrize("column, start", [("No", 1), ("Sr. No.", 0), pytest.param("Lp", 1, marks=UNKNOWN)])
def test_a_roll_deletes_nothing_if_its_row_numbers_show_that_rows_are_missing(
    feed_of, tmp_path, column, start
):
    feed = feed_of(numbered(KEYS, column=column, start=start))
    roll(feed, tmp_path, numbered(KEYS, slice(5, None), column, start))
    assert listed(feed.redis()) == set(KEYS)
    roll(feed, tmp_path, numbered(KEYS[5:], column=column, start=start))
    assert listed(feed.redis()) == set(KEYS[5:])


@pytest.mark.parametrize("unused", [1, 17])
def test_a_standing_gap_in_row_numbers_shows_no_missing_row(feed_of, tmp_path, unused):
    def with_gap(keys):
        return numbered([*keys[: unused - 1], "GAP", *keys[unused - 1 :]]).replace(f"GAP,{unused},9.25\n", "")

    feed = feed_of(with_gap(KEYS))
    for keys in (KEYS[1:], [*KEYS[3:], "NEW"]):
        roll(feed, tmp_path, with_gap(keys))
        assert listed(feed.redis()) == set(keys)


GAPS_IN_FEED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the feed's row numbers are taken for the last file's"
)


@GAPS_IN_FEED
def test_a_roll_deletes_no_missing_row_after_a_larger_source_has_numbered_a_shared_key(feed_of, tmp_path):
    feed, others = feed_of(numbered(KEYS)), [f"A{key}" for key in KEYS] + [f"Z{key}" for key in KEYS]
    roll(feed, tmp_path, numbered([*others, KEYS[-1]]), "--source", "other")
    roll(feed, tmp_path, numbered(KEYS, slice(2, None)))
    assert listed(feed.redis()) >= set(KEYS)


@GAPS_IN_FEED
def test_a_roll_deletes_no_missing_row_after_a_trusted_file_with_as_many_gaps(feed_of, tmp_path):
    feed = feed_of(numbered(KEYS))
    roll(feed, tmp_path, numbered(KEYS, slice(2, None)), "--trust-file")
    roll(feed, tmp_path, numbered(KEYS[2:], slice(2, None)))
    assert listed(feed.redis()) == set(KEYS[2:])


@GAPS_IN_FEED
@pytest.mark.parametrize("loaded", [KEYS[2:], ["NEW"]], ids=["same_file", "additions"])
def test_a_whole_file_numbered_from_two_rolls_after_a_plain_load(feed_of, tmp_path, loaded):
    feed, keys = feed_of(numbered(KEYS, start=2)), sorted({*KEYS[2:], *loaded})
    load(feed, saved(tmp_path, numbered(loaded, start=2)))
    assert roll(feed, tmp_path, numbered(keys, start=2)).returncode == 0


def test_repeated_keys_and_numbers_that_stay_with_their_records_show_no_missing_rows(feed_of, tmp_path):
    feed = feed_of(numbered(KEYS))
    roll(feed, tmp_path, numbered(KEYS[1:2] + KEYS[1:]), "--repeated-keys", "last")
    assert listed(feed.redis()) == set(KEYS[1:])
    roll(feed, tmp_path, numbered(KEYS, slice(2, None)))
    assert listed(feed.redis()) == set(KEYS[2:])


def test_keys_that_a_spreadsheet_has_respelled_make_no_second_records(feed_of, tmp_path):
    codes = [f"{700 + 13 * n:05}" for n in range(20)]
    feed = feed_of(prices(KEYS + codes))
    stripped = [code.lstrip("0") for code in codes]
    marked = [[form.format(key) for key in KEYS] for form in ("{}  ", "'{}")]
    for keys in (stripped, [key.lower() for key in KEYS], *marked):
        assert "only in case" in load(feed, saved(tmp_path, prices(keys)), check=False).stderr, keys[0]
    assert listed(feed.redis()) == {*KEYS, *codes}
    load(feed, saved(tmp_path, prices(stripped[:5] + ["7201", "7203", "6758"])))
    load(feed, saved(tmp_path, prices(stripped)), "--trust-file")
    assert listed(feed.redis()) > set(stripped)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="so few look like new listings")
@pytest.mark.parametrize("respelled", [["700"], ["700", "5"]])
def test_one_or_two_respelled_keys_make_no_second_records(feed_of, tmp_path, respelled):
    keys = [*KEYS, "00700", "00005"]
    feed = feed_of(prices(keys))
    load(feed, saved(tmp_path, prices(KEYS + respelled)), check=False)
    assert listed(feed.redis()) == set(keys)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing compares how two files are written")
@pytest.mark.parametrize(
    "first, then, field",
    [
        (
            "Symbol,Bid,Size,Ask,Size\nA,1.5,100,1.6,900",
            "Symbol,Ask,Size,Bid,Size\nA,1.6,900,1.5,100",
            "Size",
        ),
        (
            ",Bid,Bid,Ask,Ask\nSymbol,Price,Size,Price,Size\n"
            "A,1.5,100,1.6,900\nB,2.5,100,2.6,900\nC,3.5,100,3.6,900",
            ",Ask,Ask,Bid,Bid\nSymbol,Price,Size,Price,Size\nA,1.6,900,1.5,100",
            "Price",
        ),
        ("Symbol,Cusip\nA,92826E108\nB,88160R101", "Symbol,Cusip\nA,9.28E+112\nB,88160R101", "Cusip"),
        ("Symbol,Volume\nA,146423", "Symbol,Volume\nA,1.46E+05", "Volume"),
        ("Symbol,Close\nA,$30.13", "Symbol,Close\nA,€28.13", "Close"),
        ("Symbol,Close\nA,30.13", "Symbol,Close (EUR)\nA,28.13", "Close"),
        ("Symbol,Close\nA,30.13", "Symbol,Close (prev)\nA,29.13", "Close"),
    ],
    ids=["repeated names", "two rows of names", "code", "rounded", "sign", "currency", "remark"],
)
def test_a_file_that_is_written_another_way_changes_no_value(feed_of, tmp_path, first, then, field):
    feed = feed_of(first + "\n")
    before = feed.redis().hgetall("A")[field]
    load(feed, saved(tmp_path, then + "\n"), check=False)
    assert feed.redis().hget("A", field) == before


def test_a_new_listing_without_a_price_is_no_message(feed_of, tmp_path):
    names = [f"{key} US Equity" for key in KEYS]
    feed = feed_of(prices(names))
    for last in ("ERROR,,429,\n", "Busy,,429,\n"):
        assert "may be a message" in roll(feed, tmp_path, prices(names[:36]) + last).stderr
    roll(feed, tmp_path, prices(names[1:]) + "BAA US Equity,,,\nBAK.WS,,,\n")
    assert listed(feed.redis()) == {*names[1:], "BAA US Equity", "BAK.WS"}


def test_a_changed_title_stops_a_roll_that_deletes_nothing(feed_of, tmp_path):
    feed, later = feed_of("Live prices in CHF\n" + prices(KEYS)), prices(KEYS, lambda n: "999.25")
    assert "mean something else" in roll(feed, tmp_path, "Test prices in CHF\n" + later).stderr
    assert "'SEK'" in load(feed, saved(tmp_path, "Prices in SEK\n" + later), check=False).stderr
    assert feed.redis().hget(KEYS[0], "Close") == "900.25"


def test_the_total_of_an_ignored_column_is_checked(make_feed, tmp_path):
    def volumes(keys, total):
        return "Symbol,Close,Volume\n" + "".join(f"{key},1.5,700\n" for key in keys) + f"Total,,{total}\n"

    file, options = saved(tmp_path, volumes(KEYS, 28000)), ["--ignore-columns", "Volume"]
    feed = make_feed(schema=json.loads(kestrel("draft", file, *options).stdout), records=file)
    assert roll(feed, tmp_path, volumes(KEYS[:36], 28000)).returncode == 1
    assert roll(feed, tmp_path, volumes(KEYS[:36], 25200)).returncode == 0


def test_some_rows_may_end_with_a_spare_separator_where_nothing_can_have_shifted(feed_of, tmp_path):
    def closes(price):
        return "Symbol,Close\n" + "".join(f"{key},{price}{',' * (n < 16)}\n" for n, key in enumerate(KEYS))

    feed = feed_of(closes("1.25"))
    load(feed, saved(tmp_path, closes("1.50")))
    assert feed.redis().hget(KEYS[0], "Close") == "1.50"


def test_a_file_that_was_cut_within_a_row_deletes_and_spoils_nothing(feed_of, tmp_path):
    def closes(keys, decimals=".25"):
        return "Symbol,Close\n" + "".join(f"{key},950{decimals}\n" for key in keys)

    feed = feed_of(closes(KEYS))
    for lost in range(2, 8):
        assert "cut short" in load(feed, saved(tmp_path, closes(KEYS)[:-lost]), check=False).stderr
    assert "no line break" in roll(feed, tmp_path, closes(KEYS[:36], "")[:-2]).stderr
    assert listed(feed.redis()) == set(KEYS) and feed.redis().hget(KEYS[35], "Close") == "950.25"
    assert roll(feed, tmp_path, closes(KEYS[1:], "")[:-1]).returncode == 0
    assert "no line break" in roll(feed, tmp_path, closes(KEYS[1:39])[:-1]).stderr
    roll(feed, tmp_path, closes(KEYS[1:39], "")[:-1], "--new-ending")
    roll(feed, tmp_path, closes(KEYS[1:38], "")[:-1])
    assert listed(feed.redis()) == set(KEYS[1:38])


def test_no_share_of_split_numbers_is_stored(feed_of, tmp_path):
    feed = feed_of(prices(KEYS))
    for thousand, every in itertools.product(["1,010.50", "1,210.50"], [1, 2, 3, 40]):
        rows = [
            f"{key},{thousand if every == 1 or n % every else '960.25'},950.25,\n"
            for n, key in enumerate(KEYS)
        ]
        done = load(feed, saved(tmp_path, HEADER + "".join(rows)), check=False)
        assert done.returncode == 1 and "separator" in done.stderr, (thousand, every)
    load(feed, saved(tmp_path, prices(KEYS, lambda n: f"{1000 + n}.50", end=",")))
    assert feed.redis().hget(KEYS[1], "Close") == "1001.50"


def test_another_unit_is_seen_in_the_values_whatever_the_file_calls_it(feed_of, tmp_path):
    feed = feed_of(prices(KEYS))
    for close in [lambda n: f"{910 + n}25", lambda n: f"9.{n:02}", lambda n: f"{900 + n}{'25' * (n < 5)}"]:
        text = "Kurse (Rp.)\n" + prices(KEYS, close)
        assert "about 100 times" in load(feed, saved(tmp_path, text), check=False).stderr
    assert feed.redis().hget(KEYS[1], "Close") == "901.25"
    load(feed, saved(tmp_path, text), "--trust-file")
    assert feed.redis().hget(KEYS[1], "Close") == "90125.00"


def test_a_few_values_in_another_unit_stand_out_from_a_steady_column(feed_of, tmp_path):
    keys = [f"K{n:03}" for n in range(400)]
    feed = feed_of(prices(keys))
    text = prices(keys, lambda n: f"{900 + n}{'25' if n < 12 else '.25'}")
    assert "12 values" in load(feed, saved(tmp_path, text), check=False).stderr


def test_values_that_each_move_in_their_own_way_are_loaded(feed_of, tmp_path):
    draw = random.Random(1)

    def volumes():
        return "Symbol,Volume\n" + "".join(f"{key},{int(10 ** draw.uniform(0, 7))}\n" for key in KEYS)

    feed = feed_of(volumes())
    for _ in range(10):
        load(feed, saved(tmp_path, volumes()))


def test_the_stump_of_a_row_is_no_trailer(make_feed, tmp_path):
    def report(keys):
        return "Date|Symbol|Volume\n" + "".join(f"20250224|{key}|700\n" for key in keys)

    file = saved(tmp_path, report(KEYS) + "40\n")
    schema = kestrel("draft", file, "--key", "Symbol", "--footer-rows", 1).stdout
    feed = make_feed(schema=json.loads(schema), records=file)
    assert roll(feed, tmp_path, report(KEYS[:36]) + "20250224|").returncode == 1
    assert roll(feed, tmp_path, report(KEYS[:36]) + "36\n").returncode == 0


def test_a_trailer_that_a_source_has_gained_is_expected_from_then_on(feed_of, tmp_path):
    feed = feed_of(prices(KEYS))
    assert roll(feed, tmp_path, prices(KEYS[1:]) + "Record count: 39\n").returncode == 0
    assert "trailer" in roll(feed, tmp_path, prices(KEYS[1:36])).stderr
    roll(feed, tmp_path, prices(KEYS[2:]) + "Record count: 38\n")
    assert listed(feed.redis()) == set(KEYS[2:])


def test_a_take_over_learns_no_new_line(feed_of, tmp_path):
    feed, titles = feed_of("Closing prices\n" + prices(KEYS)), "Closing prices\nPARTIAL FILE\n"
    assert roll(feed, tmp_path, titles + prices(KEYS), "--source", "x", "--take-over").returncode == 0
    assert "PARTIAL FILE" in roll(feed, tmp_path, titles + prices(KEYS[:36]), "--source", "x").stderr
    assert listed(feed.redis()) == set(KEYS)


def test_a_whole_number_that_was_cut_is_not_stored(feed_of, tmp_path):
    def volumes(volume):
        return "Symbol,Volume\n" + "".join(
            f"{key},{volume // (1 + n % 9 * 40)}\n" for n, key in enumerate(KEYS)
        )

    feed = feed_of(volumes(754000))
    for options in ([], ["--replace"], ["--replace", "--new-ending"]):
        assert "cut short" in load(feed, saved(tmp_path, volumes(755000)[:-2]), *options, check=False).stderr
    load(feed, saved(tmp_path, volumes(755000)[:-1]))
    assert feed.redis().hget(KEYS[-1], "Volume") == "6239"
    load(feed, saved(tmp_path, f"Symbol,Volume\n{KEYS[-1]},5"))
    assert feed.redis().hget(KEYS[-1], "Volume") == "5"


def test_a_trailer_may_sum_a_column(feed_of, tmp_path):
    def fails(keys, total):
        rows = "".join(f"{key}|700\n" for key in keys) + f"Trailer record count {len(keys)}\n"
        return f"SYMBOL|FAILS\n{rows}Trailer total quantity of shares {total}\n"

    feed = feed_of(fails(KEYS, 28000))
    assert roll(feed, tmp_path, fails(KEYS[:36], 28000)).returncode == 1
    assert roll(feed, tmp_path, fails(KEYS[:36], 25200)).returncode == 0


def test_a_roll_deletes_nothing_if_its_file_was_cut_just_before_a_line_break(feed_of, tmp_path):
    feed = feed_of(prices(KEYS))
    roll(feed, tmp_path, prices(KEYS[:36])[:-1])
    assert listed(feed.redis()) == set(KEYS)


def test_a_whole_file_rolls_though_one_of_its_sections_has_gone(feed_of, tmp_path):
    feed = feed_of(amid("Bonds", prices(KEYS)).replace(KEYS[19], f"Rights\n{KEYS[19]}"))
    assert roll(feed, tmp_path, amid("Bonds", prices(KEYS[:19] + KEYS[20:]))).returncode == 0


def test_a_roll_deletes_nothing_that_a_usual_line_says_was_omitted(feed_of, tmp_path):
    feed = feed_of(prices(KEYS) + "Omitted: 1\n")
    roll(feed, tmp_path, prices(KEYS[:36]) + "Omitted: 5\n")
    assert listed(feed.redis()) == set(KEYS)


def test_a_whole_file_rolls_though_its_title_names_another_user(feed_of, tmp_path):
    feed = feed_of("Exported by alice\n" + prices(KEYS))
    assert roll(feed, tmp_path, "Exported by bob\n" + prices(KEYS[:39])).returncode == 0


def test_a_last_row_without_a_line_break_may_have_a_smaller_number_before_its_last(feed_of, tmp_path):
    feed = feed_of(prices(KEYS))
    load(feed, saved(tmp_path, prices(KEYS, lambda n: "9.25" if n == 39 else "901.25")[:-1]))
    assert feed.redis().hget(KEYS[-1], "Close") == "9.25"


def test_a_source_whose_keys_expire_here_and_there_does_not_lose_its_last_ones(feed_of, tmp_path):
    keys = [f"{n * 37 % 100:04}" for n in range(100)]
    feed = feed_of(prices(keys))
    for gone in (10, 40, 70):
        del keys[gone]
        assert roll(feed, tmp_path, prices(keys)).returncode == 0
    assert "may have been cut" in roll(feed, tmp_path, prices(keys[:-6])).stderr
    roll(feed, tmp_path, prices(keys[:-6]), "--trust-file")
    assert listed(feed.redis()) == set(keys[:-6])


def test_a_subtotal_does_not_show_that_a_file_has_ended(feed_of, tmp_path):
    def groups(count):
        parts = [KEYS[start : start + 4] for start in range(0, 4 * count, 4)]
        return "Symbol,Close\n" + "".join(",5\n".join([*part, "Subtotal,20\n"]) for part in parts)

    feed = feed_of(groups(10))
    assert "may have been cut" in roll(feed, tmp_path, groups(9)).stderr


def test_a_file_may_have_thousands_of_sections(feed_of, tmp_path):
    names = ["".join(letters) for letters in itertools.product("BCDFGHJKLMPQRSVWXZ", repeat=3)]

    def chains(names):
        return "Symbol,Close\n" + "".join(
            f"Options on Q{name} shares\n{name}1,5\n{name}2,6\n" for name in names
        )

    feed = feed_of(chains(names))
    assert roll(feed, tmp_path, chains(names[1:])).returncode == 0


def test_a_sorted_file_may_lose_its_last_family_of_keys(feed_of, tmp_path):
    family = [f"ZYDUS25{month}{side}" for month in ("APR", "MAR") for side in ("CE", "PE")]
    feed = feed_of(prices(KEYS + family))
    roll(feed, tmp_path, prices(KEYS))
    assert listed(feed.redis()) == set(KEYS)


def test_a_number_that_has_been_steady_may_not_rise_as_keys_go(feed_of, tmp_path):
    def day(keys, absent):
        return f"Niet geleverd: {absent}\n" + prices(keys)

    feed = feed_of(day(KEYS, 2))
    for gone in (1, 2):
        assert roll(feed, tmp_path, day(KEYS[gone:], 2)).returncode == 0
    assert "has 5 for the earlier 2" in roll(feed, tmp_path, day(KEYS[7:], 5)).stderr


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it has the bytes of a day on which they expired"
)
def test_a_roll_deletes_nothing_if_a_new_sources_numbered_keys_were_cut_between_rows(feed_of, tmp_path):
    keys = [f"K{n:03}" for n in range(100)]
    feed = feed_of(prices(keys))
    roll(feed, tmp_path, prices(keys[:95]))
    assert listed(feed.redis()) == set(keys)


def test_a_number_that_has_been_steady_may_not_rise_by_one_as_one_key_goes(feed_of, tmp_path):
    feed = feed_of("Niet geleverd: 2\n" + prices(KEYS))
    for gone in (1, 2):
        assert roll(feed, tmp_path, "Niet geleverd: 2\n" + prices(KEYS[gone:])).returncode == 0
    assert "has 3 for the earlier 2" in roll(feed, tmp_path, "Niet geleverd: 3\n" + prices(KEYS[3:])).stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a serial number")
def test_a_roll_deletes_nothing_that_unknown_words_say_was_one_more_omitted(feed_of, tmp_path):
    feed = feed_of("Niet geleverd: 2\n" + prices(KEYS))
    roll(feed, tmp_path, "Niet geleverd: 3\n" + prices(KEYS[1:]))
    assert listed(feed.redis()) == set(KEYS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing tells the word from PARTIAL")
def test_a_whole_file_rolls_though_its_title_has_another_unknown_word(feed_of, tmp_path):
    feed = feed_of("Desk: Tokyo\n" + prices(KEYS))
    assert roll(feed, tmp_path, "Desk: London\n" + prices(KEYS[1:])).returncode == 0


def test_no_trailer_overwrites_the_record_whose_key_is_its_label(feed_of, tmp_path):
    table = "Symbol,Name,Close,Volume\n" + "".join(
        f"{key},{key} Inc,{n}.25,{n}00\n" for n, key in enumerate(KEYS, 1)
    )
    labels = ["TRL", "END", "T", "AVG"]
    feed = feed_of(table + "".join(f"{key},{key} Inc,12.25,700\n" for key in labels))
    for trailer in ["TRL,41,,", "TRL,000040,,", "END,OF FILE,,", "T,40,,", "AVG,,12.5,700"]:
        refusal = load(feed, saved(tmp_path, f"{table}{trailer}\n"), check=False)
        assert refusal.returncode == 1 and "line 42" in refusal.stderr, trailer
    assert [feed.redis().hget(key, "Name") for key in labels] == [f"{key} Inc" for key in labels]
    load(feed, saved(tmp_path, f"{table}END,END Inc,,\n"))
    assert feed.redis().hgetall("END") == {"Name": "END Inc"}


def test_the_advice_for_an_odd_row_makes_no_record_of_a_trailer(feed_of, tmp_path):
    table = "Symbol,Name,Close\n" + "".join(f"{key},{key} Inc,{n}.25\n" for n, key in enumerate(KEYS, 1))
    trailer = "File Creation Time: 0224202518:01"
    feed = feed_of(f"{table}ZZ,Zeta Inc,7.25\n{trailer},,\n")
    file = saved(tmp_path, f"{table}ZZ,New Name plc,\n{trailer},,\n")
    advice = load(feed, file, check=False).stderr.partition("If it is a record, give ")[2].partition(".")[0]
    load(feed, file, *advice.split())
    assert feed.redis().hgetall("ZZ") == {"Name": "New Name plc"}
    assert not feed.redis().exists(trailer)


def test_a_few_prices_may_move_tenfold(feed_of, tmp_path):
    feed = feed_of(prices(KEYS))
    load(feed, saved(tmp_path, prices(KEYS, lambda n: f"{900 + n}2.50" if n < 12 else f"{900 + n}.50")))
    assert feed.redis().hget(KEYS[0], "Close") == "9002.50"


def test_a_file_whose_prices_are_all_tenfold_is_refused(feed_of, tmp_path):
    feed = feed_of(prices(KEYS))
    load(feed, saved(tmp_path, prices(KEYS, lambda n: f"{900 + n}2.50")), check=False)
    assert feed.redis().hget(KEYS[0], "Close") == "900.25"
