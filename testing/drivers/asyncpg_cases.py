"""What users of asyncpg need. DriversTest runs this with PGHOST and PGPORT set."""

import datetime as dt
import unittest
import uuid
from decimal import Decimal

import asyncpg  # type: ignore[import-untyped]


class Asyncpg(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.pool = await asyncpg.create_pool(min_size=1, max_size=1)
        self.addAsyncCleanup(self.pool.close)
        await self.pool.execute("DROP TABLE IF EXISTS things")

    async def test_a_pool_cleans_its_connection_and_uses_it_again(self) -> None:
        async with self.pool.acquire() as db:
            first = db.get_server_pid()
            await db.execute("SET statement_timeout = '5s'")
        async with self.pool.acquire() as db:
            self.assertEqual(db.get_server_pid(), first)
            self.assertEqual(await db.fetchval("SHOW statement_timeout"), "0")

    async def test_a_list_of_each_type_goes_into_any(self) -> None:
        noon = dt.datetime.fromisoformat("2026-01-02 12:00")
        pairs: dict[str, list[object]] = {
            "smallint": [1, -2],
            "integer": [1, -2],
            "bigint": [2**40, -2],
            "numeric(8, 2)": [Decimal("1.50"), Decimal(2)],
            "real": [0.5, 1.5],
            "double precision": [0.1, 0.2],
            "text": ['a,"b\\', "NULL"],
            "varchar(9)": ["{x}", ""],
            "boolean": [True, False],
            "uuid": [uuid.UUID(int=1), uuid.UUID(int=2)],
            "date": [noon.date(), dt.date(1999, 1, 1)],
            "timestamp": [noon, noon.replace(microsecond=1)],
            "timestamptz": [noon.replace(tzinfo=dt.UTC), noon.replace(hour=1, tzinfo=dt.UTC)],
            "interval": [dt.timedelta(days=1), dt.timedelta(seconds=-3)],
        }
        columns = ", ".join(f"c{n} {kind}" for n, kind in enumerate(pairs))
        await self.pool.execute(f"CREATE TABLE things (id INT PRIMARY KEY, {columns})")
        marks = ", ".join(f"${n + 1}" for n in range(len(pairs) + 1))
        rows = zip([0, 1], *pairs.values(), strict=True)
        await self.pool.executemany(f"INSERT INTO things VALUES ({marks})", rows)
        for n, (kind, (first, second)) in enumerate(pairs.items()):
            with self.subTest(kind):
                self.assertEqual(await self.ids(f"c{n} = ANY($1)", [second, None]), [1])
                self.assertEqual(await self.ids(f"c{n} = ANY($1::{kind}[])", [first, second]), [0, 1])
                self.assertEqual(await self.ids(f"c{n} <> ALL($1)", [second]), [0])
                self.assertEqual(await self.ids(f"c{n} = ANY($1)", []), [])
        self.assertEqual(await self.pool.execute("DELETE FROM things WHERE id = ANY($1)", [1, 7]), "DELETE 1")
        self.assertEqual(await self.ids("id = ANY($1)", [0, 1]), [0])

    async def test_a_type_is_looked_up_inside_a_transaction(self) -> None:
        async with self.pool.acquire() as db, db.transaction():
            self.assertTrue(await db.fetchval("SELECT 2 = ANY($1)", [1, 2]))
        self.assertEqual(await self.pool.fetchval("SELECT set_config('application_name', 'other', false)"), "other")

    async def test_a_catalog_query_takes_a_list_and_may_recurse(self) -> None:
        query = """
            WITH RECURSIVE parts(oid, depth) AS (
                SELECT oid, 0 FROM pg_type WHERE typname = ANY($1)
                UNION ALL SELECT typelem, depth + 1 FROM pg_type t, parts p WHERE t.oid = p.oid AND typelem <> 0)
            SELECT oid, depth FROM parts ORDER BY 2, 1"""
        rows = await self.pool.fetch(query, ["_int8", "text"])
        self.assertEqual([tuple(row) for row in rows], [(25, 0), (1016, 0), (20, 1)])
        endless = "WITH RECURSIVE r(n) AS (SELECT 1::oid UNION ALL SELECT n FROM r) SELECT n FROM r, pg_am"
        with self.assertRaises(asyncpg.ProgramLimitExceededError):
            await self.pool.fetch(endless)

    async def ids(self, condition: str, values: list[object]) -> list[int]:
        return [row[0] for row in await self.pool.fetch(f"SELECT id FROM things WHERE {condition} ORDER BY 1", values)]


if __name__ == "__main__":
    unittest.main()
