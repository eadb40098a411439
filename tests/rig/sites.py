"""Puts a feed's servers at several sites, joined by the lab's delaying router."""

import contextlib
import ctypes
import json
import subprocess
from collections.abc import Collection, Iterator

from rig.feed import Server
from rig.network import CLONE_NEWNET
from rig.programs import KESTREL_LAB


def _enter(namespace: int) -> None:
    assert ctypes.CDLL(None).setns(namespace, CLONE_NEWNET) == 0


class Sites:
    """A server stands on the host that has its address."""

    def __init__(self, router: "subprocess.Popen[str]") -> None:
        assert router.stdin and router.stdout
        self._orders, self._answers = router.stdin, router.stdout
        network = json.loads(self._answers.readline())
        self.hub: str = network["namespace"]
        self.site_of: dict[str, str] = {host["address"]: "ABC"[host["site"]] for host in network["hosts"]}
        self._namespaces = {host["address"]: host["namespace"] for host in network["hosts"]}

    def create_options(self) -> list[str]:
        """For a feed with a server on each host."""
        hosts, sites = ",".join(self.site_of), ",".join(self.site_of.values())
        return ["--hosts", hosts, "--sites", sites, "--interface", "cable", "--no-witness"]

    def start(self, *servers: Server) -> None:
        for server in servers:
            server.start("nsenter", f"--net={self._namespaces[server.host]}")

    def order(self, verb: str, these: Collection[str], those: Collection[str]) -> None:
        """Has the router "block" or "pass" what these hosts send to those."""
        hosts = list(self.site_of)
        for one, other in ((hosts.index(a), hosts.index(b)) for a in these for b in those if a != b):
            print(verb, one, other, file=self._orders, flush=True)
            assert self._answers.readline() == "done\n"

    def _around(self, verb: str, servers: Collection[Server]) -> None:
        inside = {server.host for server in servers}
        self.order(verb, inside, self.site_of.keys() - inside)
        self.order(verb, self.site_of.keys() - inside, inside)

    def cut_off(self, *servers: Server) -> None:
        self._around("block", servers)

    def heal(self, *servers: Server) -> None:
        self._around("pass", servers)


@contextlib.contextmanager
def joined_sites(counts: str, round_trips: str) -> Iterator[Sites]:
    """For the length of the block, this thread is at no distance from any host."""
    command = [str(KESTREL_LAB), "sites", "--sites", counts, "--round-trips", round_trips]
    with (
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as router,
        open("/proc/thread-self/ns/net") as home,
    ):
        sites = Sites(router)
        with open(sites.hub) as hub:
            _enter(hub.fileno())
        try:
            yield sites
        finally:
            _enter(home.fileno())
