// What users of node's pg need. DriversTest runs this with PGHOST and PGPORT set.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import pg from "pg";

const pool = new pg.Pool();

before(async () => {
  await pool.query("CREATE TABLE orders (id INT PRIMARY KEY, amount NUMERIC(8, 2), placed TIMESTAMPTZ, extra JSONB)");
  await pool.query("INSERT INTO orders (id, amount) VALUES (1, 5), (2, 20.5), (3, 30), (4, 40)");
});

after(() => pool.end());

/**
 * @param {string} text
 * @param {unknown[]} values
 * @returns {Promise<unknown[]>}
 */
async function firstColumn(text, values = []) {
  return (await pool.query({ text, values, rowMode: "array" })).rows.map((row) => row[0]);
}

test("parameter types are inferred", async () => {
  const query = "SELECT amount FROM orders WHERE amount > $1 ORDER BY id LIMIT $2";
  assert.deepEqual(await firstColumn(query, [10.25, 2]), ["20.50", "30.00"]);
});

test("an array stands for its values in ANY", async () => {
  for (const array of ["$1", "$1::int[]"]) {
    assert.deepEqual(await firstColumn(`SELECT id FROM orders WHERE id = ANY(${array}) ORDER BY 1`, [[4, 1]]), [1, 4]);
  }
});

test("dates and objects come back as they went", async () => {
  const row = { id: 9, amount: null, placed: new Date("2027-01-04T10:00:05.123Z"), extra: { tags: ["a"] } };
  const saved = await pool.query("INSERT INTO orders VALUES ($1, $2, $3, $4) RETURNING *", Object.values(row));
  assert.deepEqual([saved.rowCount, saved.rows], [1, [row]]);
});

test("a named statement is used again, also after an error", async () => {
  const client = await pool.connect();
  try {
    const statement = { name: "share", text: "SELECT 12 / $1::int AS share" };
    await assert.rejects(client.query({ ...statement, values: [0] }), { code: "22012" });
    assert.deepEqual((await client.query({ ...statement, values: [4] })).rows, [{ share: 3 }]);
  } finally {
    client.release();
  }
});

test("a subscription streams its rows", async () => {
  const client = new pg.Client();
  await client.connect();
  const row = await new Promise((resolve, reject) => {
    client.query(new pg.Query("SUBSCRIBE orders")).on("row", resolve).on("error", reject);
  });
  await client.end();
  assert.equal(row._op, "insert");
});

test("a dashboard finds the version, tables and columns", async () => {
  assert.match(String(await firstColumn("SELECT version()")), /^PostgreSQL 15/);
  assert.deepEqual(await firstColumn("SELECT current_setting('server_version_num')::int / 100"), [1500]);
  const onPath = `table_schema IN (
    SELECT CASE WHEN trim(path[i]) = '"$user"' THEN user ELSE trim(path[i]) END
    FROM string_to_array(current_setting('search_path'), ',') path,
      generate_series(array_lower(path, 1), array_upper(path, 1)) AS i)`;
  const tables = await firstColumn(`SELECT quote_ident(table_name) FROM information_schema.tables WHERE ${onPath}`);
  assert.ok(tables.includes("orders"));
  const types = "SELECT data_type FROM information_schema.columns WHERE table_name = $1 ORDER BY ordinal_position";
  assert.deepEqual(await firstColumn(types, ["orders"]), ["integer", "numeric", "timestamp with time zone", "jsonb"]);
});
