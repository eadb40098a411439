"""What the scripts that repeat benches share."""

import json
import sys
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[3] / "tests"))

from rig.programs import KESTREL_LAB, run  # noqa: E402

Result = dict[str, Any]


def lab(*arguments: object) -> str:
    return run(KESTREL_LAB, *arguments).stdout


def generate(name: str, folder: Path, **options: float) -> Path:
    flags = [f"--{option.replace('_', '-')}={value}" for option, value in options.items()]
    lab("generate", name, f"--out={folder}", *flags)
    return folder


def bench(workload: Path, *options: str) -> Result:
    """Gives the bench's result, or {"error": ...} if it had none."""
    done = run(KESTREL_LAB, "bench", workload, *options, "--json", check=False)
    if not done.stdout:
        return {"error": done.stderr.strip().rpartition("\n")[2] or f"exit code {done.returncode}"}
    result: Result = json.loads(done.stdout)
    return result


def table_row(*cells: object) -> None:
    print("| " + " | ".join(f"{c:.3g}" if isinstance(c, float) else str(c) for c in cells) + " |", flush=True)


def table_head(*names: str) -> None:
    table_row(*names)
    print("|---" * len(names) + "|", flush=True)
