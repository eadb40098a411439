"""What the scripts that repeat benches share."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

Result = dict[str, Any]

BUILD = Path(os.environ.get("KESTREL_BUILD", Path(__file__).resolve().parents[2] / "build"))
LAB = str(BUILD / "kestrel-lab")


def generate(name: str, folder: Path, **options: float) -> Path:
    flags = [f"--{option.replace('_', '-')}={value}" for option, value in options.items()]
    subprocess.run([LAB, "generate", name, f"--out={folder}", *flags], check=True, stdout=subprocess.DEVNULL)
    return folder


def bench(workload: Path, *options: str) -> Result:
    """Gives the bench's result, or {"error": ...} if it had none."""
    done = subprocess.run([LAB, "bench", str(workload), *options, "--json"], capture_output=True, text=True)
    if not done.stdout:
        return {"error": done.stderr.strip().rpartition("\n")[2] or f"exit code {done.returncode}"}
    result: Result = json.loads(done.stdout)
    return result


def table_row(*cells: object) -> None:
    print("| " + " | ".join(f"{c:.3g}" if isinstance(c, float) else str(c) for c in cells) + " |", flush=True)


def table_head(*names: str) -> None:
    table_row(*names)
    print("|---" * len(names) + "|", flush=True)
