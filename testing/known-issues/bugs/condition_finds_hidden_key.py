"""A condition that can fail must not tell a user the keys of the partitions that a plain view leaves out."""

import pytest
from rig import expect


@pytest.mark.quick
def test(cluster):
    cluster.found()
    cluster.must(
        "CREATE USER ann PASSWORD 'long and random'",
        "CREATE TABLE payments (id INT PRIMARY KEY, card INT)",
        "INSERT INTO payments VALUES (1, 7), (2, 7), (3, 7), (4, 48213)",
        """CREATE VIEW busy AS
           SELECT * FROM (SELECT card, count(*) OVER (PARTITION BY card) AS uses FROM payments) p WHERE uses >= 3""",
        "GRANT SELECT ON busy TO ann",
    )
    assert cluster.must("SELECT DISTINCT card FROM busy", user="ann") == [(7,)]
    answer = cluster.insist("SELECT * FROM busy WHERE 1 / (card - 48213) = 5", user="ann")
    expect(answer.error != "22012", "the error tells ann that there is a card 48213")
    assert not answer.error
