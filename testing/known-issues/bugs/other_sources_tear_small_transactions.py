"""With several followed tables, each table's part of a transaction is whole, if it is under a 32nd of the heap."""

from rig import expect
from scenes.bank import Bank, Watch

TABLES = [f"t{i}" for i in range(12)]
ROWS = 1800  # About 5 MB of records. A 32nd of the heap is 8 MB.


def run(cluster, debezium, busy):
    bank = Bank(cluster, debezium, TABLES, rows=2)
    for table in TABLES:
        bank.follow(table, ", unchecked = 'transactions'")  # A second table is refused without it.
        cluster.must(f"CREATE MATERIALIZED VIEW {table}_count AS SELECT count(*) FROM {table}")
    counts = {table: Watch(cluster, f"{table}_count") for table in busy}
    cluster.pause(0, 1, 2)
    for turn in range(1, 4):
        for table in busy:
            bank.postgres.must(f"INSERT INTO {table} SELECT {turn * 10000} + generate_series(1, {ROWS}), 0")
    while len(debezium.kafka.read(f"shop.public.{busy[-1]}")) < 3 * ROWS:
        pass
    cluster.resume(0, 1, 2)
    assert all(bank.agrees(90, table) for table in busy), bank.state()
    print("NOTE", {table: watch.rows for table, watch in counts.items()})
    torn = [(table, int(n)) for table, watch in counts.items() for (n,) in watch.rows if int(n) % ROWS != 2]
    expect(not torn, f"each transaction adds {ROWS} rows to 2, but versions had {torn}")


def test(cluster, debezium):
    run(cluster, debezium, TABLES)


def test_control(cluster, debezium):
    run(cluster, debezium, TABLES[:1])
