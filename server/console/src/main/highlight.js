import { html } from "./dom.js";

const WORDS =
  "after|all|alter|and|as|asc|between|by|case|conflict|create|delete|desc|distinct|do|drop|else|end|exists|explain|filter|from|full|grant|group|having|in|insert|interval|into|is|join|key|left|like|limit|materialized|not|null|on|or|order|over|partition|primary|replace|returning|right|select|set|subscribe|table|then|union|update|using|values|view|when|where|with";
const TOKEN = new RegExp(`(--.*)|('[^']*'?)|("[^"]*"?)|\\b(\\d+(?:\\.\\d+)?)\\b|\\b(${WORDS})\\b`, "gi");
const KINDS = ["comment", "string", "name", "numeral", "keyword"];
const LENGTH_MAX = 50_000;

/** SQL as text and coloured spans. @param {string} sql */
export function highlight(sql) {
  if (sql.length > LENGTH_MAX) return [sql];
  // A split gives each plain stretch, and then one place for each of the pattern's groups.
  return sql.split(TOKEN).flatMap((part, place) => {
    const kind = KINDS[(place % (KINDS.length + 1)) - 1];
    return part ? [kind ? html("span", kind, part) : part] : [];
  });
}
