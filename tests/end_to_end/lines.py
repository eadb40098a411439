"""Lines of the tests' own, between a feed's group and a terminal."""

import contextlib
import ipaddress
import select
import socket
import threading
import tomllib


def joined(group, port):
    air = socket.socket(type=socket.SOCK_DGRAM)
    air.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    air.bind((group, port))
    membership = socket.inet_aton(group) + socket.inet_aton("127.0.0.1")
    air.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)
    return air


@contextlib.contextmanager
def carrying_air(feed, carry, channel=0):
    """Calls `carry(packet, out)` with each packet, and with None in a lull. `out` is for sending."""

    def listen():
        while not stop.is_set():
            ready = select.select([reports, air], [], [], 0.005)[0]
            for packet in [each.recv(65_536) for each in ready] or [None]:
                carry(packet, out)

    group, port = tomllib.loads(feed.terminal_config.read_text())["lines"][0]["address"].split(":")
    group = str(ipaddress.ip_address(group) + 256 * channel)
    with (
        joined(group, int(port)) as air,
        joined(group, int(port) + 1000) as reports,
        socket.socket(type=socket.SOCK_DGRAM) as out,
    ):
        stop = threading.Event()
        listener = threading.Thread(target=listen)
        listener.start()
        try:
            yield
        finally:
            stop.set()
            listener.join()


def terminal_on(lines, feed, folder):
    """Writes a terminal file that listens to these addresses in place of the group, and gives its path."""
    folder.mkdir()
    settings = feed.terminal_config.read_text().split("[[lines]]")[0]
    config = folder / "terminal.toml"
    config.write_text(settings + "".join(f'[[lines]]\naddress = "{host}:{port}"\n' for host, port in lines))
    return config
