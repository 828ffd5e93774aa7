"""`evaluate`'s report, from a real cluster, in a real browser."""

from playwright.sync_api import expect

from tests.clusters import concordance
from tests.page.stage import PHONE


def test_the_report_fits_a_phone_and_warns_of_calibration_questions(
    browser, shared_cluster, tmp_path
):
    lines = (shared_cluster.workload / "calibration.jsonl").read_text().splitlines()
    cases, report = tmp_path / "cases.jsonl", tmp_path / "report.html"
    cases.write_text("\n".join([line for line in lines if '"rare"' not in line][:80]))
    done = concordance("evaluate", cases, "--report", report, "--profile", shared_cluster.profile)
    assert "The calibration used 80 of these questions" in done.stdout
    page = browser.new_page(viewport=PHONE)
    page.goto(report.as_uri())
    expect(page.locator(".verdict")).to_contain_text("can't be told from 0 new questions")
    expect(page.locator(".verdict")).to_be_in_viewport()
    expect(page.locator(".call-out").last).to_contain_text("The calibration used 80")
    assert page.evaluate("document.documentElement.scrollWidth") <= PHONE["width"]
