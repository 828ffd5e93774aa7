"""A node for `national.py --tables`, which gives another hospital's table of counts as its own.

One machine can't hold 250 large hospitals, but it can hold their tables.
"""

import os
import sys
from pathlib import Path

from concordance.errors import ConcordanceError
from concordance.files.catalogue import read_catalogue
from concordance.files.settings import read_settings
from concordance.node.config import NodeConfig
from concordance.node.process import Node
from concordance.wire.catalogue import Catalogue
from concordance.wire.service import run_service, start_logging

TABLE = "NATIONAL_TABLE"


def lent(node, config, snapshot, conditions):
    """A table names no condition, so one for another catalogue would quietly teach nonsense."""
    table = Path(os.environ[TABLE])
    own = Catalogue(read_catalogue(table.with_name("catalogue.jsonl")))
    if own.texts != [each.text for each in conditions]:
        raise ConcordanceError(f"{table} was made for another catalogue")
    return table.read_bytes()


if __name__ == "__main__":
    # A subclass would lose the fast path of a plain node.
    Node.table_for = lent
    start_logging()
    run_service(Node(read_settings(Path(sys.argv[3]), NodeConfig)).run)
