import re
from pathlib import Path

import pytest

HERE = Path(__file__).parent


@pytest.mark.quick
def test_the_known_issues_name_just_the_tests_that_exist():
    page = (HERE.parents[1] / "docs" / "known-issues.md").read_text()
    last_cells = re.findall(r"\|([^|]*)\|$", page, re.MULTILINE)
    named = set(re.findall(r"`([a-z0-9_]+)`", " ".join(last_cells)))
    assert named == {file.stem for file in HERE.glob("bugs/*.py")}
