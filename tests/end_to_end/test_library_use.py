"""The examples, and the library as others take it: installed, as a wheel and from a git URL."""

import os
import re
import shutil
import subprocess
import sys

import pytest

from harness import BUILD, ROOT, kestrel

BUILD_DEADLINE_S = 1200
KEYS = [f"K{number:04}" for number in range(1, 501)]


def run(*command, **environment):
    done = subprocess.run(
        [str(part) for part in command],
        env=os.environ | {name: str(value) for name, value in environment.items()},
        capture_output=True,
        text=True,
        timeout=BUILD_DEADLINE_S,
        cwd="/",
    )
    assert done.returncode == 0, done.stdout[-3000:] + done.stderr[-3000:]
    return done.stdout


def assert_reads_a_portfolio(program, feed, **environment):
    lines = run(program, feed.terminal_config, "last", *KEYS, "nothing", **environment).splitlines()
    assert lines[1:] == [f"{key} {int(key[1:])}.25" for key in KEYS] + ["nothing absent"]


def assert_values_a_portfolio(packages, feed):
    example = ROOT / "examples" / "value_portfolio.py"
    output = run(
        sys.executable,
        example,
        feed.terminal_config,
        "last",
        *(f"{key}=1" for key in [*KEYS, *KEYS]),
        PYTHONPATH=packages,
    )
    assert output.startswith("250750.00 at version ")


def assert_holds_only_a_terminal(binary):
    """Each part has the namespace of its folder."""
    held = set(re.findall(r"kestrel::(\w+)::", run("nm", "--demangle", binary)))
    barred = {part.name for layer in ("server", "tools") for part in (ROOT / "src" / layer).iterdir()}
    assert "page_codec" in held and not held & (barred | {"page_training"})
    assert "grpc" not in run("ldd", binary)


def assert_the_manual_lists_the_packages_of_its_headers(build):
    headers = sorted(
        set(re.findall(r"^ +(/usr/include/\S+)$", run("ninja", "-C", build, "-t", "deps"), re.M))
    )
    packages = set(re.findall(r"^([^:]+):", run("dpkg", "--search", *map(os.path.realpath, headers)), re.M))
    with_the_compiler = re.compile(r"libc6-dev|linux-libc-dev|libstdc\+\+-.*")
    manual = (ROOT / "docs" / "apis.md").read_text()
    assert "libsodium-dev" in packages
    assert {
        name for name in packages if f"`{name}`" not in manual and not with_the_compiler.match(name)
    } == set()


@pytest.fixture(scope="module")
def git_url(tmp_path_factory):
    """A repository of the files as they are now, committed or not."""
    copy = tmp_path_factory.mktemp("repository")
    for name in ("cmake", "include", "layouts", "library", "python", "src"):
        shutil.copytree(
            ROOT / name, copy / name, ignore=shutil.ignore_patterns("build", "*.egg-info", "__pycache__")
        )
    shutil.copy(ROOT / "CMakeLists.txt", copy)
    git = ["git", "-C", copy, "-c", "user.name=test", "-c", "user.email=test@localhost"]
    for step in (["init", "-b", "main"], ["add", "."], ["commit", "-m", "Copy"]):
        run(*git, *step)
    return copy.as_uri()


def test_the_examples(feed):
    feed.redis().hset("K0900", "name", "K0901")
    lines = run(BUILD / "examples/follow_and_pin", feed.terminal_config, "K0900", "name", "ask").splitlines()
    assert [line.split()[::2] for line in lines] == [["newest", "901.50"], ["pinned", "901.50"]]
    lines = run(BUILD / "examples/watch_prices", feed.terminal_config, "K100", "bid", 3).splitlines()
    assert [line.split()[1] for line in lines] == ["K1000=1000.00"] * 3 and len(set(lines)) == 3


def test_an_installed_library_serves_cmake_and_pkg_config(feed, tmp_path):
    prefix = tmp_path / "prefix"
    run("cmake", "--install", BUILD, "--component", "development", "--prefix", prefix)
    examples = shutil.copytree(ROOT / "examples", tmp_path / "examples")
    run("cmake", "-S", examples, "-B", tmp_path / "build", "-G", "Ninja", f"-DCMAKE_PREFIX_PATH={prefix}")
    run("cmake", "--build", tmp_path / "build")
    assert_reads_a_portfolio(tmp_path / "build/read_prices", feed)

    description = next(prefix.rglob("kestrel.pc"))
    flags = run("pkg-config", "--cflags", "--libs", "kestrel", PKG_CONFIG_PATH=description.parent).split()
    run("g++", "-std=c++20", examples / "read_prices.cpp", "-o", tmp_path / "plain", *flags)
    assert_reads_a_portfolio(tmp_path / "plain", feed, LD_LIBRARY_PATH=description.parent.parent)
    assert_holds_only_a_terminal(description.parent.parent / "libkestrel.so")


