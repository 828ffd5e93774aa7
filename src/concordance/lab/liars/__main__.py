"""A liar's process. `launch.command` gives its arguments."""

import sys
from pathlib import Path

from concordance.files.settings import read_settings
from concordance.lab.liars.live import Liar
from concordance.node.config import NodeConfig
from concordance.wire.service import run_service, start_logging

if __name__ == "__main__":
    cluster_dir, workload, config_path, lie = sys.argv[1:]
    start_logging()
    config = read_settings(Path(config_path), NodeConfig)
    run_service(Liar(config, Path(cluster_dir), Path(workload), lie).run)
