"""A write that ROLLBACK TO has undone does not make the commit fail after another's DROP COLUMN (T3)."""

import rig


def run(cluster, undone):
    cluster.found()
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, memo TEXT)")
    writer = cluster.session(1)
    writer.must("BEGIN", "SAVEPOINT s", undone, "ROLLBACK TO s", "INSERT INTO pay (id) VALUES (2)")
    cluster.must("ALTER TABLE pay DROP memo")
    answer = writer.ask("COMMIT")
    rig.expect(not answer.error, f"it gave {answer}")


def test(cluster):
    run(cluster, "INSERT INTO pay VALUES (1, 'x')")


def test_control(cluster):
    run(cluster, "INSERT INTO pay (id) VALUES (1)")
