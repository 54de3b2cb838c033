import { repeat, report, run, select, sqlName } from "./api.js";
import { badge, card, html, meter, note, refresh } from "./dom.js";
import { bytes, counted, whole } from "./format.js";
import { highlight } from "./highlight.js";
import { listing } from "./listing.js";
import { openInEditor } from "./sql.js";

/** @typedef {{rowsPerSecond: number | null, lagVersions: number, operators: number[], shared: number}} Cost */
/** @typedef {{name: string, version: number, state: string, percent: number, secondsLeft: string | null, errorRows: number, reason: string | null, sql: string, owner: string, use?: Use, cost?: Cost}} Query */
/** @typedef {{cores: number, memory: number, disk: number, lag: number}} Use */

/** Only an administrator is told. @returns {Promise<Map<string, Cost>>} */
export const costs = () =>
  report("costs").then(
    (all) => new Map(Object.entries(all)),
    () => new Map(),
  );

/** From the best to the worst. To the node, a view that is unchecked or failing is live: it is kept up to date. */
const STATES = ["plain", "live", "unchecked", "building", "failing", "suspended"];

/** A read of a view fails while one of its rows is in error. @param {Record<string, string | null>} row */
function stateOf({ state, error_rows }) {
  if (state !== "live") return `${state}`;
  return error_rows === null ? "unchecked" : Number(error_rows) > 0 ? "failing" : "live";
}

/** Why a view is not listed. A user sees only those that she has a privilege on. @param {string} name */
async function whyGone(name) {
  const { error } = await run(`EXPLAIN ${await sqlName(name)}`);
  if (error?.code === "42P01") return "This view has been dropped or renamed.";
  if (error?.code === "42501") return "You may no longer read this view.";
  return error?.message ?? "This view is not listed yet.";
}

/** @param {Query} query */
function state({ state, percent, secondsLeft }) {
  const left = secondsLeft === null ? "" : `, ${secondsLeft} s left`;
  return state === "building"
    ? meter(percent / 100, `${percent}% built${left}`, "warn")
    : badge(state, state === "live" ? "good" : ["plain", "unchecked"].includes(state) ? "plain" : "bad");
}

/** @param {Query} query */
async function describe({ name, version, state, errorRows, reason, sql, cost }) {
  if (state === "plain") {
    const text = html("pre", "code", ...highlight(sql));
    return card(name, null, note("A plain view keeps nothing. Its query runs at each read."), text);
  }
  const relation = await sqlName(name);
  const [versions, plan] = await Promise.all([
    select("SELECT * FROM dunlin.query_versions WHERE name = $1 ORDER BY query_version DESC", name),
    run(`EXPLAIN ${relation}`),
  ]);
  const watch = html("button", { type: "button", class: "primary" }, "Watch live");
  watch.onclick = () => openInEditor(`SUBSCRIBE ${relation}`);
  const read = html("button", { type: "button" }, "Find the cause");
  read.onclick = () => openInEditor(`SELECT * FROM ${relation}`);
  /** @param {string} title @param {string} when @param {string | null} text */
  const entry = (title, when, text) =>
    html(
      "div",
      "entry",
      html("h3", {}, title, html("span", "aside", when)),
      html("pre", "code", ...highlight(text ?? "-- no longer kept")),
    );
  return card(
    name,
    state === "failing" ? read : ["live", "unchecked"].includes(state) && watch,
    state === "failing" && html("p", "failure", `Reads fail, for an error in ${counted(errorRows, "row")}.`),
    state === "unchecked" && note("Its rows in error have not been counted yet, or you may not read it."),
    reason !== null && html("p", "failure", reason),
    state === "building" && entry(`Query version ${version}`, "being built", sql),
    ...versions.map(({ query_version, first_version, last_version, sql }) =>
      entry(
        `Query version ${query_version}`,
        `from version ${first_version}${last_version ? ` to ${last_version}` : ""}`,
        sql,
      ),
    ),
    versions.length > 0 &&
      html(
        "div",
        "entry",
        html(
          "h3",
          {},
          "Plan",
          cost ? html("span", "aside", `${counted(cost.operators.length, "operator")}, ${cost.shared} shared`) : null,
        ),
        html("pre", "code plan", plan.error?.message ?? plan.results?.[0].rows?.join("\n") ?? ""),
      ),
  );
}

/**
 * @param {string} title @param {string} help @param {keyof Use} part @param {(value: number) => string} format
 * @returns {import("./listing.js").Field<Query>}
 */
const figure = (title, help, part, format) => ({
  title,
  help,
  kind: "number",
  value: ({ use }) => use?.[part] ?? -1,
  cell: ({ use }) => (use ? format(use[part]) : "–"),
});

