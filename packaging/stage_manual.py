"""Copies the manual into the folder that is named, with every file that its pages link to.

The folders keep their places, so a relative link that works in the source tree works there.
"""

import re
import shutil
import sys
from pathlib import Path
from urllib.parse import unquote

ROOT = Path(__file__).resolve().parents[1]
ALWAYS = ["README.md", "CHANGELOG.md", "docs", "examples"]
RELATIVE_LINK = re.compile(r"\]\((?!\w+:)([^)#\s]+)")


def linked_files() -> set[Path]:
    files: set[Path] = set()
    waiting = [ROOT / name for name in ALWAYS]
    while waiting:
        path = waiting.pop().resolve()
        if path.is_dir():
            waiting += [child for child in path.iterdir() if child.name != "__pycache__"]
        elif path.is_file() and path not in files:
            files.add(path)
            if path.suffix == ".md":
                waiting += [path.parent / unquote(link) for link in RELATIVE_LINK.findall(path.read_text())]
    return files


def stage(folder: Path) -> None:
    for file in linked_files():
        copy = folder / file.relative_to(ROOT)
        copy.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(file, copy)


if __name__ == "__main__":
    stage(Path(sys.argv[1]))
