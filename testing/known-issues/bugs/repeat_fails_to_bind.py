"""The repeat of a named write must get its first answer, also once the table that it read is gone."""

from rig import expect

WRITE = "SET write_id = 'migrate:1'; INSERT INTO kept TABLE staging"


def test(cluster):
    cluster.found()
    cluster.must("CREATE TABLE kept (id INT)", "CREATE TABLE staging AS SELECT 1 AS id", WRITE, "DROP TABLE staging")
    repeat = cluster.insist(WRITE)
    expect(repeat.error != "42P01", f"the repeat gives {repeat}")
    assert repeat.tag == "INSERT 0 1"
