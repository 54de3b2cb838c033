"""What a sink writes to PostgreSQL must not depend on the time zone of the machine that runs it."""

from scenes.pair import Pair


def check(cluster, zone):
    cluster.wrappers = dict.fromkeys(range(3), ("env", f"TZ={zone}"))
    pair = Pair(cluster)
    pair.postgres.must(
        "ALTER DATABASE postgres SET timezone = 'UTC'",
        "CREATE TABLE copy (id INT PRIMARY KEY, paid TIMESTAMPTZ, seen TIMESTAMP)",
    )
    cluster.must(
        "CREATE TABLE pay (id INT PRIMARY KEY, paid TIMESTAMP, seen TIMESTAMPTZ)",
        "INSERT INTO pay VALUES (1, '2027-01-05 10:00', '2027-01-05 10:00Z')",
    )
    if cluster.insist(pair.sink("pay")).error and zone != "UTC":
        return
    pair.await_running("k")
    pair.postgres.must("SET timezone = 'UTC'")
    pair.expect_equal_or_stalled(
        "k", *(f"SELECT paid::time::text, seen::time::text FROM {name}" for name in ("pay", "copy"))
    )


def test(cluster):
    check(cluster, "America/New_York")


def test_control(cluster):
    check(cluster, "UTC")
