"""A value that equals its column's default survives a change of the column's type, or its commit is refused (G1)."""

import rig

SWAP = """ALTER TABLE orders ADD wide NUMERIC; UPDATE orders SET wide = quantity;
          ALTER TABLE orders DROP quantity; ALTER TABLE orders RENAME wide TO quantity;
          ALTER TABLE orders ALTER quantity SET DEFAULT 1"""


def run(cluster, quantity):
    cluster.found()
    cluster.must("CREATE TABLE orders (id INT PRIMARY KEY, quantity INT DEFAULT 1)", "INSERT INTO orders VALUES (1, 5)")
    writer = cluster.session(1)
    writer.must("BEGIN", f"INSERT INTO orders VALUES (2, {quantity})")
    cluster.must(SWAP)
    answer = writer.ask("COMMIT")
    rows = cluster.must("SELECT quantity FROM orders WHERE id = 2")
    rig.expect(rows == ([] if answer.error else [(quantity,)]), f"wrote {quantity}, was told {answer}, and read {rows}")


def test(cluster):
    run(cluster, 1)


def test_control(cluster):
    run(cluster, 2)
