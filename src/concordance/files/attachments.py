"""The text of a note that FHIR carries as an attachment."""

import binascii
from email.message import Message
from functools import lru_cache

import msgspec

from concordance.files.markup import html_text

_PLAIN_TYPES = frozenset({"text/plain", "text/markdown"})
_HTML_TYPES = frozenset({"text/html", "application/xhtml+xml"})


class Attachment(msgspec.Struct, rename="camel", frozen=True, gc=False):
    """The fields of FHIR's Attachment that say whether it holds readable text."""

    content_type: str = ""
    data: str = ""  # base64
    url: str = ""


class NoText(Exception):
    """Its message completes "Left out notes ..."."""


def text_of(attachments: list[Attachment]) -> str:
    """A note's attachments are one document in several forms, so only the plainest is read."""
    held = [(each.data, *_media_type(each.content_type)) for each in attachments if each.data]
    for wanted in (_PLAIN_TYPES, _HTML_TYPES):
        for data, media_type, charset in held:
            if media_type in wanted:
                try:
                    text = binascii.a2b_base64(data).decode(charset)
                    text.encode()  # some character sets can spell half a character
                except (ValueError, LookupError):
                    raise NoText("whose base64 or character set is wrong") from None
                return text if wanted is _PLAIN_TYPES else html_text(text)
    if held:
        raise NoText("that are neither plain text nor HTML, such as PDF and RTF")
    if any(each.url for each in attachments):
        raise NoText("whose text is at a URL and not in the export")
    return ""


@lru_cache(256)
def _media_type(content_type: str) -> tuple[str, str]:
    header = Message()
    header["Content-Type"] = " ".join(content_type.split())
    return header.get_content_type(), header.get_content_charset("utf-8")
