"""What a hub or a node does to its own process as it starts."""

import re
import subprocess
import sys

import pytest

PROGRAM = """
from concordance.wire.service import raise_descriptor_limit
import resource, sys
resource.setrlimit(resource.RLIMIT_NOFILE, (100, int(sys.argv[1])))
raise_descriptor_limit()
print(open("/proc/self/status").read())
"""


@pytest.mark.parametrize("hard_limit", [512, 1_024])
def test_the_table_of_descriptors_need_not_grow_during_a_burst(hard_limit):
    status = subprocess.check_output([sys.executable, "-c", PROGRAM, str(hard_limit)], text=True)
    assert int(re.search(r"FDSize:\s*(\d+)", status)[1]) >= hard_limit
