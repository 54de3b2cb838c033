"""The repeat of a saved transaction must not be told that nothing is saved, also once a table of it is made again."""

from rig import expect

MOVE = "BEGIN; SET write_id = 'mover:1'; INSERT INTO kept VALUES (1); DELETE FROM staging WHERE id > 0; COMMIT"


def test(cluster):
    cluster.found()
    cluster.must("CREATE TABLE kept (id INT)", "CREATE TABLE staging AS SELECT 1 AS id", MOVE)
    cluster.must("DROP TABLE staging", "CREATE TABLE staging (id TEXT)")
    repeat = cluster.ask(MOVE)
    expect(repeat.error != "42883", f"the repeat gives {repeat}")
    assert not repeat.error or repeat.error == "40003"
