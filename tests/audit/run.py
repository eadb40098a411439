"""One run, from an empty folder to a finished record."""
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.process import BaseProcess

from audit.faults import Desks, ServerFaults, spawn
from audit.link import carry_air
from audit.market import Market
from audit.plan import Plan
from audit.publishers import PUBLISHERS, publish
from audit.record import Recorder, Trouble
from audit.server_clients import LOADERS, doze, list_new_keys, load_market, pipeline_plainly, read_server
from audit.servers import Servers, create_feed


def generate_workload(plan: Plan) -> None:
    options = {"out": plan.workload, "scale": plan.scale, "seed": plan.seed, "terminals": 1}
    options |= {"seconds": round(plan.seconds), "tail-seconds": 200}
    command = [f"{plan.kestrel}-lab", "generate", "market", *(f"--{k}={v}" for k, v in options.items())]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def await_all(processes: list[BaseProcess], seconds: float, recorder: Recorder) -> None:
    deadline = time.time() + seconds
    for process in processes:
        process.join(max(0, deadline - time.time()))
        if process.exitcode != 0:
            fate = "did not finish" if process.exitcode is None else f"ended with {process.exitcode}"
            recorder.add(Trouble(f"'{process.name}' {fate}"))
            process.kill()


def play(plan: Plan, servers: Servers, recorder: Recorder) -> None:
    link, desks = spawn(carry_air, plan), Desks(plan, recorder)
    writers = [spawn(publish, plan, number) for number in range(PUBLISHERS)]
    writers += [spawn(load_market, plan, share) for share in range(LOADERS)] + [spawn(doze, plan)]
    writers.append(spawn(pipeline_plainly, plan))
    readers = [spawn(job, plan, s) for job in (read_server, list_new_keys) for s in range(plan.servers)]
    deadline = time.time() + 150
    while not plan.reached("warm") and time.time() < deadline:  # P1 cannot be judged before that.
        time.sleep(0.2)
    until = time.time() + plan.seconds
    with ThreadPoolExecutor() as threads:
        terminal_faults = threads.submit(desks.run_faults, until)
        ServerFaults(plan, servers, recorder).run(until)
        terminal_faults.result()
    plan.announce("quiet")
    await_all(writers, 60, recorder)
    plan.announce("final")
    await_all(readers + desks.processes, 200, recorder)
    link.kill()


def make_record(plan: Plan) -> None:
    for folder in (plan.record, plan.logs, plan.scratch):
        folder.mkdir(parents=True)
    try:
        if not plan.workload.exists():
            generate_workload(plan)
        create_feed(plan)
        recorder = Recorder(plan.record)
        Market(plan).draw_sample(recorder)
        servers = Servers(plan, recorder)
        for server in range(plan.servers):
            servers.start(server)
        if servers.await_health("the start"):
            play(plan, servers, recorder)
        for server in range(plan.servers):
            servers.kill(server)
    finally:
        shutil.rmtree(plan.scratch, ignore_errors=True)
