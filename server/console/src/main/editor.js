import { html, show } from "./dom.js";
import { highlight } from "./highlight.js";

/** @typedef {{text: string, from: number, source: string}} Excerpt `text` starts at `from` in `source` */

/**
 * The text field.
 * @param {{onRun: () => void, onSelect: (hasSelection: boolean) => void}} listeners
 */
export function editor({ onRun, onSelect }) {
  // Both are kept in memory alone, since a statement may hold a password.
  let draft = "";
  let suggestion = "";
  const colours = html("pre", { "aria-hidden": "true" });
  const input = html("textarea", {
    "aria-label": "SQL",
    spellcheck: "false",
    placeholder: "SELECT * FROM dunlin.nodes",
  });
  const hasSelection = () => document.activeElement === input && input.selectionStart < input.selectionEnd;

  /** @param {string} text */
  function write(text) {
    draft = text;
    if (input.value !== text) input.value = text;
    show(colours, ...highlight(text), "\n");
    onSelect(hasSelection());
  }

  input.oninput = () => write(input.value);
  input.onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !event.repeat) onRun();
  };
  input.onselectionchange = () => onSelect(hasSelection());
  // A browser hides the selection of a field that loses the focus, and keeps it.
  input.onblur = () => {
    input.selectionStart = input.selectionEnd;
    onSelect(false);
  };
  write(draft);

  return {
    element: html("div", "editor", colours, input),

    /** The selection if one shows, or else all that shows. @returns {Excerpt} */
    excerpt() {
      const source = input.value;
      const [from, to] = hasSelection() ? [input.selectionStart, input.selectionEnd] : [0, source.length];
      return { text: source.slice(from, to) || input.placeholder, from, source };
    },

    /** Adds a statement after the draft, selected so that it runs alone. It replaces the last such. @param {string} text */
    suggest(text) {
      const kept = (draft.endsWith(suggestion) ? draft.slice(0, draft.length - suggestion.length) : draft).trimEnd();
      suggestion = kept ? `\n\n${text}` : text;
      write(kept + suggestion);
      input.focus();
      input.setSelectionRange(draft.length - (kept ? text.length : 0), draft.length);
      onSelect(hasSelection());
      colours.parentElement?.scrollTo(0, colours.scrollHeight);
    },

    /** Marks a character of the excerpt, or none. @param {Excerpt} excerpt @param {number | null} position from 1 */
    mark(excerpt, position) {
      if (input.value !== excerpt.source) return;
      if (position === null) return write(draft);
      const [before, at, after] = cut(excerpt, position);
      const mark = html("mark", {}, at);
      show(colours, ...highlight(before), mark, ...highlight(after), "\n");
      mark.scrollIntoView({ block: "nearest" });
    },
  };
}

/**
 * The source before, at and after an error's position, which counts code points from 1.
 * @param {Excerpt} excerpt
 * @param {number} position
 */
function cut({ text, from, source }, position) {
  const start = from + [...text].slice(0, position - 1).join("").length;
  const at = /^(?:[\p{L}\p{N}_]+|.)?/u.exec(source.slice(start))?.[0] ?? "";
  return [source.slice(0, start), at, source.slice(start + at.length)];
}

/** An error's line, with its number and a mark. @param {Excerpt} excerpt @param {number} position */
export function place(excerpt, position) {
  const [before, at, after] = cut(excerpt, position);
  const lines = before.split("\n");
  const left = lines[lines.length - 1];
  return html(
    "span",
    "more place",
    html("span", "muted", `line ${lines.length}, column ${[...left].length + 1}: `),
    left.slice(-60),
    html("mark", {}, at || " "),
    after.split("\n", 1)[0].slice(0, 60),
  );
}
