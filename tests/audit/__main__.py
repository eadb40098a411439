"""Runs a feed under load and faults, and prints a verdict on each promise. Exits with 0 if all were kept."""
import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from audit.plan import Plan
from audit.run import make_record
from audit.scenarios import SCENARIOS
from audit.verdicts import report

ROOT = Path(__file__).resolve().parents[2]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
    parser.add_argument("--scenario", choices=SCENARIOS, default="faults")
    parser.add_argument("--rate-factor", type=int, default=1, help="a faster link, for a shorter cycle")
    parser.add_argument("--cache-factor", type=int, default=1, help="a larger cache")
    parser.add_argument("--traffic", choices=["market", "burst"], default="market", help="the workload")
    parser.add_argument(
        "--stormy", action="store_true", help="the bursts of loss of `storm`, in any scenario"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--scale", type=float, default=1, help="of 2 million records, 20,000 updates a second"
    )
    parser.add_argument("--seconds", type=float, default=160, help="how long `faults` goes on")
    parser.add_argument("--servers", type=int, choices=[3, 5], default=3, help="unless the scenario says")
    parser.add_argument("--terminals", type=int, choices=range(3, 17), default=6, metavar="3..16")
    parser.add_argument("--workload", type=Path, help="a generated `market` folder, in place of --scale")
    parser.add_argument("--build", type=Path, default=ROOT / "build", help="what `make everything` filled")
    parser.add_argument("--keep", type=Path, help="a new folder for the record and the logs")
    parser.add_argument("--judge", type=Path, help="only judge the record in such a folder")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    return parser.parse_args()


def run_in_namespaces(folder: Path) -> None:
    """Nothing that the run sends can leave them, and none of its processes can outlive them."""
    user = [] if os.geteuid() == 0 else ["--map-root-user"]
    unshare = ["unshare", *user, "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    # The shell is the first process, and collects those that a kill has orphaned.
    # libfaketime leaves files in /dev/shm under process ids, which every run uses again.
    shell = ["bash", "-c", 'ip link set lo up && mount -t tmpfs shm /dev/shm && "$@"; exit', "audit"]
    inner = [sys.executable, "-m", "audit", *sys.argv[1:], "--inside", str(folder)]
    subprocess.run([*unshare, *shell, *inner], check=True)


def main() -> int:
    options = parse_options()
    if folder := options.inside:
        workload = (options.workload or folder / "scratch" / "market").resolve()
        scenario = SCENARIOS[options.scenario]
        plan = Plan(
            folder,
            options.build.resolve(),
            workload,
            options.seed,
            scenario.servers or options.servers,
            options.terminals,
            options.seconds,
            options.scale,
            options.rate_factor,
            scenario.cache_factor or options.cache_factor,
            options.scenario,
            scenario.fakes_clocks,
            scenario.stormy or options.stormy,
            options.traffic,
            scenario.is_sold,
        )
        make_record(plan)
        return 0
    if options.judge:
        return 0 if report(options.judge) else 2
    folder = (options.keep or Path(tempfile.mkdtemp(prefix="kestrel-audit-"))).resolve()
    print(f"The record and the logs are in {folder}", flush=True)
    run_in_namespaces(folder)
    if not report(folder):
        return 2
    if not options.keep:
        shutil.rmtree(folder)
    return 0


if __name__ == "__main__":
    sys.exit(main())
