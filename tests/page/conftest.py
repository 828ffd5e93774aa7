import pytest
from playwright.sync_api import sync_playwright

from tests.page.stage import chromium_path


@pytest.fixture(scope="module")
def browser():
    chromium = chromium_path()
    if not chromium:
        pytest.skip("there is no chromium on PATH")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=chromium)
