"""Runs the manual's examples: every complete program, and every `sh` block. A `console` block is not run.

released/ has those of each release's manual, word for word. One may change only by a step of the changelog.
"""

import re
import textwrap

import pytest
from conftest import CHECKOUT, run

PAGES = [CHECKOUT / "README.md", *sorted(CHECKOUT.glob("docs/*.md")),
         *sorted(CHECKOUT.glob("tests/install/released/*.md"))]
FLAGS = "-Wall -Wextra -Werror $(pkg-config --cflags --libs fablock)"

# For each language: what makes a block a complete program, and how to run one.
PROGRAMS = {
    "cpp": ("int main(", f"c++ -std=c++20 -x c++ program {FLAGS} && ./a.out"),
    "c": ("int main(", f"cc -x c program {FLAGS} && ./a.out"),
    "python": ("import fablock", "python3 program"),
}


def blocks(page, language):
    fenced = re.findall(rf"^( *)```{language}\n(.*?)^\1```$", page.read_text(), re.MULTILINE | re.DOTALL)
    return [textwrap.dedent(text) for _, text in fenced]


def programs():
    for page in PAGES:
        for language, (sign, command) in PROGRAMS.items():
            for number, text in enumerate(blocks(page, language), 1):
                if sign in text:
                    yield pytest.param(text, command, id=f"{page.name}-{language}-{number}")


@pytest.mark.parametrize("text, command", programs())
def test_a_program_of_the_manual_runs(text, command, installed, tmp_path):
    (tmp_path / "program").write_text(text)
    run(command, tmp_path, installed, timeout=120)


@pytest.mark.parametrize("page", [page for page in PAGES if blocks(page, "sh")], ids=lambda page: page.name)
def test_the_commands_of_a_page_run_in_order(page, installed, tmp_path):
    run("".join(blocks(page, "sh")), tmp_path, installed, timeout=120)


@pytest.mark.parametrize("page, language, example", [
    ("README.md", "cpp", "quickstart.cpp"),
    ("docs/c.md", "c", "quickstart.c"),
    ("docs/python.md", "python", "quickstart.py"),
])
def test_a_page_opens_with_the_example_that_is_installed(page, language, example):
    assert blocks(CHECKOUT / page, language)[0] == (CHECKOUT / "examples" / example).read_text()
