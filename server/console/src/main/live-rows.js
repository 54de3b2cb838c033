import { html, refresh, show } from "./dom.js";
import { counted } from "./format.js";

const SHOWN_MAX = 200;
const MARK_MILLIS = 4000;
const NUMBERS = ["smallint", "integer", "bigint", "numeric", "real", "double precision"];

/** @typedef {import("./api.js").Cell} Cell */
/** @typedef {{cells: Cell[], before: Cell[], mark: string, markedAt: number, copies: number, isByExpiry: boolean}} Row */

/** A result that changes. For a few seconds, a row shows how it changed. */
export class LiveRows {
  /** @type {Map<string, Row>} */
  #rows = new Map();
  /** The keys of the rows that have a mark, the latest last. @type {Set<string>} */
  #marked = new Set();
  /** The keys of the rows that are in error. @type {Set<string>} */
  #failed = new Set();
  #body = html("tbody");
  #footer = html("p", "note");
  #isFirst = true;
  #kinds;
  #leftOut = 0;

  /** @param {import("./api.js").Column[]} columns */
  constructor(columns) {
    this.#kinds = columns.map(({ type }) => (NUMBERS.includes(type) ? "number" : ""));
    const heads = columns.map(({ name, type }, place) => html("th", { class: this.#kinds[place], title: type }, name));
    const head = html("thead", {}, html("tr", {}, ...heads, html("th", "change")));
    this.element = html("div", "scroll result", html("table", {}, head, this.#body), this.#footer);
  }

  /**
   * Takes one row of a subscription.
   * @param {string} op
   * @param {Cell[]} cells
   * @param {Cell[] | null} key
   * @param {string} cause
   */
  change(op, cells, key, cause) {
    const isAlone = (op === "error" || op === "clear") && (key === null || key.includes(null));
    const id = JSON.stringify([isAlone, isAlone ? cells : (key ?? cells)]);
    const copies = this.#rows.get(id)?.copies ?? 0;
    /** @param {string} mark @param {number} count */
    const put = (mark, count) => this.#put(id, cells, mark, count, cause === "expiry");
    if (["delete", "expire", "clear"].includes(op)) put(copies > 1 ? "revised" : "gone", copies - 1);
    else if (op === "error") put("error", isAlone ? copies + 1 : 1);
    else put(op === "replace" ? "revised" : "new", op === "insert" ? copies + 1 : 1);
    if (op === "error") this.#failed.add(id);
    else if (!isAlone || copies <= 1) this.#failed.delete(id);
  }

  /**
   * Takes a query's whole answer. A row is known by the fewest leading columns that tell all apart.
   * @param {Cell[][]} all
   * @param {number} leftOut how many more rows it has, which the node did not send
   */
  replaceAll(all, leftOut) {
    this.#leftOut = leftOut;
    const last = [...this.#rows.values()].filter(({ copies }) => copies > 0);
    const sides = [last.map(({ cells }) => cells), all];
    /** @param {Cell[][]} rows @param {number} width */
    const ids = (rows, width) => rows.map((cells) => JSON.stringify(cells.slice(0, width)));
    const widths = [...this.#kinds.keys(), this.#kinds.length];
    const width = widths.find((each) => sides.every((rows) => new Set(ids(rows, each)).size === rows.length));
    const [oldIds, newIds] = sides.map((rows) =>
      width === undefined ? rows.map((_, place) => `${place}`) : ids(rows, width),
    );
    const old = new Map(last.map((row, place) => [oldIds[place], row]));
    this.#rows = new Map();
    for (const [place, id] of newIds.entries()) {
      const row = old.get(id);
      old.delete(id);
      if (row) this.#rows.set(id, row);
      if (JSON.stringify(row?.cells) !== JSON.stringify(all[place]))
        this.#put(id, all[place], row ? "revised" : "new", 1);
    }
    for (const [id, row] of old) this.#put(id, row.cells, "gone", 0);
    // Their order is the query's own, so none is moved to the top.
    this.#marked.clear();
  }

  /** Whether a row is in error now, so that a read of its view would fail. */
  hasErrors() {
    return this.#failed.size > 0;
  }

  draw() {
    this.#isFirst = false;
    const since = performance.now() - MARK_MILLIS;
    for (const id of this.#marked) {
      if ((this.#rows.get(id)?.markedAt ?? 0) > since) break;
      this.#marked.delete(id);
      if (this.#rows.get(id)?.copies === 0) this.#rows.delete(id);
    }
    const isCut = this.#rows.size > SHOWN_MAX;
    const ids = new Set(isCut ? [...this.#marked].slice(-SHOWN_MAX).reverse() : []);
    const order = ids.size > 0 ? "those that changed last" : "the first";
    for (const id of this.#rows.keys()) {
      if (ids.size === SHOWN_MAX) break;
      ids.add(id);
    }
    refresh(this.#body, ...[...ids].map((id) => this.#line(/** @type {Row} */ (this.#rows.get(id)), since)));
    this.#footer.hidden = !isCut && ids.size > 0;
    show(
      this.#footer,
      isCut ? `${SHOWN_MAX} of ${counted(this.#rows.size + this.#leftOut, "row")}: ${order}.` : "No rows.",
    );
  }

  /** @param {string} id @param {Cell[]} cells @param {string} mark @param {number} copies */
  #put(id, cells, mark, copies, isByExpiry = false) {
    const markedAt = this.#isFirst ? Number.NEGATIVE_INFINITY : performance.now();
    this.#rows.set(id, { cells, before: this.#rows.get(id)?.cells ?? cells, mark, markedAt, copies, isByExpiry });
    this.#marked.delete(id);
    if (!this.#isFirst) this.#marked.add(id);
  }

  /** @param {Row} row @param {number} since */
  #line({ cells, before, mark, markedAt, copies, isByExpiry }, since) {
    const shown = markedAt > since || mark === "error" || mark === "gone" ? mark : "";
    const text = (/** @type {Cell} */ cell) => cell ?? html("span", "muted", "NULL");
    const parts = cells.map((cell, place) =>
      shown === "revised" && cell !== before[place]
        ? html("td", this.#kinds[place], html("del", {}, text(before[place])), html("ins", {}, text(cell)))
        : html("td", this.#kinds[place], text(cell)),
    );
    const label = shown && isByExpiry ? `${shown} by expiry` : shown;
    return html("tr", shown, ...parts, html("td", "change", copies > 1 ? `${label} ×${copies}` : label));
  }
}
