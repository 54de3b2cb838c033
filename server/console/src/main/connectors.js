import { repeat, select } from "./api.js";
import { badge, card, html, note, show } from "./dom.js";
import { compact } from "./format.js";
import { listing } from "./listing.js";

/** @typedef {{kind: string, name: string, state: string, lag: number | null, unit: string, error: string | null, errorAt: string | null}} Connector */

const KINDS = [
  { kind: "subscription", unit: "bytes", name: "name", lag: "lag_bytes" },
  { kind: "source", unit: "offsets", name: "name || ', partition ' || kafka_partition", lag: "lag" },
  { kind: "sink", unit: "versions", name: "name", lag: "lag" },
];

/** @param {(typeof KINDS)[number]} spec @returns {Promise<Connector[]>} */
async function read({ kind, unit, name, lag }) {
  const rows = await select(
    `SELECT ${name} AS name, state, ${lag} AS lag, last_error, last_error_at FROM dunlin.${kind}s`,
  );
  return rows.map((row) => ({
    kind,
    unit,
    name: `${row.name}`,
    state: `${row.state}`,
    lag: row.lag === null ? null : Number(row.lag),
    error: row.last_error,
    errorAt: row.last_error_at,
  }));
}

/** @param {Connector} connector */
function lastError({ state, error }) {
  if (error === null) return "It has never stalled.";
  return state === "stalled" ? error : `It is not stalled now. Its last error was: ${error}`;
}

/** The subscriptions, sources and sinks, which only an administrator may see. @param {AbortSignal} signal */
export function connectors(signal) {
  let chosen = "";
  const key = (/** @type {Connector} */ { name }) => name;
  const unpicked = card("Last error", null, note("Pick one to see why it last stalled."));
  const detail = html("div", "detail", unpicked);
  const list = listing({
    /** @type {import("./listing.js").Field<Connector>[]} */
    fields: [
      { title: "Name", kind: "name", value: ({ name }) => name },
      { title: "Kind", value: ({ kind }) => kind },
      {
        title: "State",
        value: ({ state }) => state,
        cell: ({ state }) => (state === "stalled" ? badge(state, "bad") : state),
      },
      {
        title: "Lag",
        kind: "number",
        value: ({ lag }) => lag ?? -1,
        cell: ({ lag, unit }) => (lag === null ? "–" : `${compact(lag)} ${unit}`),
      },
    ],
    key,
    text: ({ name, kind, state }) => `${name} ${kind} ${state}`,
    empty: "There is no subscription, source or sink.",
    sortBy: 0,
    onPick: (one) => {
      chosen = key(one);
      show(detail, card(one.name, html("span", "muted", one.errorAt ?? ""), note(lastError(one))));
    },
  });

  async function look() {
    const all = (await Promise.all(KINDS.map(read))).flat();
    list.update(all);
    const shown = all.find((one) => key(one) === chosen) ?? all.find(({ state }) => state === "stalled");
    if (shown) list.pick(shown);
    else show(detail, unpicked);
  }

  repeat(signal, 2000, look, { onStale: () => list.doubt([]) });

  return html("div", "page split", card("Connectors", list.search, list.element), detail);
}
