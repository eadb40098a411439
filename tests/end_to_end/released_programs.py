"""Runs the programs of an earlier release's manual and examples against this release."""

import ast
import datetime
import os
import re
import sys
import textwrap

from harness import BUILD, DEADLINE_S, KESTREL, ROOT, SHARE_PRICES, Feed
from rig.programs import run

sys.path.append(str(BUILD / "python"))

INSTRUMENTS = """symbol,bid,ask,last,underlying
AAPL,164.65,164.67,164.66,
MSFT,290.01,290.03,290.02,
AAPL.C250,1.10,1.20,1.15,AAPL
"""
# Each example's arguments after the terminal file, and a pattern for what it prints.
EXAMPLES = {
    "read_prices.cpp": ("last AAPL NOPE", r"AAPL 164.66\nNOPE absent"),
    "follow_and_pin.cpp": ("AAPL.C250 underlying last", r"newest \d+ 164.66\npinned \d+ 164.66"),
    "watch_prices.cpp": ("AAPL. last 1", r"AAPL.C250=1.15"),
    "watch_prices.py": ("AAPL. last 1", r"AAPL.C250=1.15"),
    "scan_market.cpp": ("last", r"^\d+ 3 "),
    "time_reads.cpp": ("last", r"^[\d.]+( 1|\t\d+\t164\.66)$"),
    "value_portfolio.py": ("last AAPL=2 MSFT=1", r"^619.34 at version"),
}


def check_readme(tree, place):
    """All but the last command, which runs until it is stopped. A draft now needs the prices' terms."""
    blocks = (tree / "README.md").read_text().split("\n\n")
    commands = next(block for block in blocks if block.startswith("    build/kestrel draft"))
    (place / "build").mkdir()
    (place / "build" / "kestrel").symlink_to(KESTREL)
    script = "trap 'kill $(jobs -p); wait' EXIT\n" + textwrap.dedent(commands).rpartition("\n")[0]
    if "--multiplier" not in script:
        refused = run("timeout", DEADLINE_S, "bash", "-ec", script, cwd=place, check=False)
        assert refused.returncode != 0 and not (place / "feed").exists(), refused
        # The draft's remarks name that option too, so only the error counts.
        assert "--multiplier" in refused.stderr.partition("kestrel: ")[2], refused
        script = script.replace(" > schema.json", f" {' '.join(map(str, SHARE_PRICES))} > schema.json")
    assert "290.01" in run("timeout", DEADLINE_S, "bash", "-ec", script, cwd=place).stdout


def check_examples(tree, feed, place):
    environment = os.environ | {
        "LD_LIBRARY_PATH": str(BUILD / "library"),
        "PYTHONPATH": str(BUILD / "python"),
    }
    for source in [*tree.glob("examples/*.cpp"), *tree.glob("examples/*.py")]:
        if source.name == "publish_prices.py":  # It takes a server, and would change what the others read.
            continue
        command = [sys.executable, source]
        if source.suffix == ".cpp":
            command = [place / source.stem]
            library = [f"-I{ROOT / 'include'}", f"-L{BUILD / 'library'}", "-lkestrel"]
            run("g++", "-std=c++20", source, "-o", *command, *library)
        arguments, wanted = EXAMPLES[source.name]
        command += [feed.terminal_config, *arguments.split()]
        printed = run(*command, input="AAPL\n", env=environment, timeout=DEADLINE_S).stdout
        assert re.search(wanted, printed), (source, printed)


def ending_its_watches(block):
    """The manual's loops over a watch never end, so each is left at its first answer."""
    program = ast.parse(block)
    for node in ast.walk(program):
        if isinstance(node, ast.For) and ast.unparse(node.iter) == "watch":
            node.body += ast.parse("if update.answer is not None: break").body
    return ast.unparse(program)


def with_a_run(block):
    """The changelog's step for a publisher that chose its own name."""
    return re.sub(r'("KESTREL.BATCH", )"[^"]+"', r'\1client.execute_command("KESTREL.OPEN")', block)


def check_python_blocks(tree, feed):
    import pandas

    def in_a_moment(*far_future, tzinfo):
        return datetime.datetime.now(tzinfo) + datetime.timedelta(seconds=1)

    names = {"pandas": pandas, "datetime": in_a_moment, "timezone": datetime.timezone}
    names |= {"portfolio": ["AAPL", "MSFT"], "client": feed.redis(), "sequence": 1}
    python_page = next(page for page in ("python.md", "apis.md") if (tree / "docs" / page).exists())
    pages = "".join((tree / "docs" / page).read_text() for page in (python_page, "publishing.md"))
    first, *others = re.findall(r"```python\n(.*?)```", pages, re.DOTALL)
    exec(first.replace("terminal.toml", str(feed.terminal_config)), names)
    with names["kestrel"].Terminal(feed.terminal_config) as names["terminal"]:
        for block in others:
            exec(ending_its_watches(with_a_run(block)), names)
    assert str(names["price"]) == "164.66" and list(names["chain"]) == ["AAPL.C250"] and names["version"] > 0


def check_programs(tree, place):
    (place / "instruments.csv").write_text(INSTRUMENTS)
    check_readme(tree, place)
    feed = Feed(place / "feed")
    try:
        check_examples(tree, feed.start(), place)
        check_python_blocks(tree, feed)
    finally:
        feed.kill()
    print("Its README's commands, its examples and its manual's Python work with this release.")
