"""A transaction must not save rows that it has made from a revision which loses to a tombstone."""

import pytest
from rig import expect


@pytest.mark.quick
def test(cluster):
    cluster.found()
    cluster.must(
        "CREATE TABLE orders (id INT PRIMARY KEY, rev INT) WITH (revision = 'rev')",
        "CREATE TABLE shipments (id INT PRIMARY KEY)",
        "DELETE FROM orders WHERE id = 1 AND rev <= 5",
    )
    cluster.insist("BEGIN; INSERT INTO orders VALUES (1, 4); INSERT INTO shipments SELECT id FROM orders; COMMIT")
    assert not cluster.must("SELECT * FROM orders")
    expect(not cluster.must("SELECT * FROM shipments"), "an order that was never saved has a shipment")
