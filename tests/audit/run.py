"""One run, from an empty folder to a finished record."""
import multiprocessing
import shutil
import subprocess
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor

from audit.faults import spawn
from audit.feed import Feed
from audit.link import carry_air
from audit.plan import STEADY_TERMINAL, Plan, Stuck
from audit.record import Cipher, Cycle, Lineage, Recorder, Run, Trouble, load_branches
from audit.scenarios import SCENARIOS
from audit.servers import create_feed


def generate_workload(plan: Plan) -> None:
    options = {"out": plan.workload, "scale": plan.scale, "seed": plan.seed, "terminals": 1}
    options |= {"seconds": round(plan.seconds), "tail-seconds": 200}
    command = [f"{plan.kestrel}-lab", "generate", plan.traffic, *(f"--{k}={v}" for k, v in options.items())]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def measure_cycles(plan: Plan) -> None:
    recorder = Recorder(plan.record)
    whole, _ = load_branches(plan.record.parent)
    options = [f"--continues={lineage.number}" for lineage in whole.all(Lineage) if lineage.continues]
    options += [f"--config={plan.terminal_file(STEADY_TERMINAL)}"] * plan.is_sold
    for channel in {0} | {cipher.channel for cipher in whole.all(Cipher)}:
        command = [f"{plan.kestrel}-lab", "cycles", str(plan.capture), f"--channel={channel}", *options]
        lines = subprocess.check_output(command, text=True).splitlines()
        for lineage, at, seconds in map(str.split, lines):
            recorder.add(Cycle(int(lineage), float(at), float(seconds)))


def play(plan: Plan) -> None:
    Recorder(plan.record).add(Run(plan.scenario))
    spawn(carry_air, plan)
    feed, calm = Feed(plan), threading.Event()
    with ThreadPoolExecutor() as threads:
        terminal_faults = threads.submit(feed.desks.run_faults, calm)
        try:
            SCENARIOS[plan.scenario].script(feed)
        finally:
            calm.set()
        terminal_faults.result()
    feed.finish()


def make_record(plan: Plan) -> None:
    for folder in (plan.logs, plan.scratch):
        folder.mkdir(parents=True)
    try:
        if not plan.workload.exists():
            generate_workload(plan)
        create_feed(plan)
        play(plan)
    except Stuck:
        Recorder(plan.record).add(Trouble(traceback.format_exc()))
    finally:
        for process in multiprocessing.active_children():
            process.kill()
        if plan.capture.exists():
            measure_cycles(plan)
        shutil.rmtree(plan.scratch, ignore_errors=True)
