// Drives the console in headless Chromium. DUNLIN_URL names a node of an empty cluster of three, without credentials.
// DUNLIN_FULL_URL names one of another cluster, in which a disk is full.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { connect, createServer as createTcpServer } from "node:net";
import { after, test } from "node:test";
import { chromium } from "playwright-core";

const node = `${process.env.DUNLIN_URL}`;
const MARKUP = "<img src=x onerror=alert(1)>";
const browser = await chromium.launch({
  executablePath: execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim(),
  // No other name resolves, and the second is what a rebinding site would arrange.
  args: ["--host-resolver-rules=MAP rebound.test 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"],
});
after(() => browser.close());

/** @param {string} body */
async function sql(body) {
  const response = await fetch(`${node}/v1/sql`, {
    method: "POST",
    headers: { "Content-Type": "application/sql" },
    body,
  });
  const answer = await response.json();
  assert.equal(response.status, 200, JSON.stringify(answer));
  return answer.results.at(-1).rows;
}

/**
 * Fails if the page throws, logs a broken policy, asks another origin or makes an element of users' text.
 * @param {string} name
 * @param {string} hash
 * @param {(page: import("playwright-core").Page) => Promise<void>} steps
 */
function visit(name, hash, steps) {
  test(name, async () => {
    const page = await browser.newPage({ viewport: { width: 1400, height: 900 } });
    /** @type {string[]} */
    const faults = [];
    page.on("pageerror", (error) => faults.push(error.message));
    page.on("console", (line) => /Content Security|Trusted/.test(line.text()) && faults.push(line.text()));
    page.on("request", (request) => request.url().startsWith(node) || faults.push(request.url()));
    await page.goto(`${node}/#${hash}`);
    await steps(page);
    assert.equal(await page.locator("main img").count(), 0);
    assert.deepEqual(faults, []);
    await page.close();
  });
}

/** @param {import("playwright-core").Page} page @param {string} text */
async function run(page, text) {
  await editorOf(page).fill(text);
  await page.keyboard.press("Control+Enter");
}

/** @param {import("playwright-core").Page} page */
const editorOf = (page) => page.getByRole("textbox", { name: "SQL" });

/** @param {import("playwright-core").Page} page @param {string} word */
const badge = (page, word) => page.locator(".badge").getByText(word, { exact: true });

