import { address, parseExactly, quote, repeat, run, select, toCell } from "./api.js";
import { badge, card, html, note, show } from "./dom.js";
import { counted, millis } from "./format.js";
import { highlight } from "./highlight.js";
import { listing } from "./listing.js";
import { LiveRows } from "./live-rows.js";

const SUBSCRIBE = /^\s*subscribe\s+(?:(\w+)|"((?:[^"]|"")+)")\s*;?\s*$/i;
const READ = /^(?:\s|--.*\n)*(?:select|with|table|values)\b/i;
const DRAW_MILLIS = 400;

/** Both are kept in memory alone, since a statement may hold a password. */
let draft = "";
let runsOnOpen = false;

/** @param {string} text */
export function openInEditor(text) {
  draft = text;
  runsOnOpen = true;
  location.hash = "#sql";
}

/** @typedef {{output: HTMLElement, status: HTMLElement, signal: AbortSignal}} Outlet */

/** @param {import("./api.js").Failure} error @param {string} kind */
const failure = ({ code, message, detail }, kind = "failure") =>
  html("p", kind, html("b", {}, message), html("span", "aside", code), detail ? html("span", "more", detail) : null);

/** @param {string} name @param {Outlet} outlet */
function subscribe(name, { output, status, signal }) {
  const path = address(`v1/subscribe/${encodeURIComponent(name)}`);
  const events = new EventSource(path);
  /** @type {{columns: import("./api.js").Column[], key: string[] | null, rows: LiveRows} | undefined} */
  let view;
  let drawnAt = 0;
  signal.addEventListener("abort", () => events.close());
  events.addEventListener("columns", ({ data }) => {
    if (view) return;
    const { columns, key } = JSON.parse(data);
    view = { columns, key, rows: new LiveRows(columns) };
    show(output, view.rows.element);
  });
  events.addEventListener("failure", ({ data }) => show(status, badge(JSON.parse(data).message, "bad")));
  events.onmessage = ({ data, lastEventId }) => {
    if (!view) return;
    for (const row of data.split("\n").slice(0, -1).map(parseExactly)) {
      const cells = view.columns.map((column) => toCell(row[column.name]));
      view.rows.change(row._op, cells, view.key?.map((column) => toCell(row[column])) ?? null);
    }
    if (drawnAt > 0 && performance.now() - drawnAt < DRAW_MILLIS) return;
    drawnAt = performance.now();
    view.rows.draw();
    show(status, html("span", "muted", `version ${lastEventId}`), badge("live", "good"));
  };
  events.onerror = async () => {
    show(status, badge(events.readyState === EventSource.CLOSED ? "ended" : "reconnecting", "bad"));
    if (events.readyState !== EventSource.CLOSED) return;
    // An EventSource does not tell why it was refused.
    const response = await fetch(path, { signal }).catch(() => null);
    if (response?.ok) await response.body?.cancel();
    else if (response) show(output, failure((await response.json()).error));
  };
}

/** Runs any text once. A lone query then runs again each second. @param {string} text @param {Outlet} outlet */
async function execute(text, { output, status, signal }) {
  const start = performance.now();
  const { results = [], warnings = [], error } = await run(text, { readOnly: false, signal });
  const took = millis(performance.now() - start);
  const tables = results.map(({ columns, rows = [] }) => columns && table(new LiveRows(columns), rows));
  const remarks = html(
    "div",
    {},
    ...warnings.map((warning) => failure(warning, "warning")),
    error ? failure(error) : null,
  );
  show(output, remarks, ...results.map(({ command }, place) => tables[place]?.element ?? html("p", "done", command)));
  show(status, html("span", "muted", took));
  const [live] = tables;
  if (error || results.length !== 1 || !live || !READ.test(text)) return;
  repeat(signal, 1000, async () => {
    const next = await run(text, { signal });
    const { columns, rows } = next.results?.[0] ?? {};
    if (JSON.stringify(columns ?? results[0].columns) !== JSON.stringify(results[0].columns)) {
      throw new Error("The query's columns have changed. Run it again.");
    }
    show(
      remarks,
      ...(next.warnings ?? []).map((warning) => failure(warning, "warning")),
      next.error ? failure(next.error) : null,
    );
    if (!rows) return show(status, badge("failing", "bad"));
    table(live, rows);
    show(
      status,
      html("span", "muted", `${counted(rows.length, "row")} in ${took}, version ${toCell(next.version)}`),
      badge("live", "good"),
    );
  });
}

/** @param {LiveRows} live @param {unknown[][]} rows */
function table(live, rows) {
  live.replaceAll(rows.map((row) => row.map(toCell)));
  live.draw();
  return live;
}

/** @param {AbortSignal} signal */
export function sql(signal) {
  let running = new AbortController();
  const colours = html("pre", { "aria-hidden": "true" });
  const input = html("textarea", {
    "aria-label": "SQL",
    spellcheck: "false",
    placeholder: "SELECT * FROM dunlin.nodes",
  });
  const go = html("button", { type: "button", class: "primary" }, "Run");
  const stop = html("button", { type: "button" }, "Stop");
  const status = html("span", "standing");
  const output = html(
    "div",
    {},
    note("A SELECT runs again each second. SUBSCRIBE and a view's name gives every change."),
  );
  const relations = listing({
    /** @type {import("./listing.js").Field<{name: string, kind: string}>[]} */
    fields: [
      { title: "Name", kind: "name", value: ({ name }) => name },
      { title: "Kind", kind: "number muted", value: ({ kind }) => kind },
    ],
    key: ({ name }) => name,
    text: ({ name }) => name,
    empty: "No table yet.",
    sortBy: 0,
    onPick: ({ name }) => {
      write(`SELECT * FROM ${quote(name)} LIMIT 100`);
      input.focus();
    },
  });

  /** @param {string} text */
  function write(text) {
    draft = text;
    if (input.value !== text) input.value = text;
    show(colours, ...highlight(text), "\n");
  }

  async function listRelations() {
    const rows = await select(
      "SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'public'",
    ).catch(() => []);
    relations.update(
      rows.map((row) => ({ name: `${row.table_name}`, kind: row.table_type === "VIEW" ? "view" : "table" })),
    );
  }

  async function start() {
    running.abort();
    running = new AbortController();
    const outlet = { output, status, signal: AbortSignal.any([signal, running.signal]) };
    const text = input.value.slice(input.selectionStart, input.selectionEnd) || input.value || input.placeholder;
    const [, plain, quoted] = SUBSCRIBE.exec(text) ?? [];
    show(status, badge("running", "plain"));
    if (plain || quoted) return subscribe(plain?.toLowerCase() ?? quoted.replaceAll('""', '"'), outlet);
    try {
      await execute(text, outlet);
      if (!READ.test(text)) await listRelations();
    } catch {
      if (!outlet.signal.aborted) show(status, badge("no answer: it may or may not have run", "bad"));
    }
  }

  input.oninput = () => write(input.value);
  input.onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) start();
  };
  go.onclick = start;
  stop.onclick = () => {
    running.abort();
    show(status, badge("no longer watching", "plain"));
  };
  write(draft);
  listRelations();
  if (runsOnOpen) start();
  runsOnOpen = false;

  return html(
    "div",
    "page split with-sidebar",
    card("Relations", relations.search, relations.element),
    html(
      "div",
      "page",
      card(
        "SQL",
        html("span", "standing", html("span", "muted", "Ctrl+Enter"), stop, go),
        html("div", "editor", colours, input),
      ),
      card("Result", status, output),
    ),
  );
}