/** @param {Record<string, string | null>} row @returns {Use | undefined} */
function useOf({ recent_cores, memory_bytes, disk_bytes, lag_versions }) {
  if (recent_cores === null) return undefined;
  return {
    cores: Number(recent_cores),
    memory: Number(memory_bytes),
    disk: Number(disk_bytes),
    lag: Number(lag_versions),
  };
}

/** @returns {Promise<Query[]>} */
async function plainViews() {
  const rows = await select(
    `SELECT schemaname, viewname, definition FROM pg_catalog.pg_views
     WHERE schemaname NOT IN ('pg_catalog', 'information_schema', 'dunlin')`,
  );
  return rows.map(({ schemaname, viewname, definition }) => ({
    name: schemaname === "public" ? `${viewname}` : `${schemaname}.${viewname}`,
    version: 0,
    state: "plain",
    errorRows: 0,
    percent: 0,
    secondsLeft: null,
    reason: null,
    sql: `${definition}`,
    owner: "",
  }));
}

/** @param {AbortSignal} signal */
export function queries(signal) {
  let costliest = 1;
  /** @type {Query[]} */
  let all = [];
  /** @type {Query | undefined} */
  let chosen;
  let describing = Promise.resolve();
  const summary = html("span", "muted grow");
  const detail = html("div", "detail", card("Query", null, note("Pick a query to see its versions and its plan.")));
  const list = listing({
    /** @type {import("./listing.js").Field<Query>[]} */
    fields: [
      {
        title: "Name",
        kind: "name",
        value: ({ name }) => name,
        cell: ({ name, version }) =>
          html("span", {}, html("b", {}, name), version > 0 && html("span", "aside", `v${version}`)),
      },
      { title: "State", value: ({ state }) => STATES.indexOf(state), cell: state },
      { title: "Owner", value: ({ owner }) => owner },
      {
        title: "CPU, cores",
        help: "What it has kept busy in about the last ten seconds",
        value: ({ use }) => use?.cores ?? -1,
        cell: ({ use }) => (use ? meter(use.cores / costliest, use.cores.toFixed(3)) : "–"),
      },
      figure("Memory", "Its part of its operators' state", "memory", bytes),
      figure("Disk", "Its part of its operators' files, on one replica", "disk", bytes),
      figure("Lag", "Versions that have begun, and that it has yet to finish", "lag", whole),
    ],
    key: ({ name, version }) => `${name} ${version}`,
    text: ({ name, state, owner, sql }) => `${name} ${state} ${owner} ${sql}`,
    empty: "No query yet, or none that you may see. CREATE MATERIALIZED VIEW makes one.",
    sortBy: 1,
    onPick: (query) => {
      chosen = query;
      describing = showDetail(query);
    },
  });

  /** @param {Query} query */
  async function showDetail(query) {
    const described = await describe(query).catch((error) => card(query.name, null, note(error.message)));
    if (chosen === query) refresh(detail, described);
  }

  /** Follows the open query by its name, through a replace or a drop. */
  async function followChosen() {
    if (!chosen) return;
    const { name, version } = chosen;
    const named = all.filter((query) => query.name === name);
    const now = named.find((query) => query.version === version) ?? named.at(-1);
    if (now) {
      list.pick(now);
      await describing;
    } else {
      // A copy, so that a description that is under way is not shown.
      chosen = { ...chosen };
      const gone = chosen;
      const reason = await whyGone(name);
      if (chosen === gone) refresh(detail, card(name, null, note(reason)));
    }
  }

  async function look() {
    const [rows, byName, plain] = await Promise.all([select("SELECT * FROM dunlin.queries"), costs(), plainViews()]);
    all = rows.map((row) => ({
      name: `${row.name}`,
      version: Number(row.query_version),
      state: stateOf(row),
      errorRows: Number(row.error_rows),
      percent: Number(row.percent_built),
      secondsLeft: row.seconds_left,
      reason: row.reason,
      sql: `${row.sql}`,
      owner: `${row.owner}`,
      use: useOf(row),
      cost: row.state === "live" ? byName.get(`${row.name}`) : undefined,
    }));
    all.push(...plain);
    costliest = all.reduce((most, { use }) => Math.max(most, use?.cores ?? 0), 0.01);
    list.update(all);
    const counts = STATES.map((word) => ({
      word,
      count: all.filter(({ state }) => state === word).length,
    }));
    refresh(summary, counts.flatMap(({ word, count }) => (count > 0 ? [`${whole(count)} ${word}`] : [])).join(", "));
    await followChosen();
  }

  /** With no answer, no view is known to be live. */
  function onStale() {
    list.doubt(all.map((query) => ({ ...query, state: "unknown", use: undefined, cost: undefined })));
    refresh(summary, "");
  }

  repeat(signal, 2000, look, { onStale });

  return html(
    "div",
    "page split",
    card("Queries", html("span", "standing grow", summary, list.search), list.element),
    detail,
  );
}
