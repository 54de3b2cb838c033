"""SQ1, LM1: a query of two small columns of a table beside a constant series does not fail for the columns that it leaves out."""

from rig import expect

CASES = [
    ("SELECT id, array_agg(n) FROM events, generate_series(1, 7) n WHERE id < 2000 GROUP BY id", 2000),
    ("SELECT id, n FROM events, generate_series(1, 2) n", 16000),
    ("SELECT id, n FROM events, generate_series(1, 2) n ORDER BY id, n", 16000),
    ("CREATE TABLE copies AS SELECT id, n FROM events, generate_series(1, 2) n", 0),
]


def run(cluster, key):
    cluster.found()
    cluster.must(f"CREATE TABLE events (id INT {key}, body TEXT)")
    cluster.load("events", "i, repeat(md5(i::text), 125)", 8000, 2000)
    answers = [(text, rows, cluster.insist(text)) for text, rows in CASES]
    wrong = [f"{got} for `{text}`" for text, rows, got in answers if got.error or len(got.rows) != rows]
    expect(not wrong, f"{len(wrong)} of {len(CASES)} failed: {wrong}")


def test(cluster):
    run(cluster, "")


def test_control(cluster):
    run(cluster, "PRIMARY KEY")
