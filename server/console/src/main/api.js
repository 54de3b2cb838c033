/** @typedef {string | null} Cell */
/** @typedef {{name: string, type: string}} Column */
/** @typedef {{command: string, columns?: Column[], rows?: unknown[][], rows_left_out?: unknown}} Result */
/** @typedef {{code: string, message: string, detail?: string, position?: unknown}} Failure */
/** @typedef {{results?: Result[], version?: unknown, warnings?: Failure[], notices?: string[], error?: Failure}} Answer */

/**
 * A number keeps its digits, which a double could not hold.
 * @param {string} text
 */
export function parseExactly(text) {
  const { rawJSON } = /** @type {{rawJSON?: (source: string) => unknown}} */ (JSON);
  return JSON.parse(text, (_, value, /** @type {{source: string} | undefined} */ context = undefined) =>
    typeof value === "number" && rawJSON && context ? rawJSON(context.source) : value,
  );
}

/** @param {unknown} value @returns {Cell} */
export const toCell = (value) => (value === null || typeof value === "string" ? value : JSON.stringify(value));

/**
 * A document comes as its own text, under `json=text`. Parsed and printed again, two could look alike.
 * @param {Column} column
 * @param {unknown} value
 * @returns {Cell}
 */
export function toTypedCell({ type }, value) {
  if (!Array.isArray(value)) return toCell(value);
  const holdsDocuments = /^jsonb?\[/.test(type);
  return `[${value.map((each) => (each === null ? "NULL" : holdsDocuments ? each : JSON.stringify(each)))}]`;
}

/** A page that was opened with a password in its address may not fetch a relative one. @param {string} path */
export const address = (path) => location.origin + location.pathname + path;

// A browser sends a POST again by itself if its connection breaks. The node knows such a copy by its mark.
const PAGE_ID = crypto.getRandomValues(new BigUint64Array(2)).join("-");
let lastMark = 0;

/**
 * @param {string} sql
 * @param {{params?: unknown[], readOnly?: boolean, once?: boolean, maxRows?: number, signal?: AbortSignal}} options
 * @returns {Promise<Answer>}
 */
export async function run(sql, { params = [], readOnly = true, once = false, maxRows, signal } = {}) {
  const limit = maxRows === undefined ? "" : `&max_rows=${maxRows}`;
  const response = await fetch(address(`v1/sql?json=text${limit}&default_transaction_read_only=${readOnly}`), {
    method: "POST",
    headers: { "Content-Type": "application/json", ...(once ? { "Dunlin-Once": `${PAGE_ID}:${++lastMark}` } : {}) },
    body: JSON.stringify({ sql, params }),
    signal,
  });
  return parseExactly(await response.text());
}

/**
 * @param {string} sql
 * @param {unknown[]} params
 * @returns {Promise<Record<string, Cell>[]>}
 */
export async function select(sql, ...params) {
  const { results, error } = await run(sql, { params });
  if (error) throw new Error(error.message);
  const { columns = [], rows = [] } = results?.[0] ?? {};
  return rows.map((row) => Object.fromEntries(columns.map(({ name }, place) => [name, toCell(row[place])])));
}

/** @param {string} name */
export async function report(name) {
  const body = await (await fetch(address(`console/${name}`))).json();
  if (body.error?.code) throw new Error(body.error.message);
  return body;
}

/** @param {string} name */
const quote = (name) => `"${name.replaceAll('"', '""')}"`;

/**
 * A relation's name in SQL. A bare one would mean that of the user's own schema first.
 * @param {string} schema @param {string} name
 */
export const qualify = (schema, name) => `${quote(schema)}.${quote(name)}`;

/** The same for a name from a system table. One in public may have a dot too. @param {string} fullName */
export async function sqlName(fullName) {
  const [schema = "", ...rest] = fullName.split(".");
  if (rest.length === 0 || schema === "public") return qualify("public", fullName);
  const found = await select("SELECT nspname FROM pg_catalog.pg_namespace WHERE nspname = $1", schema);
  return found.length > 0 ? qualify(schema, rest.join(".")) : qualify("public", fullName);
}

const PATIENCE_MILLIS = 3000;
const NO_ANSWER = "This node does not answer, so what you see is old. Any other node serves the console too.";

/** A page may repeat several steps, and one that works must not hide another's failure. @type {Map<symbol, string>} */
const troubles = new Map();

/** @param {symbol} loop @param {string | null} reason */
function setTrouble(loop, reason) {
  if (reason === null) troubles.delete(loop);
  else troubles.set(loop, reason);
  const banner = /** @type {HTMLElement} */ (document.getElementById("trouble"));
  banner.hidden = troubles.size === 0;
  banner.textContent = [...new Set(troubles.values())].join(" ");
}

/**
 * Runs a step again and again while the page is seen. A slow step runs less often. If a step fails or is overdue, the
 * page says so. A paused node neither answers nor hangs up, so only time can tell.
 * @param {AbortSignal} signal
 * @param {number} pauseMillis
 * @param {() => Promise<void>} step
 * @param {{onStale?: () => void, tookMillis?: number}} options `tookMillis` is how long the step last took
 */
export async function repeat(signal, pauseMillis, step, { onStale, tookMillis = 0 } = {}) {
  const loop = Symbol();
  /** @param {string} reason */
  function warn(reason) {
    if (signal.aborted) return;
    setTrouble(loop, reason);
    onStale?.();
  }
  signal.addEventListener("abort", () => setTrouble(loop, null));
  while (!signal.aborted) {
    const start = performance.now();
    const overdue = setTimeout(() => warn(NO_ANSWER), PATIENCE_MILLIS + 2 * tookMillis);
    try {
      if (!document.hidden) {
        await step();
        // A step that waited out an outage says little of how long the next will take.
        tookMillis = Math.min(performance.now() - start, PATIENCE_MILLIS / 3 + 2 * tookMillis);
        setTrouble(loop, null);
      }
    } catch (error) {
      warn(error instanceof TypeError ? NO_ANSWER : /** @type {Error} */ (error).message);
    }
    clearTimeout(overdue);
    const pause = Math.max(pauseMillis, Math.min(10_000, 3 * tookMillis));
    await new Promise((resolve) => setTimeout(resolve, pause));
  }
}
