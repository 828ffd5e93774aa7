"""Every link between the project's own pages leads somewhere."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[1]
PATTERNS = ["*.md", "docs/*.md", "journal/**/*.md", "tests/outside/*.md"]
PAGES = [page for pattern in PATTERNS for page in ROOT.glob(pattern)]


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def leads_somewhere(page, link):
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in anchors(target))


def test_links_lead_to_files_and_headings_that_exist():
    links = [
        (page, link)
        for page in PAGES
        for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", page.read_text())
    ]
    assert links
    assert [(page.name, link) for page, link in links if not leads_somewhere(page, link)] == []


def test_the_code_names_only_pages_that_exist():
    patterns = ["src/**/*.py", "tests/**/*.py", "benchmarks/*.py", "examples/*.*"]
    patterns += ["deploy/**/*.*", "deploy/Containerfile"]
    named = {
        (file.name, page)
        for pattern in patterns
        for file in ROOT.glob(pattern)
        for page in re.findall(r"\bdocs/[\w-]+\.md", file.read_text())
    }
    assert named
    assert [(file, page) for file, page in named if not (ROOT / page).exists()] == []
