"""A spreadsheet's empty rows, and a space after each comma, must load like a clean file, or be refused."""

import pytest
from rig import expect

CLEAN = "id,name\n1,Bakery\n2,Book shop\n"


def run(cluster, text):
    cluster.found()
    cluster.must("CREATE TABLE shops (id INT, name TEXT)")
    copy = "COPY shops FROM STDIN (FORMAT csv, HEADER)"
    cluster.command("sql", "--connect", cluster.address(0), "-c", copy, input=text)
    rows = cluster.must("SELECT * FROM shops ORDER BY id")
    expect(rows in ([], [(1, "Bakery"), (2, "Book shop")]), f"the table has {rows}")
    return rows


@pytest.mark.parametrize("text", [CLEAN + ",\n,\n", CLEAN.replace(",", ", ")], ids=["empty rows", "spaces"])
def test(cluster, text):
    run(cluster, text)


def test_control(cluster):
    assert run(cluster, CLEAN)
