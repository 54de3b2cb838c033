"""A row of b with a large value changed its key twice, and a has used the second since. b's source is created second."""

from rig import expect, spawn, until
from scenes.feed import status

COLUMNS = "(id INT PRIMARY KEY, w TEXT)"


def test(cluster, debezium):
    """The table `control` gets the same sources in the other order."""
    postgres = debezium.postgres
    postgres.must(
        f"CREATE TABLE a {COLUMNS}", f"CREATE TABLE b {COLUMNS}", "ALTER TABLE b ALTER w SET STORAGE EXTERNAL"
    )
    postgres.must("INSERT INTO a VALUES (8, 'a')", "INSERT INTO b VALUES (9, 'b')")
    founding = spawn(cluster.found)
    debezium.start("a", "b")
    founding.result()
    postgres.must("INSERT INTO b VALUES (3, repeat('x', 9000))")
    postgres.must("UPDATE b SET id = 1 WHERE id = 3", "UPDATE b SET id = 2 WHERE id = 1")
    postgres.must("INSERT INTO a VALUES (1, 'new')")
    keys = {}
    for into, order in (("control", "ba"), ("t", "ab")):
        cluster.must(f"CREATE TABLE {into} {COLUMNS}")
        for table in order:
            cluster.must(
                f"CREATE SOURCE {table}_{into} INTO {into} WITH (brokers = '{debezium.kafka.address}',"
                f" format = 'debezium', topic = 'shop.public.{table}', database_username = 'postgres',"
                f" connector = 'http://{cluster.address(13)}/connectors/shop',"
                f" database = '127.0.0.1:{debezium.port}/postgres', unchecked = 'placeholders')"
            )
            assert until(lambda: status(cluster, f"{table}_{into}")[1] == {"a": 2, "b": 8}[table], 40)
        keys[into] = [key for (key,) in cluster.must(f"SELECT id FROM {into} ORDER BY id")]
        cluster.must(f"DROP SOURCE a_{into}", f"DROP SOURCE b_{into}")
    assert keys["control"] == [1, 2, 8, 9], keys
    expect(keys["t"] == keys["control"], f"{keys}, with rejects {cluster.must('SELECT reason FROM b_t_rejects')}")
