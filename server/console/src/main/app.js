import { address } from "./api.js";
import { connectors } from "./connectors.js";
import { hotKeys } from "./hot-keys.js";
import { overview } from "./overview.js";
import { queries } from "./queries.js";
import { sql } from "./sql.js";

/** @type {Map<string, (signal: AbortSignal) => HTMLElement>} */
const PAGES = new Map(
  Object.entries({
    "#overview": overview,
    "#queries": queries,
    "#hot-keys": hotKeys,
    "#connectors": connectors,
    "#sql": sql,
  }),
);
const FOR_ALL_USERS = ["#queries", "#sql"];
let home = "#overview";
const root = document.documentElement;
let visit = new AbortController();

function open() {
  visit.abort();
  visit = new AbortController();
  const hash = PAGES.has(location.hash) ? location.hash : home;
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === hash ? "page" : null;
  }
  document.querySelector("main")?.replaceChildren((PAGES.get(hash) ?? overview)(visit.signal));
}

root.style.colorScheme = localStorage.getItem("theme") ?? "";
document.getElementById("theme")?.addEventListener("click", () => {
  const system = matchMedia("(prefers-color-scheme: dark)").matches ? "dark" : "light";
  root.style.colorScheme = (root.style.colorScheme || system) === "dark" ? "light" : "dark";
  localStorage.setItem("theme", root.style.colorScheme);
});
addEventListener("hashchange", open);

/** Leaves a user who is no administrator the pages that she may see. */
async function fitToUser() {
  const response = await fetch(address("console/cluster")).catch(() => null);
  await response?.body?.cancel();
  if (response?.status !== 403) return;
  home = FOR_ALL_USERS[0];
  document.querySelector(".brand")?.setAttribute("href", home);
  for (const link of document.querySelectorAll("nav a")) {
    if (!FOR_ALL_USERS.includes(`${link.getAttribute("href")}`)) link.remove();
  }
}

const fitting = fitToUser();
if (!PAGES.has(location.hash)) await fitting;
open();
