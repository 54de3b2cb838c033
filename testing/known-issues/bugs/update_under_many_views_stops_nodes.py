"""A large UPDATE of wide rows under a dozen views of a join must stop no node."""

import pytest

ROWS = 117_000
JOINED = "FROM items a JOIN rates USING (k)"
SHAPES = [
    "SELECT id, note, amount * rate AS n {} WHERE id <> {}",
    "SELECT note, sum(amount * rate) AS n {} WHERE id <> {} GROUP BY 1",
    "SELECT k, rate, max(note), sum(amount * rate) AS n {} WHERE id <> {} GROUP BY 1, 2",
    "SELECT a.id, b.note, a.amount * rate AS n {} JOIN items b ON b.id = a.k WHERE a.id <> {}",
]


@pytest.mark.race
def test(cluster):
    cluster.found()
    cluster.must(
        "CREATE TABLE items (id INT PRIMARY KEY, k INT, amount INT, note TEXT)",
        "CREATE TABLE rates (k INT PRIMARY KEY, rate INT)",
        "INSERT INTO rates SELECT i, 1 FROM generate_series(0, 99) i",
    )
    for view in range(12):
        cluster.must(f"CREATE MATERIALIZED VIEW v{view} AS " + SHAPES[view % len(SHAPES)].format(JOINED, -1 - view))
    cluster.load("items", "i, i % 100, i % 7, repeat(md5(i::text), 32)", ROWS, 1000)
    cluster.ask("UPDATE items SET amount = 9, note = upper(note)", seconds=300)
    cluster.expect_all_live("the UPDATE", seconds=60)
