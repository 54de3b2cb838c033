import { repeat, report, select } from "./api.js";
import { card, html, meter, note, show, svg } from "./dom.js";
import { compact, counted } from "./format.js";
import { listing } from "./listing.js";
import { costs } from "./queries.js";
import { point } from "./ring.js";

const RADIUS = 175;
const LABELS_MAX = 40;

/** @typedef {{route: string, key: string, rows: number, share: number, handling: string, root: string | null, views: string[]}} HotKey */

/** @type {Record<string, string>} */
const HANDLING = {
  rows: "All of its rows travel to the root.",
  folded: "Each hop folds its rows into one partial, so the root hears little.",
  split: "Its rows are folded at each hop, and its values are split over many shards.",
  spread: "Its rows are spread over all shards, so it has no root and no tree.",
};

/**
 * The root in the middle, and each hop one circle further out.
 * @param {number} root
 * @param {{from: number, to: number}[]} hops
 */
function tree(root, hops) {
  const children = (/** @type {number} */ node) => hops.filter(({ to }) => to === node).map(({ from }) => from);
  /** @type {(node: number) => number} */
  const height = (node) => Math.max(0, ...children(node).map((child) => 1 + height(child)));
  const levels = Math.max(1, height(root));
  const links = svg("g", "links");
  const dots = svg("g");
  let placed = 0;

  /** @param {number} node @param {number} depth */
  function draw(node, depth) {
    const first = placed++;
    /** @type {{x: number, y: number}[]} */
    const ends = children(node).map((child) => draw(child, depth + 1));
    const { x, y } = point((first + placed - 1) / 2 / Math.max(1, hops.length), (RADIUS * depth) / levels);
    links.append(...ends.map((end) => svg("path", { d: `M${end.x} ${end.y}L${x} ${y}` })));
    const isNamed = depth === 0 || hops.length <= LABELS_MAX;
    const r = depth === 0 ? 22 : isNamed ? 14 : ends.length > 0 ? 4 : 1.5;
    dots.append(
      svg(
        "g",
        depth === 0 ? "root" : isNamed ? "hop" : "speck",
        svg("title", {}, `node ${node}`),
        svg("circle", { cx: x, cy: y, r }),
        isNamed && svg("text", { x, y }, `${node}`),
      ),
    );
    return { x, y };
  }

  draw(root, 0);
  return svg(
    "svg",
    {
      class: hops.length <= LABELS_MAX ? "tree" : "tree dense",
      viewBox: "-200 -200 400 400",
      role: "img",
      "aria-label": "The key's tree",
    },
    links,
    dots,
  );
}

/** @param {AbortSignal} signal */
export function hotKeys(signal) {
  /** @type {HotKey | undefined} */
  let chosen;
  const detail = html("div", "detail", card("Tree", null, note("Pick a key to see the way of its rows.")));
  const list = listing({
    /** @type {import("./listing.js").Field<HotKey>[]} */
    fields: [
      { title: "Key", kind: "name", value: ({ key }) => key, cell: ({ key }) => html("code", {}, key) },
      {
        title: "Used by",
        kind: "name",
        value: ({ views }) => views[0] ?? "",
        cell: ({ views }) =>
          html("span", {}, views[0] ?? "", views.length > 1 && html("span", "aside", `+${views.length - 1}`)),
      },
      {
        title: "Share of route",
        value: ({ share }) => share,
        cell: ({ share }) => meter(share, `${Math.round(100 * share)}%`, "warn"),
      },
      {
        title: "Rows",
        help: "Lately, as estimated from a sample",
        kind: "number",
        value: ({ rows }) => rows,
        cell: ({ rows }) => compact(rows),
      },
      { title: "Handling", value: ({ handling }) => handling },
      { title: "Root", kind: "number", value: ({ root }) => root ?? "–" },
    ],
    key: ({ route, key }) => `${route} ${key}`,
    text: ({ key, views, handling }) => `${key} ${handling} ${views.join(" ")}`,
    empty: "No key is hot. Keys show here while rows flow into joins and aggregates.",
    sortBy: 3,
    onPick: async (hot) => {
      chosen = hot;
      const hops = hot.root === null ? null : await report(`trees/${hot.root}`).catch(() => null);
      if (chosen !== hot) return;
      const aside = html("span", "muted", `route ${hot.route}${hops ? `, ${counted(hops.length + 1, "node")}` : ""}`);
      show(detail, card(hot.key, aside, hops && tree(Number(hot.root), hops), note(HANDLING[hot.handling] ?? "")));
    },
  });

  async function look() {
    const [rows, byName] = await Promise.all([select("SELECT * FROM dunlin.hot_keys ORDER BY rows DESC"), costs()]);
    const views = [...byName];
    const all = rows.map((row) => ({
      route: `${row.route}`,
      key: `${row.key}`,
      rows: Number(row.rows),
      share: Number(row.share),
      handling: `${row.handling}`,
      root: row.root,
      views: views.filter(([, cost]) => cost.operators.includes(Number(row.operator))).map(([name]) => name),
    }));
    list.update(all);
    const now = chosen ? all.find(({ route, key }) => route === chosen?.route && key === chosen.key) : all[0];
    if (now && (now.root !== chosen?.root || now.handling !== chosen.handling)) list.pick(now);
    if (chosen && !now) {
      show(detail, card(chosen.key, null, note("This key is no longer hot.")));
      chosen = undefined;
    }
  }

  function onStale() {
    list.doubt([]);
    chosen = undefined;
    show(detail, card("Tree", null, note("Not known.")));
  }

  repeat(signal, 3000, look, { onStale });

  return html("div", "page split", card("Hot keys", list.search, list.element), detail);
}
