"""What users of psycopg 3 and SQLAlchemy need. DriversTest runs this with PGHOST and PGPORT set."""

import datetime as dt
import threading
import unittest
import uuid
from decimal import Decimal
from zoneinfo import ZoneInfo

import psycopg
import sqlalchemy as sa
from psycopg.pq import TransactionStatus
from psycopg.types.json import Json, Jsonb


class Cases(unittest.TestCase):
    def setUp(self) -> None:
        self.db = self.enterContext(psycopg.connect(autocommit=True))
        self.db.execute("DROP TABLE IF EXISTS items CASCADE")
        self.db.execute("CREATE TABLE items (id BIGINT PRIMARY KEY, name TEXT, price NUMERIC(8, 2) NOT NULL DEFAULT 1)")

    def ids(self) -> list[int]:
        return [row[0] for row in self.db.execute("SELECT id FROM items ORDER BY 1")]


class Psycopg(Cases):
    def test_only_a_commit_saves(self) -> None:
        with psycopg.connect() as db:
            db.execute("INSERT INTO items VALUES (%s, %s)", (1, "one"))
            self.assertEqual(db.info.transaction_status, TransactionStatus.INTRANS)
            db.commit()
            self.assertRaises(psycopg.errors.UndefinedColumn, db.execute, "SELECT nope FROM items")
            self.assertRaises(psycopg.errors.InFailedSqlTransaction, db.execute, "SELECT 1")
            db.rollback()
            db.execute("INSERT INTO items VALUES (2)")
            db.rollback()
            db.execute("DELETE FROM items")
            db.close()
        self.assertEqual(self.ids(), [1])

    def test_a_savepoint_undoes_an_error_a_setting_and_a_write(self) -> None:
        with self.db.transaction():
            self.db.execute("INSERT INTO items VALUES (1, 'a')")
            with self.assertRaises(psycopg.errors.UniqueViolation), self.db.transaction():
                self.db.execute("SET read_mode = 'latest'")
                self.db.execute("INSERT INTO items VALUES (1, 'b')")
            self.assertEqual(self.db.execute("SHOW read_mode").fetchone(), ("fresh",))
            with self.db.transaction():
                self.db.execute("INSERT INTO items VALUES (2)")
        self.db.execute("BEGIN; SAVEPOINT before; INSERT INTO items VALUES (3)")
        self.db.execute("ROLLBACK TO before")
        self.db.execute("COMMIT")
        self.assertEqual(self.ids(), [1, 2])

    def test_prepared_statements_are_deallocated_as_the_cache_fills(self) -> None:
        self.db.prepare_threshold = 0
        self.db.prepared_max = 2
        for n in [*range(6), *range(6)]:
            self.assertEqual(self.db.execute(f"SELECT %s + {n}", (1,)).fetchone(), (n + 1,))
        self.db.execute("DEALLOCATE ALL", prepare=False)

    def test_a_pipeline_with_an_error_saves_nothing(self) -> None:
        self.db.cursor().executemany("INSERT INTO items VALUES (%s, 'a')", [(n,) for n in range(20)])
        with self.assertRaises(psycopg.errors.UniqueViolation), self.db.pipeline():
            for n in (20, 0, 21):
                self.db.execute("INSERT INTO items VALUES (%s, 'b')", (n,))
        self.assertEqual(self.ids(), list(range(20)))

    def test_copy_goes_both_ways_in_text_and_binary(self) -> None:
        rows = [(1, "tab\there\nand \\N", Decimal("1.50")), (2, None, Decimal("-3.00"))]
        for options in ("", "(FORMAT binary)"):
            self.db.execute("DELETE FROM items")
            with self.db.cursor().copy(f"COPY items FROM STDIN {options}") as copy:
                copy.set_types(["int8", "text", "numeric"])
                for row in rows:
                    copy.write_row(row)
            with self.db.cursor().copy(f"COPY (SELECT * FROM items ORDER BY id) TO STDOUT {options}") as copy:
                copy.set_types(["int8", "text", "numeric"])
                self.assertEqual(list(copy.rows()), rows)

    def test_a_bad_copy_names_its_line_and_column_and_saves_nothing(self) -> None:
        with self.assertRaises(psycopg.errors.InvalidTextRepresentation) as caught:
            with self.db.cursor().copy("COPY items FROM STDIN (FORMAT csv, HEADER)") as copy:
                copy.write("\ufeffid,name,price\r\n1,a,2\r\n2,b,cheap\r\n")
        self.assertEqual(caught.exception.diag.context, 'COPY items, line 3, column price: "cheap"')
        self.assertEqual(self.ids(), [])

    def test_values_come_back_as_they_went(self) -> None:
        self.db.execute("SET TIME ZONE 'Asia/Tokyo'")
        moment = dt.datetime(2027, 1, 4, 10, 0, 5, 123, ZoneInfo("Asia/Tokyo"))
        values = (True, 7, 2**40, 10**30, 0.1, Decimal("-1.250"), "naïve 🐦", uuid.uuid4(), None)
        times = (moment, moment.date(), moment.replace(tzinfo=None), dt.timedelta(days=2, seconds=1.5))
        for binary, mark in ((False, "%t"), (True, "%b")):
            for value in (*values, *times):
                self.assertEqual(self.db.execute(f"SELECT {mark}", (value,), binary=binary).fetchone(), (value,))
            for document in (Json({"a": [1]}), Jsonb({"a": [1]})):
                self.assertEqual(self.db.execute(f"SELECT {mark}", (document,)).fetchone(), ({"a": [1]},))

    def test_a_list_stands_for_its_values_in_any(self) -> None:
        self.db.execute("INSERT INTO items VALUES (1, 'a,\"b'), (2, 'c'), (3, NULL)")
        for mark in ("%t", "%b"):
            query = f"SELECT id FROM items WHERE id = ANY({mark}) OR name = ANY({mark}) ORDER BY 1"
            self.assertEqual(self.db.execute(query, ([3, 9], ['a,"b'])).fetchall(), [(1,), (3,)])
        self.assertEqual(self.db.execute("SELECT id FROM items WHERE id = ANY(%s)", ([],)).fetchall(), [])

    def test_a_server_cursor_follows_a_subscription(self) -> None:
        with psycopg.connect() as db, db.cursor("feed") as feed:
            feed.execute("SUBSCRIBE items WITHOUT SNAPSHOT")
            self.assertEqual(feed.fetchmany(1)[0][2], "progress")
            self.db.execute("INSERT INTO items VALUES (5, 'five')")
            changes = (row[2:5] for row in iter(lambda: feed.fetchmany(1)[0], None) if row[2] != "progress")
            self.assertEqual(next(changes), ("insert", 5, "five"))

    def test_cancel_ends_a_stream(self) -> None:
        with self.assertRaises(psycopg.errors.QueryCanceled):
            for _ in self.db.cursor().stream("SUBSCRIBE items"):
                canceler = threading.Thread(target=self.db.cancel)
                canceler.start()
                canceler.join()


