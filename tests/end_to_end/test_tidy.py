"""`tools/tidy` checks a folder as one unit, and must still find all that it would in each file alone."""

import re
import shutil
import subprocess

from harness import ROOT

# Each line draws one warning, and all but the first come from checks that look only at the main file.
PLANTED = """#include "shared.h"
int BadName{0}();
#include "shared.h"
namespace {{ constexpr int kUnused{0} = 1; }}
using other::helper{0};
#ifndef FLAG
#ifndef FLAG
#endif
#endif
"""
WARNINGS = {
    2: "readability-identifier-naming",
    3: "readability-duplicate-include",
    4: "clang-diagnostic-unused-const-variable",
    5: "misc-unused-using-decls",
    7: "readability-redundant-preprocessor",
}
SOURCES = ["first.cpp", "last.cpp", "one_test.cpp", "two_test.cpp"]
HEADER = "#pragma once\nnamespace other { int helper0(), helper1(), helper2(), helper3(); }\n"


def tidy(tree, files):
    """Gives the status, and each warning's file, line and check."""
    part = tree / "src/base/part"
    part.mkdir(parents=True)
    for name in ("cmake", "tools"):
        shutil.copytree(ROOT / name, tree / name)
    for name in ("CMakeLists.txt", ".clang-tidy"):
        shutil.copy(ROOT / name, tree)
    for name, text in {"CMakeLists.txt": "kestrel_part(part)", "shared.h": HEADER, **files}.items():
        (part / name).write_text(text)
    done = subprocess.run(tree / "tools/tidy", capture_output=True, text=True)
    print(done.stdout, done.stderr)
    found = re.findall(r"(?m)/part/([\w.]+):(\d+):\d+: error: .*\[([\w-]+)", done.stdout)
    return done.returncode, {(file, int(line), check) for file, line, check in found}


def test_each_warning_is_found_at_its_line_in_every_file(tmp_path):
    files = {name: PLANTED.format(number) for number, name in enumerate(SOURCES)}
    wanted = {(name, *warning) for name in SOURCES for warning in WARNINGS.items()}
    files["shared.h"] = HEADER + "int BadName();\n"
    assert tidy(tmp_path, files) == (1, wanted | {("shared.h", 3, WARNINGS[2])})


def test_a_using_declaration_that_only_a_later_file_uses_is_found(tmp_path):
    declared = '#include "shared.h"\nusing other::helper0;\n'
    files = {"first.cpp": declared, "last.cpp": declared + "int use() { return helper0(); }\n"}
    assert tidy(tmp_path, files) == (1, {("first.cpp", 2, WARNINGS[5])})


def test_files_may_include_the_same_header(tmp_path):
    assert tidy(tmp_path, dict.fromkeys(SOURCES, '#include "shared.h"\n')) == (0, set())
