"""The trial for separate machines, with loopback addresses standing in for the machines."""

import json
import os
import re
import subprocess
import time

from harness import BUILD, DEADLINE_S, KESTREL_LAB, ROOT, Feed, wait_until

SECONDS = 25


def test_a_trial_survives_the_loss_of_its_broadcaster(quiet_disk):
    workload, trial = quiet_disk / "workload", quiet_disk / "trial"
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
    air = quiet_disk / "air"
    try:
        # Time zero is chosen once the servers have formed their log, which may take any time.
        for server in feed.servers:
            server.start()
        wait_until(lambda: all(server.status().get("ready") for server in feed.servers), "the servers")
        zero = int(time.time() + 5)
        times = [f"--start-ms={zero * 1000}", f"--seconds={SECONDS}"]
        parts = [
            begin("uplink", trial, "--run", quiet_disk / "uplink", *times),
            begin("site", trial, "--run", quiet_disk / "relay", "--host=127.0.0.7", *times),
            begin(
                "site", trial, "--run", quiet_disk / "site", "--host=127.0.0.6", "--record-air", air, *times
            ),
        ]
        feed.wait_until_healthy()
        wait_until(lambda: time.time() > zero + SECONDS / 3, "a third of the trial")
        feed.broadcaster().kill()
        feed.start()
        for part in parts:
            finish(part)
    finally:
        feed.kill()
    result = quiet_disk / "result.json"
    table = finish(
        begin("check", quiet_disk / "uplink", quiet_disk / "site", "--result", result)
    ).splitlines()
    assert json.loads(result.read_text())["answers_checked"] > 0
    assert len(table) > 2, "a takeover is listed between the heading and the verdict"
    runs = [quiet_disk / "uplink", quiet_disk / "site"]
    comparison = finish(begin("compare", *runs, "--air", air, "--warm-up=20"))
    assert re.search(r"terminals_with_the_same_gaps +\d of 2\n", comparison), comparison
