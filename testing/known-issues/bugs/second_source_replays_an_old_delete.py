"""Two of PostgreSQL's tables feed one. Rows moved, delete first, before the two sources were created."""

from rig import expect, until
from scenes.feed import options

COLUMNS = "(id INT PRIMARY KEY, n INT)"
BOTH = "SELECT * FROM live UNION ALL SELECT * FROM archive ORDER BY id"


def run(cluster, kafka, debezium, moves_first):
    cluster.found()
    pg = debezium.postgres
    pg.must(f"CREATE TABLE live {COLUMNS}", f"CREATE TABLE archive {COLUMNS}")
    pg.must("INSERT INTO live SELECT i, 1 FROM generate_series(1, 10) i", "INSERT INTO archive VALUES (0, 2)")
    debezium.start("live", "archive")
    cluster.must(f"CREATE TABLE t {COLUMNS}")
    more = (
        f", connector = 'http://{cluster.address(13)}/connectors/shop',"
        f" database = '127.0.0.1:{debezium.port}/postgres', database_username = 'postgres'"
    )

    def move():
        for i in (1, 2, 3):
            pg.must(f"DELETE FROM live WHERE id = {i}", f"INSERT INTO archive VALUES ({i}, 2)")
        for i in (4, 5, 6):
            pg.must(f"DELETE FROM live WHERE id = {i}; INSERT INTO archive VALUES ({i}, 2)")
        assert until(lambda: len(kafka.read("shop.public.archive")) == 7, 60)

    if moves_first:
        move()
    for table, last in (("archive", 6 if moves_first else 0), ("live", 10)):
        cluster.must(f"CREATE SOURCE {table}_in INTO t {options(kafka, 'shop.public.' + table, 'debezium', more)}")
        assert until(lambda: cluster.must(f"SELECT 1 FROM t WHERE id = {last}"), 60)
    if not moves_first:
        move()
    pg.must("INSERT INTO live VALUES (99, 1)")
    assert until(lambda: cluster.must("SELECT 1 FROM t WHERE id = 99"), 60)
    states = "SELECT name, state, last_error FROM dunlin.sources"
    is_right = until(
        lambda: (
            cluster.must("SELECT * FROM t ORDER BY id") == pg.must(BOTH)
            or kafka.is_flagged("live")
            or kafka.is_flagged("archive")
        ),
        15,
    )
    expect(is_right, f"{cluster.must('SELECT * FROM t ORDER BY id')}, for {pg.must(BOTH)}: {cluster.must(states)}")
    print(cluster.must("SELECT * FROM t ORDER BY id"), cluster.must(states))


def test(cluster, kafka, debezium):
    run(cluster, kafka, debezium, True)


def test_control(cluster, kafka, debezium):
    run(cluster, kafka, debezium, False)