/** A way to the node that can act as a paused node does, or as a dead one. */
async function relay() {
  /** @type {Set<import("node:net").Socket>} */
  const sockets = new Set();
  let isPaused = false;
  const server = createTcpServer((client) => {
    const upstream = connect(Number(new URL(node).port), "127.0.0.1");
    for (const [from, to] of [
      [client, upstream],
      [upstream, client],
    ]) {
      sockets.add(from);
      from.on("data", (bytes) => to.write(bytes));
      from.on("error", () => to.destroy()).on("end", () => to.end());
      if (isPaused) from.pause();
    }
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  return {
    origin: `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`,
    /** @param {boolean} paused */
    setPaused(paused) {
      isPaused = paused;
      for (const socket of sockets) paused ? socket.pause() : socket.resume();
    },
    kill() {
      server.close();
      for (const socket of sockets) socket.destroy();
    },
  };
}

await sql(`
  CREATE TABLE payments (id BIGINT PRIMARY KEY, shop TEXT, amount NUMERIC(30, 2));
  INSERT INTO payments VALUES (1, '${MARKUP}', 12345678901234567890.10), (2, 'kiosk', 5);
  CREATE MATERIALIZED VIEW spend AS SELECT shop, sum(amount) AS total FROM payments GROUP BY 1;
  CREATE MATERIALIZED VIEW "${MARKUP}" AS SELECT count(*) AS n FROM payments;
  CREATE OR REPLACE MATERIALIZED VIEW "${MARKUP}" AS SELECT count(*) AS n FROM payments WHERE amount > 1`);

visit("the overview has every node's load, and a chart of the writes", "overview", async (page) => {
  await page.locator(".ring").getByText("3/3").waitFor();
  await page.locator("tbody tr:nth-child(3) .meter").first().waitFor();
  await page
    .locator(".chart.good")
    .getByText(/^peak (?!0$)/)
    .waitFor();
  await page.locator("tbody tr").first().click();
  await page.locator(".ring").getByText("CPU of node").waitFor();
  const background = () => page.evaluate(() => getComputedStyle(document.documentElement).backgroundColor);
  const light = await background();
  await page.getByRole("button", { name: "light and dark" }).click();
  assert.notEqual(await background(), light);
});

visit("one node that is down stands out among 800", "sql", async (page) => {
  const real = await (await fetch(`${node}/console/cluster`)).json();
  const nodes = Array.from({ length: 800 }, (_, id) => ({
    ...real.nodes[0],
    id,
    up: id !== 613,
    owned: 0,
    load: null,
  }));
  await page.route("**/console/cluster", (route) => route.fulfill({ json: { ...real, nodes } }));
  await page.getByRole("link", { name: "Overview" }).click();
  await page.locator(".ring").getByText("799/800").waitFor();
  assert.equal(await page.locator(".ring circle").count(), 1);
  assert.match(await page.locator("tbody tr").first().innerText(), /^613.*down/s);
});

visit("the node that versions wait for comes first, with its step", "sql", async (page) => {
  const real = await (await fetch(`${node}/console/cluster`)).json();
  assert.ok("holdup" in real.nodes[0]);
  const nodes = [0.05, 0.05, 0.9].map((share, id) => ({
    ...real.nodes[0],
    id,
    owned: 0,
    load: null,
    holdup: { share, versions: 40, meanMillis: 180, step: "log_sync" },
  }));
  await page.route("**/console/cluster", (route) => route.fulfill({ json: { ...real, nodes } }));
  await page.getByRole("link", { name: "Overview" }).click();
  await badge(page, "holds others up").waitFor();
  assert.match(await page.locator("tbody tr").first().innerText(), /^2.*holds others up.*90%.*log sync, 180 ms/s);
});

visit("queries can be sorted, searched and opened", "queries", async (page) => {
  await page.getByText("2 live").waitFor();
  await page.getByRole("button", { name: "Name" }).click();
  await page.getByRole("button", { name: "Name" }).click();
  assert.match(await page.locator("tbody tr").first().innerText(), /^spend.*\d k?B/s);
  await page.getByRole("searchbox").fill("AMOUNT >");
  assert.deepEqual(await page.locator("tbody b").allInnerTexts(), [MARKUP]);
  await page.locator("tbody tr").click();
  await page.getByText("Query version 2").waitFor();
  await page.getByText("Query version 1").waitFor();
  await page.getByRole("button", { name: "Watch live" }).click();
  await page.locator(".result").getByRole("cell", { name: "2", exact: true }).waitFor();
});

for (const [text, from, to] of [
  ["SUBSCRIBE spend", "5.00", "7.00"],
  ["SELECT * FROM spend ORDER BY shop", "7.00", "9.00"],
]) {
  visit(`a revised row stands out in ${text}`, "sql", async (page) => {
    await run(page, text);
    await page.getByRole("cell", { name: "12345678901234567890.10" }).waitFor();
    await page.getByRole("cell", { name: MARKUP }).first().waitFor();
    await sql(`UPDATE payments SET amount = ${to} WHERE id = 2`);
    assert.equal(await page.locator("tr.revised").innerText(), `kiosk\t${from}${to}\trevised`);
    assert.equal(await page.locator("tr.revised ins").innerText(), to);
  });
}

visit("a subscription takes a condition, whatever its strings hold", "sql", async (page) => {
  await sql("CREATE TABLE sales (id INT PRIMARY KEY, shop TEXT); INSERT INTO sales VALUES (1, 'A -- ;'), (2, 'b')");
  await run(page, "SUBSCRIBE sales /* mine */ WHERE shop IN ('A -- ;', $$ after 1$$) -- only\n WITH (cause);");
  await badge(page, "live").waitFor();
  await sql("INSERT INTO sales VALUES (3, 'b'), (4, ' after 1')");
  await page.getByRole("cell", { name: "4", exact: true }).waitFor();
  assert.deepEqual(await page.locator(".result td:first-child").allInnerTexts(), ["1", "4"]);
  await run(page, "SUBSCRIBE sales WHERE typo = 1");
  await page.getByText('column "typo" does not exist').waitFor();
  for (const where of ["true); DROP TABLE sales; SELECT (1", "true) AFTER (1"]) {
    assert.equal((await fetch(`${node}/v1/subscribe/sales?where=${encodeURIComponent(where)}`)).status, 400);
  }
  await sql("DROP TABLE sales");
});

visit("a change that comes just after another is drawn with no further event", "sql", async (page) => {
  const version = (/** @type {number} */ n) =>
    `data: {"_op":"insert","n":${n}}\ndata: {"_op":"progress"}\nid: ${n}\n\n`;
  const columns = 'event: columns\ndata: {"columns":[{"name":"n","type":"integer"}],"key":["n"]}\n\n';
  const site = createServer((_, response) => {
    response.writeHead(200, { "Content-Type": "text/event-stream" }).write(columns + version(1) + version(2));
  }).listen(0, "127.0.0.1");
  site.unref();
  await once(site, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (site.address());
  await page.route("**/v1/subscribe/*", (route) => route.continue({ url: `http://127.0.0.1:${port}/` }));
  await page.clock.install({ time: 0 });
  await page.clock.pauseAt(1_000_000);
  await run(page, "SUBSCRIBE spend");
  await page.getByRole("cell", { name: "1", exact: true }).waitFor();
  await page.clock.runFor(400);
  await page.getByRole("cell", { name: "2", exact: true }).waitFor();
});

visit("a large answer is cut, and a large snapshot is taken in between frames", "sql", async (page) => {
  await sql("CREATE TABLE many (n INT PRIMARY KEY); INSERT INTO many SELECT generate_series(1, 100000)");
  const answer = page.waitForResponse((response) => response.request().postData()?.includes("TABLE many") ?? false);
  await run(page, "TABLE many");
  assert.equal((await (await answer).json()).results[0].rows.length, 2000);
  await page.getByText("200 of 100,000 rows").waitFor();
  // Counts the rows that are parsed with no pause between them.
  await page.evaluate(() => {
    const parse = JSON.parse;
    let count = 0;
    JSON.parse = (...given) => {
      if (count++ === 0) setTimeout(() => (count = 0));
      if (count > 90_000) document.title = "frozen";
      return parse(...given);
    };
  });
  await run(page, "SUBSCRIBE many");
  await page.getByText("200 of 100,000 rows").waitFor();
  assert.equal(await page.title(), "Dunlin");
  await sql("DROP TABLE many");
});

test("eight tabs follow a table, and each catches up when it is shown", async () => {
  await sql("CREATE TABLE ticks (n INT PRIMARY KEY); INSERT INTO ticks VALUES (100)");
  /** A headless tab is never hidden. @param {import("playwright-core").Page} tab @param {boolean} value */
  const setHidden = (tab, value) =>
    tab.evaluate((value) => {
      Object.defineProperty(document, "hidden", { value, configurable: true });
      document.dispatchEvent(new Event("visibilitychange"));
    }, value);
  const window = await browser.newContext();
  for (let count = 0; count < 8; count++) {
    const tab = await window.newPage();
    await tab.goto(`${node}/#sql`);
    await run(tab, "SUBSCRIBE ticks");
    await tab.getByRole("cell", { name: "100" }).waitFor();
    await setHidden(tab, true);
  }
  await sql("INSERT INTO ticks VALUES (200)");
  for (const tab of window.pages()) {
    await setHidden(tab, false);
    await tab.locator("tr.new").getByRole("cell", { name: "200" }).waitFor();
    await setHidden(tab, true);
  }
  await window.close();
  await sql("DROP TABLE ticks");
});

visit("a plain view is listed with its SQL", "queries", async (page) => {
  await sql("CREATE VIEW kiosks AS SELECT id FROM payments WHERE shop = 'kiosk'");
  await page.getByRole("row", { name: "kiosks" }).click();
  await page.locator("pre").getByText("'kiosk'").waitFor();
  await sql("DROP VIEW kiosks");
});

visit("a total that expiry lowers is not shown as a correction", "sql", async (page) => {
  await sql("CREATE TABLE tills (id INT PRIMARY KEY, at TIMESTAMPTZ)");
  await sql("INSERT INTO tills VALUES (1, '2000-01-01'), (2, now())");
  await sql("CREATE MATERIALIZED VIEW takings AS SELECT count(*) FROM tills");
  await run(page, "SUBSCRIBE takings WITH (cause)");
  await page.getByRole("cell", { name: "2", exact: true }).waitFor();
  await sql("ALTER TABLE tills SET (event_time = 'at', retention = '1 day')");
  assert.equal(await page.locator("tr.revised").innerText(), "21\trevised by expiry");
  await sql("DROP TABLE tills CASCADE");
});

for (const [migration, shown] of [
  ["ALTER TABLE notes DROP memo; DELETE FROM notes WHERE v = 1; UPDATE notes SET v = 3", "v 3"],
  ["ALTER TABLE notes RENAME TO aside; ALTER TABLE drafts RENAME TO notes", "v memo 9 z"],
  ["ALTER TABLE notes RENAME memo TO remark", "v remark 1 a 2 b"],
  ["ALTER TABLE notes ADD n INT DEFAULT 5", "v memo n 1 a 5 2 b 5"],
]) {
  visit(`a followed table is shown as it is after ${migration}`, "sql", async (page) => {
    await sql("DROP TABLE IF EXISTS notes, drafts, aside");
    await sql("CREATE TABLE notes (v INT, memo TEXT); INSERT INTO notes VALUES (1, 'a'), (2, 'b')");
    await sql("CREATE TABLE drafts (v INT, memo TEXT); INSERT INTO drafts VALUES (9, 'z')");
    await run(page, "SUBSCRIBE notes");
    await badge(page, "live").waitFor();
    await sql(migration);
    await page.getByText("has started over").waitFor();
    await badge(page, "live").waitFor();
    const words = (await page.locator(".result table").innerText()).trim().split(/\s+/);
    assert.deepEqual(words.toSorted(), shown.split(" ").toSorted());
    await sql("DROP TABLE IF EXISTS notes, drafts, aside");
  });
}

visit("a comment that was rolled back is not shown as done", "sql", async (page) => {
  await run(page, "BEGIN; COMMENT ON TABLE payments IS 'x'; ROLLBACK");
  await page.getByText("COMMENT: undone").waitFor();
});

visit("a renamed view is not said to be dropped", "queries", async (page) => {
  await sql("CREATE MATERIALIZED VIEW first_name AS SELECT count(*) FROM payments");
  await page.getByRole("row", { name: "first_name" }).click();
  await page.getByRole("button", { name: "Watch live" }).waitFor();
  await sql("ALTER MATERIALIZED VIEW first_name RENAME TO second_name");
  await page.getByText("dropped or renamed").waitFor();
  await sql("DROP MATERIALIZED VIEW second_name");
});

visit("a connector's error is shown as past once it runs, and goes with it", "sql", async (page) => {
  const columns = ["name", "state", "lag", "last_error", "last_error_at"].map((name) => ({ name, type: "text" }));
  let states = ["stalled"];
  await page.route("**/v1/sql?*", (route) => {
    if (!route.request().postData()?.includes("dunlin.sinks")) return route.continue();
    const rows = states.map((state) => ["pager", state, 0, "it answered 503", "2027-01-04"]);
    return route.fulfill({ json: { results: [{ command: "SELECT 1", columns, rows }] } });
  });
  await page.getByRole("link", { name: "Connectors" }).click();
  await badge(page, "stalled").waitFor();
  await page.getByText("it answered 503").waitFor();
  states = ["running"];
  await page.getByText("It is not stalled now").waitFor();
  states = [];
  await page.getByText("it answered 503").waitFor({ state: "detached" });
});

visit("a write runs once, and errors are shown", "sql", async (page) => {
  await run(page, "UPDATE payments SET amount = amount + 1 WHERE id = 2 RETURNING amount");
  await page.getByRole("cell", { name: "10.00" }).waitFor();
  await run(page, "SUBSCRIBE nothing_here");
  await page.getByText('"nothing_here" does not exist').waitFor();
  await run(page, `SELECT '${MARKUP}'::int`);
  await page.locator(".failure > b").getByText(MARKUP).waitFor();
  assert.deepEqual(await sql("SELECT amount FROM payments WHERE id = 2"), [[10]]);
});

visit("a selection runs only while it shows", "sql", async (page) => {
  await sql("CREATE TABLE notes (id INT PRIMARY KEY); INSERT INTO notes VALUES (1), (2), (3)");
  /** @param {string} text @param {string} part */
  async function select(text, part) {
    await editorOf(page).fill(text);
    await page.keyboard.press("Control+Home");
    for (const _ of part) await page.keyboard.press("Shift+ArrowRight");
  }
  await select("DELETE FROM notes WHERE id = 1", "DELETE FROM notes");
  await page.getByRole("button", { name: "Run selection" }).waitFor();
  await page.getByRole("heading", { name: "Result" }).click();
  await page.getByRole("button", { name: "Run", exact: true }).click();
  await page.locator(".done").waitFor();
  assert.deepEqual(await sql("SELECT id FROM notes ORDER BY 1"), [[2], [3]]);
  await select("SELECT 41 + 1; DELETE FROM notes", "SELECT 41 + 1");
  await page.getByRole("button", { name: "Run selection" }).click();
  await page.getByRole("cell", { name: "42" }).waitFor();
  assert.deepEqual(await sql("SELECT id FROM notes ORDER BY 1"), [[2], [3]]);
});

visit("a double click, a held key or a click while it waits runs a write once", "sql", async (page) => {
  await sql("CREATE TABLE tally (id INT PRIMARY KEY, n INT); INSERT INTO tally VALUES (1, 0)");
  const go = page.getByRole("button", { name: "Run" });
  await editorOf(page).fill("UPDATE tally SET n = n + 1 RETURNING n");
  await page.mouse.click(...(await middle(go)));
  await page.getByRole("cell", { name: "1", exact: true }).waitFor();
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await page.keyboard.down("Control");
  await page.keyboard.down("Enter");
  await page.getByRole("cell", { name: "2", exact: true }).waitFor();
  await page.keyboard.down("Enter");
  await page.keyboard.up("Enter");
  await page.keyboard.up("Control");
  /** @type {import("playwright-core").Route[]} */
  const held = [];
  await page.route("**/v1/sql?*=false", (route) => void held.push(route));
  for (let click = 0; click < 3; click++) await page.mouse.click(...(await middle(go)));
  assert.deepEqual(await sql("SELECT n FROM tally"), [[2]]);
  assert.equal(held.length, 1);
  await held[0].abort();
  await page.getByText("may or may not have run").waitFor();
  assert.equal(await page.locator(".result").count(), 0);
});

/** @param {import("playwright-core").Locator} element @returns {Promise<[number, number]>} */
async function middle(element) {
  const box = await element.boundingBox();
  assert.ok(box);
  return [box.x + box.width / 2, box.y + box.height / 2];
}

visit("a write that was undone is not shown as done, nor a SET that does not last", "sql", async (page) => {
  await sql("CREATE TABLE undone (id INT PRIMARY KEY)");
  await run(page, "INSERT INTO undone VALUES (1); SELECT * FROM typo");
  await page.getByText("INSERT 0 1: undone").waitFor();
  await run(page, "SET timezone = 'Asia/Tokyo'");
  await page.getByText("SET: it does not last").waitFor();
  await run(page, "BEGIN; INSERT INTO undone VALUES (2)");
  await page.getByText("INSERT 0 1: undone").waitFor();
  assert.deepEqual(await sql("TABLE undone"), []);
  await run(page, "BEGIN; INSERT INTO undone VALUES (3); SAVEPOINT s; ROLLBACK TO s; COMMIT");
  await page.getByText("INSERT 0 1: a ROLLBACK may have undone it").waitFor();
  await run(page, "INSERT INTO undone VALUES (4); SHOW last_version; SELECT 1 / 0");
  await page.getByText("INSERT 0 1: may or may not be saved").waitFor();
  assert.deepEqual(await sql("SELECT id FROM undone ORDER BY id"), [[3], [4]]);
  await run(page, "INSERT INTO undone VALUES (5), (6); SHOW last_version; ROLLBACK");
  await page.getByText("INSERT 0 2: may or may not be saved").waitFor();
  await run(page, "INSERT INTO undone VALUES (7), (8), (9) RETURNING _version; BEGIN; SELECT 1 / 0; COMMIT");
  await page.getByText("INSERT 0 3: may or may not be saved").waitFor();
  await run(page, "CREATE TABLE unmade AS SELECT 1; SELECT 1 / 0");
  await page.getByText("SELECT 1: undone").waitFor();
  await run(page, "BEGIN; GRANT SELECT ON undone TO PUBLIC; ROLLBACK");
  await page.getByText("GRANT: undone").waitFor();
});

visit("a write that the browser sends twice counts once", "sql", async (page) => {
  await sql("CREATE TABLE resent (id INT PRIMARY KEY, n INT); INSERT INTO resent VALUES (1, 0)");
  await page.route("**/v1/sql?*=false", async (route) => {
    await route.fetch();
    await route.continue();
  });
  await run(page, "SELECT 1; UPDATE resent SET n = n + 100");
  await page.locator(".failure, .done").waitFor();
  assert.deepEqual(await sql("SELECT n FROM resent"), [[100]]);
});

visit("Enter on a relation, or Stop, does not make the draft run", "sql", async (page) => {
  await editorOf(page).fill("DELETE FROM payments");
  await page.getByRole("row", { name: /^spend/ }).press("Enter");
  await page.getByRole("button", { name: "Stop" }).click();
  await page.getByRole("button", { name: "Run selection" }).click();
  await page.getByRole("cell", { name: "kiosk" }).waitFor();
  await sql("CREATE TABLE made_elsewhere (id INT)");
  await page.getByRole("cell", { name: "made_elsewhere" }).waitFor();
  await run(page, "SELECT repeat('9', 200)::numeric");
  const cell = page.getByRole("cell", { name: /^9{200}$/ });
  assert.ok(await cell.evaluate((element) => element.scrollWidth <= element.clientWidth));
});

visit("an error shows its line and a mark", "sql", async (page) => {
  await run(page, "SELECT 1;\nSELECT\n  id,\n  '🐦🐦',\n  shop,\n  amount,, id\nFROM payments");
  assert.equal(await page.locator(".place").innerText(), "line 6, column 10:   amount,, id");
  assert.equal(await page.locator(".editor mark").innerText(), ",");
  await editorOf(page).fill("SELECT 1;\nSELECT nope");
  await page.keyboard.press("Shift+Home");
  await page.keyboard.press("Control+Enter");
  await page.getByText("line 2, column 8").waitFor();
  assert.equal(await page.locator(".editor mark").innerText(), "nope");
});

visit("a draft is kept when a relation is picked or a view is watched", "sql", async (page) => {
  const draft = "DELETE FROM payments -- not yet";
  await editorOf(page).fill(draft);
  await page.getByRole("cell", { name: "payments" }).click();
  await page.getByRole("cell", { name: "spend" }).click();
  assert.equal(await editorOf(page).inputValue(), `${draft}\n\nSELECT * FROM "public"."spend" LIMIT 100`);
  await page.getByRole("button", { name: "Run selection" }).click();
  await page.getByRole("cell", { name: "kiosk" }).waitFor();
  await page.getByRole("link", { name: "Queries" }).click();
  await page.getByRole("cell", { name: /^spend ?v1/ }).click();
  await page.getByRole("button", { name: "Watch live" }).click();
  await page.getByRole("cell", { name: "kiosk" }).waitFor();
  assert.equal(await editorOf(page).inputValue(), `${draft}\n\nSUBSCRIBE "public"."spend"`);
});

visit("a comment or a schema does not keep a result from being live", "sql", async (page) => {
  for (const text of [
    "-- totals\nSUBSCRIBE spend; -- by shop",
    '/* a /* nested */ one */ subscribe Public . "spend"',
    "/* first */ (SELECT * FROM spend)",
  ]) {
    await run(page, text);
    await badge(page, "live").waitFor();
    await page.getByRole("cell", { name: "kiosk" }).waitFor();
  }
});

visit("a view outside public is listed, explained and followed", "queries", async (page) => {
  await sql("CREATE SCHEMA risk");
  await sql("CREATE MATERIALIZED VIEW risk.tally AS SELECT count(*) AS n, 'apart' AS place FROM payments");
  await page.getByRole("cell", { name: /^risk\.tally/ }).click();
  assert.match(await page.locator("pre.plan").innerText(), /payments/);
  await page.getByRole("button", { name: "Watch live" }).click();
  await page.getByRole("cell", { name: "apart" }).waitFor();
  await page.getByRole("cell", { name: "risk.tally" }).click();
  assert.match(await editorOf(page).inputValue(), /FROM "risk"\."tally" LIMIT/);
  await sql("DROP SCHEMA risk CASCADE");
});

visit("a bare name means one relation in SELECT and SUBSCRIBE, and a click its own", "sql", async (page) => {
  await page.setExtraHTTPHeaders({ Authorization: `Basic ${btoa("admin:")}` });
  await sql("CREATE SCHEMA admin");
  try {
    await sql("CREATE MATERIALIZED VIEW admin.spend AS SELECT count(*) AS n, 'her own' AS place FROM payments");
    await run(page, "SUBSCRIBE spend");
    await page.getByRole("cell", { name: "her own" }).waitFor();
    await page.getByRole("cell", { name: "spend", exact: true }).click();
    await page.getByRole("button", { name: "Run selection" }).click();
    await page.getByRole("cell", { name: "kiosk" }).waitFor();
  } finally {
    await sql("DROP SCHEMA admin CASCADE");
  }
});

visit("an open query follows a replace and a drop", "queries", async (page) => {
  await sql("CREATE MATERIALIZED VIEW brief AS SELECT count(*) AS n FROM payments");
  await page.getByRole("cell", { name: "brief" }).click();
  await page.getByText("Query version 1").waitFor();
  await sql("CREATE OR REPLACE MATERIALIZED VIEW brief AS SELECT count(*) AS n FROM payments WHERE id > 77");
  await page.locator(".detail .entry", { hasText: "id > 77" }).getByText("from version").waitFor();
  await sql("DROP MATERIALIZED VIEW brief");
  await page.getByText("has been dropped").waitFor();
  assert.equal(await page.locator(".detail .code").count(), 0);
});

test("what a paused or dead node showed is marked stale, with its version", async (context) => {
  const way = await relay();
  context.after(way.kill);
  const pages = await Promise.all(
    ["SUBSCRIBE spend", "TABLE spend", ""].map(async (text) => {
      const page = await browser.newPage();
      context.after(() => page.close());
      await page.goto(`${way.origin}/#${text ? "sql" : "overview"}`);
      if (text) await run(page, text);
      return page;
    }),
  );
  const areLive = () => Promise.all(pages.map((page) => page.locator(".standing .badge.good").waitFor()));
  const areStale = () =>
    Promise.all(pages.map((page) => page.locator(".standing", { hasText: /version [\d,]+\s*stale/ }).waitFor()));
  await areLive();
  way.setPaused(true);
  await areStale();
  way.setPaused(false);
  await areLive();
  way.kill();
  await areStale();
});

visit("the overview shows an outage, and no figure from before it", "overview", async (page) => {
  await page.locator(".chart.good .figure").getByText(/\d/).waitFor();
  /** @type {import("../src/main/cluster.js").Cluster} */
  const real = await (await fetch(`${node}/console/cluster`)).json();
  const nodes = real.nodes.map((member) => ({ ...member, load: member.id === real.self ? member.load : null }));
  await page.route("**/console/cluster", (route) => route.fulfill({ json: { ...real, ready: false, nodes } }));
  await page.getByText("This node takes no writes").waitFor();
  await page.locator(".ring").getByText("?/3").waitFor();
  assert.equal(await badge(page, "unknown").count(), 2);
  assert.deepEqual(await page.locator(".chart .figure").allInnerTexts(), ["–", "–", "–"]);
});

visit("no query is shown as live during an outage", "queries", async (page) => {
  await badge(page, "live").first().waitFor();
  const error = { code: "57P03", message: "the cluster is not available" };
  await page.route("**/v1/sql*", (route) => route.fulfill({ status: 503, json: { error } }));
  await page.getByText(error.message).waitFor();
  assert.equal(
    await page
      .locator("main")
      .getByText(/\blive\b/)
      .count(),
    0,
  );
  await badge(page, "unknown").first().waitFor();
  await page.unroute("**/v1/sql*");
  await badge(page, "live").first().waitFor();
});

test("a cluster with a full disk is not said to take writes", async (context) => {
  const page = await browser.newPage();
  context.after(() => page.close());
  await page.goto(`${process.env.DUNLIN_FULL_URL}`);
  await badge(page, "refusing writes").waitFor();
  await page.getByText("disk or heap is full").waitFor();
  assert.equal(await page.locator(".standing .good").count(), 0);
});

visit("nor is one that sheds writes, or whose version stands still", "sql", async (page) => {
  /** @type {import("../src/main/cluster.js").Cluster} */
  const real = await (await fetch(`${node}/console/cluster`)).json();
  const history = [{ rowsPerSecond: 5, refusalsPerSecond: 2, stalestMillis: 1 }];
  const nodes = real.nodes.map((member) => ({ ...member, slow: member.id === 2 }));
  await page.route("**/console/cluster", (route) => route.fulfill({ json: { ...real, history, nodes } }));
  await page.clock.install();
  await page.getByRole("link", { name: "Overview" }).click();
  await badge(page, "refusing some writes").waitFor();
  await badge(page, "slow").waitFor();
  await page.clock.fastForward(10_000);
  await badge(page, "stalled").waitFor();
});

visit("a page that is opened in an outage does not say that there is nothing", "overview", async (page) => {
  const error = { code: "57P03", message: "the cluster is not available" };
  await page.route("**/v1/sql*", (route) => route.fulfill({ status: 503, json: { error } }));
  for (const name of ["Queries", "Hot keys", "SQL"]) {
    await page.getByRole("link", { name }).click();
    await page.locator("nav [aria-current]", { hasText: name }).waitFor();
    await page.getByText(error.message).waitFor();
    assert.equal(await page.locator(".listing .note").innerText(), "Not known.");
  }
});

visit("a view whose reads fail is not shown as live", "queries", async (page) => {
  await sql(`
    CREATE TABLE shares (id INT PRIMARY KEY, parts INT);
    INSERT INTO shares VALUES (1, 0), (2, 5);
    CREATE MATERIALIZED VIEW each_gets AS SELECT id, 100 / parts AS share FROM shares`);
  await page.getByRole("row", { name: "each_gets" }).getByText("failing").click();
  await page.getByText("Reads fail, for an error in 1 row.").waitFor();
  await page.getByRole("button", { name: "Find the cause" }).click();
  await page.locator(".failure > b").getByText("division by zero").waitFor();
  await run(page, "SUBSCRIBE each_gets");
  await badge(page, "rows in error").waitFor();
  await sql("UPDATE shares SET parts = 4 WHERE id = 1");
  await badge(page, "live").waitFor();
  await page.getByRole("link", { name: "Queries" }).click();
  await page.getByRole("row", { name: "each_gets" }).getByText("live").waitFor();
});

visit("a result that is left behind is no longer live", "sql", async (page) => {
  for (const text of ["SUBSCRIBE spend", "TABLE spend"]) {
    await run(page, text);
    await badge(page, "live").waitFor();
    await page.getByRole("link", { name: "Hot keys" }).click();
    await page.getByRole("heading", { name: "Hot keys" }).waitFor();
    await page.getByRole("link", { name: "SQL" }).click();
    await badge(page, "no longer watching").waitFor();
  }
});

visit("a write's outcome is told though the editor was left", "sql", async (page) => {
  await sql("CREATE TABLE left_behind (id INT PRIMARY KEY CHECK (id > 0))");
  /** @type {import("playwright-core").Route[]} */
  const held = [];
  await page.route("**/v1/sql?*=false", (route) => void held.push(route));
  /** @param {number} id @param {string} notice */
  async function insertAndLeave(id, notice) {
    await run(page, `INSERT INTO left_behind VALUES (${id})`);
    await page.getByRole("link", { name: "Overview" }).click();
    await badge(page, "your statement is running").waitFor();
    while (held.length === 0) await page.waitForTimeout(10);
    await held.pop()?.continue();
    await badge(page, notice).click();
  }
  await insertAndLeave(1, "your statement has its answer");
  await page.locator(".done").getByText("INSERT 0 1").waitFor();
  await insertAndLeave(-1, "your statement has an error");
  await page.getByText("23514").waitFor();

  await run(page, "INSERT INTO left_behind VALUES (2)");
  await badge(page, "running").waitFor();
  const warning = page.waitForEvent("dialog");
  await page.evaluate(() => void setTimeout(() => location.reload()));
  await (await warning).dismiss();
  await page.getByRole("button", { name: "Stop" }).click();
  await page.getByText("may or may not have run").waitFor();
});

visit("one part of a page that works does not hide another's failure", "sql", async (page) => {
  await sql("CREATE TABLE widened (id INT PRIMARY KEY)");
  await run(page, "TABLE widened");
  await badge(page, "live").waitFor();
  await sql("ALTER TABLE widened ADD COLUMN more INT");
  await page.getByText("columns have changed").waitFor();
  await page.route("**/v1/sql?*=true", (route) => route.request().postData()?.includes("widened") || route.continue());
  await sql("CREATE TABLE listed_later (id INT)");
  await page.getByRole("cell", { name: "listed_later" }).waitFor();
  assert.ok(await page.locator("#trouble").isVisible());
});

visit("documents that look alike are rows of their own", "sql", async (page) => {
  await sql(`
    CREATE TABLE papers (doc JSONB);
    INSERT INTO papers VALUES (NULL), ('null'), ('"null"'), ('123'), ('"123"');
    CREATE MATERIALIZED VIEW by_paper AS SELECT doc, ARRAY[doc] AS listed, count(*) FROM papers GROUP BY 1`);
  for (const statement of ["SUBSCRIBE by_paper", "TABLE by_paper"]) {
    await page.reload();
    await run(page, statement);
    await badge(page, "live").waitFor();
    const shown = async (/** @type {number} */ place) =>
      (await page.locator(`.result tbody td:nth-child(${place})`).allTextContents()).sort();
    assert.deepEqual(await shown(1), ['"123"', '"null"', "123", "NULL", "null"]);
    assert.deepEqual(await shown(2), ['["123"]', '["null"]', "[123]", "[NULL]", "[null]"]);
  }
  await sql("DROP TABLE papers CASCADE");
});

visit("a json document is shown as its own text, and is a row of its own", "sql", async (page) => {
  const texts = ['{"plan":"pro"}', '{"plan": "pro"}', '{"plan":\n"pro"}', '{"b":1,"2":2,"b":"\\u0041"}'];
  await sql(`
    CREATE TABLE plans (id INT PRIMARY KEY, doc JSON);
    INSERT INTO plans VALUES ${texts.map((text, id) => `(${id}, '${text}')`)};
    CREATE MATERIALIZED VIEW by_plan AS SELECT doc, ARRAY[doc] AS listed, count(*) FROM plans GROUP BY 1`);
  const shown = async (/** @type {number} */ place) =>
    (await page.locator(`.result tbody tr:not(.gone) td:nth-child(${place})`).allTextContents()).sort();
  for (const statement of ["TABLE by_plan", "SUBSCRIBE by_plan"]) {
    await page.reload();
    await run(page, statement);
    await badge(page, "live").waitFor();
    assert.deepEqual(await shown(1), texts.toSorted());
    assert.deepEqual(await shown(2), texts.map((text) => `[${text}]`).sort());
  }
  await sql("DELETE FROM plans WHERE id = 0");
  await page.locator("tr.gone").waitFor();
  assert.deepEqual(await shown(1), texts.slice(1).sort());
  await sql("DROP TABLE plans CASCADE");
});

visit("a query with an effect runs once", "sql", async (page) => {
  /** @type {string[]} */
  const sent = [];
  page.on("request", (request) => sent.push(request.postData() ?? ""));
  await run(page, "SELECT pg_catalog.PG_Cancel_Backend(pid) FROM pg_stat_activity WHERE query LIKE 'SELECT exp%'");
  await page.locator(".result").waitFor();
  // The list of relations is asked for half as often as a query that is repeated.
  for (let turn = 0; turn < 2; turn++)
    await page.waitForRequest((request) => /information_schema/.test(`${request.postData()}`));
  assert.equal(sent.filter((body) => body.includes("pg_stat_activity")).length, 1);
  assert.equal(await badge(page, "live").count(), 0);
});

visit("a followed table of the user's own schema shows a new column, and a rename", "sql", async (page) => {
  await page.setExtraHTTPHeaders({ Authorization: `Basic ${btoa("admin:")}` });
  await sql("CREATE SCHEMA admin; CREATE TABLE admin.own (v INT)");
  try {
    await run(page, "SUBSCRIBE own");
    await badge(page, "live").waitFor();
    await sql("ALTER TABLE admin.own ADD added INT");
    await page.locator(".result th", { hasText: "added" }).waitFor();
    await badge(page, "live").waitFor();
    await sql("ALTER TABLE admin.own RENAME TO other");
    await page.getByText('"own" does not exist').waitFor();
    assert.equal(await badge(page, "live").count(), 0);
  } finally {
    await sql("DROP SCHEMA admin CASCADE");
  }
});

visit("a statement that is skipped says so", "sql", async (page) => {
  await run(page, "CREATE TABLE IF NOT EXISTS payments (other INT); DROP TABLE IF EXISTS nothing_here");
  await page.getByText('"payments" already exists, skipping').waitFor();
  await page.getByText('"nothing_here" does not exist, skipping').waitFor();
});

visit("a hot key is shown with its tree", "sql", async (page) => {
  await sql(`INSERT INTO payments SELECT n, '${MARKUP}', 1 FROM generate_series(10, 5000) n`);
  await page.getByRole("link", { name: "Hot keys" }).click();
  await page.getByRole("row", { name: "spend" }).filter({ hasText: MARKUP }).first().click();
  await page.getByRole("heading", { name: MARKUP }).waitFor();
  assert.equal(await page.locator(".tree .hop").count(), 2);
});

test("a page of another origin can do nothing", async (context) => {
  const site = createServer((_, response) => response.end("<!doctype html><body>")).listen(0, "127.0.0.1");
  context.after(() => site.close());
  await once(site, "listening");
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (site.address()).port}/`);
  const outcomes = await page.evaluate(async (node) => {
    const post = { method: "POST", body: "DROP TABLE payments CASCADE" };
    const frame = Object.assign(document.createElement("iframe"), { src: node });
    document.body.append(frame);
    await new Promise((resolve) => frame.addEventListener("load", resolve));
    const tries = await Promise.allSettled([
      fetch(`${node}/v1/sql`, { ...post, mode: "no-cors" }),
      fetch(`${node}/v1/sql`, { ...post, headers: { "Content-Type": "application/sql" } }),
      fetch(`${node}/v1/subscribe/spend`),
      fetch(`${node}/metrics`, { mode: "no-cors" }),
    ]);
    return tries.map(({ status }) => status);
  }, node);
  assert.deepEqual(outcomes, Array(4).fill("rejected"));
  assert.equal(await page.frames()[1].locator("nav").count(), 0);
  assert.equal((await page.goto(node.replace("127.0.0.1", "rebound.test")))?.status(), 403);
  assert.deepEqual(await sql("SELECT id FROM payments WHERE id = 1"), [[1]]);
});

visit("a view that its user may no longer read is not said to be dropped", "overview", async (page) => {
  await sql("CREATE USER ann; GRANT SELECT ON spend TO ann");
  await page.setExtraHTTPHeaders({ Authorization: `Basic ${btoa("ann:")}` });
  await page.getByRole("link", { name: "Queries" }).click();
  await page.getByRole("cell", { name: /^spend ?v1/ }).click();
  await page.getByText("Query version 1").waitFor();
  await sql("REVOKE SELECT ON spend FROM ann");
  await page.getByText("You may no longer read this view").waitFor();
  await page.getByText("none that you may see").waitFor();
});

test("an analyst's first page is one that she may see", async () => {
  await sql("CREATE USER analyst; GRANT SELECT ON spend TO analyst");
  const page = await browser.newPage({ extraHTTPHeaders: { Authorization: `Basic ${btoa("analyst:")}` } });
  await page.goto(node);
  await page.getByRole("cell", { name: /^spend ?v1/ }).waitFor();
  assert.deepEqual(await page.locator("nav a").allInnerTexts(), ["Queries", "SQL"]);
  assert.ok(await page.locator("#trouble").isHidden());
  await page.close();
});
