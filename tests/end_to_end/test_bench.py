"""The bench, end to end, on a small workload that is written here and owes nothing to the generator."""

import json
import random
import shutil
import subprocess

import pytest

from harness import KESTREL_LAB

SCHEMA = {
    "key": "id",
    "fields": [
        {"name": "blob", "type": "bytes", "width": 16},
        {"name": "id", "type": "text", "width": 8},
        {"name": "px", "type": "decimal", "scale": 3, "width": 8},
        {"name": "note", "type": "text", "width": 20},
        {"name": "parent", "type": "text", "width": 8},
        {"name": "seen", "type": "timestamp", "width": 8},
    ],
    "groups": [["px"]],
}
LINK = {
    "rate_bits_per_s": 2_000_000,
    "max_packet_bytes": 1200,
    "terminals": 10,
    "terminal_cache_bytes": 4_000_000,
    "seed": 5,
    "delay_ms": 30,
    "jitter_ms": 3,
    "reorder": {"share": 0.01, "extra_delay_ms": 10},
    "duplicate_share": 0.01,
    "loss": [
        {"share": 0.5, "model": "independent", "loss": 0.02},
        {
            "share": 0.5,
            "model": "gilbert-elliott",
            "mean_good_ms": 900,
            "mean_bad_ms": 20,
            "loss_good": 0,
            "loss_bad": 1,
        },
    ],
    "fades": [{"start_ms": 5000, "length_ms": 2500, "first": 0, "share": 0.3, "loss": 1}],
}
KEYS = [f"k{n}" for n in range(600)]  # The last hundred start absent.
ASKING_S = 10


def write_lines(path, lines):
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))


def update(draw, at_ms):
    keys = draw.sample(KEYS, 6)
    seen = (1_790_000_000_000 + at_ms) * 10**6
    values = {"px": f"{draw.randrange(10**6)}e-2", "blob": draw.randbytes(16).hex(), "seen": str(seen)}
    values |= {"parent": draw.choice(KEYS), "note": draw.choice(["", 'é, "quoted"\n', " x "])}
    changes = {key: dict(draw.sample(sorted(values.items()), 2)) for key in keys[1:]}
    return {"at_ms": at_ms, "set": changes, "delete": keys[:1]}


def read(draw, at_ms, terminal):
    line = {"at_ms": at_ms, "terminal": terminal, "symbols": KEYS[terminal::20], "fields": ["px"]}
    if draw.random() < 0.5:
        return line | {"watch": True}
    line |= {"symbols": draw.sample(KEYS, 40), "fields": draw.choice([None, ["px"], ["blob", "id"]])}
    return line | ({"then_follow": "parent"} if draw.random() < 0.5 else {})


@pytest.fixture(scope="module")
def workload(tmp_path_factory):
    folder = tmp_path_factory.mktemp("workload")
    draw = random.Random(1)
    (folder / "schema.json").write_text(json.dumps(SCHEMA))
    (folder / "link.json").write_text(json.dumps(LINK))
    rows = [f'{key},{n}.5,"a, ""b""",{draw.choice(KEYS)},,00ff\n' for n, key in enumerate(KEYS[:500])]
    (folder / "records.csv").write_text("id,px,note,parent,seen,blob\n" + "".join(rows))
    (folder / "popularity.csv").write_text("symbol,weight\n" + "".join(f"{key},1\n" for key in KEYS[:50]))
    write_lines(folder / "updates.jsonl", (update(draw, at_ms) for at_ms in range(0, 150_000, 50)))
    times = range(0, ASKING_S * 1000 + 2000, 500)
    write_lines(folder / "reads.jsonl", (read(draw, at_ms, t) for at_ms in times for t in range(10)))
    return folder


def lab(*arguments):
    done = subprocess.run([KESTREL_LAB, *map(str, arguments)], capture_output=True, text=True, timeout=600)
    assert done.stdout, done.stderr
    return done.returncode, json.loads(done.stdout)


