"""A repeat in another time zone must get its first answer or 40003, also if its RETURNING is too long to be logged (G3)."""

from rig import expect


def run(cluster, length):
    cluster.found()
    cluster.must("CREATE TABLE holds (id INT PRIMARY KEY, ends TIMESTAMPTZ)")
    write = f"SET write_id = 'till:1'; INSERT INTO holds VALUES (1, '2030-01-01 00:00Z') RETURNING ends::text, '{'a' * length}'"
    first = cluster.ask("SET TimeZone = 'Asia/Tokyo'; " + write)
    assert first.rows
    again = cluster.ask("SET TimeZone = 'Europe/Paris'; " + write)
    assert again.rows or again.error == "40003"
    expect(again.error or again.rows == first.rows, "the repeat got another time")


def test(cluster):
    run(cluster, 5000)


def test_control(cluster):
    run(cluster, 5)
