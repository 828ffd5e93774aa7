"""Small answer sets with a coverage guarantee, from hospitals that may lie.

Names load on first use, so that importing the client loads neither NumPy nor the kernel.
"""

from importlib import import_module
from typing import TYPE_CHECKING, Any

from concordance.errors import ConcordanceError, TooManyMissing
from concordance.version import __version__

if TYPE_CHECKING:
    from concordance.client.asynchronous import AsyncClient
    from concordance.client.blocking import Client
    from concordance.merge.merger import Merger
    from concordance.merge.scaling import scale

__all__ = [
    "AsyncClient",
    "Client",
    "ConcordanceError",
    "Merger",
    "TooManyMissing",
    "__version__",
    "scale",
]

_HOMES = {
    "AsyncClient": "client.asynchronous",
    "Client": "client.blocking",
    "Merger": "merge.merger",
    "scale": "merge.scaling",
}


def __getattr__(name: str) -> Any:
    if name not in _HOMES:
        raise AttributeError(f"module 'concordance' has no attribute {name!r}")
    return getattr(import_module(f"concordance.{_HOMES[name]}"), name)
