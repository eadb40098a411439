"""A data folder belongs to one feed and to one user."""

import os
import shutil
import subprocess

import pytest

from harness import DEADLINE_S, KESTREL, kestrel, wait_until


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("trial_ran", [False, True])
def test_no_command_takes_up_the_data_of_another_feed(make_feed, tmp_path, trial_ran):
    trial, feed = make_feed(start=trial_ran), make_feed(servers=3, start=False)
    trial.kill()
    server, backup = feed.servers[0], tmp_path / "backup"
    shutil.copy(next(server.data.rglob("*.checkpoint")), backup)
    shutil.rmtree(server.data)
    shutil.copytree(trial.servers[0].data, server.data, ignore=shutil.ignore_patterns("*:0"))
    if trial_ran:
        shutil.rmtree(server.data / "checkpoints")  # As if a bundle's own had been copied over them.
    before = contents(server.data)
    for command in (["serve"], ["recover"], ["restore", backup]):
        words = [KESTREL, *command, "--config", server.config]
        done = subprocess.run(words, capture_output=True, text=True, timeout=DEADLINE_S)
        assert done.returncode != 0 and "holds the data of another feed" in done.stderr
    assert contents(server.data) == before


def test_root_leaves_no_files_that_the_servers_user_cannot_read(make_feed, tmp_path):
    server, backup = make_feed(start=False).servers[0], tmp_path / "backup"
    shutil.copy(next(server.data.rglob("*.checkpoint")), backup)
    shutil.rmtree(server.data)
    try:
        os.chown(server.bundle, 65534, 65534)
    except OSError:
        pytest.skip("only root can give a folder to another user")
    for command in (["recover"], ["restore", backup]):
        assert "as that user" in kestrel(*command, "--config", server.config, check=False).stderr
    assert not server.data.exists()


def test_a_server_syncs_its_bundle_before_its_member_starts(make_feed, tmp_path):
    (server,) = make_feed(start=False).servers
    copied = [server.config, server.bundle / "signing.key", *server.data.glob("checkpoints/*")]
    server.start("strace", "-DD", "-f", "--seccomp-bpf", "-y", "--trace=fsync", "-o", tmp_path / "trace")
    wait_until(lambda: server.status().get("ready"), "its start")
    server.kill()
    early = (tmp_path / "trace").read_text().partition("/etcd-0")[0]
    for path in copied:
        assert f"<{path.resolve()}>" in early and f"<{path.resolve().parent}>" in early
