import { repeat, report } from "./api.js";
import { chart } from "./chart.js";
import { health, writeState } from "./cluster.js";
import { badge, card, html, meter, note, refresh, show } from "./dom.js";
import { bytes, compact, millis, whole } from "./format.js";
import { listing } from "./listing.js";
import { ring } from "./ring.js";

const KEPT_MILLIS = 15 * 60_000;

/** @typedef {import("./cluster.js").Cluster} Cluster */
/** @typedef {import("./cluster.js").Member} Member */

/**
 * What was seen stays, since a node that fails takes its part of the past with it.
 * @type {(import("./cluster.js").Point & {time: number})[]}
 */
let past = [];

/** Up to this time the charts keep what was seen. After it, they follow the nodes' own history. */
let settledUntil = 0;
let lastRoster = 0;

/** @param {Cluster} cluster */
function remember({ ready, roster, history, stepMillis, nodes }) {
  const now = Date.now();
  past = past.filter(({ time }) => time > now - KEPT_MILLIS);
  if (roster !== lastRoster) settledUntil = past.at(-1)?.time ?? 0;
  lastRoster = roster;
  if (!ready) settledUntil = now;
  // A total that lacks some owners would look like a drop, so the charts get a gap.
  if (!ready || nodes.some((node) => node.up && node.owned > 0 && !node.load)) {
    past.push({ rowsPerSecond: null, refusalsPerSecond: null, stalestMillis: null, time: now });
    return;
  }
  const fresh = history
    .map((point, age) => ({ ...point, time: now - age * stepMillis }))
    .filter(({ time }) => time > settledUntil + stepMillis / 2)
    .reverse();
  past = [...past.filter(({ time }) => time < (fresh[0]?.time ?? Number.POSITIVE_INFINITY) - stepMillis / 2), ...fresh];
}

/**
 * It takes a majority to vote a node down. So while no writes are taken, the roster may name nodes as up that are not.
 * @param {Cluster} cluster
 * @returns {Cluster}
 */
const doubted = (cluster) => ({
  ...cluster,
  nodes: cluster.nodes.map((node) => ({ ...node, unknown: !cluster.ready && node.up && !node.load })),
});

/** @type {import("./listing.js").Field<Member>[]} */
const FIELDS = [
  {
    title: "Node",
    value: (node) => `${node.id}`,
    cell: (node) =>
      html("span", {}, html("b", {}, `${node.id}`), html("span", "aside", `${node.address} ${node.zone}`)),
  },
  { title: "Health", value: (node) => health(node).rank, cell: (node) => badge(health(node).word, health(node).tone) },
  {
    title: "Waited for",
    help: "Its part of the longest steps of the last 30 s of versions, its main step, and their mean time",
    value: ({ holdup }) => holdup?.share ?? -1,
    cell: ({ holdup }) =>
      holdup &&
      html(
        "span",
        {},
        `${Math.round(100 * holdup.share)}%`,
        html("span", "aside", `${holdup.step.replace("_", " ")}, ${millis(holdup.meanMillis)}`),
      ),
  },
  {
    title: "CPU",
    value: ({ load }) => load?.cpuPercent ?? -1,
    cell: ({ load }) => load && meter(load.cpuPercent / 100, `${load.cpuPercent}%`),
  },
  {
    title: "Heap",
    help: "In use, with its garbage",
    value: ({ load }) => load?.heapBytes ?? -1,
    cell: ({ load }) => load && meter(load.heapBytes / load.heapBytesMax, bytes(load.heapBytes), "second"),
  },
  {
    title: "Rows/s",
    help: "Written through this node",
    kind: "number",
    value: ({ load }) => load?.rowsPerSecond ?? -1,
    cell: ({ load }) => load && compact(load.rowsPerSecond),
  },
  {
    title: "Shards",
    help: "Owned, of all that it keeps",
    kind: "number",
    value: (node) => node.owned,
    cell: (node) => `${node.owned} of ${node.kept}`,
  },
];

/** @param {AbortSignal} signal */
export function overview(signal) {
  const charts = /** @type {const} */ ([
    [
      "rowsPerSecond",
      chart({ title: "Rows saved a second", help: "Through all nodes", tone: "good", format: compact }),
    ],
    [
      "stalestMillis",
      chart({
        title: "Freshness",
        help: "From a write to its results: the worst sample of any node",
        tone: "second",
        format: millis,
      }),
    ],
    [
      "refusalsPerSecond",
      chart({
        title: "Writes refused a second",
        help: "For overload, memory, disk or an outage, or left unknown",
        tone: "bad",
        format: compact,
      }),
    ],
  ]);
  const picture = ring();
  const standing = html("span", "standing");
  const nodes = listing({
    fields: FIELDS,
    key: (node) => `${node.id}`,
    text: (node) => `${node.id} ${node.address} ${node.zone} ${health(node).word}`,
    empty: "This node has not joined a cluster yet.",
    sortBy: 1,
    onPick: (node) => picture.focusOn(node.id),
  });

  const outage = html("p", { class: "failure outage", role: "alert", hidden: "" });
  let versionSeenAt = 0;
  /** @type {Cluster | undefined} */
  let last;

  /** @param {Cluster} reported @param {HTMLElement} state */
  function draw(reported, state) {
    const cluster = doubted(reported);
    remember(cluster);
    for (const [name, figure] of charts) figure.update(past.map((point) => ({ time: point.time, value: point[name] })));
    picture.update(cluster);
    nodes.update(cluster.nodes);
    show(standing, html("span", "muted", `version ${whole(cluster.version)}`), state);
  }

  async function look() {
    const now = /** @type {Cluster} */ (await report("cluster"));
    const lookedAt = performance.now();
    if (now.version !== last?.version) versionSeenAt = lookedAt;
    last = now;
    const { word, tone, alert } = writeState(now, lookedAt - versionSeenAt);
    outage.hidden = !alert;
    if (alert) refresh(outage, html("b", {}, alert[0]), html("span", "more", alert[1]));
    draw(now, badge(word, tone));
  }

  function onStale() {
    if (!last) return;
    outage.hidden = true;
    const silent = last.nodes.map((node) => ({ ...node, load: null, holdup: null }));
    draw({ ...last, ready: false, nodes: silent }, badge("stale", "bad"));
  }

  repeat(signal, 2000, look, { onStale });

  return html(
    "div",
    "page",
    outage,
    html("div", "thirds", ...charts.map(([, figure]) => figure.element)),
    html(
      "div",
      "split narrow-first",
      card("Ring", standing, picture.element, note("Each bar is a node's CPU. Point at it to see its shards.")),
      card("Nodes", nodes.search, nodes.element),
    ),
  );
}
