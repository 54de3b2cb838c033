// Builds elements. A string only ever becomes a text node, so users' text cannot become markup.

/** @typedef {Node | string | null | false} Child */
/** @typedef {Record<string, string | number>} Attributes */

/**
 * @template {Element} E
 * @param {E} element
 * @param {Attributes | string} attributes a string is the class
 * @param {Child[]} children
 */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(typeof attributes === "string" ? { class: attributes } : attributes)) {
    element.setAttribute(name, String(value));
  }
  show(element, ...children);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag
 * @param {Attributes | string} attributes
 * @param {Child[]} children
 */
export function html(tag, attributes = {}, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

/**
 * @template {keyof SVGElementTagNameMap} T
 * @param {T} tag
 * @param {Attributes | string} attributes
 * @param {Child[]} children
 */
export function svg(tag, attributes = {}, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * @param {Element} element
 * @param {Child[]} children
 */
export function show(element, ...children) {
  element.replaceChildren(...children.filter((child) => child !== null && child !== false));
}

/**
 * Leaves an element alone if it has this content already, which keeps a selection in it.
 * @param {Element} element
 * @param {Child[]} children
 */
export function refresh(element, ...children) {
  const next = /** @type {Element} */ (element.cloneNode());
  show(next, ...children);
  if (!next.isEqualNode(element)) element.replaceChildren(...next.childNodes);
}

/**
 * @param {string} title
 * @param {Child} extra stands beside the title
 * @param {Child[]} children
 */
export function card(title, extra, ...children) {
  return html("section", "card", html("div", "head", html("h2", {}, title), extra), ...children);
}

/** @param {string} text @param {"good" | "warn" | "bad" | "plain"} tone */
export function badge(text, tone) {
  return html("span", `badge ${tone}`, text);
}

/** @param {number} share from 0 to 1 @param {string} label @param {string} tone */
export function meter(share, label, tone = "") {
  const bar = html("i");
  bar.style.width = `${Math.round(100 * Math.min(1, share))}%`;
  return html("span", `meter ${tone}`, html("span", "track", bar), html("span", {}, label));
}

/** @param {string} text */
export function note(text) {
  return html("p", "note", text);
}
