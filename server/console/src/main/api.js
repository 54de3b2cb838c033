/** @typedef {string | null} Cell */
/** @typedef {{name: string, type: string}} Column */
/** @typedef {{command: string, columns?: Column[], rows?: unknown[][]}} Result */
/** @typedef {{code: string, message: string, detail?: string}} Failure */
/** @typedef {{results?: Result[], version?: unknown, warnings?: Failure[], error?: Failure}} Answer */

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

/** A page that was opened with a password in its address may not fetch a relative one. @param {string} path */
export const address = (path) => location.origin + location.pathname + path;

/**
 * @param {string} sql
 * @param {{params?: unknown[], readOnly?: boolean, signal?: AbortSignal}} options
 * @returns {Promise<Answer>}
 */
export async function run(sql, { params = [], readOnly = true, signal } = {}) {
  const response = await fetch(address(`v1/sql?default_transaction_read_only=${readOnly}`), {
    method: "POST",
    headers: { "Content-Type": "application/json" },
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
export const quote = (name) => `"${name.replaceAll('"', '""')}"`;

/**
 * Runs a step again and again while the page is seen. A slow step runs less often.
 * @param {AbortSignal} signal
 * @param {number} pauseMillis
 * @param {() => Promise<void>} step
 */
export async function repeat(signal, pauseMillis, step) {
  const trouble = /** @type {HTMLElement} */ (document.getElementById("trouble"));
  while (!signal.aborted) {
    const start = performance.now();
    try {
      if (!document.hidden) await step();
      trouble.hidden = true;
    } catch (error) {
      trouble.hidden = signal.aborted;
      trouble.textContent =
        error instanceof TypeError
          ? "This node does not answer, so what you see is old. Any other node serves the console too."
          : /** @type {Error} */ (error).message;
    }
    const pause = Math.max(pauseMillis, Math.min(10_000, 3 * (performance.now() - start)));
    await new Promise((resolve) => setTimeout(resolve, pause));
  }
}
