"""The repeat of a named write must get its first answer, also once the table that it read is gone."""

from rig import expect

WRITE = "SET write_id = 'migrate:1'; PREPARE p AS INSERT INTO kept SELECT id FROM staging WHERE id > $1; EXECUTE p(0)"


def test(cluster):
    cluster.found()
    cluster.must("CREATE TABLE kept (id INT)", "CREATE TABLE staging AS SELECT 1 AS id", WRITE, "DROP TABLE staging")
    repeat = cluster.ask(WRITE)
    expect(repeat.error != "40003", f"the repeat gives {repeat}")
    assert repeat.tag == "INSERT 0 1"
