import os
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parent.parent
# The tests feed simulated times to `advise --live`.
os.environ["PESSIMIST_CLOCK"] = "feed"


@pytest.fixture(scope="session")
def binary():
    """The path of the `pessimist` executable under test."""
    return Path(os.environ.get("PESSIMIST_BINARY", REPOSITORY / "target/debug/pessimist")).resolve()


def pytest_addoption(parser):
    parser.addoption("--fail-on-skip", action="store_true", help="fail a test whose prerequisite is missing")


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Keeps the tests that share a module's fixtures on one xdist worker. Any worker can take each of the others."""
    for item in items:
        definitions = item._fixtureinfo.name2fixturedefs.values()
        if any(overrides[-1].scope == "module" for overrides in definitions):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    return convert_skip_to_failure((yield), item.config)


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report(collector):
    return convert_skip_to_failure((yield), collector.config)


def convert_skip_to_failure(report, config):
    # pytest reports an expected failure as skipped.
    if report.skipped and not hasattr(report, "wasxfail") and config.getoption("--fail-on-skip"):
        report.outcome, report.longrepr = "failed", f"--fail-on-skip forbids this skip: {report.longrepr}"
    return report
