import { html, refresh, show } from "./dom.js";
import { whole } from "./format.js";

const PAGE_ROWS = 100;

/**
 * @template T
 * @typedef {object} Field
 * @property {string} title
 * @property {(item: T) => string | number} value what it sorts by
 * @property {(item: T) => import("./dom.js").Child} [cell]
 * @property {string} [kind] a class for its cells
 * @property {string} [help]
 */

/**
 * A table with search and sort, which draws only the rows that were asked for.
 * @template T
 * @param {object} spec
 * @param {Field<T>[]} spec.fields
 * @param {(item: T) => string} spec.key
 * @param {(item: T) => string} spec.text what a search looks in
 * @param {string} spec.empty
 * @param {number} spec.sortBy a field
 * @param {(item: T) => void} spec.onPick
 */
export function listing({ fields, key, text, empty, sortBy, onPick }) {
  /** @type {T[]} */
  let items = [];
  /** @type {Map<string, HTMLTableRowElement>} */
  let rows = new Map();
  let shown = PAGE_ROWS;
  let picked = "";
  /** An empty list says that there is nothing only while its source answers. */
  let isKnown = false;
  /** @type {1 | -1 | 0} 0 is a field's own: numbers fall, and names rise */
  let direction = 0;
  const search = html("input", { type: "search", placeholder: "Search", "aria-label": "Search" });
  const body = html("tbody");
  const footer = html("p", "note");
  const more = html("button", { type: "button" }, "Show more");
  const heads = fields.map((field, place) => {
    const button = html("button", { type: "button", title: field.help ?? "" }, field.title);
    button.onclick = () => {
      direction = place === sortBy ? (sign() === 1 ? -1 : 1) : 0;
      sortBy = place;
      draw();
    };
    return html("th", field.kind ?? "", button);
  });
  search.oninput = () => {
    shown = PAGE_ROWS;
    draw();
  };
  more.onclick = () => {
    shown += PAGE_ROWS;
    draw();
  };

  const sign = () => direction || (items.length > 0 && typeof fields[sortBy].value(items[0]) === "number" ? -1 : 1);
  const collator = new Intl.Collator("en", { numeric: true });

  /** @param {T} a @param {T} b */
  function compare(a, b) {
    const [x, y] = [a, b].map(fields[sortBy].value);
    const order = typeof x === "number" ? x - Number(y) : collator.compare(x, String(y));
    return sign() * order || collator.compare(key(a), key(b));
  }

  /** @param {T} item */
  function row(item) {
    const element = rows.get(key(item)) ?? html("tr", { tabindex: 0 });
    element.classList.toggle("picked", key(item) === picked);
    element.onclick = () => pick(item);
    element.onkeydown = (event) => {
      if (event.key !== "Enter") return;
      // A pick may move the focus to the editor, where this key would replace the selection.
      event.preventDefault();
      pick(item);
    };
    refresh(
      element,
      ...fields.map(({ kind, cell, value }) => html("td", kind ?? "", cell ? cell(item) : `${value(item)}`)),
    );
    return element;
  }

  /** @param {T} item */
  function pick(item) {
    picked = key(item);
    onPick(item);
    draw();
  }

  function draw() {
    const words = search.value.toLowerCase().split(/\s+/);
    const found = items.filter((item) => words.every((word) => !word || text(item).toLowerCase().includes(word)));
    rows = new Map(
      found
        .sort(compare)
        .slice(0, shown)
        .map((item) => [key(item), row(item)]),
    );
    const elements = [...rows.values()];
    if (elements.length !== body.rows.length || elements.some((element, place) => body.rows[place] !== element)) {
      show(body, ...elements);
    }
    for (const [place, head] of heads.entries()) {
      head.ariaSort = place !== sortBy ? null : sign() === 1 ? "ascending" : "descending";
    }
    footer.hidden = found.length > 0 && found.length <= shown;
    if (found.length > 0) show(footer, `${whole(rows.size)} of ${whole(found.length)}`, more);
    else show(footer, items.length > 0 ? "Nothing matches." : isKnown ? empty : "Not known.");
  }

  return {
    search,
    pick,
    element: html(
      "div",
      "scroll listing",
      html("table", {}, html("thead", {}, html("tr", {}, ...heads)), body),
      footer,
    ),
    /** @param {T[]} next */
    update(next) {
      items = next;
      isKnown = true;
      draw();
    },
    /** Its source does not answer. @param {T[]} kept what may still be shown */
    doubt(kept = items) {
      items = kept;
      isKnown = false;
      draw();
    },
  };
}
