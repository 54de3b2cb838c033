"""A correction floods a view that joins a table with itself on a hot key. The view must come back."""

import pytest
from rig import expect, until

ROWS = 240_000


@pytest.mark.race
def test(cluster):
    cluster.found()
    cluster.must(
        "CREATE TABLE items (id INT PRIMARY KEY, k INT, amount INT, note TEXT)",
        "CREATE TABLE rates (k INT PRIMARY KEY, rate INT)",
        "INSERT INTO rates SELECT i, 1 FROM generate_series(0, 99) i",
        """CREATE MATERIALIZED VIEW v AS SELECT a.id, b.note, a.amount * rate AS n
           FROM items a JOIN rates USING (k) JOIN items b ON b.id = a.k""",
    )
    cluster.load("items", "i, CASE WHEN i % 100 < 99 THEN 0 ELSE 99 END, 1, md5(i::text)", ROWS, 10_000)
    cluster.must("UPDATE rates SET rate = 3")
    until(lambda: not cluster.ask("SELECT sum(n) FROM v").error, 120)
    answer = cluster.ask("SELECT sum(n) FROM v")
    expect(answer.error != "55000", f"after two minutes the view gives {answer}")
    assert answer.rows == [(3 * ROWS,)]
