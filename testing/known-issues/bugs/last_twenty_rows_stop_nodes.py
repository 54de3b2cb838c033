"""A view of each order's last quotes goes on, or is refused or suspended. It stops no node (M1, G19)."""

from rig import expect
from scenes.bystanders import stops_with_restarts

COLUMNS = ", ".join(f"c{i} BIGINT" for i in range(30))


def run(cluster, count):
    cluster.found()
    cluster.must(
        f"CREATE TABLE quotes (quote INT PRIMARY KEY, symbol INT, since TIMESTAMPTZ, {COLUMNS})",
        "CREATE TABLE orders (id INT PRIMARY KEY, symbol INT, at TIMESTAMPTZ)",
    )
    cluster.load("quotes", "i, 1, timestamptz '2027-01-01' + i * interval '10 ms'" + ", i" * 30, 60_000, 10_000)
    cluster.load("orders", "i, 1, timestamptz '2027-01-01' + i * interval '10 s'", 10, 10)
    made = cluster.ask(
        f"""CREATE MATERIALIZED VIEW seen AS SELECT o.id, q.* FROM orders o, LATERAL (
              SELECT * FROM quotes q WHERE q.symbol = o.symbol AND since <= o.at ORDER BY since DESC LIMIT {count}) q""",
        seconds=120,
    )
    assert made.error in ("", "54000", "53200") or cluster.stopped(), made
    cluster.ask("INSERT INTO orders VALUES (99, 1, '2027-01-01 00:09')")
    stops = stops_with_restarts(cluster, seconds=60)
    expect(not stops, f"after one more order, nodes stopped: {stops}")


def test(cluster):
    run(cluster, 20)


def test_control(cluster):
    run(cluster, 1)
