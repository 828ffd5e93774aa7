"""A head that is read from the cache, less its ids, is what the parser would make of it."""

import pytest

from concordance.hub.http import parsing
from concordance.hub.refusal import HubRefusal

START = b"POST /v1/answers HTTP/1.1\r\nHost: hub\r\n"
IDS = b"concordance-question: %s\r\nconcordance-call: %s\r\n"


def read_by(read, text):
    try:
        return read(bytearray(text))
    except HubRefusal as refusal:
        return refusal.problem.code


@pytest.mark.parametrize("after", [b"", b"Content-Length: 7\r\n", b" folded\r\n", b"no colon\r\n"])
@pytest.mark.parametrize("ids", [(b"q.1-a", b"c1"), (b"q 1", b"c1"), (b"q", b"c\x00"), (b"", b"c")])
@pytest.mark.parametrize(
    "unsent", [b"", b"concordance-unsent: a,b-1\r\n", b"concordance-unsent: a, b\r\n"]
)
def test_the_ids_change_nothing_else(unsent, ids, after):
    text = START + unsent + IDS % ids + after + b"\r\n"
    usual = read_by(lambda buffer: parsing.take_usual_head(buffer)[0], text)
    assert usual == read_by(parsing.HeadParser().feed, text)


@pytest.mark.parametrize("after", [b"", b"tracestate: a=1\r\n", b" b\r\n", b"Traceparent: 0\r\n"])
@pytest.mark.parametrize("parent", [b"00-ab-cd-01", b"00-ab cd", b"", b"0\x00"])
def test_a_trace_changes_nothing_else(parent, after):
    text = START + IDS % (b"q", b"c") + b"traceparent: %s\r\n" % parent + after + b"\r\n"
    usual = read_by(lambda buffer: parsing.take_usual_head(buffer)[0], text)
    assert usual == read_by(parsing.HeadParser().feed, text)


def test_heads_that_differ_only_in_their_trace_are_parsed_once():
    parsing._whole_head.cache_clear()
    for each in b"1", b"2", b"3":
        text = START + IDS % (each, each) + b"traceparent: 00-%s\r\n\r\n" % each
        head, _ = parsing.take_usual_head(bytearray(text))
        assert head.headers["traceparent"] == f"00-{each.decode()}"
    assert parsing._whole_head.cache_info().misses == 1


def test_heads_that_differ_only_in_their_ids_are_parsed_once():
    parsing._whole_head.cache_clear()
    for each in b"1", b"2", b"3":
        head, _ = parsing.take_usual_head(bytearray(START + IDS % (each, each) + b"\r\n"))
        assert head.headers["concordance-call"] == each.decode()
    assert parsing._whole_head.cache_info().misses == 1
