// Keeps a subscription's rows on show.
import { address, parseExactly, toTypedCell } from "./api.js";
import { badge, html, show } from "./dom.js";
import { LiveRows } from "./live-rows.js";
import { failure, label, NOT_WATCHING } from "./results.js";

const DRAW_MILLIS = 200;

/** A large version is taken in for this long at a time, so that the tab goes on answering. */
const SLICE_MILLIS = 30;

/** An idle cluster makes a version every 3 s at the slowest. */
const SILENCE_MILLIS_MAX = 5000;
const DESCRIBE_MILLIS = 5000;
const STARTED_OVER = "The subscription has started over, since the rows on show could not be kept up to date.";
const NEEDS_SNAPSHOT = ["42804", "72000"];

/** @typedef {import("./api.js").Failure} Failure */
/** @typedef {import("./results.js").Outlet} Outlet */

/** The same subscription from another start. @param {string} path @param {string} start */
const from = (path, start) => `${path.replace(/&after=\d+|&snapshot=false/, "")}&${start}`;

/**
 * The columns and key that a path gives now. It is empty if the path is refused, and missing if the node cannot say.
 * @param {string} path
 * @returns {Promise<string | undefined>}
 */
function describe(path) {
  const probe = new EventSource(address(from(path, "snapshot=false")));
  return new Promise((resolve) => {
    probe.addEventListener("columns", ({ data }) => resolve(data));
    probe.onerror = () => resolve(probe.readyState === EventSource.CLOSED ? "" : undefined);
  }).finally(() => probe.close());
}

/** @param {string} path @param {Outlet} outlet @param {string} [notice] */
export function subscribe(path, outlet, notice) {
  const { output, status, signal } = outlet;
  let events = connect(path);
  /** The versions that have come, each taken in after the one before. */
  let intake = Promise.resolve();
  let received = "";
  let isResting = false;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  let nextDraw;
  let description = "";
  const ended = new AbortController();
  let describedAt = performance.now();
  const remarks = html("div");
  /** @type {{columns: import("./api.js").Column[], key: string[] | null, rows: LiveRows} | undefined} */
  let view;
  let version = "";
  let drawnAt = Number.NEGATIVE_INFINITY;
  let silence = setTimeout(markStale, SILENCE_MILLIS_MAX);
  show(output, notice ? html("p", "warning", notice) : null, remarks);

  /** The rows on show are of other columns, or of another relation, than the name has now. */
  function startOver() {
    if (ended.signal.aborted) return;
    end();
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
    clearTimeout(nextDraw);
    nextDraw = undefined;
    view?.rows.draw();
    label(status, `version ${version}`, isOver ? "stale, and ended" : "stale", "bad");
  }

  function end() {
    ended.abort();
    events.close();
    clearTimeout(silence);
    clearTimeout(nextDraw);
  }

  signal.addEventListener("abort", () => {
    end();
    show(status, badge(NOT_WATCHING, "plain"));
  });

  // A browser allows six connections to a node, for all its tabs together. So a hidden tab gives its own up.
  document.addEventListener(
    "visibilitychange",
    () => {
      if (document.hidden) {
        isResting = events.readyState !== EventSource.CLOSED;
        events.close();
      } else if (isResting) {
        isResting = false;
        events = connect(received ? from(path, `after=${received}`) : path);
      }
    },
    { signal: ended.signal },
  );

  /** @param {string} start */
  function connect(start) {
    const source = new EventSource(address(start));
    source.addEventListener("columns", ({ data }) => {
      if (view && data !== description) startOver();
      if (view) return;
      description = data;
      const { columns, key } = JSON.parse(data);
      view = { columns, key, rows: new LiveRows(columns) };
      output.append(view.rows.element);
    });
    source.addEventListener("failure", ({ data }) => {
      const error = JSON.parse(data);
      if (received && NEEDS_SNAPSHOT.includes(error.code)) startOver();
      else inTurn(() => showFailure(error));
    });
    source.onmessage = ({ data, lastEventId }) => {
      received = lastEventId;
      inTurn(() => take(data, lastEventId));
    };
    source.onerror = () => inTurn(() => explain(source));
    return source;
  }

  /** @param {() => void | Promise<void>} step */
  function inTurn(step) {
    intake = intake.then(() => (ended.signal.aborted ? undefined : step()));
  }

  /** @param {string} lines one whole version @param {string} id */
  async function take(lines, id) {
    if (!view) return;
    const { columns, key, rows } = view;
    const keyPlaces = key?.map((name) => columns.findIndex((column) => column.name === name));
    let sliceEnd = performance.now() + SLICE_MILLIS;
    for (let at = 0, end = lines.indexOf("\n"); end >= 0; at = end + 1, end = lines.indexOf("\n", at)) {
      const row = parseExactly(lines.slice(at, end));
      const cells = columns.map((column) => toTypedCell(column, row[column.name]));
      rows.change(row._op, cells, keyPlaces?.map((place) => cells[place]) ?? null, row._cause);
      if (performance.now() > sliceEnd) {
        // Nothing may draw half a version.
        clearTimeout(silence);
        clearTimeout(nextDraw);
        nextDraw = undefined;
        await new Promise((resolve) => setTimeout(resolve));
        if (ended.signal.aborted) return;
        sliceEnd = performance.now() + SLICE_MILLIS;
      }
    }
    version = id;
    if (performance.now() - describedAt > DESCRIBE_MILLIS) checkColumns();
    clearTimeout(silence);
    silence = setTimeout(markStale, SILENCE_MILLIS_MAX);
    const waitMillis = drawnAt + DRAW_MILLIS - performance.now();
    if (waitMillis <= 0) draw();
    else nextDraw ??= setTimeout(draw, waitMillis);
  }

  function draw() {
    clearTimeout(nextDraw);
    nextDraw = undefined;
    drawnAt = performance.now();
    view?.rows.draw();
    show(remarks);
    if (view?.rows.hasErrors()) label(status, `version ${version}`, "rows in error", "warn");
    else label(status, `version ${version}`, "live", "good");
  }

  /** @param {Failure} error */
  function showFailure(error) {
    if (nextDraw !== undefined) draw();
    show(remarks, failure(error));
  }

  /** An EventSource does not tell why it was refused. @param {EventSource} source */
  async function explain(source) {
    markStale();
    if (source.readyState !== EventSource.CLOSED || isResting) return;
    const response = await fetch(source.url, { signal }).catch(() => null);
    if (!response) return;
    const error = response.ok ? await response.body?.cancel() : (await response.json()).error;
    if (error && !(version && NEEDS_SNAPSHOT.includes(error.code))) showFailure(error);
    // Only the resume was refused.
    else if (version) startOver();
  }
}
