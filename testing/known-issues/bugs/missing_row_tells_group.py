"""The rows that a subscriber of a granted view still gets must not tell the group of a row that the view would leave out."""

from rig import expect
from rig.cluster import Cluster


def test(cluster: Cluster) -> None:
    cluster.found()
    cluster.must(
        "CREATE TABLE people (id INT PRIMARY KEY, tenant TEXT, town TEXT)",
        "INSERT INTO people VALUES (1, '5', 'Ayr'), (2, '5', 'Ely'), (3, 'six', 'Ayr')",
        "CREATE MATERIALIZED VIEW towns AS SELECT town, count(*) FROM people WHERE tenant::int = 5 GROUP BY 1",
        "CREATE USER ann",
        "GRANT SELECT ON towns TO ann",
    )

    def snapshot() -> list[str]:
        cluster.must("TABLE people")
        ann = cluster.session(0, user="ann")
        rows = ann.must("DECLARE c CURSOR WITH HOLD FOR SUBSCRIBE towns", "FETCH 1 FROM c")
        while rows[-1][2] != "progress":
            rows += ann.must("FETCH 1 FROM c")
        return sorted(str(row[2:]) for row in rows[:-1])

    before = snapshot()
    cluster.must("UPDATE people SET town = 'Ely' WHERE id = 3")
    after = snapshot()
    expect(before == after, f"a hidden row in Ayr gives {before}, and one in Ely {after}")
