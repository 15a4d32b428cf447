"""Holds the man page against the command's --help.

The help lists no exit statuses and few variables, so those two sections are held against the source too.
"""
import os
import pathlib
import re

import pytest

from harness import fablock

CHECKOUT = pathlib.Path(__file__).parents[2]
PAGE = (CHECKOUT / "docs/fablock.1").read_text().replace("\\-", "-")
SPELLING = r"(?<![\w-])--?[a-zA-Z][a-z-]*"


def help_of(*subcommand):
    return fablock(*subcommand, "--help").stdout.decode()


SUBCOMMANDS = re.findall(r"^  (\w[\w-]*)(?:,|  )", help_of(), re.MULTILINE)


def section(title):
    return re.search(rf"^\.S[SH] {title}\n(.*?)^\.S[SH] ", PAGE, re.MULTILINE | re.DOTALL)[1]


def entries(title):
    """The tag and the text of each tagged paragraph in a section of the man page."""
    paragraphs = [paragraph.partition("\n") for paragraph in section(title).split(".TP\n")[1:]]
    return [(tag, " ".join(text.split())) for tag, _, text in paragraphs]


def tags(title):
    return {tag.split()[1] for tag, _ in entries(title)}


def options_in_page(title):
    """Each spelling of each option, with its description."""
    return {name: text for tag, text in entries(title) for name in re.findall(SPELLING, tag)}


def options_in_help(*subcommand):
    """The same, from the help."""
    listed = help_of(*subcommand).partition("Options:\n")[2].partition("\n\n")[0]
    options = re.findall(r"^  (-\S+)(.*(?:\n   .*)*)", listed, re.MULTILINE)
    return {name: " ".join(text.split()) for names, text in options for name in names.split(",")}


def defaults_in_help(subcommand):
    """The help gives a default as `TYPE=value`, or as `(default: value)` with any remark after a comma."""
    found = {name: re.search(r"^\S+=(\S+)|\(default: ([^,)]+)", text)
             for name, text in options_in_help(subcommand).items()}
    return {name: match[1] or match[2] for name, match in found.items() if match}


def found_in_source(folder, pattern):
    files = (CHECKOUT / folder).glob("**/*.[ch]pp")
    return {match for file in files for match in re.findall(pattern, file.read_text())}


def test_the_page_has_exactly_the_subcommands():
    assert sorted(re.findall(r"^\.SS (.*)", PAGE, re.MULTILINE)) == sorted(SUBCOMMANDS)


@pytest.mark.parametrize("subcommand", SUBCOMMANDS)
def test_the_page_has_exactly_the_options(subcommand):
    in_help = set(options_in_help(subcommand))
    assert "--help" in in_help
    assert set(options_in_page(subcommand)) == in_help - set(options_in_page("COMMON OPTIONS"))


def test_every_common_option_exists():
    existing = set(options_in_help()).union(*map(options_in_help, SUBCOMMANDS))
    assert set(options_in_page("COMMON OPTIONS")) <= existing


@pytest.mark.parametrize("subcommand", SUBCOMMANDS)
def test_the_page_has_exactly_the_defaults(subcommand):
    in_help = defaults_in_help(subcommand)
    described = options_in_page("COMMON OPTIONS") | options_in_page(subcommand)
    in_page = {name: default for name in options_in_help(subcommand)
               if (default := described[name].partition("The default is ")[2])}
    assert set(in_page) == set(in_help)
    for name, default in in_help.items():
        assert re.match(rf"{re.escape(default)}[.,]?( |$)", in_page[name]), name


def test_the_page_has_exactly_the_exit_statuses():
    of_sysexits = {getattr(os, name) for name in found_in_source("src/cli", r"\bEX_[A-Z]+\b")}
    answer_is_no = 1
    assert set(map(int, tags("EXIT STATUS"))) == of_sysexits | {answer_is_no}


def test_the_page_has_exactly_the_variables():
    helps = "".join(help_of(subcommand) for subcommand in SUBCOMMANDS)
    used = (set(re.findall(r"\bFABLOCK_[A-Z_]+", helps))
            | found_in_source("src", r'[gs]etenv\("(\w+)"')
            | found_in_source("src", r'"\(?(FABLOCK_[A-Z_]+)[="]'))
    assert tags("ENVIRONMENT") == used
