"""The repeat of a saved transaction must not be told that nothing is saved, also under a savepoint."""

from rig import expect

MOVE = "BEGIN; SET write_id = 'mover:1'; SAVEPOINT s; INSERT INTO kept TABLE staging; DELETE FROM staging; COMMIT"


def test(cluster):
    cluster.found()
    cluster.must("CREATE TABLE kept (id INT)", "CREATE TABLE staging AS SELECT 1 AS id", MOVE, "DROP TABLE staging")
    repeat = cluster.ask(MOVE)
    expect(repeat.error != "42P01", f"the repeat gives {repeat}")
    assert not repeat.error or repeat.error == "40003"
