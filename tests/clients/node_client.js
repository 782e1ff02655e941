// node-postgres against the database of schema.sql. The argument is its URL.
const assert = require("node:assert/strict");
const { Pool } = require("pg");

async function main() {
  const pool = new Pool({ connectionString: process.argv[2] });
  const reader = await pool.connect();
  const lookup = { name: "load", text: "SELECT pallets, mz_now() FROM site_load WHERE site = ANY($1)", values: [["north"]] };

  await reader.query("BEGIN READ ONLY");
  const before = (await reader.query(lookup)).rows;
  const update = await pool.query("UPDATE docks SET pallets = pallets + $1 WHERE id = 1 RETURNING rate, opened_at", [1]);
  assert.deepEqual(update.rows, [{ rate: "1.50", opened_at: new Date("2024-01-02T03:04:05Z") }]);
  assert.deepEqual((await reader.query(lookup)).rows, before);
  await reader.query("COMMIT");
  assert.equal((await reader.query(lookup)).rows[0].pallets, "8");
  await assert.rejects(reader.query("INSERT INTO docks (id, site) VALUES ($1, 'north')", [1]), { code: "23505" });

  await reader.query("BEGIN");
  await reader.query("DECLARE changes CURSOR FOR SUBSCRIBE site_load WITH (SNAPSHOT = false)");
  await pool.query("INSERT INTO docks (id, site, pallets) VALUES (20, 'east', 5)");
  const changes = (await reader.query("FETCH ALL changes")).rows;
  assert.deepEqual(changes.map((row) => [row.mz_diff, row.site, row.pallets]), [["1", "east", "5"]]);
  await reader.query("COMMIT");
  reader.release();
  await pool.end();
}

main();
