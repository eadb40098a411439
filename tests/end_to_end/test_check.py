"""What `tools/check` chooses, in a small repository."""

import shlex
import shutil

import pytest

from harness import ROOT
from rig.programs import run

TREE = {
    "tests/by_folder.toml": """seeds = ["src/low/"]
[end_to_end]
"src/" = "any"
"src/low/" = "low other"
""",
    "src/low/CMakeLists.txt": "kestrel_part(low)",
    "src/high/CMakeLists.txt": "kestrel_part(high\n  LINKS kestrel_low)",
    "src/slow/CMakeLists.txt": "kestrel_part(slow LINKS kestrel_low TEST_SHARDS 2)",
    "src/top/CMakeLists.txt": "kestrel_part(top LINKS kestrel_high)",
    **{f"src/{part}/a{end}.cpp": "" for part in ("low", "high", "slow", "top") for end in ("", "_test")},
    **{f"tests/end_to_end/test_{name}.py": "" for name in ("any", "low", "other", "unlisted")},
}


def git(tree, *arguments):
    return run("git", "-c", "user.name=test", "-c", "user.email=test@localhost", *arguments, cwd=tree)


def write(tree, files):
    for name, text in files.items():
        (tree / name).parent.mkdir(parents=True, exist_ok=True)
        (tree / name).write_text(text)


@pytest.fixture
def tree(tmp_path):
    write(tmp_path, TREE | {"tools/check": ""})
    shutil.copy(ROOT / "tools/check", tmp_path / "tools")
    git(tmp_path, "init", "-b", "main")
    git(tmp_path, "add", ".")
    git(tmp_path, "commit", "-m", "First")
    git(tmp_path, "switch", "-c", "work")
    return tmp_path


def choice(tree):
    words = shlex.split(run(tree / "tools/check", "--dry-run").stdout.replace("\\\n", ""))
    at = words.index("tools/stages")
    return " ".join(words[at + 1 :]), dict(word.split("=") for word in words[:at])


def test_a_source_brings_its_folder_what_links_it_and_its_row(tree):
    write(tree, {"src/low/a.cpp": "int a;"})
    git(tree, "commit", "-am", "Second")
    stages, variables = choice(tree)
    assert stages == "lint tidy unit real-time-unit seeds planted-changed tool-tests end-to-end real-time"
    assert (variables["FOLDERS"], variables["PARTS"]) == ("src/low", "high low")
    assert variables["FILES"] == "tests/end_to_end/test_low.py tests/end_to_end/test_other.py"


def test_a_test_brings_only_itself_even_before_it_is_added(tree):
    write(tree, {"src/low/new_test.cpp": "", "tests/end_to_end/test_new.py": ""})
    (tree / "tests/end_to_end/test_unlisted.py").unlink()
    stages, variables = choice(tree)
    assert "seeds" not in stages
    assert (variables["PARTS"], variables["FILES"]) == ("low", "tests/end_to_end/test_new.py")


def test_what_main_has_gained_since_is_no_part_of_the_change(tree):
    git(tree, "switch", "main")
    write(tree, {"src/low/a.cpp": "int a;"})
    git(tree, "commit", "-am", "Second")
    git(tree, "switch", "work")
    write(tree, {"notes.md": "Words"})
    assert choice(tree) == ("lint", {})


def test_a_row_that_names_no_file_is_refused(tree):
    (tree / "tests/end_to_end/test_other.py").unlink()
    done = run(tree / "tools/check", "--dry-run", check=False)
    assert done.returncode == 1 and "test_other.py, which does not exist" in done.stderr