@pytest.fixture(scope="module")
def run(workload, tmp_path_factory):
    folder = tmp_path_factory.mktemp("run")
    options = ["--terminals", 5, "--seconds", ASKING_S, "--late-share", 0.2, "--kill-broadcaster-at", 8]
    options += ["--record-air", folder.with_suffix(".air"), "--pin-pause", 0.5]
    return folder, *lab("bench", workload, *options, "--keep", folder, "--json")


def test_every_answer_is_right_through_weather_and_a_failover(run):
    _, code, result = run
    assert (code, result["violation_examples"], result["troubles"]) == (0, [], [])
    assert result["answers_checked"] >= 80 and result["answers_unchecked"] == 0
    assert result["air"]["takeovers"] >= 1 and result["terminals"]["gaps"] >= 1
    assert result["terminals"]["injected_loss"] > 0.005
    assert result["publishing"]["records_read_back"] > 300


def test_the_result_has_every_figure(run):
    result = run[2]
    waits = {"all", "watched", "new_prices", "new_records", "power_on_prices", "power_on_records", "pinned"}
    waits |= {"new_valuation", "power_on_valuation"}
    assert set(result["wait_s"]) == waits
    for spread in [*result["wait_s"].values(), result["age_ms"], result["ack_ms"], result["failover_s"]]:
        assert list(spread) == ["count", "p50", "p99", "max"]
    for kind in waits:
        listening = result["listening_wait_s"][kind]
        assert list(listening) == ["count", "p50", "p90", "p95", "p99", "max"]
        assert listening["count"] == result["wait_s"][kind]["count"]
    for name in ["cycle_s", "air_mbit_s", "terminal_rss_mb", "terminal_cpu_share"]:
        assert result[name] > 0
    assert 0 < result["lab"]["terminal_cpu_share"] < result["terminal_cpu_share"]
    assert 0 < result["lab"]["publishers_cores"] < result["lab"]["cores"]
    assert {"watched_fresh_share", "recovery_s", "answers_from_old_versions"} <= set(result)
    assert result["terminals"]["count"] == 5 and result["air"]["announced_cycle_s"] > 0


def test_valuations_are_timed_and_right(workload, tmp_path):
    valued = shutil.copytree(workload, tmp_path / "valued")
    rules = {"price": ["px"], "name": "note", "default_currency": "USD", "default_multiplier": 1}
    (valued / "valuation.json").write_text(json.dumps(rules))
    options = ["--terminals", 3, "--seconds", 4, "--late-share", 0.3]
    code, result = lab("bench", valued, *options, "--json")
    assert (code, result["violation_examples"]) == (0, [])
    assert result["valuations"]["checked"] >= 5 and result["wait_s"]["power_on_valuation"]["count"] > 0


def test_the_same_recording_fails_against_updates_that_were_never_published(run, workload, tmp_path):
    other = shutil.copytree(workload, tmp_path / "other")
    lines = [json.loads(line) for line in (other / "updates.jsonl").read_text().splitlines()]
    for line in lines[::10]:
        next(iter(line["set"].values()))["px"] = "-1"
    write_lines(other / "updates.jsonl", lines)
    code, result = lab("check", other, "--run", run[0], "--json")
    assert code == 2
    assert result["violations_by_promise"]["P1"] > 0 and result["violations_by_promise"]["P2"] > 0


def test_the_crowds_model_has_the_gaps_that_the_processes_had(run, workload):
    air = run[0].with_suffix(".air")
    code, result = lab("crowd", air, workload, "--against", run[0], "--warm-up", 5, "--json")
    assert code == 0
    for column in ["processes", "model_same_packets", "model_own_draws"]:
        assert result[column]["gaps_over_100_ms"] >= 1 and result[column]["unnoticed"] == 0
        assert result[column]["terminals_that_cannot_answer"]["most"] >= 1


