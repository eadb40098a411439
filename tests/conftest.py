"""What the whole run needs before its workers start. They inherit it."""

import os
import signal

import pytest

from rig.network import become_root


def pytest_configure(config: pytest.Config) -> None:
    if hasattr(config, "workerinput"):
        return  # A worker has threads by now, and may not be on its main one.
    # A shell's background job ignores Ctrl-C, and would hand that on to the programs under test.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    become_root()
    # Some tests run make, or the tools that it runs, and must not take over this run's choices.
    for name in ("MAKEFLAGS", "FOLDERS", "PARTS", "FILES", "SEED_COUNT", "PLANT", "STOP_EARLY"):
        os.environ.pop(name, None)
