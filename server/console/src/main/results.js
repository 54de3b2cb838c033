// Runs a statement, and keeps its result on show for as long as it changes.
import { repeat, run, toCell, toTypedCell } from "./api.js";
import { badge, html, show } from "./dom.js";
import { counted, millis } from "./format.js";
import { LiveRows } from "./live-rows.js";
import { mayChange, mayRepeat } from "./statement.js";

/** Of a query's answer. More are of no use on a page, and would freeze it. */
const ROWS_MAX = 2000;

export const NOT_WATCHING = "no longer watching";

/** @typedef {import("./api.js").Failure} Failure */
/** @typedef {{output: HTMLElement, status: HTMLElement, signal: AbortSignal}} Outlet */

/** @param {Failure} error @param {string} kind @param {import("./dom.js").Child} place */
export const failure = ({ code, message, detail }, kind = "failure", place = null) =>
  html(
    "p",
    kind,
    html("b", {}, message),
    html("span", "aside", code),
    place,
    detail ? html("span", "more", detail) : null,
  );

/** @param {HTMLElement} status @param {string} text @param {string} word @param {"good" | "warn" | "bad"} tone */
export const label = (status, text, word, tone) => show(status, html("span", "muted", text), badge(word, tone));

/**
 * Runs any text once. A lone query with no effect then runs again each second.
 * @param {string} text
 * @param {AbortSignal} giveUp ends the wait for the first answer
 * @param {Outlet} outlet
 * @param {(position: number) => Node} locate shows where in the text an error is
 * @returns {Promise<Failure | undefined>} the first answer's error
 */
export async function execute(text, giveUp, { output, status, signal }, locate) {
  const start = performance.now();
  const first = await run(text, { readOnly: false, once: mayChange(text), maxRows: ROWS_MAX, signal: giveUp });
  const { results = [], error } = first;
  const tookMillis = performance.now() - start;
  const tables = results.map((result) => result.columns && table(new LiveRows(result.columns), result));
  const remarks = html("div");
  /** @param {import("./api.js").Answer} answer */
  const remark = ({ warnings = [], notices = [], error }) =>
    show(
      remarks,
      ...warnings.map((warning) => failure(warning, "warning")),
      ...notices.map((notice) => html("p", "warning", notice)),
      error ? failure(error, "failure", error.position ? locate(Number(toCell(error.position))) : null) : null,
    );
  remark(first);
  const parts = results.flatMap(({ command }, place) => {
    const doubt = caveat(first, place);
    const rows = tables[place]?.element;
    return doubt ? [html("p", "warning", `${command}: ${doubt}`), rows ?? null] : [rows ?? html("p", "done", command)];
  });
  show(output, remarks, ...parts);
  show(status, html("span", "muted", millis(tookMillis)));
  const [live] = tables;
  if (error || results.length !== 1 || !live || !mayRepeat(text)) return error;

  /** @param {import("./api.js").Answer} answer */
  const summarize = ({ results, version }) =>
    `${counted((results?.[0].rows?.length ?? 0) + leftOut(results?.[0]), "row")} in ${millis(tookMillis)}, version ${toCell(version)}`;
  let summary = summarize(first);
  const onStale = () => label(status, summary, "stale", "bad");
  const refresh = async () => {
    const next = await run(text, { maxRows: ROWS_MAX, signal });
    const { columns, rows, rows_left_out } = next.results?.[0] ?? {};
    if (JSON.stringify(columns ?? results[0].columns) !== JSON.stringify(results[0].columns)) {
      throw new Error("The query's columns have changed. Run it again.");
    }
    remark(next);
    if (!rows || next.error) return onStale();
    table(live, { columns, rows, rows_left_out });
    summary = summarize(next);
    if (next.warnings?.some(({ message }) => message.startsWith("stale"))) onStale();
    else label(status, summary, "live", "good");
  };
  signal.addEventListener("abort", () => show(status, badge(NOT_WATCHING, "plain")));
  repeat(signal, 1000, refresh, { onStale, tookMillis });
}

/**
 * Why a statement that has its answer is still not done.
 * @param {import("./api.js").Answer} answer
 * @param {number} place
 */
function caveat({ results = [], error }, place) {
  const commands = results.map(({ command }) => command);
  const rest = commands.slice(place);
  if (!error && rest.every((command) => /^(?:SET|RESET)\b/.test(command))) {
    return "it does not last. Run it together with the statements that it is for";
  }
  // CREATE TABLE AS has the tag of a query, and no columns.
  const fillsTable = rest[0].startsWith("SELECT") && !results[place].columns;
  const mayWait = /^(?:INSERT|UPDATE|DELETE|TRUNCATE|COPY|CREATE|ALTER|DROP|GRANT|REVOKE|REASSIGN|COMMENT)\b/.test(
    rest[0],
  );
  if (!mayWait && !fillsTable) return null;
  const end = rest.findIndex((command) => command === "COMMIT" || command === "ROLLBACK");
  if (rest[end] === "COMMIT" || (!error && end < 0)) return null;
  // ROLLBACK TO has the same tag as ROLLBACK.
  if (rest.slice(0, Math.max(0, end)).includes("SAVEPOINT")) return "a ROLLBACK may have undone it";
  // Some statements commit those before them.
  const isPartSaved = error?.code === "40003";
  return isPartSaved || (error && end >= 0) ? "may or may not be saved" : "undone";
}

/** @param {LiveRows} live @param {Omit<import("./api.js").Result, "command">} result */
function table(live, result) {
  const { columns = [], rows = [] } = result;
  live.replaceAll(
    rows.map((row) => columns.map((column, c) => toTypedCell(column, row[c]))),
    leftOut(result),
  );
  live.draw();
  return live;
}

/** @param {{rows_left_out?: unknown} | undefined} result */
const leftOut = (result) => Number(toCell(result?.rows_left_out ?? 0));
