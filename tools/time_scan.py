"""Times a scan of every price at one version through C++, Python and the command line, on its own feed."""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))

from rig.network import enter_network_namespace  # noqa: E402
from rig.programs import BUILD, KESTREL, running, wait_until  # noqa: E402
from rig.workload import playing_market  # noqa: E402

sys.path.append(str(BUILD / "python"))

import kestrel  # noqa: E402

FIELDS = ["bid", "ask", "last"]
SCANS = 5


def report(name: str, scan: Callable[[], int]) -> None:
    """`scan` gives the number of records. The first one also waits for the cache to fill."""
    seconds = []
    for _ in range(1 + SCANS):
        start = time.perf_counter()
        records = scan()
        seconds.append(time.perf_counter() - start)
    cold, *warm = seconds
    figures = "".join(f"{each:7.2f}" for each in sorted(warm))
    print(f"{name:8}{records:9} records, cold {cold:5.1f} s, warm{figures}, load {os.getloadavg()[0]:.0f}")


def time_cpp(config: Path, state: Path) -> None:
    command = ["env", f"XDG_STATE_HOME={state}", str(BUILD / "examples/scan_market"), str(config), *FIELDS]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as program:

        def scan() -> int:
            assert program.stdin and program.stdout
            print(file=program.stdin, flush=True)
            return int(program.stdout.readline().split()[1])

        report("C++", scan)


def time_python(config: Path, state: Path) -> None:
    with kestrel.Terminal(config, state_folder=state) as terminal:
        report("Python", lambda: sum(map(len, terminal.scan_all(fields=FIELDS))))


def time_command(config: Path, state: Path) -> None:
    """The whole life of a `kestrel read --all --csv` that asks the daemon, and writes to a pipe."""
    options = ["--config", str(config), "--state", str(state)]
    command = [str(KESTREL), "read", *options, "--all", "--csv", "--fields", ",".join(FIELDS)]

    def scan() -> int:
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as program:
            lines = subprocess.check_output(["wc", "-l"], stdin=program.stdout)
        assert program.returncode == 0
        return int(lines) - 1

    log = state.with_suffix(".log")
    with running(KESTREL, "terminal", *options, log=log) as daemon:
        wait_until(lambda: "Serving" in log.read_text(), "the daemon")
        report("CLI", scan)
        status = Path(f"/proc/{daemon.pid}/status").read_text().splitlines()
        print("The daemon's", " ".join(next(line for line in status if "VmHWM" in line).split()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1, help="1 is 2 million records at 40 Mbit/s")
    scale = parser.parse_args().scale
    enter_network_namespace()
    with tempfile.TemporaryDirectory(prefix="kestrel-scan-") as scratch:
        folder = Path(scratch)
        with playing_market(folder, scale, seconds=180) as config:
            time_cpp(config, folder / "cpp")
            time_python(config, folder / "python")
            time_command(config, folder / "daemon")


if __name__ == "__main__":
    main()
