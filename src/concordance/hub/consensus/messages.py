"""What replicas send each other."""

from typing import Annotated

import msgspec

from concordance.epoch.protocol import Ask, Reply
from concordance.epoch.state import Entry
from concordance.epoch.store import BLOB_NAME

LISTING = "names"  # pulled like a blob: the names of all the sender's blobs, one on a line

BlobName = Annotated[str, msgspec.Meta(pattern=rf"\A({BLOB_NAME.pattern}|{LISTING})\Z")]
Size = Annotated[int, msgspec.Meta(ge=0)]


class Gossip(msgspec.Struct, tag="gossip"):
    message: Ask | Reply
    holds: tuple[Entry, ...]  # the epochs that `message` names and that the sender can supply
    inventory: bytes  # a checksum of the names of all its blobs
    prepared: int  # the sender's highest epoch with a table


class Pull(msgspec.Struct, tag="pull"):
    name: BlobName
    offset: Size


class Piece(msgspec.Struct, tag="piece"):
    name: BlobName
    offset: Size
    total: Size  # 0: the sender has no sound copy
    data: bytes
