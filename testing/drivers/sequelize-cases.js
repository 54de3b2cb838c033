// What users of Sequelize need. DriversTest runs this with PGHOST and PGPORT set.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { DataTypes, Sequelize } from "sequelize";

const { PGHOST, PGPORT, PGUSER, PGPASSWORD } = process.env;
const db = new Sequelize("dunlin", PGUSER ?? "", PGPASSWORD, {
  dialect: "postgres",
  host: PGHOST,
  port: Number(PGPORT),
  logging: false,
});

after(() => db.close());

test("a model is synced twice, written and read", async () => {
  const Dispute = db.define(
    "dispute",
    { country: DataTypes.CHAR(2), reason: DataTypes.STRING, evidence: DataTypes.JSON, scan: DataTypes.BLOB },
    { schema: "casework", indexes: [{ fields: ["country"] }] },
  );
  await db.createSchema("casework", {});
  await db.sync();
  await db.sync();

  const first = await Dispute.create({ country: "nl", evidence: { a: 1 }, scan: Buffer.from([0, 255]) });
  await db.transaction(async (transaction) => {
    await Dispute.bulkCreate([{ country: "de" }, { country: "fr" }], { transaction });
    await first.update({ reason: "it's stolen" }, { transaction });
  });
  await Dispute.upsert({ id: 2, country: "be" });
  await Dispute.destroy({ where: { country: "fr" } });

  const attributes = ["id", "country", "reason", "evidence", "scan"];
  assert.deepEqual(await Dispute.findAll({ attributes, order: ["id"], raw: true }), [
    { id: 1, country: "nl", reason: "it's stolen", evidence: { a: 1 }, scan: Buffer.from([0, 255]) },
    { id: 2, country: "be", reason: null, evidence: null, scan: null },
  ]);
  const columns = await db.getQueryInterface().describeTable(Dispute.getTableName());
  assert.deepEqual([columns.id.primaryKey, columns.country.type], [true, "CHARACTER(2)"]);
});
