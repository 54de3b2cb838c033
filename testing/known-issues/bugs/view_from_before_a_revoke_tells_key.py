"""After a revoke, a view that its owner made before it must not tell the key of a row that its input would leave out."""

from rig import expect
from rig.cluster import Cluster


def test(cluster: Cluster) -> None:
    cluster.found()
    cluster.must(
        "CREATE TABLE people (email TEXT PRIMARY KEY, tenant TEXT)",
        "CREATE MATERIALIZED VIEW kept AS SELECT * FROM people WHERE tenant::int = 5",
        "CREATE USER ann",
        "GRANT SELECT ON people, kept TO ann",
        "GRANT CREATE ON SCHEMA public TO ann",
    )
    ann = cluster.session(0, user="ann")
    guesses = ("hidden", "other")
    ann.must(*(f"CREATE MATERIALIZED VIEW {guess} AS SELECT * FROM kept WHERE email = '{guess}'" for guess in guesses))
    cluster.must("REVOKE SELECT ON people FROM ann", "INSERT INTO people VALUES ('hidden', 'six')")
    right, wrong = (ann.ask(f"TABLE {guess}") for guess in guesses)
    expect(right.error == wrong.error, f"the right guess gives {right}, and a wrong one {wrong}")
