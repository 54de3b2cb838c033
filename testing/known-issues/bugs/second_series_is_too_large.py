"""Searches of an `unnest` with no ORDER BY and no LIMIT still get 54000. 5074c773 answers them."""

from rig import expect

SEARCH = "FROM log, unnest(tags) tag{} WHERE tag = 77"


def check(cluster, *reads):
    cluster.found()
    cluster.must("CREATE TABLE log (id int, note text, tags int[])")
    cluster.load("log", "i, md5(i::text) || md5(i::text), ARRAY[i, 1]", 600_000, 20_000)
    answers = {read: cluster.insist(read) for read in reads}
    assert all(answer.error in ("", "54000") for answer in answers.values()), answers
    expect(not any(answer.error for answer in answers.values()), str(answers))


def test(cluster):
    check(
        cluster,
        "SELECT id, g " + SEARCH.format(", generate_series(1, 2) g"),
        "SELECT array_agg(id) " + SEARCH.format(""),
    )


def test_control(cluster):
    check(cluster, "SELECT id " + SEARCH.format(""))
