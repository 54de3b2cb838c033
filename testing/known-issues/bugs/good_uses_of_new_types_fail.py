"""These statements are good in PostgreSQL 15. Each gives its answer (SQ1), or is refused with 0A000 (SQ2)."""

from rig import expect


def run(cluster, cases):
    cluster.found()
    cluster.must("CREATE TABLE shops (id INT PRIMARY KEY, opens TIME(0)[])", "INSERT INTO shops VALUES (1, '{08:00}')")
    answers = {text: cluster.ask(text) for text in cases}
    wrong = [
        f"{text}: {got.error or got}"
        for text, got in answers.items()
        if got.error != "0A000" and got.rows != [(cases[text],)]
    ]
    expect(not wrong, f"{len(wrong)} of {len(cases)}: " + "; ".join(wrong))


def test(cluster):
    cases = {
        # What psycopg sends for a list of times.
        "INSERT INTO shops VALUES (2, '{09:30}'::time[]) RETURNING opens::text": "{09:30:00}",
        "UPDATE shops SET opens[1] = '07:00' WHERE id = 1 RETURNING opens::text": "{07:00:00}",
        "SELECT '10.1'::cidr::text": "10.1.0.0/16",
    }
    run(cluster, cases)


def test_control(cluster):
    run(cluster, {"INSERT INTO shops VALUES (2, '{09:30}') RETURNING opens::text": "{09:30:00}"})
