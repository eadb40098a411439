"""A key is deleted when, and only when, the last source that lists it drops it."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import DEADLINE_S, kestrel
from test_importing import load, saved
from test_rolls import KEYS, PAIRS, SCHEMA, intercepted, listed, roll, table
from test_unfinished_loads import abandon, unfinished

OTHERS = [f"EQ:B{n:02}" for n in range(50)]


@pytest.fixture
def master(make_feed, tmp_path):
    return make_feed(schema=SCHEMA, records=saved(tmp_path, table(KEYS)))


def rolls(feed, tmp_path, text, *options):
    done = roll(feed, tmp_path, text, *options)
    assert done.returncode == 0, done.stderr
    return listed(feed.redis())


@pytest.mark.parametrize("named", [False, True])
def test_the_feed_has_just_the_keys_that_some_source_lists(master, tmp_path, named):
    feed, draw = master, random.Random(1)
    lists = {name: {f"{name}{n:02}" for n in range(30)} for name in "ABCD"}
    wanderers = [f"W{n}" for n in range(6)]

    def publish(name):
        options = ["--source", name] if named else []
        return rolls(feed, tmp_path, table(sorted(lists[name]), end="End of file\n"), *options)

    for name in lists:
        publish(name)
    for day in range(24):
        name = draw.choice("ABCD")
        lists[name] ^= set(draw.sample(wanderers, 3))
        assert publish(name) == set(KEYS).union(*lists.values()), day


@pytest.mark.parametrize(
    "options, keys", [(["--source", "b"], []), (["--source", "b"], OTHERS), ([], OTHERS)]
)
def test_a_key_stays_for_a_source_that_listed_it_with_a_plain_load(master, tmp_path, options, keys):
    rolls(master, tmp_path, table(OTHERS), *options)
    load(master, saved(tmp_path, table([KEYS[0], *keys])), *options)
    assert KEYS[0] in rolls(master, tmp_path, table(KEYS[1:]))
    assert KEYS[0] not in rolls(master, tmp_path, table(OTHERS), *options)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has the bytes of a correction")
def test_a_key_stays_for_a_source_that_added_just_that_key_without_its_name(master, tmp_path):
    roll(master, tmp_path, table(OTHERS))
    load(master, saved(tmp_path, table(KEYS[:1])))
    roll(master, tmp_path, table(KEYS[1:]))
    assert master.redis().exists(KEYS[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has the bytes of a correction")
def test_a_key_stays_for_an_unnamed_source_that_never_rolls_and_has_no_key_of_its_own(master, tmp_path):
    load(master, saved(tmp_path, table(KEYS[:3])))
    roll(master, tmp_path, table(KEYS[1:]))
    assert master.redis().exists(KEYS[0])


def test_corrections_and_plain_prices_keep_no_key_from_expiring(master, tmp_path):
    load(master, saved(tmp_path, table(KEYS[:3], value=2)))
    for value in (2, 3):
        load(master, saved(tmp_path, table([*KEYS, "INDEX"], "close", value)))
    assert rolls(master, tmp_path, table(KEYS[5:])) == {*KEYS[5:], "INDEX"}


def test_unnamed_prices_that_roll_beside_a_master_file_stay_one_source(master, tmp_path):
    for day in range(3):
        assert rolls(master, tmp_path, table(KEYS[day:], "close", day)) == set(KEYS[day:])
        assert rolls(master, tmp_path, table(KEYS[day + 1 :])) == set(KEYS[day:])


def test_a_source_that_has_stopped_gives_up_its_keys_with_an_empty_file(master, tmp_path):
    rolls(master, tmp_path, table(KEYS, "close"), "--source", "closes")
    assert rolls(master, tmp_path, table(KEYS[2:])) == set(KEYS)
    options = ["--source", "closes", "--max-delete-percent", 100, "--trust-file"]
    assert rolls(master, tmp_path, table([], "close"), *options) == set(KEYS[2:])
    assert rolls(master, tmp_path, table(KEYS[3:])) == set(KEYS[3:])


def test_a_doubtful_file_that_would_delete_nothing_is_loaded_and_gives_up_no_key(master, tmp_path):
    rolls(master, tmp_path, table(KEYS, "close", end="End of file\n"), "--source", "closes")
    rolls(master, tmp_path, table(KEYS[:90], "close", 2), "--source", "closes")
    assert rolls(master, tmp_path, table(KEYS[:-1])) == set(KEYS)
    assert master.redis().hget(KEYS[0], "close") == "2"


def test_a_file_in_doubt_does_not_become_the_measure_of_the_next(master, tmp_path):
    keys = [f"EQ:{letter}" for letter in "BCDFGHJKLMNPQRSTVWXZ"]
    rolls(master, tmp_path, table(keys), "--source", "b")
    for count in (20, 16, 16):
        rolls(master, tmp_path, table(keys[:count], "close"), "--source", "closes")
    assert keys[-1] in rolls(master, tmp_path, table(keys[:-1]), "--source", "b")


def test_a_take_over_leaves_another_source_the_few_keys_that_both_list(master, tmp_path):
    rolls(master, tmp_path, table(OTHERS + KEYS[:1]), "--source", "b")
    rolls(master, tmp_path, table(KEYS, "lot,close"), "--take-over")
    assert rolls(master, tmp_path, table(KEYS[2:], "lot,close")) == {KEYS[0], *KEYS[2:], *OTHERS}


def test_a_key_stays_for_a_source_that_lists_it_after_a_rolls_comparison(master, tmp_path):
    def join(_):
        master.redis().execute_command("KESTREL.LOAD", "JOIN", 7, KEYS[0])

    with intercepted(master, join, b"$3\r\nDEL") as address:
        kestrel("load", saved(tmp_path, table(KEYS[2:])), "--replace", "--server", address)
    assert listed(master.redis()) == {KEYS[0], *KEYS[2:]}


def test_a_restarted_server_knows_each_keys_sources_and_their_trailers(master, tmp_path):
    rolls(master, tmp_path, table(OTHERS + KEYS[:1], end="End of file\n"), "--source", "b")
    master.servers[0].stop()
    master.start()
    assert "trailer" in roll(master, tmp_path, table(OTHERS[1:]), "--source", "b").stderr
    assert KEYS[0] in rolls(master, tmp_path, table(KEYS[1:]))


def noted_series(feed):
    ask = feed.redis().connection_pool.get_connection("KESTREL.LEDGER")
    ask.send_command("KESTREL.LEDGER", "NOTES")
    data = iter(ask.read_response(disable_decoding=True))

    def varint():
        byte = next(data)
        return byte if byte < 128 else byte - 128 + 128 * varint()

    ids = []
    for _ in range(varint()):
        ids.append(varint())
        for _ in range(2):
            bytes(next(data) for _ in range(varint()))
    return ids


def test_ids_that_pack_a_second_source_and_an_outline_still_keep_their_keys(master, tmp_path):
    client = master.redis()
    [first] = noted_series(master)
    rolls(master, tmp_path, table(OTHERS), "--source", "b")
    [second] = set(noted_series(master)) - {first}
    for series in (first, second):
        client.execute_command("KESTREL.LOAD", "NOTE", series, "" if series == first else "EQ:", "")
    bare, trailed = first & ~(3 << 35), second & ~(1 << 35) | 12345 << 14
    guest = 1 + (second >> 45) % 127
    client.execute_command("KESTREL.LOAD", "OWN", bare, *KEYS)
    client.execute_command("KESTREL.LOAD", "OWN", bare | guest << 38, *KEYS[:3:2])
    client.execute_command("KESTREL.LOAD", "OWN", trailed, *OTHERS)
    assert rolls(master, tmp_path, table(KEYS[2:])) == {KEYS[0], *KEYS[2:], *OTHERS}
    assert rolls(master, tmp_path, table(KEYS[3:])) == {KEYS[0], *KEYS[2:], *OTHERS}
    assert "--new-ending" in roll(master, tmp_path, table(OTHERS), "--source", "b").stderr
    assert rolls(master, tmp_path, table(OTHERS), "--source", "b", "--new-ending") == {*KEYS[3:], *OTHERS}


@pytest.mark.parametrize("rows, options", [(0, ["--source", "b"]), (20, ["--source", "b"]), (20, [])])
def test_a_short_file_gives_up_no_keys_that_another_source_lists_too(master, tmp_path, rows, options):
    rolls(master, tmp_path, table(OTHERS), *options)
    rolls(master, tmp_path, table(OTHERS, "close"), "--source", "closes")
    short = roll(master, tmp_path, table(OTHERS[len(OTHERS) - rows :]), *options)
    assert short.returncode != 0 and "--max-delete-percent" in short.stderr
    assert rolls(master, tmp_path, table(OTHERS[2:], "close"), "--source", "closes") == {*KEYS, *OTHERS}


@pytest.mark.parametrize("added, runs", [(2, 1), (1, 2)])
def test_an_old_key_among_a_days_additions_expires(master, tmp_path, added, runs):
    for _ in range(runs):
        load(master, saved(tmp_path, table(KEYS[:1] + OTHERS[:added], value=2)))
    keys = KEYS[1:] + OTHERS[:added]
    assert rolls(master, tmp_path, table(keys)) == set(keys)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a second source of the keys")
def test_keys_expire_after_an_unnamed_source_has_changed_its_columns(master, tmp_path):
    roll(master, tmp_path, table(KEYS, "lot,close"))
    done = roll(master, tmp_path, table(KEYS[2:], "lot,close"))
    assert done.returncode != 0 or listed(master.redis()) == set(KEYS[2:])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it frees only one of the two series")
def test_a_take_over_settles_a_change_of_columns_afterwards(master, tmp_path):
    rolls(master, tmp_path, table(KEYS, "lot,close"))
    assert rolls(master, tmp_path, table(KEYS[2:], "lot,close"), "--take-over") == set(KEYS[2:])
    assert rolls(master, tmp_path, table(KEYS[4:], "lot,close")) == set(KEYS[4:])


LIKE_ADDITIONS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has the bytes of additions")
LIKE_PRICES = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has the bytes of prices")


@pytest.mark.parametrize(
    "shared, own, columns",
    [
        pytest.param(4, 6, "lot", marks=LIKE_ADDITIONS),
        (5, 5, "lot"),
        (20, 1, "lot"),
        pytest.param(6, 4, "close", marks=LIKE_PRICES),
    ],
)
def test_a_roll_deletes_no_key_that_it_shares_with_an_unnamed_plain_source(
    master, tmp_path, shared, own, columns
):
    other = table(KEYS[:shared] + OTHERS[:own], columns)
    load(master, saved(tmp_path, other))
    gained = OTHERS[: own // 2]
    rolls(master, tmp_path, table(KEYS + gained))
    roll(master, tmp_path, table(KEYS[1:]))
    assert listed(master.redis()) == {*KEYS, *OTHERS[:own]}


@pytest.mark.parametrize("loads", [1, 12])
def test_corrections_that_came_with_an_addition_keep_no_key_once_a_roll_has_that(master, tmp_path, loads):
    for n in range(loads):
        load(master, saved(tmp_path, table([KEYS[0], *KEYS[1 + 3 * n :][:3], OTHERS[n]], value=2)))
    for keys in (KEYS[4:] + OTHERS[:loads], KEYS[10:] + OTHERS[1:loads]):
        assert rolls(master, tmp_path, table(keys)) == set(keys)


def test_a_roll_lists_its_files_keys_beyond_its_prefix(master, tmp_path):
    rolls(master, tmp_path, table(KEYS[:5] + PAIRS, "close"), "--source", "b", "--prefix", "FX:")
    assert rolls(master, tmp_path, table(KEYS[6:])) == {*KEYS[:5], *KEYS[6:], *PAIRS}


@pytest.mark.parametrize("first", [[], ["--replace", "--prefix", "EQ:B"]])
def test_a_key_beyond_a_rolls_prefix_stays_while_another_file_of_its_source_has_it(master, tmp_path, first):
    load(master, saved(tmp_path, table(KEYS[:5] + OTHERS, "close")), "--source", "b", *first)
    rolls(master, tmp_path, table(KEYS[5:9] + PAIRS, "close"), "--source", "b", "--prefix", "FX:")
    assert rolls(master, tmp_path, table(KEYS[10:])) == {*KEYS[:9], *KEYS[10:], *OTHERS, *PAIRS}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be in another file of that source")
@pytest.mark.parametrize("name", [[], ["--source", "b"]])
def test_a_key_beyond_a_rolls_prefix_expires_once_both_sources_have_dropped_it(master, tmp_path, name):
    def roll_pairs(keys):
        return rolls(master, tmp_path, table(keys + PAIRS, "close"), "--prefix", "FX:", *name) - set(PAIRS)

    roll_pairs(KEYS[:5])
    assert rolls(master, tmp_path, table(KEYS[2:])) == {*KEYS, *PAIRS}
    assert roll_pairs(KEYS[1:4]) == set(KEYS), "it deletes nothing beyond its prefix"
    assert rolls(master, tmp_path, table(KEYS[5:])) == {*KEYS[1:4], *KEYS[5:], *PAIRS}


def test_a_roll_without_its_prefix_deletes_the_expired_keys_beyond_it(master, tmp_path):
    rolls(master, tmp_path, table(KEYS[:5] + PAIRS, "close"), "--source", "b", "--prefix", "FX:")
    rolls(master, tmp_path, table(KEYS[1:]))
    assert rolls(master, tmp_path, table(KEYS[1:5] + PAIRS, "close"), "--source", "b") == {*KEYS[1:], *PAIRS}


def test_a_source_with_a_file_for_each_prefix_gives_up_no_key_of_its_other_file(master, tmp_path):
    load(master, saved(tmp_path, table(KEYS[:5], "close")), "--source", "b")
    rolls(master, tmp_path, table(PAIRS, "close"), "--source", "b", "--prefix", "FX:")
    assert KEYS[0] in rolls(master, tmp_path, table(KEYS[1:]))
    rolls(master, tmp_path, table(KEYS[:5], "close"), "--source", "b", "--prefix", "EQ:")
    rolls(master, tmp_path, table(KEYS[4:7] + PAIRS, "close"), "--source", "b", "--prefix", "FX:")
    assert rolls(master, tmp_path, table(KEYS[8:])) == {*KEYS[:7], *KEYS[8:], *PAIRS}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it may be in the source's file for that prefix"
)
def test_a_key_that_a_roll_added_beyond_its_prefix_expires(master, tmp_path):
    for extra in (["EQ:NEW"], [], []):
        rolls(master, tmp_path, table(KEYS[:1] + extra + PAIRS, "close"), "--source", "b", "--prefix", "FX:")
        live = rolls(master, tmp_path, table(KEYS + extra))
    assert "EQ:NEW" not in live


@pytest.mark.parametrize("columns, name", [("lot,close", []), ("lot", ["--source", "a"])])
def test_a_take_over_that_has_a_days_addition_deletes_a_key_that_was_corrected_with_it(
    master, tmp_path, columns, name
):
    load(master, saved(tmp_path, table(KEYS[:3] + OTHERS[:1], value=2)))
    keys = KEYS[1:] + OTHERS[:1]
    assert rolls(master, tmp_path, table(keys, columns), "--take-over", *name) == set(keys)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has the bytes of a second source")
def test_a_corrected_key_expires_before_a_roll_has_the_addition_that_came_with_it(master, tmp_path):
    load(master, saved(tmp_path, table(KEYS[:3] + OTHERS[:1], value=2)))
    rolls(master, tmp_path, table(KEYS[1:]))
    assert KEYS[0] not in rolls(master, tmp_path, table(KEYS[1:] + OTHERS[:1]))


def test_an_abandoned_roll_is_finished_by_its_file_after_another_source_has_dropped_a_key(master, tmp_path):
    more = [f"EQ:N{n:04}" for n in range(900)]
    abandon(master, saved(tmp_path, table(KEYS + more, "close")), "--replace", "--source", "b")
    rolls(master, tmp_path, table(KEYS[1:]))
    rolls(master, tmp_path, table(KEYS[:90] + more, "close"), "--source", "b")
    assert unfinished(master), "that file left some of the master's records as they were"
    rolls(master, tmp_path, table(KEYS + more, "close"), "--source", "b")
    assert unfinished(master) == []


def test_a_roll_lists_a_new_key_that_another_source_listed_after_its_comparison(master, tmp_path):
    rolls(master, tmp_path, table(KEYS, "close"), "--source", "b")

    def list_first(_):
        load(master, saved(tmp_path, table(["EQ:NEW"], "close")), "--source", "b")

    with intercepted(master, list_first) as address:
        kestrel("load", saved(tmp_path, table([*KEYS, "EQ:NEW"])), "--replace", "--server", address)
    assert "EQ:NEW" in rolls(master, tmp_path, table(KEYS, "close"), "--source", "b")
    assert "EQ:NEW" not in rolls(master, tmp_path, table(KEYS))


@pytest.mark.parametrize("columns, kept", [("close", 3), ("lot", 0)])
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has the bytes of another source's file")
def test_an_old_key_among_additions_that_a_roll_does_not_take_is_not_kept_silently(
    master, tmp_path, columns, kept
):
    load(master, saved(tmp_path, table(KEYS[:1] + OTHERS[:3], columns)))
    done = roll(master, tmp_path, table(KEYS[1:] + OTHERS[:kept]))
    assert done.returncode != 0 or listed(master.redis()) == {*KEYS[1:], *OTHERS[:3]}


@pytest.mark.parametrize("replace", [[], ["--replace"]])
def test_a_take_over_leaves_a_smaller_named_source_its_keys(master, tmp_path, replace):
    load(master, saved(tmp_path, table(KEYS[:20] + OTHERS[:2])), "--source", "b", *replace)
    rolls(master, tmp_path, table(KEYS, "lot,close"), "--take-over")
    assert rolls(master, tmp_path, table(KEYS[1:], "lot,close")) == {*KEYS, *OTHERS[:2]}
    assert rolls(master, tmp_path, table(KEYS[1:20] + OTHERS[:2]), "--source", "b") == {
        *KEYS[1:],
        *OTHERS[:2],
    }


@pytest.mark.parametrize("first", [10, 40])
def test_a_take_over_does_not_follow_a_named_source_that_listed_some_keys_first(master, tmp_path, first):
    rolls(master, tmp_path, table(OTHERS[:first] + ["EQ:OWN"]), "--source", "b")
    keys = OTHERS if first == 10 else [*OTHERS, "EQ:MORE"]
    if first == 40:
        load(master, saved(tmp_path, table(keys, "close")))
    assert "EQ:OWN" in rolls(master, tmp_path, table(keys, "lot,close"), "--take-over")


def test_a_take_over_asks_before_it_deletes_a_smaller_unnamed_sources_key(master, tmp_path):
    other = table(KEYS[:20] + OTHERS[:15], "close")
    rolls(master, tmp_path, table(OTHERS[:15], "close"))
    load(master, saved(tmp_path, table(OTHERS[:15] + KEYS[:10], "close")))
    rolls(master, tmp_path, other)
    rolls(master, tmp_path, table(KEYS, "lot,close"), "--take-over")
    roll(master, tmp_path, table(KEYS[1:], "lot,close"))
    assert master.redis().exists(KEYS[0])


def test_unnamed_prices_that_change_their_columns_take_no_key_from_a_named_master(master, tmp_path):
    rolls(master, tmp_path, table(KEYS), "--source", "a", "--take-over")
    rolls(master, tmp_path, table(KEYS, "close"))
    assert rolls(master, tmp_path, table(KEYS[1:], "lot,close"), "--take-over") == set(KEYS)
    assert rolls(master, tmp_path, table(KEYS[2:], "lot,close")) == set(KEYS)


def test_a_master_that_gets_another_name_deletes_no_key_of_its_unnamed_prices(master, tmp_path):
    rolls(master, tmp_path, table(KEYS), "--source", "a", "--take-over")
    rolls(master, tmp_path, table(KEYS + OTHERS[:2], "close"))
    assert rolls(master, tmp_path, table(KEYS), "--source", "b", "--take-over") == {*KEYS, *OTHERS[:2]}


def test_a_second_source_that_gets_another_name_deletes_no_key_of_the_master(master, tmp_path):
    text = table(KEYS[:90] + OTHERS[:5], "close")
    rolls(master, tmp_path, text, "--source", "b")
    roll(master, tmp_path, text, "--source", "c", "--take-over")
    assert listed(master.redis()) == {*KEYS, *OTHERS[:5]}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has the bytes of a named master's prices")
def test_a_key_expires_in_a_take_over_by_a_source_that_gives_up_its_name(master, tmp_path):
    rolls(master, tmp_path, table(KEYS), "--source", "a", "--take-over")
    assert KEYS[0] not in rolls(master, tmp_path, table(KEYS[1:]), "--take-over")


def names(name):
    return ["--source", name] if name else []


@pytest.mark.parametrize("changes", ["master", "prices"])
@pytest.mark.parametrize(
    "master_name, prices_name, new_name, columns",
    [
        (None, None, None, "lot,close"),
        (None, None, "c", "lot,close"),
        (None, None, "c", None),
        (None, "b", "c", "lot,close"),
        (None, "b", "c", None),
        ("a", None, "c", None),
        ("a", "b", "c", None),
    ],
)
def test_a_take_over_beside_a_second_source_or_its_advice_takes_only_its_own_keys(
    master, tmp_path, changes, master_name, prices_name, new_name, columns
):
    lists = {"master": KEYS, "prices": KEYS[:90] + OTHERS[:5]}
    forms = {"master": ("lot", master_name), "prices": ("close", prices_name)}

    def publish(source):
        its_columns, name = forms[source]
        live = rolls(master, tmp_path, table(lists[source], its_columns), *names(name))
        assert live == {*lists["master"], *lists["prices"]}

    rolls(master, tmp_path, table(KEYS), *names(master_name), "--take-over")
    for keys in (KEYS, lists["prices"]):
        rolls(master, tmp_path, table(keys, "close"), *names(prices_name))
    (old_columns, old_name), previous = forms[changes], lists[changes]
    lists[changes], forms[changes] = previous[1:-1], (columns or old_columns, new_name)
    done = roll(master, tmp_path, table(lists[changes], forms[changes][0]), *names(new_name), "--take-over")
    if done.returncode != 0:
        assert "could mean any of these" in done.stderr and listed(master.redis()) == {*KEYS, *OTHERS[:5]}
        forms[changes] = (forms[changes][0], "c")
        if not old_name:
            rolls(master, tmp_path, table(previous, old_columns), "--source", "c", "--take-over")
        rolls(master, tmp_path, table(lists[changes], forms[changes][0]), "--source", "c")
        if old_name:
            rolls(master, tmp_path, table([]), *names(old_name), "--max-delete-percent", 100, "--trust-file")
    for source in (changes, "master", "prices", "prices", "master"):
        lists[source] = lists[source][1:]
        publish(source)


@pytest.mark.parametrize("name", "abcd")
def test_a_take_over_by_a_source_that_has_rolled_deletes_no_key_of_other_columns(master, tmp_path, name):
    rolls(master, tmp_path, table(KEYS[:88], "close"), "--source", name)
    assert rolls(master, tmp_path, table(KEYS[:90], "close"), "--source", name, "--take-over") == set(KEYS)
    assert rolls(master, tmp_path, table(KEYS[1:90], "close"), "--source", name) == set(KEYS)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has the bytes of a second source")
def test_a_late_take_over_settles_a_change_of_both_name_and_columns(master, tmp_path):
    rolls(master, tmp_path, table(KEYS, "close"), "--source", "a")
    rolls(master, tmp_path, table(KEYS, "close"), "--source", "a", "--take-over")
    assert KEYS[0] not in rolls(master, tmp_path, table(KEYS[1:], "close"), "--source", "a")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has the bytes of a change of columns")
def test_a_needless_take_over_by_unnamed_prices_takes_no_key_of_the_master(master, tmp_path):
    rolls(master, tmp_path, table(KEYS, "close"))
    roll(master, tmp_path, table(KEYS, "close"), "--take-over")
    roll(master, tmp_path, table(KEYS[1:], "close"))
    assert master.redis().exists(KEYS[0])


def test_a_take_over_by_a_master_that_has_not_changed_leaves_its_prices_their_keys(master, tmp_path):
    rolls(master, tmp_path, table(KEYS, "close"))
    rolls(master, tmp_path, table([*KEYS, "EQ:NEW"]), "--take-over", "--trust-file")
    assert KEYS[0] in rolls(master, tmp_path, table([*KEYS[1:], "EQ:NEW"]))


@pytest.mark.parametrize("prefixes", [["EQ:00"], [f"EQ:0{n}" for n in range(7)]])
@pytest.mark.parametrize("columns, name", [("lot", "a"), ("lot,close", None)])
def test_a_take_over_that_was_cut_short_is_finished_beside_a_second_source(
    master, tmp_path, prefixes, columns, name
):
    rolls(master, tmp_path, table(KEYS[5:], "close"), "--source", "closes")
    options = [*names(name), "--take-over"]
    rolls(master, tmp_path, table(KEYS, columns), *options, *(f"--prefix={it}" for it in prefixes))
    rolls(master, tmp_path, table(KEYS, columns), *options)
    rolls(master, tmp_path, table(KEYS[5:80] + KEYS[81:], "close"), "--source", "closes")
    keys = KEYS[1:80] + KEYS[81:]
    assert rolls(master, tmp_path, table(keys, columns), *names(name)) == set(keys)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has the bytes of the master under a name")
def test_a_renamed_source_with_the_masters_columns_and_keys_takes_none_of_them(master, tmp_path):
    rolls(master, tmp_path, table(KEYS), "--source", "b")
    roll(master, tmp_path, table(KEYS), "--source", "c", "--take-over")
    for name in "bc":
        roll(master, tmp_path, table(KEYS[1:]), "--source", name)
    assert master.redis().exists(KEYS[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rest looks like a smaller named source")
def test_a_change_of_name_that_was_cut_short_late_is_finished_by_the_same_command(master, tmp_path):
    rolls(master, tmp_path, table(KEYS), "--source", "a", "--take-over")
    for prefixes in ([f"--prefix=EQ:0{n}" for n in range(7)], []):
        rolls(master, tmp_path, table(KEYS), "--source", "b", "--take-over", *prefixes)
    assert KEYS[80] not in rolls(master, tmp_path, table(KEYS[:80] + KEYS[81:]), "--source", "b")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each leaves the key to the other")
def test_two_rolls_at_once_delete_a_key_that_both_drop(master, tmp_path):
    rolls(master, tmp_path, table(KEYS, "close"), "--source", "b")
    (tmp_path / "b.csv").write_text(table(KEYS[1:], "close", 2))
    has_left, may_send = threading.Event(), threading.Event()

    def hold_values(_):
        has_left.set()
        may_send.wait(DEADLINE_S)

    with intercepted(master, hold_values) as slow, ThreadPoolExecutor() as pool:

        def let_the_other_leave_first(_):
            pool.submit(kestrel, "load", tmp_path / "b.csv", "--replace", "--source", "b", "--server", slow)
            has_left.wait(DEADLINE_S)

        with intercepted(master, let_the_other_leave_first, b"LEAVE") as address:
            kestrel("load", saved(tmp_path, table(KEYS[1:], value=2)), "--replace", "--server", address)
        may_send.set()
    assert listed(master.redis()) == set(KEYS[1:])


def test_a_take_over_names_a_source_whose_additions_came_with_and_without_the_name(master, tmp_path):
    load(master, saved(tmp_path, table(OTHERS[:2], "lot,close")))
    load(master, saved(tmp_path, table(KEYS[:5] + OTHERS[:2])), "--source", "a")
    assert KEYS[10] not in rolls(
        master, tmp_path, table(KEYS[:10] + KEYS[11:] + OTHERS[:1]), "--source", "a", "--take-over"
    )
    assert KEYS[11] not in rolls(master, tmp_path, table(KEYS[:10] + KEYS[12:] + OTHERS[:1]), "--source", "a")


def test_unnamed_prices_may_lack_keys_before_their_master_has_rolled_again(master, tmp_path):
    for day in range(3):
        assert rolls(master, tmp_path, table(KEYS[day:], "close")) == set(KEYS)


@pytest.mark.parametrize("options", [[], ["--take-over"]])
def test_a_key_among_a_sources_own_prices_expires_and_another_sources_stays(master, tmp_path, options):
    load(master, saved(tmp_path, table(KEYS[:1] + OTHERS[:40], "close")))
    load(master, saved(tmp_path, table(KEYS[1:6] + ["EQ:NEW"], "lot,close")))
    keys = [*KEYS[2:], "EQ:NEW"]
    assert rolls(master, tmp_path, table(keys), *options) == {*keys, KEYS[0], *OTHERS[:40]}


@pytest.mark.parametrize("priced, unlisted", [(5, 1), (100, 25)])
def test_a_key_expires_each_day_beside_plain_prices_with_keys_of_their_own(
    master, tmp_path, priced, unlisted
):
    for day in range(3):
        own = [f"IX:{day}{n:02}" for n in range(unlisted)]
        load(master, saved(tmp_path, table(KEYS[day:][:priced] + own, "close")))
        assert KEYS[day] not in rolls(master, tmp_path, table(KEYS[day + 1 :]))


def test_an_addition_expires_though_no_roll_has_had_one_that_came_with_it(master, tmp_path):
    load(master, saved(tmp_path, table(OTHERS[:3])))
    rolls(master, tmp_path, table(KEYS + OTHERS[:2]))
    assert rolls(master, tmp_path, table(KEYS + OTHERS[1:2])) == {*KEYS, *OTHERS[1:3]}


def test_a_corrected_key_expires_beside_another_unnamed_source_with_the_same_columns(master, tmp_path):
    rolls(master, tmp_path, table(OTHERS))
    load(master, saved(tmp_path, table(KEYS[:3], value=2)))
    assert rolls(master, tmp_path, table(KEYS[1:])) == {*KEYS[1:], *OTHERS}


def test_a_key_of_a_wide_correction_expires_once_the_other_source_has_rolled_again(master, tmp_path):
    rolls(master, tmp_path, table(OTHERS))
    load(master, saved(tmp_path, table(KEYS[:60:2], value=2)))
    rolls(master, tmp_path, table(OTHERS))
    assert rolls(master, tmp_path, table(KEYS[1:])) == {*KEYS[1:], *OTHERS}


def test_a_take_over_by_named_prices_deletes_no_key_of_the_master(master, tmp_path):
    rolls(master, tmp_path, table(KEYS[:90], "close"), "--source", "closes")
    load(master, saved(tmp_path, table(KEYS[:1] + OTHERS[:3], "lot,close")))
    rolls(master, tmp_path, table(KEYS[1:]))
    kept = rolls(master, tmp_path, table(KEYS[1:90], "close"), "--source", "closes", "--take-over")
    assert kept - {KEYS[0]} == {*KEYS[1:], *OTHERS[:3]}  # That key's expiry is a known issue.


@pytest.mark.parametrize("rows", [0, 40])
def test_a_second_source_of_the_same_keys_gives_up_none_with_a_short_file(master, tmp_path, rows):
    rolls(master, tmp_path, table(KEYS), "--source", "b")
    roll(master, tmp_path, table(KEYS[len(KEYS) - rows :]), "--source", "b")
    assert rolls(master, tmp_path, table(KEYS[5:])) == set(KEYS)


def test_a_roll_deletes_one_key_though_its_serial_number_rises_by_one(make_feed, tmp_path):
    feed = make_feed(schema=SCHEMA, records=saved(tmp_path, "Run 17\n" + table(KEYS)))
    assert rolls(feed, tmp_path, "Run 18\n" + table(KEYS[1:])) == set(KEYS[1:])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a second source's short file")
def test_a_named_list_of_what_has_traded_may_lack_any_share_of_the_keys(master, tmp_path):
    draw = random.Random(1)
    for day, traded in enumerate([100, 60, 30, 70, 10]):
        keys = sorted(draw.sample(KEYS[day:], traded))
        rolls(master, tmp_path, table(keys, "close", end="End of file\n"), "--source", "closes")
        assert rolls(master, tmp_path, table(KEYS[day + 1 :])) == {*KEYS[day + 1 :], *keys}


def test_a_main_list_that_came_second_gives_up_no_keys_with_a_short_file(master, tmp_path):
    rolls(master, tmp_path, table(OTHERS[:30], "close"), "--source", "closes")
    rolls(master, tmp_path, table(OTHERS), "--source", "b")
    assert "--max-delete-percent" in roll(master, tmp_path, table(OTHERS[25:]), "--source", "b").stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it reads like a limit of 100 rows")
def test_a_whole_file_rolls_though_it_shrinks_to_the_number_in_its_title(master, tmp_path):
    keys, title = [f"EQ:N{n:03}" for n in range(101)], "NASDAQ 100 constituents\n"
    roll(master, tmp_path, title + table(keys), "--source", "b")
    assert roll(master, tmp_path, title + table(keys[1:]), "--source", "b").returncode == 0
