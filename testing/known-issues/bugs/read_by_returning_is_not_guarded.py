"""A transaction that reads a column by RETURNING, copies it and drops it wipes no value that others save meanwhile (G1)."""

import rig


def run(cluster, read):
    cluster.found()
    cluster.must("CREATE TABLE pay (id INT PRIMARY KEY, memo TEXT, moved BOOLEAN)", "INSERT INTO pay VALUES (1, 'a')")
    cluster.must("CREATE TABLE memos (id INT PRIMARY KEY, memo TEXT)")
    author = cluster.session(1)
    for row in author.must("BEGIN", read):
        author.must(f"INSERT INTO memos VALUES {row}")
    author.must("ALTER TABLE pay DROP memo")
    cluster.must("INSERT INTO pay VALUES (2, 'b')")
    answer = author.ask("COMMIT")
    rig.expect(answer.error == "40001", f"it gave {answer}, and the memos are {cluster.must('SELECT * FROM memos')}")


def test(cluster):
    run(cluster, "UPDATE pay SET moved = true RETURNING id, memo")


def test_control(cluster):
    run(cluster, "SELECT id, memo FROM pay")
