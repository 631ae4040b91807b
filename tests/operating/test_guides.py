"""The commands in the documents run as they are written."""

import re

from harness.guide import run_guide


def test_the_guide_to_security(tmp_path):
    shown = run_guide("security.md", tmp_path)
    for result in ["[('T1', 1500.0)]", "refused, as it should be", "GRANT reader TO dashboards", "Step 3 of 3"]:
        assert result in shown
    secrets = [*tmp_path.glob("certs/authority/*"), *tmp_path.glob("*/tls/node.key")]
    assert len(secrets) == 5 and all(file.stat().st_mode & 0o077 == 0 for file in secrets)


def test_the_operators_guide(tmp_path):
    shown = run_guide("operating.md", tmp_path)
    assert "node 4 is no longer in the cluster" in shown
    assert re.search(r"north +2950\n +south +900\n", shown)


def test_the_guide_to_monitoring(tmp_path):
    shown = run_guide("monitoring.md", tmp_path)
    for result in ["trefoil_rows_written_total 1", '"message": "a query was slow"', "FROM power WHERE turbine = ?"]:
        assert result in shown


def test_the_guide_to_memory(tmp_path):
    shown = run_guide("memory.md", tmp_path)
    assert re.search(r"tiles +\| +327 ", shown) and "trefoil_memory_budget_bytes 2147483648" in shown


def test_the_tutorial(tmp_path):
    shown = run_guide("tutorial.md", tmp_path)
    assert "UPDATE 16" in shown and "T4      | ##########...#######.#########" in shown
    assert re.search(r"T3 .* 8\d \| +99.9\n", shown) and re.search(r"T4 .* 10\d \| +8\d\.\d\n", shown)
