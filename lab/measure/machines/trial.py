#!/usr/bin/python3
"""Plays a workload on separate machines and checks it. README.md has the steps."""

import argparse
import contextlib
import functools
import itertools
import json
import re
import shutil
import sys
import tempfile
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from tls_front import front

sys.path.append(str(Path(__file__).resolve().parents[3] / "tests"))

from rig import programs  # noqa: E402
from rig.programs import Failure, running  # noqa: E402

PUBLISHER = "lab"
MONITOR_PORT = 7700
LINK_PORT = 7701
RELAY_PORT = 7702
SITE_GROUP = "239.255.77.2:7703"
# Terminals stay on this long after the last update, so that they can be seen to get it.
LINGER_S = 15
# A publisher stays with the first server that takes it, so it connects only once they all should run.
PUBLISHERS_LEAD_S = 12

Options = argparse.Namespace
run = functools.partial(programs.run, capture_output=False)


def set_line(file: Path, key: str, value: object) -> None:
    file.write_text(re.sub(rf"(?m)^{key} = .*$", f"{key} = {value}", file.read_text()))


def read_json(file: Path) -> Any:
    return json.loads(file.read_text())


def create_feed(options: Options, link: dict[str, int]) -> None:
    feed, workload = options.trial / "feed", options.workload
    machines = [f"--hosts={','.join(options.servers)}", f"--send-to={options.uplink}:{LINK_PORT}"]
    if options.server_sites:
        machines.append(f"--sites={','.join(options.server_sites)}")
    access = ["--tls", f"--publisher={PUBLISHER}", "--no-witness"]
    options.trial.mkdir(parents=True, exist_ok=True)
    market = programs.run("kestrel-lab", "describe", workload, "--schema", options.trial / "schema.json")
    run("kestrel", "create", feed, *market.stdout.splitlines(), *machines, *access)
    for number, host in enumerate(options.servers, start=1):
        set_line(feed / f"s{number}/server.toml", "monitor", f'{{ address = "{host}:{MONITOR_PORT}" }}')
    set_line(feed / "terminal.toml", "address", f'"{SITE_GROUP}"')
    set_line(feed / "terminal.toml", "interface", '"lo"')
    set_line(feed / "terminal.toml", "link_delay_ms", link["delay_ms"])


def lay_out(options: Options) -> dict[str, Any]:
    """Says to whom each machine repeats the air."""
    onward = {options.uplink: options.relays or options.sites}
    for place, relay in enumerate(options.relays):
        onward[relay] = options.sites[place :: len(options.relays)]
    return {"uplink": options.uplink, "onward": onward}


def fed_by(host: str, layout: dict[str, Any]) -> list[str]:
    return [f"{listener}:{RELAY_PORT}" for listener in layout["onward"].get(host, [])]


def prepare(options: Options) -> None:
    """Makes the feed, and deals the terminals' plans among the sites."""
    create_feed(options, read_json(options.workload / "link.json"))
    plans = options.trial / "plans"
    sizes = ["--terminals", options.terminals, "--seconds", options.seconds]
    run("kestrel-lab", "plan", options.workload, "--run", plans, *sizes)
    written = sorted(plans.iterdir())
    for host in options.relays + options.sites:
        (plans / host).mkdir()
    for plan, host in zip(written, itertools.cycle(options.sites)):
        plan.rename(plans / host / plan.name)
    (options.trial / "layout.json").write_text(json.dumps(lay_out(options)))


def servers_of(trial: Path) -> Any:
    return tomllib.loads((trial / "feed/s1/server.toml").read_text())["servers"]


def publish(options: Options) -> None:
    """Publishes the workload's updates, and then reads a sample back from every server."""
    time.sleep(max(0, options.start_ms / 1000 - PUBLISHERS_LEAD_S - time.time()))
    feed = options.trial / "feed"
    login = feed / "authority.pem", PUBLISHER, (feed / f"{PUBLISHER}.credential").read_text().strip()
    with contextlib.ExitStack() as fronts:
        ports = [fronts.enter_context(front(s["host"], s["port"], *login)) for s in servers_of(options.trial)]
        where = [options.workload, "--run", options.run, "--to", ",".join(f"127.0.0.1:{p}" for p in ports)]
        times = ["--start-ms", options.start_ms, "--seconds", options.seconds]
        run("kestrel-lab", "play", *where, *times, "--ahead-mb", options.ahead_mb)


def uplink(options: Options) -> None:
    """Carries and taps the air, and publishes."""
    layout = read_json(options.trial / "layout.json")
    link = read_json(options.workload / "link.json")
    if options.real_delay:
        link["delay_ms"] = 0
    addresses = {
        "listen": f"{layout['uplink']}:{LINK_PORT}",
        "monitors": ",".join(f"{server['host']}:{MONITOR_PORT}" for server in servers_of(options.trial)),
        "terminals": ",".join(fed_by(layout["uplink"], layout)),
    }
    flags = [f"--{name}={value}" for name, value in addresses.items()]
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "link.json").write_text(json.dumps(link))
        for channels in options.workload.glob("channels.json"):
            shutil.copy(channels, folder)
        with running("kestrel-lab", "link", folder, "--run", options.run, *flags):
            if options.no_publishing:
                time.sleep(options.start_ms / 1000 + options.seconds - time.time())
            else:
                publish(options)
            time.sleep(LINGER_S)


