"""A saved transaction sent one COPY twice, first with bad data. Its repeat must not be told that nothing is saved."""

import io

from rig import expect

COPY = "COPY t FROM STDIN"


def second_copy(session):
    session.must("SET write_id = 'till:1'", "BEGIN", "INSERT INTO other VALUES (1)", "SAVEPOINT s")
    assert session.copy(COPY, io.StringIO("z\ta\n")).error == "22P02"
    session.must("ROLLBACK TO s")
    answer = session.copy(COPY, io.StringIO("1\ta\n"))
    session.ask("COMMIT")
    return answer


def test(cluster):
    cluster.found()
    cluster.must("CREATE TABLE other (n INT)", "CREATE TABLE t (id INT PRIMARY KEY, x TEXT)")
    assert not second_copy(cluster.session()).error
    cluster.must("DROP TABLE t", "CREATE TABLE t (id INT PRIMARY KEY, x INT)")
    repeat = second_copy(cluster.session())
    assert cluster.must("TABLE other") == [(1,)]
    expect(repeat.error == "40003", f"the repeat gives {repeat}")
