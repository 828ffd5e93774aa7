"""Short texts that the authority signs, for when hubs can't yet rely on their own orders.

    an admin token   The Unix time at which it ends. It rests on no order, so none can revoke it.
    a clearance      A random name. A node that hasn't seen it forgets its mark and pages, once.

Each is written `PURPOSE.TEXT.SIGNATURE`.
"""

from pathlib import Path
from typing import Literal

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

Purpose = Literal["authority", "clearance"]

_SCHEME = ec.ECDSA(hashes.SHA256())


def sign(purpose: Purpose, text: str, consortium_id: str, key: ec.EllipticCurvePrivateKey) -> str:
    """`key` is the authority's."""
    return f"{purpose}.{text}.{key.sign(_statement(purpose, text, consortium_id), _SCHEME).hex()}"


class AuthorityKey:
    """The public half."""

    def __init__(self, consortium_id: str, certificate: Path) -> None:
        self._consortium_id = consortium_id
        self.key = x509.load_pem_x509_certificate(certificate.read_bytes()).public_key()

    def text_of(self, purpose: Purpose, signed: str) -> str | None:
        """None unless this consortium's authority signed it for this purpose."""
        try:
            named, text, signature = signed.split(".")
            if named != purpose or not isinstance(self.key, ec.EllipticCurvePublicKey):
                return None
            statement = _statement(purpose, text, self._consortium_id)
            self.key.verify(bytes.fromhex(signature), statement, _SCHEME)
        except (ValueError, InvalidSignature):
            return None
        return text


def _statement(purpose: Purpose, text: str, consortium_id: str) -> bytes:
    return msgspec.msgpack.encode((f"concordance {purpose} 1", consortium_id, text))
