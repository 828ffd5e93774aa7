"""Reference documents in Markdown and HTML keep their subjects and their text."""

import pytest

from concordance.files.omissions import Omissions
from concordance.files.references import reference_in
from concordance.node.reference.passages import passages_of

TABLE = "\n## Hours\n\n| Who | When |\n|---|---|\n| Pharmacy | weekdays<br>weekends |\n"
MARKDOWN = "# Handbook\n\n## Gout\n\n### Signs\n\nHot toe.\n\n## Croup\n\n### Signs\n\nBark.\n"


def passages(text):
    return [*passages_of(reference_in({"id": "a", "text": text}, Omissions()))]


@pytest.mark.parametrize(
    "text",
    [
        MARKDOWN,
        MARKDOWN.replace("\n", "\r\n") + TABLE,
        "# Gout\n\nHot toe.\n\n# Croup\n\nBark.\n",
        "Handbook\n===\n\nGout\n---\n\nHot toe.\n\nCroup\n---\n\nBark.\n",
        "# Handbook\n## Gout\n```\n# dose\n```\nHot toe.\n## Croup\nBark.\n",
        "<html><title>Handbook</title><h2>Gout</h2><h3>Signs</h3>Hot toe.<h2>Croup</h2>Bark.",
        "<h2>Gout</h2>\n<p>Hot toe.</p>\n\n<h2>Croup</h2>\n<p>Bark.</p>",
    ],
)
def test_a_passage_names_its_own_subject_and_no_other(text):
    [toe] = (" ".join(each) for each in passages(text) if "Hot toe" in each.body)
    [bark] = (" ".join(each) for each in passages(text) if "Bark" in each.body)
    assert ("Gout" in toe, "Croup" in toe, "Gout" in bark, "Croup" in bark) == (1, 0, 0, 1)


@pytest.mark.parametrize(
    "text",
    [
        "---\nlayout: page\ntitle: 'Gout'\n---\n\nHot toe.\n",
        "<!DOCTYPE html><html><head><title>Gout</title></head><body><p>Hot toe.</p></body></html>",
    ],
)
def test_front_matter_or_a_page_gives_the_title(text):
    assert passages(text) == [("Gout", "Hot toe.")]


def test_a_tag_takes_no_text_with_it_but_what_is_struck_out():
    [(_, body)] = passages("# Gout\n\n<b>Keep</b> urate <upper limit and pH > 6 <del>or 5</del>")
    assert body == "Keep urate <upper limit and pH > 6"
