"""Tells how long a test's cores kept a sleeper from waking. A stall may explain a failure, and excuses none.

It sleeps in a process of its own, so that a busy interpreter does not count.
"""

import os
import select
import subprocess
import sys
import time

NAP_S = 0.01


class StallProbe:
    """It shares the caller's cores, and ends with the caller."""

    def __init__(self):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process = subprocess.Popen([sys.executable, __file__], bufsize=0, **pipes)

    def longest_stall_s(self):
        """Since the last call."""
        self.process.stdin.write(b"?")
        return float(self.process.stdout.readline())

    def close(self):
        self.process.kill()
        self.process.communicate()


def answer_until_closed():
    longest, woke = 0.0, time.monotonic()
    while True:
        asked = select.select([sys.stdin], [], [], NAP_S)[0]
        before, woke = woke, time.monotonic()
        longest = max(longest, woke - before - NAP_S)
        if asked:
            if not os.read(sys.stdin.fileno(), 1):
                return
            print(longest, flush=True)
            longest = 0.0


if __name__ == "__main__":
    answer_until_closed()
