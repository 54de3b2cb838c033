"""Topics of public are named by their tables. A table of another schema, which no source follows, has such a name."""

from rig import expect, until

ROUTE = """
transforms=route
transforms.route.type=org.apache.kafka.connect.transforms.RegexRouter
transforms.route.regex=shop[.]public[.](.*)
transforms.route.replacement=$1
"""
STATES = "SELECT name, state, last_error FROM dunlin.sources"


def run(cluster, kafka, debezium, other):
    cluster.found()
    pg = debezium.postgres
    pg.must("CREATE SCHEMA audit")
    for table in ("orders", "items", other):
        pg.must(f"CREATE TABLE {table} (id INT PRIMARY KEY)", f"INSERT INTO {table} VALUES (0)")
    debezium.start(settings=ROUTE)
    assert until(lambda: {"orders", "items"} <= set(kafka.topics()), 120)
    more = (
        f", connector = 'http://{cluster.address(13)}/connectors/shop',"
        f" database = '127.0.0.1:{debezium.port}/postgres', database_username = 'postgres'"
    )
    for table in ("orders", "items"):
        cluster.must(f"CREATE TABLE {table} (id INT PRIMARY KEY)")
        kafka.source(table, table, "debezium", more)
    pg.must("INSERT INTO orders VALUES (1); INSERT INTO items VALUES (1)")
    assert until(lambda: all(debezium.agrees(f"SELECT count(*) FROM {t}") for t in ("orders", "items")), 60), (
        cluster.must(STATES)
    )
    pg.must(
        "SELECT pg_sleep(5)",
        f"INSERT INTO items VALUES (2); INSERT INTO {other} VALUES (2)",
        "INSERT INTO items VALUES (3)",
    )
    expect(
        until(lambda: debezium.agrees("SELECT count(*) FROM items"), 40),
        f"{cluster.must('TABLE items')} {cluster.must(STATES)}",
    )


def test(cluster, kafka, debezium):
    run(cluster, kafka, debezium, "audit.orders")


def test_control(cluster, kafka, debezium):
    run(cluster, kafka, debezium, "audit.log")
