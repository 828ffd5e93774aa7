"""A node for `national.py --tables`, which gives another hospital's table of counts as its own.

One machine can't hold 250 large hospitals, but it can hold their tables.
"""

import os
import sys
from pathlib import Path

from concordance.files.settings import read_settings
from concordance.node.config import NodeConfig
from concordance.node.process import Node
from concordance.wire.service import run_service, start_logging

TABLE = "NATIONAL_TABLE"

if __name__ == "__main__":
    # A subclass would lose the fast path of a plain node.
    Node.table_for = lambda *_: Path(os.environ[TABLE]).read_bytes()
    start_logging()
    run_service(Node(read_settings(Path(sys.argv[3]), NodeConfig)).run)
