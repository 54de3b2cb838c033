import { health } from "./cluster.js";
import { show, svg } from "./dom.js";
import { counted, whole } from "./format.js";

const SHARDS = [98, 105];
const NODES = [114, 168];
const LABELS_MAX = 32;

/** @param {number} turn from 0 at the top to 1 @param {number} radius */
export function point(turn, radius) {
  return { x: radius * Math.sin(2 * Math.PI * turn), y: -radius * Math.cos(2 * Math.PI * turn) };
}

/** @param {number} from @param {number} to @param {number[]} radii */
function sector(from, to, [inner, outer]) {
  const at = (/** @type {number} */ turn, /** @type {number} */ radius) => Object.values(point(turn, radius)).join(" ");
  const large = to - from > 0.5 ? 1 : 0;
  return `M${at(from, outer)}A${outer} ${outer} 0 ${large} 1 ${at(to, outer)}L${at(to, inner)}A${inner} ${inner} 0 ${large} 0 ${at(from, inner)}Z`;
}

/**
 * The shards in their places, inside a bar for each node that grows with its CPU. With hundreds of
 * nodes the bars read as one outline, and only those in trouble get a mark.
 */
export function ring() {
  /** @type {import("./cluster.js").Cluster | null} */
  let cluster = null;
  /** @type {number | null} */
  let focus = null;
  const bars = svg("g");
  const inside = svg("g");
  const element = svg(
    "svg",
    { class: "ring", viewBox: "-200 -200 400 400", role: "img", "aria-label": "The ring" },
    bars,
    inside,
  );
  element.onpointerleave = () => focusOn(null);

  /** @param {number | null} id */
  function focusOn(id) {
    focus = id;
    drawInside();
  }

  /** @param {import("./cluster.js").Member} node @param {number} place @param {import("./cluster.js").Member[]} nodes */
  function bar(node, place, nodes) {
    const gap = nodes.length > 200 ? 0 : Math.min(0.004, 0.1 / nodes.length);
    const [from, to] = [place / nodes.length + gap, (place + 1) / nodes.length - gap];
    const share = node.up && !node.unknown ? Math.min(1, Math.max(0.05, (node.load?.cpuPercent ?? 0) / 100)) : 1;
    const { x, y } = point((from + to) / 2, NODES[1] + (nodes.length <= LABELS_MAX || !node.up ? 16 : 6));
    const { tone } = health(node);
    const group = svg(
      "g",
      `node ${tone}`,
      svg("path", { class: "room", d: sector(from, to, NODES) }),
      svg("path", { class: "load", d: sector(from, to, [NODES[0], NODES[0] + share * (NODES[1] - NODES[0])]) }),
      nodes.length <= LABELS_MAX
        ? svg("text", { x, y }, `${node.id}`)
        : tone !== "good" && svg("circle", { cx: x, cy: y, r: tone === "bad" ? 4 : 2 }),
    );
    group.onpointerenter = () => focusOn(node.id);
    return group;
  }

  function drawInside() {
    if (!cluster) return;
    const { shards, nodes, ready } = cluster;
    const gap = shards.length > 200 ? 0 : Math.min(0.002, 0.15 / shards.length);
    /** @param {string} kind @param {(shard: import("./cluster.js").Shard) => boolean} wanted @param {number} widthMin */
    const arcs = (kind, wanted, widthMin) => {
      const parts = shards.map((shard, place) => {
        const end = Math.max(shard.from + widthMin, shards[place + 1]?.from ?? 1);
        return wanted(shard) ? sector(shard.from + gap, end - gap, SHARDS) : "";
      });
      return svg("path", { class: kind, d: parts.join("") });
    };
    const node = nodes.find(({ id }) => id === focus);
    const lines = node
      ? [
          node.load ? `${node.load.cpuPercent}%` : health(node).word,
          `${node.load ? "CPU of " : ""}node ${node.id}`,
          node.address,
        ]
      : [
          `${nodes.some(({ unknown }) => unknown) ? "?" : nodes.filter(({ up }) => up).length}/${nodes.length}`,
          "nodes up",
          `${counted(shards.length, "shard")}, roster ${whole(cluster.roster)}`,
        ];
    show(
      inside,
      arcs("shards", () => true, 0),
      arcs("shards bad", ({ active }) => !active || !ready, 0.003),
      arcs("shards own", ({ owner }) => owner === focus, 0.003),
      svg("text", { class: "figure", y: -16 }, lines[0]),
      svg("text", { y: 14 }, lines[1]),
      svg("text", { class: "small", y: 36 }, lines[2]),
    );
  }

  return {
    element,
    focusOn,
    /** @param {import("./cluster.js").Cluster} next */
    update(next) {
      cluster = next;
      show(bars, ...next.nodes.map(bar));
      drawInside();
    },
  };
}
