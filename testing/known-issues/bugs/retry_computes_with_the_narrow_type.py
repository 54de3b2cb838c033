"""A try takes its key and saves nothing. After a widening the retry saves the write, so it must get its RETURNING."""

from rig import expect


def run(cluster, tries_before):
    cluster.found()
    cluster.must(
        "CREATE TABLE totals (id INT PRIMARY KEY, n INT, note TEXT NOT NULL)",
        "INSERT INTO totals VALUES (1, 3000000, '')",
    )
    write = """SET write_id = 'till:1';
        INSERT INTO totals VALUES (1, 1, NULL) ON CONFLICT (id) DO UPDATE SET n = totals.n + 1 RETURNING n * 1000"""
    if tries_before:
        assert cluster.ask(write).error == "23502"
    cluster.must("ALTER TABLE totals ALTER n TYPE BIGINT, ALTER note DROP NOT NULL")
    saved = cluster.ask(write)
    assert cluster.must("SELECT n FROM totals") == [(3000001,)]
    expect(saved.rows == [(3000001000,)], f"the retry got {saved}")


def test(cluster):
    run(cluster, True)


def test_control(cluster):
    run(cluster, False)