class SqlAlchemy(Cases):
    def setUp(self) -> None:
        super().setUp()
        self.engine = sa.create_engine("postgresql+psycopg://")
        self.addCleanup(self.engine.dispose)

    def test_reflection_finds_tables_views_columns_and_keys(self) -> None:
        self.db.execute("CREATE VIEW cheap AS SELECT id FROM items WHERE price < 2")
        self.db.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(price) AS total FROM items")
        inspector = sa.inspect(self.engine)
        self.assertIn("items", inspector.get_table_names())
        self.assertIn("cheap", inspector.get_view_names())
        self.assertIn("total", inspector.get_materialized_view_names())
        self.assertIn("price < 2", inspector.get_view_definition("cheap"))
        self.assertFalse(inspector.has_table("absent"))
        items = sa.Table("items", sa.MetaData(), autoload_with=self.engine)
        self.assertEqual(
            [(column.name, str(column.type), column.nullable, column.primary_key) for column in items.columns],
            [("id", "BIGINT", False, True), ("name", "TEXT", True, False), ("price", "NUMERIC(8, 2)", False, False)],
        )

    def test_a_failing_insert_takes_back_the_delete_before_it(self) -> None:
        self.db.execute("INSERT INTO items VALUES (1)")
        with self.assertRaises(sa.exc.IntegrityError), self.engine.begin() as db:
            db.execute(sa.text("DELETE FROM items"))
            db.execute(sa.text("INSERT INTO items VALUES (:id, :name)"), [{"id": 2, "name": name} for name in "ab"])
        self.assertEqual(self.ids(), [1])

    def test_a_declared_table_is_created_written_and_dropped(self) -> None:
        schema = sa.MetaData()
        key = sa.Column("id", sa.Integer, primary_key=True, autoincrement=False)
        notes = sa.Table("notes", schema, key, sa.Column("body", sa.String(20)))
        schema.create_all(self.engine)
        with self.engine.begin() as db:
            db.execute(notes.insert(), [{"id": n, "body": f"note {n}"} for n in range(5)])
            db.execute(notes.update().where(notes.c.id.in_([1, 2])).values(body="changed"))
            found = db.execute(sa.select(notes.c.id).where(notes.c.body.like("ch%")).order_by(key.desc()).limit(1))
            self.assertEqual(found.scalar_one(), 2)
        schema.drop_all(self.engine)


if __name__ == "__main__":
    unittest.main()
