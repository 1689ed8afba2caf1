// Asks the monitor for each new status, and shows it. A hidden tab asks for nothing.

import { showCharts, summary } from "./charts.js";
import { showDisks, showGroups, showList, showNodes, showRegions } from "./grid.js";
import { $, count, duration, join, plural, showTip, write } from "./text.js";

const OLD_S = 10;
const TIMEOUT_MS = 5000;

let collectedAtMs = null;
let failure = null;

function showHead({ head, head_age_s, log_error, regions }, history) {
  const record = history.find((record) => record.version === head?.version);
  const known = regions.filter((region) => region.is_known);
  const total = (field) => known.reduce((sum, region) => sum + region[field], 0);
  const [atHead, workers] = [total("at_head"), total("workers")];
  const others = regions.filter((region) => !region.is_known).map((region) => region.name);
  const doubt = others.length ? `, not counting ${others.join(", ")}` : "";
  const committed = head_age_s != null && `committed ${duration(head_age_s)} ago`;
  write($("#head h2"), log_error ? "Head, as last seen" : "Head");
  write($("#version"), head?.version ? `Version ${head.version}` : head ? "None yet" : "Unknown");
  write($("#about"), join(head?.hash?.slice(0, 12), record && summary(record)));
  write($("#reach"), join(`On ${count(atHead)} of ${plural(workers, "worker")}${doubt}`, committed));
  $("#spread").value = workers && atHead / workers;
}

function showPromises({ risks, etcd, groups, stores }) {
  for (const tile of $("#promises dl").children) {
    const details = risks.filter((risk) => risk.promise === tile.id).map((risk) => risk.detail);
    tile.className = details.length ? "at-risk" : "";
    write($("dd", tile), details.join("\n") || $("dd", tile).dataset.kept);
  }
  showNodes($("#core"), groups.length > 1 ? etcd : [...stores, ...etcd]);
}

/** Good news that is old is no news, so the verdict is withdrawn. */
function showVerdict() {
  const age_s = (performance.now() - collectedAtMs) / 1000;
  const isOld = collectedAtMs === null || failure !== null || age_s > OLD_S;
  const atRisk = document.querySelectorAll("#promises .at-risk").length;
  const current = atRisk ? `${plural(atRisk, "promise")} at risk` : "No promise is at risk";
  const verdict = isOld ? "Out of date" : current;
  const since = collectedAtMs === null ? "There is no status" : `This is ${duration(age_s)} old`;
  document.body.className = isOld ? "old" : atRisk ? "alarm" : "";
  document.title = document.hidden ? "weightrelay" : `${verdict} · weightrelay`;
  write($("#verdict"), verdict);
  write($("#age"), isOld ? `${since}: ${failure ?? "the monitor's updates are late"}` : "Live");
}

function show({ cluster, age_s, fleet_status, history }) {
  collectedAtMs = performance.now() - 1000 * age_s;
  for (const member of fleet_status.etcd) member.name = `etcd ${member.name}`;
  $("main").hidden = false;
  write($("#cluster"), cluster);
  showHead(fleet_status, history);
  showPromises(fleet_status);
  showGroups(fleet_status);
  showRegions(fleet_status);
  showDisks(fleet_status);
  showList(fleet_status);
  showCharts(history);
  showTip();
}

async function nextStatus() {
  // Unlike a relative address, this leaves out a password that was typed into the page's own.
  const url = new URL("fleet", location.origin + location.pathname);
  const reply = await fetch(url, { signal: AbortSignal.timeout(TIMEOUT_MS) }).catch(() => {
    throw new Error("the monitor doesn't answer");
  });
  if (!reply.ok) throw new Error(`the monitor answers ${reply.status} ${reply.statusText}`);
  return reply.json();
}

document.addEventListener("visibilitychange", showVerdict);
for (;;) {
  await new Promise(requestAnimationFrame); // which waits until the tab can be seen
  try {
    show(await nextStatus());
    failure = null;
  } catch (error) {
    failure = error.message;
  }
  showVerdict();
  if (failure) await new Promise((resume) => setTimeout(resume, 1000));
}
