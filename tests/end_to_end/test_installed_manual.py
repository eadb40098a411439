"""The manual as the packages install it, away from the source tree."""

import re
import subprocess
import sys

from harness import ROOT


def without_code_blocks(page):
    return re.sub(r"```.*?```", "code", page.read_text(), flags=re.DOTALL)


def anchors(page):
    """The names that a viewer gives to the page's headings."""
    headings = re.findall(r"^#+ (.*)$", without_code_blocks(page), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_live(link, page, folder):
    path, _, anchor = link.partition("#")
    target = (page.parent / path).resolve() if path else page
    return target.exists() and target.is_relative_to(folder) and (not anchor or anchor in anchors(target))


def dead_links(folder):
    for page in folder.rglob("*.md"):
        prose = re.sub(r"`[^`\n]*`", "code", without_code_blocks(page))
        links = re.findall(r'\]\(([^)\s]+)|^\[[^\]]+\]: (\S+)|(?:src|href)="([^"]+)', prose, re.MULTILINE)
        for link in map("".join, links):
            if "://" not in link and not is_live(link, page, folder):
                yield f"{page.relative_to(folder)}: {link}"


def test_a_link_to_a_missing_page_or_heading_is_dead(tmp_path):
    (tmp_path / "a.md").write_text("# A\n[1](#a) [2](b.md#the-air) [3](b.md#code) [4](c.md) [5](#b)\n")
    (tmp_path / "b.md").write_text("## The `[air]`\n```\n# code\n```\n")
    assert list(dead_links(tmp_path.resolve())) == ["a.md: b.md#code", "a.md: c.md", "a.md: #b"]


def test_the_source_names_only_pages_that_exist():
    search = ["git", "grep", "-ohE", r"\b(docs|journal)/[a-z/-]+\.md"]
    pages = set(subprocess.check_output(search, cwd=ROOT, text=True).split())
    assert pages and [page for page in pages if not (ROOT / page).is_file()] == []


def test_it_has_the_changelog_and_the_examples_and_no_dead_link(tmp_path):
    subprocess.run([sys.executable, ROOT / "packaging/stage_manual.py", tmp_path], check=True)
    for file in [ROOT / "CHANGELOG.md", *ROOT.glob("examples/*.*"), *ROOT.glob("docs/**/*.md")]:
        assert (tmp_path / file.relative_to(ROOT)).read_bytes() == file.read_bytes()
    assert list(dead_links(tmp_path.resolve())) == []
