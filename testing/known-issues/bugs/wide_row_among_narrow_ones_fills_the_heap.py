"""Named writes often update and return a row of 1 MB, with some narrow rows. No node's heap may fill."""

import pytest
from rig import expect, until


def update(cluster, narrow_rows):
    cluster.found(3, "--shards-per-node", "1")
    cluster.must(
        "CREATE TABLE t (id INT PRIMARY KEY, n INT, file TEXT)",
        "INSERT INTO t VALUES (0, 0, repeat('x', 1000000))",
        f"INSERT INTO t SELECT i, 0, '' FROM generate_series(1, {narrow_rows}) i",
    )
    session, keys = cluster.session(), ", ".join(map(str, range(narrow_rows + 1)))
    for number in range(1, 300):
        write = f"UPDATE t SET n = n + 1 WHERE id IN ({keys}) RETURNING file"
        answer = session.ask(f"SET write_id = 'desk:{number}'; {write}")
        if answer.error:
            until(cluster.stopped, 5)
            is_full = any("OutOfMemoryError" in cluster.log(node) for node in cluster.stopped())
            expect(not is_full, f"a node ran out of memory at update {number}. Exit codes: {cluster.stopped()}")
            expect(answer.error != "53200", f"update {number} gave {answer}")
            assert answer.is_of_a_fault


@pytest.mark.heavy
@pytest.mark.race
def test(cluster):
    update(cluster, 150)


def test_control(cluster):
    update(cluster, 0)