def test_the_soname_and_the_version_are_those_of_the_changelogs_newest_release():
    newest = re.findall(r"^## (.*)$", (ROOT / "CHANGELOG.md").read_text(), re.M)[0]
    assert kestrel("--version").stdout.split() == ["kestrel", newest]
    soname = f"libkestrel.so.{newest.rpartition('.')[0]}"
    assert f"[{soname}]" in run("readelf", "--dynamic", BUILD / "examples/read_prices")


@pytest.mark.parametrize("added, loads", [("// A remark.", True), ("int added = 0;", False)])
def test_a_program_loads_only_a_library_with_its_own_structs(git_url, tmp_path, added, loads):
    source, build = tmp_path / "source", tmp_path / "build"
    run("git", "clone", git_url, source)
    header = source / "include/kestrel/answer.h"
    header.write_text(header.read_text().replace("struct Answer {", f"struct Answer {{\n  {added}\n"))
    run("cmake", "-S", source, "-B", build, "-G", "Ninja", "-DKESTREL_TERMINAL_ONLY=ON")
    # The loader checks versions before it looks for symbols, so an empty library saves a whole build.
    exports, library = build / "library/exports.map", tmp_path / "empty.so"
    soname = f"-Wl,-soname,{(BUILD / 'library/libkestrel.so').readlink()}"
    run("gcc", "-shared", "-xc", os.devnull, f"-Wl,--version-script={exports}", soname, "-o", library)
    loading = {"LD_PRELOAD": library, "LD_TRACE_LOADED_OBJECTS": "1"}
    said = subprocess.run(BUILD / "examples/read_prices", env=loading, capture_output=True, text=True)
    assert ("version `KESTREL_" not in said.stdout + said.stderr) == loads


def test_cmake_fetches_the_library_from_a_git_url(feed, git_url, tmp_path):
    shutil.copy(ROOT / "examples/read_prices.cpp", tmp_path)
    (tmp_path / "CMakeLists.txt").write_text(
        f"""cmake_minimum_required(VERSION 3.25)
        project(desk CXX)
        include(FetchContent)
        FetchContent_Declare(kestrel GIT_REPOSITORY {git_url} GIT_TAG main)
        FetchContent_MakeAvailable(kestrel)
        add_executable(desk read_prices.cpp)
        target_link_libraries(desk kestrel::kestrel)
        """
    )
    run("cmake", "-S", tmp_path, "-B", tmp_path / "build", "-G", "Ninja")
    run("cmake", "--build", tmp_path / "build")
    assert_reads_a_portfolio(tmp_path / "build/desk", feed)
    assert_holds_only_a_terminal(next(tmp_path.rglob("libkestrel.so")))
    assert_the_manual_lists_the_packages_of_its_headers(tmp_path / "build")


def test_the_manuals_pip_command_makes_a_typed_package_from_a_git_url(feed, git_url, tmp_path):
    manual = (ROOT / "docs" / "apis.md").read_text()
    (make_venv,) = re.findall(r"^python3 -m venv [^&]*", manual, re.M)
    (install,) = re.findall(r"^ +(.*git\+URL.*)$", manual, re.M)
    script = f"cd {tmp_path} && {make_venv} && {install.replace('URL', git_url)}"
    run("bash", "-c", script, PATH="/usr/bin", PIP_NO_INDEX=1, PIP_NO_CACHE_DIR=1)
    (packages,) = tmp_path.glob("venv/lib/*/site-packages")
    assert_values_a_portfolio(packages, feed)
    assert_holds_only_a_terminal(next(packages.glob("kestrel/_native*.so")))
    example = shutil.copy(ROOT / "examples/value_portfolio.py", tmp_path)
    run(
        sys.executable,
        "-m",
        "mypy",
        "--strict",
        "--cache-dir",
        tmp_path / "cache",
        example,
        PYTHONPATH=packages,
    )
