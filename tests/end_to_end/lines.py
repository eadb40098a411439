"""Lines of the tests' own, between a feed's group and a terminal."""

import contextlib
import socket
import threading
import tomllib


@contextlib.contextmanager
def carrying_air(feed, carry):
    """Calls `carry(packet, out)` with each packet, and with None in a lull. `out` is for sending."""

    def listen():
        while not stop.is_set():
            try:
                carry(air.recv(65_536), out)
            except TimeoutError:
                carry(None, out)

    group, port = tomllib.loads(feed.terminal_config.read_text())["lines"][0]["address"].split(":")
    with socket.socket(type=socket.SOCK_DGRAM) as air, socket.socket(type=socket.SOCK_DGRAM) as out:
        air.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        air.bind((group, int(port)))
        membership = socket.inet_aton(group) + socket.inet_aton("127.0.0.1")
        air.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)
        air.settimeout(0.005)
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
