"""A sink writes to a view that reads its table through a function. After a truncate, that table must be filled again."""

from rig import until
from scenes.pair import Pair


def run(cluster, query):
    pair = Pair(cluster)
    pair.postgres.must(
        "CREATE TABLE kept (id int PRIMARY KEY)",
        "CREATE FUNCTION all_kept() RETURNS TABLE (id int) LANGUAGE sql AS 'TABLE kept'",
        f"CREATE VIEW copy AS {query}",
        """CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql
           AS 'BEGIN INSERT INTO kept VALUES (NEW.id); RETURN NEW; END'""",
        "CREATE TRIGGER keep INSTEAD OF INSERT ON copy FOR EACH ROW EXECUTE FUNCTION keep()",
    )
    cluster.must("CREATE TABLE t (id INT PRIMARY KEY)")
    pair.start_sink("t")
    cluster.must("INSERT INTO t VALUES (1)")
    assert until(lambda: pair.agree("TABLE t", "TABLE kept"), 30)
    pair.postgres.must("TRUNCATE kept")
    cluster.must("INSERT INTO t VALUES (2)")
    pair.expect_equal_or_stalled("k", "TABLE t ORDER BY 1", "TABLE kept ORDER BY 1")


def test(cluster):
    run(cluster, "SELECT * FROM all_kept()")


def test_control(cluster):
    run(cluster, "TABLE kept")
