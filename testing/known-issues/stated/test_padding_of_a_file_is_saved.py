"""As in PostgreSQL, COPY saves a spreadsheet's empty rows and a space after each comma. A warning names them."""

import pytest

CLEAN = "id,name\n1,Bakery\n2,Book shop\n"


def load(cluster, text):
    copy = "COPY shops FROM STDIN (FORMAT csv, HEADER)"
    cluster.must("TRUNCATE shops")
    said = cluster.command("sql", "--connect", cluster.address(0), "-c", copy, input=text).stdout
    return cluster.must("SELECT * FROM shops ORDER BY id"), said.removesuffix("\n").split("\n")[:-1]


@pytest.mark.quick
def test(cluster):
    cluster.found()
    cluster.must("CREATE TABLE shops (id INT, name TEXT)")
    rows = [(1, "Bakery"), (2, "Book shop")]
    assert load(cluster, CLEAN) == (rows, [])
    assert load(cluster, CLEAN + ",\n") == (
        [*rows, (None, None)],
        ["line 4 has only empty fields, and is loaded as a row"],
    )
    spaced, warnings = load(cluster, CLEAN.replace(",", ", "))
    assert spaced == [(1, " Bakery"), (2, " Book shop")]
    assert warnings == ["line 2 has a space after each delimiter, which a text column keeps"]
