import { html, show, svg } from "./dom.js";

const WIDTH = 400;
const HEIGHT = 80;
const SPANS_MINUTES = [1, 5, 15];

/** @typedef {{time: number, value: number | null}} Sample */

/**
 * A figure with its recent past. Pointing at the past shows the figure of that time.
 * @param {{title: string, help: string, tone: string, format: (value: number) => string}} spec
 */
export function chart({ title, help, tone, format }) {
  /** @type {Sample[]} */
  let past = [];
  let spanPlace = 0;
  /** @type {number | null} */
  let pointer = null;
  const figure = html("strong", "figure", "–");
  const when = html("span", "muted");
  const start = html("button", { type: "button", class: "span", title: "Show another span of time" });
  const axis = html("div", "axis", start, html("span", {}, "now"));
  start.onclick = () => {
    spanPlace = (spanPlace + 1) % SPANS_MINUTES.length;
    draw();
  };
  const plot = svg("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: "none", "aria-hidden": "true" });
  plot.onpointermove = (event) => {
    const box = plot.getBoundingClientRect();
    pointer = (WIDTH * (event.clientX - box.left)) / box.width;
    draw();
  };
  plot.onpointerleave = () => {
    pointer = null;
    draw();
  };

  function draw() {
    const last = past.at(-1);
    if (!last) return;
    const span = 60_000 * SPANS_MINUTES[spanPlace];
    const samples = past.filter(({ time }) => time >= last.time - span * 1.04);
    const peak = Math.max(...samples.map(({ value }) => value ?? 0));
    const x = (/** @type {Sample} */ sample) => WIDTH * (1 - (last.time - sample.time) / span);
    const y = (/** @type {Sample} */ sample) => HEIGHT - 1 - ((HEIGHT - 8) * (sample.value ?? 0)) / (peak || 1);
    const at = pointer ?? WIDTH;
    const chosen = samples.reduce((best, each) => (Math.abs(x(each) - at) < Math.abs(x(best) - at) ? each : best));
    show(
      plot,
      ...runs(samples).flatMap((run) => {
        const line = `M${[run[0], ...run].map((sample) => `${x(sample)} ${y(sample)}`).join("L")}`;
        return [
          svg("path", { class: "area", d: `${line}V${HEIGHT}H${x(run[0])}Z` }),
          svg("path", { class: "line", d: line }),
        ];
      }),
      pointer !== null && svg("path", { class: "cursor", d: `M${x(chosen)} 0V${HEIGHT}` }),
    );
    show(figure, chosen.value === null ? "–" : format(chosen.value));
    show(when, pointer === null ? `peak ${format(peak)}` : new Date(chosen.time).toLocaleTimeString());
    show(start, `${SPANS_MINUTES[spanPlace]} min ago`);
  }

  return {
    element: html(
      "section",
      { class: `card chart ${tone}`, title: help },
      html("div", "head", html("h2", {}, title), when),
      figure,
      plot,
      axis,
    ),
    /** @param {Sample[]} next the oldest first */
    update(next) {
      past = next;
      draw();
    },
  };
}

/** The stretches that have values. @param {Sample[]} samples */
function runs(samples) {
  /** @type {Sample[][]} */
  const all = [[]];
  for (const sample of samples) {
    if (sample.value === null) all.push([]);
    else all[all.length - 1].push(sample);
  }
  return all.filter((run) => run.length > 0);
}
