"""The manual as the packages install it, away from the source tree."""

import re
import subprocess
import sys

from harness import ROOT


def dead_links(folder):
    for page in folder.rglob("*.md"):
        prose = re.sub(r"```.*?```|`[^`\n]*`", "code", page.read_text(), flags=re.DOTALL)
        links = re.findall(r'\]\(([^)\s]+)|^\[[^\]]+\]: (\S+)|(?:src|href)="([^"]+)', prose, re.MULTILINE)
        for link in map("".join, links):
            target = (page.parent / link.partition("#")[0]).resolve()
            if "://" not in link and not (target.exists() and target.is_relative_to(folder)):
                yield f"{page.relative_to(folder)}: {link}"


def test_it_has_the_changelog_and_the_examples_and_no_dead_link(tmp_path):
    subprocess.run([sys.executable, ROOT / "packaging/stage_manual.py", tmp_path], check=True)
    for file in [ROOT / "CHANGELOG.md", *ROOT.glob("examples/*.*"), *ROOT.glob("docs/**/*.md")]:
        assert (tmp_path / file.relative_to(ROOT)).read_bytes() == file.read_bytes()
    assert list(dead_links(tmp_path.resolve())) == []
