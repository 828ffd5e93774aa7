"""HTTPS: the certificate that callers see, and one connection's encryption."""

import logging
import ssl
from pathlib import Path

from cryptography import x509

from concordance.errors import ConcordanceError
from concordance.wire.tls import NO_PASSWORD, stamp_of

log = logging.getLogger(__name__)

_RECORD_BYTES = 16 << 10


class HttpsCertificate:
    """Follows the certificate's files, so that a renewal needs no restart."""

    def __init__(self, certificate: Path, key: Path) -> None:
        self._files = certificate, key
        self._problem: str | None = None
        try:
            self._load()
        except (OSError, ValueError) as error:
            raise ConcordanceError(f"cannot load {certificate} with {key}: {error}") from error

    def refresh(self) -> None:
        """Loads the files again if they changed. If they are unusable, the old ones stay."""
        try:
            if stamp_of(*self._files) != self._stamp:
                self._load()
                self._problem = None
                log.info("loaded a new HTTPS certificate")
        except (OSError, ValueError) as error:
            if str(error) != self._problem:
                log.warning("keeping the old HTTPS certificate: %s", error)
            self._problem = str(error)

    def _load(self) -> None:
        stamp = stamp_of(*self._files)
        # A context keeps one certificate for each kind of key, so a reused one would go on
        # serving an ECDSA certificate that an RSA one had replaced.
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.options |= ssl.OP_NO_RENEGOTIATION
        context.load_cert_chain(*self._files, NO_PASSWORD)
        certificate = x509.load_pem_x509_certificate(self._files[0].read_bytes())
        self.context, self._stamp = context, stamp
        self.expires_s = int(certificate.not_valid_after_utc.timestamp())


class TlsSession:
    """The server's end of TLS, with no I/O.

    The event loop's own TLS would shake hands as soon as bytes arrive. With this, the connection
    chooses when that work is done.
    """

    def __init__(self, context: ssl.SSLContext) -> None:
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._session = context.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self.has_hung_up = False  # the caller has said that it sends no more

    def decrypt(self, data: bytes) -> bytes:
        """Also carries the handshake on. Raises SSLError once the session has failed."""
        self._incoming.write(data)
        plain = b""
        try:
            while self._incoming.pending and not self.has_hung_up:
                plain += (record := self._session.read(_RECORD_BYTES))
                self.has_hung_up = not record
        except ssl.SSLWantReadError:
            pass
        return plain

    def encrypt(self, plain: bytes | memoryview) -> bytes:
        """The TLS records to send for these bytes."""
        self._session.write(plain)
        return self._outgoing.read()

    def end(self) -> None:
        """Queue the notice that nothing more will be sent."""
        try:
            self._session.unwrap()
        except ssl.SSLError:
            return  # the caller's own notice is not awaited

    def unsent(self) -> bytes:
        """What TLS itself has to say: its side of the handshake, an alert, or the end."""
        return self._outgoing.read()
