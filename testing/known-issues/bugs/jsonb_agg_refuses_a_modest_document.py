"""SQ1, LM1, U1: jsonb_agg of one document of 180 kB gives an array of it, in a query and in a view."""

from rig import expect


def run(cluster, numbers):
    cluster.found()
    cluster.must(
        "CREATE TABLE docs (id INT PRIMARY KEY, body JSONB)",
        "CREATE MATERIALIZED VIEW bundles AS SELECT jsonb_agg(body ORDER BY id) AS bundle FROM docs",
        f"INSERT INTO docs VALUES (1, ('[' || repeat('1,', {numbers}) || '1]')::jsonb)",
    )
    texts = ["SELECT length(jsonb_agg(body)::text) FROM docs", "SELECT length(bundle::text) FROM bundles"]
    answers = [cluster.insist(text) for text in texts]
    expect(all(got.rows == [(3 * numbers + 5,)] for got in answers), f"the query and the view gave {answers}")


def test(cluster):
    run(cluster, 60000)


def test_control(cluster):
    run(cluster, 6000)
