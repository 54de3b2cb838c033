"""A search of an `unnest` gets 54000 on a table with no key, if it has a LIMIT. 5074c773 answers it."""

from rig import expect

READ = "SELECT id FROM log, unnest(tags) tag WHERE tag = 77"


def check(cluster, read):
    cluster.found()
    cluster.must("CREATE TABLE log (id int, note text, tags int[])")
    cluster.load("log", "i, md5(i::text) || md5(i::text), ARRAY[i, 1]", 600_000, 20_000)
    answer = cluster.insist(read)
    assert not answer.is_of_a_fault, answer
    expect(answer.rows == [(77,)], f"`{read}` gave {answer}")


def test(cluster):
    check(cluster, READ + " LIMIT 5")


def test_control(cluster):
    check(cluster, READ)
