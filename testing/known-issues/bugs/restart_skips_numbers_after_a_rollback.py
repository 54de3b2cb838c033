"""SQ1, TD1: RESTART WITH n gives n next, also after a RESTART that was rolled back."""

from scenes.script_oracle import expect_as_postgres

SETUP = "CREATE TABLE bills (number INT GENERATED ALWAYS AS IDENTITY, total INT)"


def case(end):
    return f"""
        BEGIN
        ALTER TABLE bills ALTER number RESTART WITH 1000
        INSERT INTO bills (total) VALUES (1), (2), (3)
        {end}
        ALTER TABLE bills ALTER number RESTART WITH 2000
        INSERT INTO bills (total) VALUES (4) RETURNING number
    """


def test(cluster):
    expect_as_postgres(cluster, SETUP, [case("ROLLBACK")])


def test_control(cluster):
    expect_as_postgres(cluster, SETUP, [case("COMMIT")], may_refuse=False)
