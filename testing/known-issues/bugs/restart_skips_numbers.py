"""After RESTART WITH n, the next row must get n, even if an earlier RESTART was rolled back (T2, TD1, SQ1)."""

import rig


def run(cluster, undone):
    cluster.found(3)
    cluster.must("CREATE TABLE invoices (id SERIAL PRIMARY KEY, cents INT)")
    cluster.must(f"BEGIN; {undone}; INSERT INTO invoices (cents) SELECT generate_series(1, 50); ROLLBACK")
    rows = cluster.must(
        "ALTER TABLE invoices ALTER id RESTART WITH 1000", "INSERT INTO invoices (cents) VALUES (1) RETURNING id"
    )
    rig.expect(rows == [(1000,)], f"the first row after RESTART WITH 1000 got {rows}")


def test(cluster):
    run(cluster, "ALTER TABLE invoices ALTER id RESTART WITH 1")


def test_control(cluster):
    run(cluster, "SELECT 1")
