"""What `make arm64` built, under an emulator, beside the same built for this machine."""

import csv
import json
import threading
import time

import pytest

from harness import BUILD, KESTREL_LAB, kestrel
from rig.programs import run

pytestmark = pytest.mark.packaged
ARM = BUILD / "arm64"
EMULATOR = ["qemu-aarch64", "-L", ARM / "sysroot"]


@pytest.fixture(autouse=True)
def built():
    if not (ARM / "packages").is_dir():
        pytest.skip("needs: make arm64")


def test_a_recorded_air_gives_the_same_records(make_feed, tmp_path):
    run(KESTREL_LAB, "generate", "market", "--out", tmp_path, "--scale", 0.02, "--seconds", 20)
    feed = make_feed(schema=tmp_path / "schema.json", records=tmp_path / "records.csv", rate=20_000_000)
    rows = list(csv.DictReader((tmp_path / "records.csv").open()))
    key = json.loads((tmp_path / "schema.json").read_text())["key"]
    wanted = {row.pop(key): row for row in rows}
    batches = [json.loads(line).get("set", {}) for line in (tmp_path / "updates.jsonl").open()][:300]

    def publish(client=feed.redis()):
        for batch in batches:
            writes = client.pipeline()
            for name in batch.keys() & wanted.keys():
                writes.hset(name, mapping=batch[name])
                wanted[name] |= batch[name]
            writes.execute()
            if time.time_ns() > began + 5e9:
                break

    began = time.time_ns()
    (publisher := threading.Thread(target=publish)).start()
    kestrel("inspect", "--config", feed.terminal_config, "--seconds", 10, "--record", tmp_path / "air")
    publisher.join()
    here = run(BUILD / "read_recording", tmp_path / "air", began).stdout
    assert run(*EMULATOR, ARM / "read_recording", tmp_path / "air", began).stdout == here
    lines = [line.split("\t") for line in here.split("\n")[1:-1]]
    read = {name: dict(cell.split("=", 1) for cell in cells) for name, *cells in lines}
    assert {name: {field: read[name][field] for field in row} for name, row in wanted.items()} == wanted

    (package,) = ARM.glob("packages/receiver/*_arm64.deb")
    run("dpkg-deb", "--extract", package, tmp_path / "root")
    survey = ["inspect", "--from", tmp_path / "air", "--json"]
    assert run(*EMULATOR, tmp_path / "root/usr/bin/kestrel", *survey).stdout == kestrel(*survey).stdout
