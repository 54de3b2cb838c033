"""Whether a query of a granted view fails must not tell the key of a row that the view would leave out."""

from rig import expect


def test(cluster):
    cluster.found()
    cluster.must(
        "CREATE TABLE people (email TEXT PRIMARY KEY, tenant TEXT)",
        "INSERT INTO people VALUES ('own', '5'), ('hidden', 'six')",
        "CREATE MATERIALIZED VIEW kept AS SELECT * FROM people WHERE tenant::int = 5",
        "CREATE USER ann",
        "GRANT SELECT ON kept TO ann",
    )
    ann = cluster.session(0, user="ann")
    assert ann.ask("TABLE people").error == "42501"
    right, wrong = (ann.ask(f"SELECT * FROM kept WHERE email = '{guess}'") for guess in ("hidden", "other"))
    expect(right.error == wrong.error, f"the right guess gives {right}, and a wrong one {wrong}")
