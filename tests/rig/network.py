"""Keeps every packet on this machine."""

import ctypes
import os
from pathlib import Path

from rig.programs import run

CLONE_NEWNS = 0x00020000
CLONE_NEWUSER = 0x10000000
CLONE_NEWNET = 0x40000000


def _unshare(flags: int) -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(flags) != 0:
        raise OSError(ctypes.get_errno(), "a network namespace needs root, or user namespaces")


def become_root() -> None:
    """Any other user becomes root of a user namespace. Call it before starting a thread."""
    user, group = os.geteuid(), os.getegid()
    if user != 0:
        _unshare(CLONE_NEWUSER)
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {user} 1")
        Path("/proc/self/gid_map").write_text(f"0 {group} 1")
    os.environ["PATH"] += ":/usr/sbin:/sbin"


def enter_network_namespace() -> None:
    """Moves this thread, and all that it starts, to a network that has only loopback."""
    become_root()
    _unshare(CLONE_NEWNET)
    run("ip", "link", "set", "lo", "up")


def enter_mount_namespace() -> None:
    """From now on, what this thread mounts is seen only by itself and by what it starts."""
    _unshare(CLONE_NEWNS)
    run("mount", "--make-rprivate", "/")
