"""Keeps the manual in one piece."""

import re
from pathlib import Path

CHECKOUT = Path(__file__).resolve().parents[2]
README = CHECKOUT / "README.md"
INDEX = CHECKOUT / "docs/README.md"
MANUAL = sorted(CHECKOUT.glob("docs/*.md"))
JOURNAL = sorted(CHECKOUT.glob("journal/*.md"))


def prose(page):
    return re.sub(r"^ *```.*?^ *```$", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def links(page):
    """The file and the anchor of each link within the repository."""
    for target in re.findall(r"\]\(([^):]+)\)", prose(page)):
        path, _, anchor = target.partition("#")
        yield (page.parent / path).resolve() if path else page, anchor


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def test_every_link_leads_somewhere():
    dead = [f"{page.name}: {file.name}#{anchor}" for page in [README, *MANUAL, *JOURNAL]
            for file, anchor in links(page) if not file.exists() or (anchor and anchor not in anchors(file))]
    assert not dead, "\n".join(dead)


def test_the_readme_links_the_index_which_links_every_page():
    assert INDEX in {file for file, _ in links(README)}
    assert set(MANUAL) - {file for file, _ in links(INDEX)} == {INDEX}


def test_the_readme_is_short_before_its_known_issues():
    assert len(README.read_text().partition("\n## Known issues\n")[0].split()) < 1000


def test_every_source_path_in_the_manual_exists():
    named = [(page.name, path) for page in [README, *MANUAL] for path in
             re.findall(r"`((?:audit|bench|examples|scripts|sim|spec|src|tests)/[\w./-]*)[` ]", prose(page))]
    assert named
    assert [(page, path) for page, path in named if not (CHECKOUT / path).exists()] == []


def test_every_test_that_the_readme_names_exists():
    files = [file for kind in ("py", "cpp") for file in CHECKOUT.glob(f"tests/**/*.{kind}")]
    words = {word for file in files for word in re.findall(r"\w+", file.read_text())}
    named = re.findall(r"`(?:[A-Z]\w+\.(?=[A-Z])|(?=test_))(\w+)`", README.read_text())
    assert named and set(named) - words == set()
