import pytest

from concordance.provision.founding import found
from concordance.provision.plan import parse_hub


@pytest.fixture
def authority(tmp_path):
    """A consortium on paper: nothing dials these addresses."""
    hubs = [parse_hub(f"hub-{index}=hub{index}.example.org") for index in range(3)]
    return found(tmp_path / "consortium", hubs)
