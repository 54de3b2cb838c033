"""After an update was rejected, the placeholder of the next must not pass for the value from before both."""

from rig import expect, until

ROWS = "SELECT id, due::text, left(terms, 3) FROM deals WHERE id = {}"


def test(cluster, debezium):
    cluster.found()
    debezium.postgres.must(
        "CREATE TABLE deals (id INT PRIMARY KEY, due DATE, terms TEXT)",
        "ALTER TABLE deals ALTER terms SET STORAGE EXTERNAL",
        "INSERT INTO deals SELECT g, '2027-01-01', repeat('old', 5000) FROM generate_series(1, 2) g",
    )
    debezium.start("deals", settings="reselect.reselect.unavailable.values=false\n")
    debezium.follow("deals", "id INT PRIMARY KEY, due DATE, terms TEXT")
    assert until(lambda: debezium.agrees("SELECT count(*) FROM deals"), 60)
    # Row 2 is the control: its first update can be read.
    debezium.postgres.must(
        "UPDATE deals SET due = 'infinity', terms = repeat('new', 5000) WHERE id = 1",
        "UPDATE deals SET due = '2099-01-01', terms = repeat('new', 5000) WHERE id = 2",
        "UPDATE deals SET due = '2028-01-01' WHERE id = 1",
        "UPDATE deals SET due = '2028-01-01' WHERE id = 2",
    )
    assert until(lambda: debezium.agrees(ROWS.format(2)), 60)
    rows = cluster.must(ROWS.format(1))
    expect(rows != [(1, "2028-01-01", "old")], f"the database never had {rows}")
