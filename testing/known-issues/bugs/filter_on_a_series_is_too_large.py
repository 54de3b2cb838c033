"""A search for one element of an `unnest` gets 54000 on a table with no key, or over a join. 5074c773 answers it."""

from rig import expect

READ = "SELECT id FROM log, unnest(tags) tag WHERE tag = 77"


def check(cluster, key):
    cluster.found()
    cluster.must(f"CREATE TABLE log (id int {key}, note text, tags int[])")
    cluster.load("log", "i, md5(i::text) || md5(i::text), ARRAY[i, 1]", 600_000, 20_000)
    answer = cluster.insist(READ)
    assert not answer.is_of_a_fault, answer
    expect(answer.rows == [(77,)], f"`{READ}` gave {answer}")


def test(cluster):
    check(cluster, "")


def test_control(cluster):
    check(cluster, "PRIMARY KEY")
