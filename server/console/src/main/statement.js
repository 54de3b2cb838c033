// What the console must know of a statement before it sends it.

const TOKEN =
  /\s+|--.*|\/\*|"(?:[^"]|"")*"|'[^']*'|[eE]'(?:[^'\\]|\\[\s\S]|'')*'|(\$\w*\$)[\s\S]*?\1|[\w$\P{ASCII}]+|./uy;
const OPTIONS = /(?:^| )(?:after (\d+) ?)?(without snapshot ?)?(?:with \( cause \))?[; ]*$/;
const NAME = /^(?:".+"$|[a-z_\P{ASCII}])/su;
// As in any other statement. Without it, a bare name in a URL is one in public.
const DEFAULT_PATH = `&search_path=${encodeURIComponent('"$user", public')}`;

/** The tokens without comments, and in lower case unless they are quoted. @param {string} text */
function* tokens(text) {
  for (let at = 0; at < text.length; ) {
    TOKEN.lastIndex = at;
    const token = /** @type {RegExpExecArray} */ (TOKEN.exec(text))[0];
    const end = token === "/*" ? commentEnd(text, at) : null;
    at = end ?? at + token.length;
    if (end !== null || /^(?:\s|--)/.test(token)) continue;
    yield { word: token.startsWith('"') ? token : token.replace(/[A-Z]/g, (letter) => letter.toLowerCase()), end: at };
  }
}

/** Block comments nest. @param {string} text @param {number} start */
function commentEnd(text, start) {
  let depth = 0;
  for (const { 0: mark, index } of text.slice(start).matchAll(/\/\*|\*\//g)) {
    depth += mark === "/*" ? 1 : -1;
    if (depth === 0) return start + index + mark.length;
  }
  return null;
}

/** @param {string} text */
function firstWord(text) {
  for (const { word } of tokens(text)) if (word !== "(" && word !== ";") return word;
  return "";
}

/** @param {string} token */
const unquoted = (token) => (token.startsWith('"') ? token.slice(1, -1).replaceAll('""', '"') : token);

/** The one function with an effect outside its session. No view or user's function can call it. */
const EFFECT = /\bpg_cancel_backend\b/i;

/** Whether it starts with a query, and has no effect that a read-only transaction allows. @param {string} text */
export const mayRepeat = (text) =>
  ["select", "with", "table", "values"].includes(firstWord(text)) && !EFFECT.test(text);

/** It errs towards yes, as for a word inside a string. @param {string} text */
export const mayChange = (text) =>
  /\b(?:insert|update|delete|truncate|copy|create|alter|drop|grant|revoke|reassign|comment)\b/i.test(text) ||
  EFFECT.test(text);

/** The path that follows a lone SUBSCRIBE. Any other text is for the node to judge. @param {string} text */
export function subscriptionPath(text) {
  if (firstWord(text) !== "subscribe") return null;
  const all = [...tokens(text)];
  const words = all.map(({ word }) => word);
  words.splice(0, words.indexOf("subscribe") + 1);
  while (words[1] === "." && words[3] === ".") words.splice(0, 2);
  const path = words[1] === "." ? "" : DEFAULT_PATH;
  const [schema = "public"] = words[1] === "." ? words.splice(0, 2) : [];
  const [name = "", ...rest] = words;
  const options = OPTIONS.exec(rest.join(" "));
  const condition = rest.slice(0, rest.length - (options?.[0].match(/\S+/g)?.length ?? 0));
  const isFiltered = condition[0] === "where" && condition.length > 1 && !condition.includes(";");
  if (condition.length > 0 && !isFiltered) return null;
  const first = all.length - rest.length;
  const source = isFiltered ? text.slice(all[first].end, all[first + condition.length - 1].end) : "";
  const where = source && `&where=${encodeURIComponent(source)}`;
  if (!NAME.test(schema) || !NAME.test(name)) return null;
  const prefix = unquoted(schema) === "public" ? "" : `${unquoted(schema)}.`;
  const query = options?.[1] ? `&after=${options[1]}` : options?.[2] ? "&snapshot=false" : "";
  return `v1/subscribe/${encodeURIComponent(prefix + unquoted(name))}?cause=true&json=text${path}${where}${query}`;
}
