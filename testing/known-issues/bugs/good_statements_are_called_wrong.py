"""SQ1, SQ2: a statement that PostgreSQL answers gets that answer or 0A000, and no error that calls it wrong."""

from scenes.script_oracle import expect_as_postgres

SETUP = """
    CREATE TABLE shops (id INT PRIMARY KEY, town TEXT, net CIDR, opens TIME, tags TEXT[])
    CREATE TABLE sales (id INT PRIMARY KEY, shop INT)
    INSERT INTO shops VALUES (1, 'Lund', '10.0.0.0/8', '09:00', '{a,NULL}')
    INSERT INTO sales VALUES (1, 1), (2, 1)
    CREATE FUNCTION town_of(s INT) RETURNS TEXT RETURN (SELECT town FROM shops WHERE id = s)
"""


def test(cluster):
    cases = [
        "SELECT town_of(shop), count(*) FROM sales GROUP BY town_of(shop)",
        "SELECT town_of(shop), count(*) FROM sales GROUP BY 1 ORDER BY town_of(shop)",
        "SELECT DISTINCT town_of(shop) FROM sales ORDER BY town_of(shop)",
        "SELECT DISTINCT ON (town_of(shop)) id FROM sales ORDER BY town_of(shop), id",
        "SELECT net = '10.1.2.3/8' FROM shops",
        "SELECT '192.168.1'::cidr",
        "SELECT avg(opens) FROM shops",
        "SELECT array_to_string(tags, ',', '-') FROM shops",
        "SELECT string_to_array('a,,b', ',', '')",
        "SELECT array_position(tags, 'a', 1) FROM shops",
        "UPDATE shops SET tags[2] = 'b'",
    ]
    expect_as_postgres(cluster, SETUP, cases)


def test_control(cluster):
    cases = [
        "SELECT town_of(shop), count(*) FROM sales GROUP BY 1 ORDER BY 1",
        "SELECT net = '10.1.2.3/8'::inet, '192.168.1.0/24'::cidr FROM shops",
        "SELECT avg(opens::interval) FROM shops",
        "SELECT array_to_string(tags, ','), string_to_array('a,,b', ','), array_position(tags, 'a') FROM shops",
    ]
    expect_as_postgres(cluster, SETUP, cases, may_refuse=False)
