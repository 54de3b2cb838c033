/** @typedef {{version: number, cores: number, cpuPercent: number, heapBytes: number, heapBytesMax: number, subscriptions: number, rowsPerSecond: number}} Load */
/** @typedef {{id: number, address: string, zone: string, up: boolean, draining: boolean, owned: number, kept: number, copying: number, load: Load | null, unknown?: boolean}} Member */
/** @typedef {{rowsPerSecond: number | null, refusalsPerSecond: number | null, stalestMillis: number | null}} Point */
/** @typedef {{from: number, owner: number, active: boolean}} Shard */
/** @typedef {{self: number, ready: boolean, version: number, roster: number, nodes: Member[], shards: Shard[], stepMillis: number, history: Point[]}} Cluster */

const BUSY_PERCENT = 85;

/**
 * @param {Member} node
 * @returns {{word: string, tone: "good" | "warn" | "bad" | "plain", rank: number}}
 */
export function health(node) {
  if (!node.up) return { word: "down", tone: "bad", rank: 5 };
  if (node.unknown) return { word: "unknown", tone: "bad", rank: 4 };
  if (!node.load && node.owned > 0) return { word: "no report", tone: "plain", rank: 4 };
  if (node.draining) return { word: "draining", tone: "warn", rank: 3 };
  if (node.copying > 0) return { word: "copying", tone: "warn", rank: 2 };
  if ((node.load?.cpuPercent ?? 0) >= BUSY_PERCENT) return { word: "busy", tone: "warn", rank: 1 };
  return { word: "up", tone: "good", rank: 0 };
}
