"""The root key cannot be replaced, so only one command at a time may rewrite its file."""

import fcntl
import os

from harness import kestrel


def test_a_rotation_is_refused_while_another_has_the_root_key(make_feed, tmp_path):
    root = make_feed(start=False).folder / "root.key"
    before = root.read_bytes()
    rotate = ("rotate-key", "--root", root, "--out", tmp_path / "signing.key")
    other = os.open(root.parent, os.O_RDONLY)
    fcntl.flock(other, fcntl.LOCK_EX)
    refused = kestrel(*rotate, check=False)
    os.close(other)
    assert refused.returncode == 1 and "in use by another process" in refused.stderr
    assert root.read_bytes() == before and not (tmp_path / "signing.key").exists()
    assert kestrel(*rotate).stdout.startswith("Wrote the signing key") and root.read_bytes() != before
