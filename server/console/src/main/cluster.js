/** @typedef {{version: number, cores: number, cpuPercent: number, heapBytes: number, heapBytesMax: number, subscriptions: number, rowsPerSecond: number}} Load */
/** @typedef {{share: number, versions: number, meanMillis: number, step: string}} Holdup */
/** @typedef {{id: number, address: string, zone: string, up: boolean, draining: boolean, slow: boolean, owned: number, kept: number, copying: number, load: Load | null, holdup: Holdup | null, unknown?: boolean}} Member */
/** @typedef {{rowsPerSecond: number | null, refusalsPerSecond: number | null, stalestMillis: number | null}} Point */
/** @typedef {{from: number, owner: number, active: boolean}} Shard */
/** @typedef {{self: number, ready: boolean, shortOfRoom: boolean, version: number, roster: number, nodes: Member[], shards: Shard[], stepMillis: number, history: Point[]}} Cluster */

const BUSY_PERCENT = 85;

/** Some node has the longest step of every version. That matters if it is mostly the same one, and takes long. */
const HOLDUP_MIN = { share: 0.6, versions: 5, meanMillis: 25 };

/** An idle cluster makes a version every 3 s at the slowest. */
const STALL_MILLIS = 8000;

/**
 * What happens to a write that is sent to this node now. `alert` says why, and what to do.
 * @param {Cluster} cluster
 * @param {number} versionAgeMillis how long its version has been seen to stand still
 * @returns {{word: string, tone: "good" | "warn" | "bad", alert?: [string, string]}}
 */
export function writeState({ ready, shortOfRoom, history }, versionAgeMillis) {
  if (!ready) {
    const cause = "Too many nodes are down, or it is cut off or catching up. It knows only its own load.";
    return { word: "no writes here", tone: "bad", alert: ["This node takes no writes.", cause] };
  }
  if (shortOfRoom) {
    const cause = "A node's disk or heap is full. Reads go on. Delete rows, drop views, or add disk or nodes.";
    return { word: "refusing writes", tone: "bad", alert: ["The cluster refuses writes.", cause] };
  }
  if (versionAgeMillis > STALL_MILLIS) {
    const cause = `No new version has come for ${Math.round(versionAgeMillis / 1000)} s. See the nodes' logs.`;
    return { word: "stalled", tone: "bad", alert: ["Results stand still.", cause] };
  }
  if (history[0]?.refusalsPerSecond) return { word: "refusing some writes", tone: "warn" };
  return { word: "taking writes", tone: "good" };
}

/** @param {Member} node */
const holdsUp = ({ holdup }) =>
  !!holdup &&
  holdup.share >= HOLDUP_MIN.share &&
  holdup.versions >= HOLDUP_MIN.versions &&
  holdup.meanMillis >= HOLDUP_MIN.meanMillis;

/**
 * @param {Member} node
 * @returns {{word: string, tone: "good" | "warn" | "bad" | "plain", rank: number}}
 */
export function health(node) {
  if (!node.up) return { word: "down", tone: "bad", rank: 5 };
  if (node.unknown) return { word: "unknown", tone: "bad", rank: 4 };
  if (!node.load && node.owned > 0) return { word: "no report", tone: "plain", rank: 4 };
  if (node.draining) return { word: "draining", tone: "warn", rank: 3 };
  if (node.slow) return { word: "slow", tone: "warn", rank: 3 };
  if (holdsUp(node)) return { word: "holds others up", tone: "warn", rank: 3 };
  if (node.copying > 0) return { word: "copying", tone: "warn", rank: 2 };
  if ((node.load?.cpuPercent ?? 0) >= BUSY_PERCENT) return { word: "busy", tone: "warn", rank: 1 };
  return { word: "up", tone: "good", rank: 0 };
}
