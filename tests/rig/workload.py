"""The options with which `kestrel create` makes a feed for a workload of `kestrel-lab generate`."""

import json
from pathlib import Path


def record_options(workload: Path) -> list[str]:
    return [f"--schema={workload / 'schema.json'}", f"--records={workload / 'records.csv'}"]


def air_options(workload: Path) -> list[str]:
    link = json.loads((workload / "link.json").read_text())
    return [
        f"--popularity={workload / 'popularity.csv'}",
        f"--rate={link['rate_bits_per_s']}",
        f"--max-packet-bytes={link['max_packet_bytes']}",
        f"--cache-bytes={link['terminal_cache_bytes']}",
    ]
