"""The text of a note that FHIR carries as an attachment."""

import binascii
import re
from email.message import Message
from functools import lru_cache

import msgspec

from concordance.files.markup import NoText as NoText
from concordance.files.markup import html_text

_PLAIN_TYPES = frozenset({"text/plain", "text/markdown"})
_HTML_TYPES = frozenset({"text/html", "application/xhtml+xml"})
_RTF_TYPES = frozenset({"text/rtf", "application/rtf", "application/x-rtf", "text/richtext"})


class Attachment(msgspec.Struct, rename="camel", frozen=True, gc=False):
    """The fields of FHIR's Attachment that say whether it holds readable text."""

    content_type: str = ""
    data: str = ""  # base64
    url: str = ""
    creation: str = ""


def text_of(attachments: list[Attachment]) -> str:
    """A note's attachments are one document in several forms, so only the plainest is read."""
    held = [(each.data, *_media_type(each.content_type)) for each in attachments if each.data]
    for wanted in (_PLAIN_TYPES, _HTML_TYPES, _RTF_TYPES):
        for data, media_type, charset in held:
            if media_type in wanted:
                try:
                    text = _from_base64(data).decode(charset)
                    text.encode()  # some character sets can spell half a character
                except (ValueError, LookupError):
                    raise NoText("whose base64 or character set is wrong") from None
                return html_text(text) if wanted is _HTML_TYPES else text  # RTF announces itself
    if held:
        raise NoText("that are not plain text, HTML or RTF, such as PDF")
    if any(each.url for each in attachments):
        raise NoText("whose text is at a URL and not in the export")
    return ""


def _from_base64(data: str) -> bytes:
    """Some systems encode a long note in pieces, and pad each."""
    joined = "".join(data.split()).replace("-", "+").replace("_", "/")  # as in the form for URLs
    pieces = re.split("(?<==)(?!=)", joined) if "=" in joined[:-2] else [joined]
    return b"".join(binascii.a2b_base64(each, strict_mode=True) for each in pieces)


@lru_cache(256)
def _media_type(content_type: str) -> tuple[str, str]:
    header = Message()
    header["Content-Type"] = " ".join(content_type.split())
    return header.get_content_type(), header.get_content_charset("utf-8")