def test_several_publishers_go_on_through_the_loss_of_a_distant_site(workload, tmp_path):
    grouped = shutil.copytree(workload, tmp_path / "grouped")
    groups = [{"share": 0.5, "channels": ["k"]}, {"share": 0.5, "channels": ["k"], "cache_bytes": 9_000_000}]
    channels = {"channels": [{"name": "k", "prefixes": ["k"]}], "terminals": groups}
    (grouped / "channels.json").write_text(json.dumps(channels))
    options = ["--servers", 5, "--sites", "2,2,1", "--round-trips", "30,30,30", "--lose-site-at", 3]
    options += ["--skew-ms", 100, "--terminals", 2, "--seconds", 8, "--late-share", 0, "--publishers", 5]
    code, result = lab("bench", grouped, *options, "--json")
    assert (code, result["violation_examples"], result["troubles"]) == (0, [], [])
    assert result["answers_checked"] >= 20 and result["answers_unchecked"] == 0
    assert result["air"]["takeovers"] >= 1 and result["publishing"]["publishers"] == 5
    assert result["ack_ms"]["p50"] > 30, "a majority needs another site"
    assert result["publishing"]["behind_s"] > 1, "the lost site's publisher was never told"
    assert [(it["terminals"], it["cache_bytes"]) for it in result["groups"]] == [(1, 4e6), (1, 9e6)]
    assert set(result["worst_group_wait_s"]) == set(result["wait_s"])


def test_terminals_of_skewed_channels_keep_every_promise_while_one_falls_silent(workload, tmp_path):
    divided = shutil.copytree(workload, tmp_path / "divided")
    keys = sorted(line.split(",")[0] for line in (workload / "records.csv").read_text().splitlines()[1:])
    channels = [
        {"name": f"c{number}", "prefixes": [keys[number * len(keys) // 3][:-1]]} for number in range(3)
    ]
    (divided / "channels.json").write_text(json.dumps({"channels": channels}))
    options = ["--skew-ms", 100, "--terminals", 2, "--seconds", 9, "--late-share", 0]
    code, result = lab("bench", divided, *options, "--faults", 1, "--only", "silence-channel", "--json")
    assert (code, result["violation_examples"], result["troubles"]) == (0, [], [])
    assert result["answers_checked"] >= 20 and result["faults"]
    assert len(result["air"]["channels"]) == 3 and result["terminals"]["gaps"] >= 2


def test_the_sink_is_offered_every_update(workload, tmp_path):
    short = shutil.copytree(workload, tmp_path / "short")
    draw = random.Random(2)
    write_lines(short / "updates.jsonl", (update(draw, number // 10) for number in range(1000)))
    code, result = lab("offer", short, "--publishers", 4)
    assert (code, result["updates_taken"]) == (0, 6000)


@pytest.mark.parametrize(
    "options, complaint",
    [
        ("--servers 5 --sites 2,1", "--sites has 3 servers, and the feed has 5"),
        ("--sites 2,2,1 --round-trips 8,20", "3 sites need 3 round trips"),
        ("--sites 2,1 --lose-site-at 5", "none has most of the servers"),
    ],
)
def test_sites_that_do_not_add_up_are_refused(workload, options, complaint):
    done = subprocess.run([KESTREL_LAB, "bench", workload, *options.split()], capture_output=True, text=True)
    assert done.returncode == 1 and complaint in done.stderr


def test_a_bad_workload_is_refused_by_file_and_line(workload, tmp_path):
    bad = shutil.copytree(workload, tmp_path / "bad")
    write_lines(bad / "reads.jsonl", [{"at_ms": 0, "terminal": 5, "symbols": ["k1"], "fields": ["nope"]}])
    done = subprocess.run([KESTREL_LAB, "bench", bad, "--late-share=0"], capture_output=True, text=True)
    assert done.returncode == 1
    assert "reads.jsonl, line 1: schema.json has no field 'nope'" in done.stderr
