"""The build refuses an include or a link that goes against the layers."""

import shutil
import subprocess

import pytest

from harness import ROOT


@pytest.fixture(scope="module")
def configured(tmp_path_factory):
    """Shared, since finding the packages takes most of the time."""
    tree = tmp_path_factory.mktemp("tree")
    for name in ("cmake", "include", "src", "web"):
        shutil.copytree(ROOT / name, tree / name)
    shutil.copy(ROOT / "CMakeLists.txt", tree)
    (tree / "src/terminal/core/probe.cpp").touch()
    assert configure(tree) is None
    return tree


@pytest.fixture
def tree(configured):
    yield configured
    shutil.copytree(ROOT / "src", configured / "src", dirs_exist_ok=True)


def errors_of(tree, *command):
    done = subprocess.run(command, cwd=tree, capture_output=True, text=True)
    return done.stdout + done.stderr if done.returncode else None


def configure(tree):
    return errors_of(tree, "cmake", "-S", ".", "-B", "build", "-G", "Ninja")


def test_a_part_sees_only_the_headers_of_what_it_links(tree):
    probe = tree / "src/terminal/core/probe.cpp"

    def errors_from_including(header):
        assert (tree / "src" / header).is_file()
        probe.write_text(f'#include "{header}"\n')
        return errors_of(tree, "ninja", "-C", "build", f"{probe}^")

    assert errors_from_including("base/record/basics.h") is None
    for header in ("server/store/store.h", "format/page_training/page_trainer.h", "base/os/clock.h"):
        assert f"{header}: No such file" in errors_from_including(header)


@pytest.mark.parametrize("reader", ["importer", "loader"])
def test_nothing_that_reads_a_load_sees_the_guesses(tree, reader):
    probe = min(
        file for file in (tree / "src/tools" / reader).glob("*.cpp") if not file.stem.endswith("_test")
    )
    header = "tools/drafting/draft_source.h"
    assert (tree / "src" / header).is_file()
    probe.write_text(f'#include "{header}"\n')
    assert f"{header}: No such file" in errors_of(tree, "ninja", "-C", "build", f"{probe}^")


def test_a_part_links_only_downwards(tree):
    for part, link in [("core", "store"), ("runtime", "etcd_protocol"), ("wire", "page_training")]:
        with open(next(tree.glob(f"src/*/{part}/CMakeLists.txt")), "a") as rules:
            rules.write(f"target_link_libraries(kestrel_{part} PRIVATE kestrel_{link})\n")
    with open(tree / "src/base/csv/CMakeLists.txt", "a") as rules:
        rules.write("target_link_libraries(kestrel_csv PRIVATE kestrel_bits)\n")
    errors = configure(tree)
    assert "kestrel_core brings src/server/store into src/terminal/core" in errors
    assert "kestrel_runtime brings src/server/etcd_log into src/terminal/runtime" in errors
    assert "kestrel_wire brings src/format/page_training into src/terminal/core" in errors
    assert "kestrel_csv brings src/format/bits into src/base/csv" in errors
