// Each region as a grid with a square for each worker, and the list of nodes that are in trouble.

import { $, bytes, count, duration, element, explain, join, plural, write } from "./text.js";

const LOOKS = new Map([
  ["up", "head"],
  ["starting", "starting"],
  ["stale", "stale"],
  ["unready", "stale"],
  ["unreachable", "silent"],
]);
const LATE_S = 10;
const SLOWEST_LISTED = 5;

/** The class in page.css that draws this node. */
function lookOf(node) {
  if (node.state === "serving") return node.lag_versions ? "behind" : "head";
  return LOOKS.get(node.state) ?? "absent";
}

function lagOf({ lag_versions, lag_s }) {
  return lag_versions ? `${plural(lag_versions, "version")} behind, for ${duration(lag_s)}` : "";
}

function describe(node) {
  return [
    node.name,
    join(node.state, node.version && `version ${node.version}`, lagOf(node)),
    node.took_s != null && `swapped ${duration(node.took_s)} after the commit`,
    node.slowest && `most of that went on ${node.slowest}`,
    node.staging && "building the next version",
    node.part && `part ${node.part} of ${node.replica}`,
    node.reason,
    node.url,
  ];
}

/** Gives each record a child. They are reused, so that changes of colour can be animated. */
function fill(parent, records, make, update) {
  while (parent.children.length > records.length) parent.lastChild.remove();
  records.forEach((record, i) => update(parent.children[i] ?? parent.appendChild(make()), record));
}

function showWorker(square, worker) {
  const look = lookOf(worker);
  const digit = look === "behind" && worker.lag_versions > 1 && Math.min(worker.lag_versions, 9);
  square.className = `worker ${look}${worker.staging ? " staging" : ""}`;
  write(square, `${digit || ""}`);
  explain(square, () => describe(worker));
}

export function showNodes(parent, nodes) {
  fill(
    parent,
    nodes,
    () => element("span", ""),
    (chip, node) => {
      chip.className = `node ${lookOf(node)}`;
      write(chip, node.name);
      explain(chip, () => describe(node));
    },
  );
}

function makeRegion() {
  return $("#region").content.firstElementChild.cloneNode(true);
}

export function showRegions({ regions, relays, workers }) {
  // About twice as wide as high, and alike in every region.
  const most = Math.max(50, ...regions.map((region) => region.workers));
  $("#regions").style.setProperty("--columns", 5 * Math.ceil(Math.sqrt(2 * most) / 5));
  fill($("#regions"), regions, makeRegion, (card, region) => {
    const isHere = (node) => node.region === region.name;
    write($("h2", card), region.name);
    write($(".lag", card), lagOf(region));
    const reach = `${count(region.at_head)} of ${count(region.workers)}`;
    write($(".reach", card), region.is_known ? reach : "unknown");
    write($(".link", card), region.is_known ? `link ${bytes(region.link_bytes_per_s)}/s` : "");
    fill($(".grid", card), workers.filter(isHere), () => element("i", ""), showWorker);
    showNodes($(".nodes", card), relays.filter(isHere));
  });
}

export function showDisks({ stores, relays }) {
  const nodes = [...stores, ...relays].filter((node) => node.disk_free_bytes != null);
  const makeRow = () => element("li", "", ...["b", "progress", "p"].map((tag) => element(tag, "")));
  fill($("#disks ul"), nodes, makeRow, (row, node) => {
    const { disk_bytes: used, disk_free_bytes: free, disk_warning: warning } = node;
    row.className = warning ? "warning" : "";
    write($("b", row), node.name);
    $("progress", row).value = 1 - free / Math.max(used + free, 1);
    write($("p", row), join(`${bytes(used)} used`, `${bytes(free)} free`, warning));
  });
}

/** The nodes that need a look, or with none, the slowest workers. */
export function showList({ etcd, stores, relays, workers }) {
  const looking = (look) => workers.filter((worker) => lookOf(worker) === look);
  const troubled = [
    ...[...stores, ...relays, ...etcd].filter((node) => lookOf(node) !== "head"),
    ...looking("stale"),
    ...looking("silent"),
    ...looking("behind").filter((worker) => worker.lag_s > LATE_S),
  ];
  const timed = looking("head").filter((worker) => worker.took_s != null);
  const slowest = timed.sort((a, b) => b.took_s - a.took_s).slice(0, SLOWEST_LISTED);
  const title = troubled.length ? `Needs a look: ${count(troubled.length)}` : "Slowest workers";
  const makeRow = () => element("li", "", ...["i", "b", "p"].map((tag) => element(tag, "")));
  write($("#list h2"), title);
  fill($("#list ul"), troubled.length ? troubled : slowest, makeRow, (row, node) => {
    const how = troubled.length ? node.state : duration(node.took_s);
    $("i", row).className = `worker ${lookOf(node)}`;
    write($("b", row), node.name);
    write($("p", row), join(how, node.reason ?? node.slowest));
    for (const part of row.children) explain(part, () => describe(node));
  });
}
