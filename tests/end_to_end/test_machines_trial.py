"""The trial for separate machines, with loopback addresses standing in for the machines."""

import json
import os
import re
import subprocess
import time

from harness import BUILD, DEADLINE_S, KESTREL_LAB, ROOT, Feed

SECONDS = 25


def test_a_trial_survives_the_loss_of_its_broadcaster(tmp_path):
    workload, trial = tmp_path / "workload", tmp_path / "trial"
    size = ["--scale=0.02", "--seconds=20", "--tail-seconds=20", "--terminals=2"]
    subprocess.run([KESTREL_LAB, "generate", "market", "--out", workload, *size], check=True)
    # A faster link, so that the run lasts several cycles.
    link = json.loads((workload / "link.json").read_text())
    (workload / "link.json").write_text(json.dumps(link | {"rate_bits_per_s": 8_000_000}))

    def begin(step, *arguments):
        command = [str(word) for word in (ROOT / "lab/measure/machines/trial.py", step, workload, *arguments)]
        environment = os.environ | {"PATH": f"{BUILD}:{os.environ['PATH']}"}
        return subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True)

    def finish(process):
        output = process.communicate(timeout=2 * DEADLINE_S)[0]
        assert process.returncode == 0, output
        return output

    hosts = "--servers 127.0.0.2 127.0.0.3 127.0.0.4 --uplink 127.0.0.5 --sites 127.0.0.6".split()
    finish(begin("prepare", trial, *hosts, "--relays=127.0.0.7", "--seconds=20", "--terminals=2"))
    feed = Feed(trial / "feed")
    times = [f"--start-ms={int(time.time() + 5) * 1000}", f"--seconds={SECONDS}"]
    air = tmp_path / "air"
    parts = [
        begin("uplink", trial, "--run", tmp_path / "uplink", *times),
        begin("site", trial, "--run", tmp_path / "relay", "--host=127.0.0.7", *times),
        begin("site", trial, "--run", tmp_path / "site", "--host=127.0.0.6", "--record-air", air, *times),
    ]
    try:
        feed.start()
        time.sleep(SECONDS / 2)
        feed.broadcaster().kill()
        feed.start()
        for part in parts:
            finish(part)
    finally:
        feed.kill()
    result = tmp_path / "result.json"
    table = finish(begin("check", tmp_path / "uplink", tmp_path / "site", "--result", result)).splitlines()
    assert json.loads(result.read_text())["answers_checked"] > 0
    assert len(table) > 2, "a takeover is listed between the heading and the verdict"
    runs = [tmp_path / "uplink", tmp_path / "site"]
    comparison = finish(begin("compare", *runs, "--air", air, "--warm-up=20"))
    assert re.search(r"terminals_with_the_same_gaps +\d of 2\n", comparison), comparison
