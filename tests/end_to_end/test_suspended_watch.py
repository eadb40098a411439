"""A watch that was suspended, as by Ctrl-Z, does not blame its daemon for hanging up."""

import os
import signal
import socket
import subprocess

from harness import DEADLINE_S
from rig import programs


def test_a_watch_connects_again_once_if_it_was_suspended_in_the_middle_of_a_line(make_feed):
    with socket.create_server(("127.0.0.1", 0)) as daemon:
        daemon.settimeout(DEADLINE_S)
        address = f"127.0.0.1:{daemon.getsockname()[1]}"
        command = [programs.KESTREL, "read", "K0001", "--watch", "--json", "--daemon", address]
        command += ["--config", make_feed().terminal_config]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as watch:
            try:
                with daemon.accept()[0] as first:
                    first.sendall(b'HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\nffff\r\n{"state":')
                    watch.send_signal(signal.SIGSTOP)
                    os.waitpid(watch.pid, os.WUNTRACED)
                watch.send_signal(signal.SIGCONT)
                daemon.accept()[0].close()
                assert "is not answering" in watch.communicate(timeout=DEADLINE_S)[1]
                assert watch.returncode == 1
            finally:
                watch.kill()
