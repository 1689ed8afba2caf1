// A bar for each version.

import { $, bytes, duration, explain, join, threeDigits, write } from "./text.js";

const MARGIN = { left: 54, right: 4, top: 24, bottom: 20 };
const FEWEST_SLOTS = 20;
const PROMISED_S = 30;

let drawn = null;

const busiestLink = (record) => Math.max(0, ...record.regions.map((region) => region.link_bytes));
const median = (values) => values.toSorted((a, b) => a - b)[values.length >> 1];

export function showCharts(history) {
  const picture = JSON.stringify([innerWidth, history]);
  if (picture === drawn) return;
  drawn = picture;

  const deltas = history.filter((record) => !record.keyframe);
  const times = deltas.map((record) => record.time_to_fleet_s).filter((s) => s != null);
  const sizes = deltas.map(busiestLink).filter(Boolean);
  const raw = history.at(-1)?.raw_bytes;

  const range = () => `median ${duration(median(times))}, worst ${duration(Math.max(...times))}`;
  write($("#times-note"), times.length ? `deltas: ${range()}` : "");
  draw($("#times"), history, {
    valueOf: (record) => record.time_to_fleet_s,
    isBad: (record) => record.time_to_fleet_s > PROMISED_S,
    label: (s) => `${threeDigits(s)} s`,
  });

  const share = raw ? `, ${((100 * median(sizes)) / raw).toFixed(1)}% of the model` : "";
  write($("#bytes-note"), sizes.length ? `median ${bytes(median(sizes))}${share}` : "");
  draw($("#bytes"), history, { valueOf: busiestLink, isBad: () => false, label: bytes });
}

function draw(svg, history, { valueOf, isBad, label }) {
  const { width, height } = svg.getBoundingClientRect();
  const floor = height - MARGIN.bottom;
  // A keyframe would flatten every delta, so it is cut short and labelled.
  const deltas = history.filter((record) => !record.keyframe);
  const ticks = ticksUpTo(
    Math.max(0, ...deltas.map(valueOf)) || Math.max(0, ...history.map(valueOf)),
  );
  const y = (value) => floor - Math.min(value / ticks.at(-1) || 0, 1) * (floor - MARGIN.top);
  const slot = (width - MARGIN.left - MARGIN.right) / Math.max(history.length, FEWEST_SLOTS);
  const labelEvery = [1, 2, 5, 10, 20].find((n) => n * slot > 44) ?? 50;

  const axis = ticks.flatMap((tick) => [
    shape("line", { x1: MARGIN.left, x2: width - MARGIN.right, y1: y(tick), y2: y(tick) }),
    shape("text", { class: "value", x: MARGIN.left - 8, y: y(tick) + 4 }, tick ? label(tick) : "0"),
  ]);
  const bars = history.flatMap((record, index) => {
    const [x, value] = [MARGIN.left + index * slot, valueOf(record)];
    const look = value == null ? "open" : isBad(record) ? "bad" : record.keyframe ? "keyframe" : "";
    const top = value == null ? floor - 8 : y(value);
    const bar = { x: x + 0.14 * slot, y: top, width: 0.72 * slot, height: floor - top, rx: 1.5 };
    const target = shape("rect", { class: "target", x, y: 0, width: slot, height: floor });
    explain(target, () => describe(record));
    const figure = value > ticks.at(-1) ? `↑ ${label(value)}` : "";
    const figureX = Math.min(Math.max(x + slot / 2, MARGIN.left + 26), width - 30);
    const number = record.version % labelEvery ? "" : `${record.version}`;
    return [
      shape("rect", { class: `bar ${look}`, ...bar }),
      shape("text", { x: x + slot / 2, y: height - 3 }, number),
      shape("text", { x: figureX, y: top - 6 }, figure),
      target,
    ];
  });
  svg.replaceChildren(...axis, ...bars);
}

function ticksUpTo(most) {
  if (!most) return [0];
  const power = 10 ** Math.floor(Math.log10(most / 4));
  const step = power * [1, 2, 5, 10].find((n) => 4 * n * power >= most);
  return Array.from({ length: Math.ceil(most / step) + 1 }, (_, index) => index * step);
}

function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

/** Its step, share changed and size, as far as they are known. */
export function summary(record) {
  return join(
    record.step && `step ${record.step}`,
    record.changed != null && `${(100 * record.changed).toFixed(1)}% changed`,
    record.size_bytes && `${record.keyframe ? "keyframe" : "delta"} of ${bytes(record.size_bytes)}`,
  );
}

function describe(record) {
  const outcome = ({ waiting, time_s, last_worker }) =>
    waiting
      ? `${waiting} still lack it`
      : time_s != null && `${duration(time_s)}, last ${last_worker}`;
  return [
    `Version ${record.version}`,
    summary(record),
    record.published_at && new Date(1000 * record.published_at).toLocaleString(),
    ...record.regions.map((region) => join(region.name, bytes(region.link_bytes), outcome(region))),
    record.unheard.length && `no word from ${record.unheard.join(", ")}`,
  ];
}