def site(options: Options) -> None:
    """Runs a relay, and behind it this machine's terminals or the sites that it feeds."""
    shutil.copytree(options.trial / "plans" / options.host, options.run)
    rate = read_json(options.workload / "link.json")["rate_bits_per_s"]
    onward = fed_by(options.host, read_json(options.trial / "layout.json")) or [SITE_GROUP]
    route = ["--listen", f"{options.host}:{RELAY_PORT}", "--interface=lo", *(f"--to={to}" for to in onward)]
    terminal_file = options.trial / "feed/terminal.toml"
    files = [options.workload, "--run", options.run, "--terminal-file", terminal_file]
    times = ["--start-ms", options.start_ms, "--seconds", options.seconds + LINGER_S]
    with contextlib.ExitStack() as started:
        started.enter_context(running("kestrel", "relay", *route, "--rate", rate))
        if options.record_air:
            recording = ["--config", terminal_file, "--seconds=86400", "--record", options.record_air]
            started.enter_context(running("kestrel", "inspect", *recording))
        run("kestrel-lab", "desks", *files, *times)


@contextlib.contextmanager
def merging(runs: list[Path]) -> Iterator[str]:
    """Gives one folder that holds every machine's recording."""
    with tempfile.TemporaryDirectory() as merged:
        for file in (file for folder in runs for file in folder.iterdir()):
            if file.suffix in (".log", ".plan"):
                Path(merged, file.name).symlink_to(file.resolve())
        yield merged


def check(options: Options) -> None:
    """Holds every answer against what publishers were acknowledged."""
    with merging(options.runs) as merged:
        figures = programs.run(
            "kestrel-lab", "check", options.workload, "--run", merged, "--json", check=False
        )
        if not figures.stdout:
            raise Failure(figures.stderr)
        options.result.write_text(figures.stdout)
        run("kestrel-lab", "takeovers", "--run", merged)
    result = read_json(options.result)
    print(
        f"{result['violations']} violations in {result['answers_checked']} answers",
        *result["violation_examples"],
        *result["troubles"],
        sep="\n",
    )
    sys.exit(0 if result["violations"] == 0 and result["healthy"] and result["answers_checked"] > 0 else 1)


def compare(options: Options) -> None:
    """Holds the crowd's model against this trial's terminals."""
    with merging(options.runs) as merged:
        against = ["--against", merged, "--warm-up", options.warm_up]
        run("kestrel-lab", "crowd", options.air, options.workload, *against)


def parse() -> Options:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    steps = {}
    for step in (prepare, uplink, publish, site, check, compare):
        steps[step] = commands.add_parser(step.__name__, help=step.__doc__)
        steps[step].set_defaults(step=step)
        steps[step].add_argument("workload", type=Path)
    for step in (prepare, uplink, publish, site):
        steps[step].add_argument("trial", type=Path, help="the folder that `prepare` fills")
        steps[step].add_argument("--seconds", type=int, required=True, help="how long to read, or to publish")
    for step in (uplink, publish, site):
        steps[step].add_argument("--run", type=Path, required=True, help="a new folder for the recording")
        steps[step].add_argument(
            "--start-ms", type=int, required=True, help="time zero, in Unix milliseconds"
        )
    for step in (uplink, publish):
        steps[step].add_argument("--ahead-mb", type=int, default=16, help="what each publisher spells ahead")
    for step in (check, compare):
        steps[step].add_argument("runs", type=Path, nargs="+", help="the uplink's recording and every site's")
    steps[prepare].add_argument("--servers", nargs="+", required=True)
    steps[prepare].add_argument("--server-sites", nargs="+", help="each server's site, as in A A B B C")
    steps[prepare].add_argument("--uplink", required=True)
    steps[prepare].add_argument("--sites", nargs="+", required=True)
    steps[prepare].add_argument("--relays", nargs="+", default=[], help="between the uplink and the sites")
    steps[prepare].add_argument("--terminals", type=int, default=20)
    steps[uplink].add_argument("--real-delay", action="store_true", help="the network has link.json's delay")
    steps[uplink].add_argument("--no-publishing", action="store_true", help="another machine runs `publish`")
    steps[site].add_argument("--host", required=True, help="this site or relay, as `prepare` was told it")
    steps[site].add_argument("--record-air", type=Path, help="a file for the air as this site hears it")
    steps[check].add_argument("--result", type=Path, required=True, help="a file for every figure, as JSON")
    steps[compare].add_argument("--air", type=Path, required=True, help="from a site's --record-air")
    steps[compare].add_argument("--warm-up", type=int, default=60, help="seconds before a terminal counts")
    return parser.parse_args()


if __name__ == "__main__":
    chosen = parse()
    try:
        chosen.step(chosen)
    except (OSError, Failure) as error:
        sys.exit(f"trial.py: {error}")
