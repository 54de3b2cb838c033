"""A change of type whose fill names its keys wipes no value that another saves under one of those keys (G1)."""

import rig


def run(cluster, condition):
    cluster.found()
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, cents INT)", "INSERT INTO pay VALUES (1, 10), (2, 20)")
    author = cluster.session(1)
    author.must("BEGIN", "ALTER TABLE pay ADD wide NUMERIC", f"UPDATE pay SET wide = cents WHERE {condition}")
    author.must("ALTER TABLE pay DROP cents", "ALTER TABLE pay RENAME wide TO cents")
    cluster.must("INSERT INTO pay VALUES (3, 30)")
    answer = author.ask("COMMIT")
    rows = cluster.must("SELECT cents FROM pay WHERE id = 3")
    rig.expect(rows == [(30,)], f"30 was saved. The migration gave {answer}, and left {rows}")


def test(cluster):
    run(cluster, "id IN (1, 2, 3)")


def test_control(cluster):
    run(cluster, "id + 0 IN (1, 2, 3)")
