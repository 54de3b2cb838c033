// Runs a statement, and keeps its result on show for as long as it changes.
import { address, parseExactly, repeat, run, toCell, toTypedCell } from "./api.js";
import { badge, html, show } from "./dom.js";
import { counted, millis } from "./format.js";
import { LiveRows } from "./live-rows.js";
import { mayChange, mayRepeat } from "./statement.js";

const DRAW_MILLIS = 400;

/** An idle cluster makes a version every 3 s at the slowest. */
const SILENCE_MILLIS_MAX = 5000;
const DESCRIBE_MILLIS = 5000;
const NOT_WATCHING = "no longer watching";
const STARTED_OVER = "The subscription has started over, since the rows on show could not be kept up to date.";
const NEEDS_SNAPSHOT = ["42804", "72000"];

/** @typedef {import("./api.js").Failure} Failure */
/** @typedef {{output: HTMLElement, status: HTMLElement, signal: AbortSignal}} Outlet */

/** @param {Failure} error @param {string} kind @param {import("./dom.js").Child} place */
const failure = ({ code, message, detail }, kind = "failure", place = null) =>
  html(
    "p",
    kind,
    html("b", {}, message),
    html("span", "aside", code),
    place,
    detail ? html("span", "more", detail) : null,
  );

/** @param {HTMLElement} status @param {string} text @param {string} word @param {"good" | "warn" | "bad"} tone */
const label = (status, text, word, tone) => show(status, html("span", "muted", text), badge(word, tone));

/** The same subscription from now on. @param {string} path */
const fromNow = (path) => `${path.replace(/&after=\d+|&snapshot=false/, "")}&snapshot=false`;

/**
 * The columns and key that a path gives now. It is empty if the path is refused, and missing if the node cannot say.
 * @param {string} path
 * @returns {Promise<string | undefined>}
 */
function describe(path) {
  const probe = new EventSource(address(fromNow(path)));
  return new Promise((resolve) => {
    probe.addEventListener("columns", ({ data }) => resolve(data));
    probe.onerror = () => resolve(probe.readyState === EventSource.CLOSED ? "" : undefined);
  }).finally(() => probe.close());
}

/** @param {string} path @param {Outlet} outlet @param {string} [notice] */
export function subscribe(path, outlet, notice) {
  const { output, status, signal } = outlet;
  const events = new EventSource(address(path));
  let description = "";
  let isReplaced = false;
  let describedAt = performance.now();
  const remarks = html("div");
  /** @type {{columns: import("./api.js").Column[], key: string[] | null, rows: LiveRows} | undefined} */
  let view;
  let version = "";
  let drawnAt = 0;
  let silence = setTimeout(markStale, SILENCE_MILLIS_MAX);
  show(output, notice ? html("p", "warning", notice) : null, remarks);

  /** The rows on show are of other columns, or of another relation, than the name has now. */
  function startOver() {
    if (isReplaced || signal.aborted) return;
    isReplaced = true;
    events.close();
    clearTimeout(silence);
    show(status, badge("running", "plain"));
    subscribe(path.replace(/&after=\d+/, "&snapshot=false"), outlet, STARTED_OVER);
  }

  /** A subscription carries on with its first columns when others are added or renamed, and through a rename. */
  async function checkColumns() {
    describedAt = Infinity;
    if (((await describe(path)) ?? description) !== description) startOver();
    describedAt = performance.now();
  }

  function markStale() {
    const isOver = events.readyState === EventSource.CLOSED;
    if (!version) return show(status, badge(isOver ? "ended" : "no answer yet", "bad"));
    view?.rows.draw();
    drawnAt = 0;
    label(status, `version ${version}`, isOver ? "stale, and ended" : "stale", "bad");
  }

  signal.addEventListener("abort", () => {
    events.close();
    clearTimeout(silence);
    show(status, badge(NOT_WATCHING, "plain"));
  });
  events.addEventListener("columns", ({ data }) => {
    if (view && data !== description) startOver();
    if (view) return;
    description = data;
    const { columns, key } = JSON.parse(data);
    view = { columns, key, rows: new LiveRows(columns) };
    output.append(view.rows.element);
  });
  events.addEventListener("failure", ({ data }) => {
    const error = JSON.parse(data);
    if (version && NEEDS_SNAPSHOT.includes(error.code)) startOver();
    else show(remarks, failure(error));
  });
  events.onmessage = ({ data, lastEventId }) => {
    if (!view) return;
    for (const row of data.split("\n").slice(0, -1).map(parseExactly)) {
      const { columns, key } = view;
      const cells = columns.map((column) => toTypedCell(column, row[column.name]));
      const keyCells = key?.map((name) => cells[columns.findIndex((column) => column.name === name)]);
      view.rows.change(row._op, cells, keyCells ?? null, row._cause);
    }
    version = lastEventId;
    if (performance.now() - describedAt > DESCRIBE_MILLIS) checkColumns();
    clearTimeout(silence);
    silence = setTimeout(markStale, SILENCE_MILLIS_MAX);
    if (drawnAt > 0 && performance.now() - drawnAt < DRAW_MILLIS) return;
    drawnAt = performance.now();
    view.rows.draw();
    show(remarks);
    if (view.rows.hasErrors()) label(status, `version ${version}`, "rows in error", "warn");
    else label(status, `version ${version}`, "live", "good");
  };
  events.onerror = async () => {
    markStale();
    if (events.readyState !== EventSource.CLOSED) return;
    // An EventSource does not tell why it was refused.
    const response = await fetch(events.url, { signal }).catch(() => null);
    if (!response) return;
    if (!response.ok) return show(remarks, failure((await response.json()).error));
    await response.body?.cancel();
    // Only the resume was refused.
    if (version) startOver();
  };
}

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
  const first = await run(text, { readOnly: false, once: mayChange(text), signal: giveUp });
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
    `${counted(results?.[0].rows?.length ?? 0, "row")} in ${millis(tookMillis)}, version ${toCell(version)}`;
  let summary = summarize(first);
  const onStale = () => label(status, summary, "stale", "bad");
  const refresh = async () => {
    const next = await run(text, { signal });
    const { columns, rows } = next.results?.[0] ?? {};
    if (JSON.stringify(columns ?? results[0].columns) !== JSON.stringify(results[0].columns)) {
      throw new Error("The query's columns have changed. Run it again.");
    }
    remark(next);
    if (!rows || next.error) return onStale();
    table(live, { columns, rows });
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
function table(live, { columns = [], rows = [] }) {
  live.replaceAll(rows.map((row) => columns.map((column, c) => toTypedCell(column, row[c]))));
  live.draw();
  return live;
}
