import { qualify, repeat, select } from "./api.js";
import { badge, card, html, note, show } from "./dom.js";
import { editor, place } from "./editor.js";
import { subscribe } from "./following.js";
import { listing } from "./listing.js";
import { execute } from "./results.js";
import { mayChange, subscriptionPath } from "./statement.js";

const LIST_MILLIS = 2000;
const UNKNOWN = "no answer: it may or may not have run";
let toRunOnOpen = "";

/** @param {string} text */
export function openInEditor(text) {
  toRunOnOpen = text;
  location.hash = "#sql";
}

/** It is built once, so that a statement's answer is still there after a visit to another page. */
export const sql = build();

function build() {
  /** Ends when another page is opened. */
  let visit = AbortSignal.abort();
  let running = new AbortController();
  let isWriting = false;
  const notice = /** @type {HTMLElement} */ (document.getElementById("statement"));
  const go = html("button", { type: "button", class: "primary run" }, "Run");
  const field = editor({
    onRun: start,
    onSelect: (hasSelection) => {
      const word = hasSelection ? "Run selection" : "Run";
      if (go.textContent !== word) go.textContent = word;
    },
  });
  const stop = html("button", { type: "button" }, "Stop");
  const status = html("span", "standing");
  const output = html(
    "div",
    {},
    note("A SELECT runs again each second. SUBSCRIBE and a view's name gives every change."),
  );
  const relations = listing({
    /** @type {import("./listing.js").Field<{name: string, kind: string, inSql: string}>[]} */
    fields: [
      { title: "Name", kind: "name", value: ({ name }) => name },
      { title: "Kind", kind: "number muted", value: ({ kind }) => kind },
    ],
    key: ({ name }) => name,
    text: ({ name }) => name,
    empty: "No table yet, or none that you may see.",
    sortBy: 0,
    onPick: ({ inSql }) => field.suggest(`SELECT * FROM ${inSql} LIMIT 100`),
  });

  async function listRelations() {
    const rows = await select(
      `SELECT table_schema, table_name, table_type FROM information_schema.tables
       WHERE table_schema NOT IN ('pg_catalog', 'information_schema', 'dunlin')`,
    );
    relations.update(
      rows.map(({ table_schema, table_name, table_type }) => ({
        name: table_schema === "public" ? `${table_name}` : `${table_schema}.${table_name}`,
        inSql: qualify(`${table_schema}`, `${table_name}`),
        kind: table_type === "VIEW" ? "view" : "table",
      })),
    );
  }

  /** Does nothing while the last statement waits for its answer. */
  async function start() {
    if (go.ariaDisabled) return;
    running.abort();
    running = new AbortController();
    const outlet = { output, status, signal: AbortSignal.any([visit, running.signal]) };
    const excerpt = field.excerpt();
    field.mark(excerpt, null);
    show(output);
    show(status, badge("running", "plain"));
    const path = subscriptionPath(excerpt.text);
    if (path) return subscribe(path, outlet);
    go.ariaDisabled = "true";
    isWriting = mayChange(excerpt.text);
    try {
      // Only Stop gives up on a write's answer, which alone can tell whether it was saved.
      const error = await execute(excerpt.text, isWriting ? running.signal : outlet.signal, outlet, (position) => {
        field.mark(excerpt, position);
        return place(excerpt, position);
      });
      tellIfAway(error ? "your statement has an error" : "your statement has its answer", error ? "bad" : "plain");
    } catch {
      show(status, outlet.signal.aborted && !isWriting ? badge("stopped", "plain") : badge(UNKNOWN, "bad"));
      tellIfAway("your statement may or may not have run", "bad");
    } finally {
      go.ariaDisabled = null;
      isWriting = false;
    }
  }

  /** @param {string} text @param {"warn" | "bad" | "plain"} tone */
  function tellIfAway(text, tone) {
    if (isWriting && visit.aborted) show(notice, html("a", { href: "#sql" }, badge(text, tone)));
  }

  addEventListener("beforeunload", (event) => isWriting && event.preventDefault());
  // The editor keeps the focus, and so its selection.
  for (const button of [go, stop]) button.onmousedown = (event) => event.preventDefault();
  // A quick statement has its answer before the second click of a double click, or before a held key repeats.
  go.onclick = (event) => event.detail < 2 && start();
  go.onkeydown = (event) => {
    if (event.repeat) event.preventDefault();
  };
  stop.onclick = () => running.abort();

  const element = html(
    "div",
    "page split with-sidebar",
    card("Relations", relations.search, relations.element),
    html(
      "div",
      "page",
      card("SQL", html("span", "standing", html("span", "muted", "Ctrl+Enter"), stop, go), field.element),
      card("Result", status, output),
    ),
  );

  /** @param {AbortSignal} signal */
  return function enter(signal) {
    visit = signal;
    show(notice);
    signal.addEventListener("abort", () => tellIfAway("your statement is running", "warn"));
    repeat(signal, LIST_MILLIS, listRelations, { onStale: () => relations.doubt() });
    // By then the page is in the document, so the editor can take the focus.
    queueMicrotask(() => {
      if (!toRunOnOpen) return;
      field.suggest(toRunOnOpen);
      if (field.excerpt().text === toRunOnOpen) start();
      toRunOnOpen = "";
    });
    return element;
  };
}
