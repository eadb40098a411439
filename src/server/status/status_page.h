// The operator's page. It needs nothing but this server's /status.json.
#pragma once

namespace kestrel::status {

inline constexpr const char* kStatusPage = R"page(<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width">
<title>Kestrel Feed server</title>
<style>
  :root { color-scheme: light dark; }
  body { font: 15px/1.5 system-ui, sans-serif; max-width: 60rem; margin: 2rem auto; padding: 0 1rem; }
  main { display: grid; grid-template-columns: repeat(auto-fit, minmax(min(22rem, 100%), 1fr)); gap: 0 3rem; }
  .wide { grid-column: 1 / -1; overflow-x: auto; }
  h2 { font-size: 1.05rem; margin: 1.5rem 0 .3rem; }
  table { width: 100%; border-collapse: collapse; font-variant-numeric: tabular-nums; }
  td { border-top: 1px solid #8884; padding: .2rem 0; }
  td + td { text-align: right; padding-left: 1rem; }
  #state { background: #b3261e; color: white; padding: .6rem 1rem; border-radius: 4px;
           white-space: pre-line; }
  #state::first-line { font-weight: 600; }
  #state.well { background: #1b6e3c; }
  #state.caution { background: #ffc233; color: black; }
</style>
<h1 id="name">Kestrel Feed</h1>
<p id="state" role="status">Loading</p>
<main id="tables"></main>
<script>
const number = (value) => value === null ? "none" : value.toLocaleString("en");
const span = (seconds) => seconds === null ? "unknown" : `${seconds.toFixed(seconds < 1 ? 2 : 1)} s`;
const megabytes = (bytes) => `${(bytes / 1e6).toFixed(bytes < 1e6 ? 2 : 1)} MB`;
const words = (name) => name.replaceAll("_", " ");
const counts = (object) => Object.entries(object).map(([name, count]) => [words(name), number(count)]);
const recent = [];

function table(title, rows) {
  const section = document.createElement("section");
  section.appendChild(document.createElement("h2")).textContent = title;
  const body = section.appendChild(document.createElement("table"));
  for (const cells of rows.length ? rows : [["none"]]) {
    const row = body.insertRow();
    for (const cell of cells) row.insertCell().append(cell);
  }
  return section;
}

function shares(air) {
  recent.push({at: performance.now(), sent: air.bytes_sent});
  if (recent.length > 10) recent.shift();
  const link = air.rate_bits_per_s / 8 * (recent.at(-1).at - recent[0].at) / 1000;
  if (!air.sending || recent.length < 2) return [[air.sending ? "measuring" : "shown on the broadcaster's page"]];
  return Object.entries(air.bytes_sent).map(([use, bytes]) => {
    const share = Math.max(0, bytes - (recent[0].sent[use] ?? bytes)) / link;
    return [words(use), Object.assign(document.createElement("meter"), {value: share}),
            `${(100 * share).toFixed(1)}%`];
  });
}

function forTerminals(air) {
  if (air.cycle_s === null) return [];
  const repair = (section) =>
      `up to ${span(air.repair_window_s[section])}, at ${air.repair_speed[section].toFixed(1)} s a second`;
  return [["repair of keys and group 1", repair("first")], ["repair of other groups", repair("other")],
          ["history", `${number(air.history_versions)} versions`],
          ["page budget", megabytes(air.page_budget_bytes)]];
}

function market(air) {
  if (air.cycle_s === null) return [];
  const waits = (name, wait) => [[`${name}, keys and group 1`, span(wait.first)],
                                 [`${name}, whole records`, span(wait.other)]];
  return [["size on air", megabytes(air.market_bytes)],
          air.headroom_bytes >= 0 ? ["headroom in the cache", megabytes(air.headroom_bytes)] :
                                    ["beyond the cache", megabytes(-air.headroom_bytes)],
          ...waits("first read", air.first_read_wait_s), ...waits("from power-on", air.power_on_wait_s)];
}

function channels(list) {
  if (list.length < 2) return [];
  const row = (channel) => [channel.name, channel.address, `${number(channel.records)} records`,
                            megabytes(channel.market_bytes), `cycle ${span(channel.cycle_s)}`,
                            `backlog ${span(channel.backlog_s)}`, channel.state];
  return [Object.assign(table("Channels", list.map(row)), {className: "wide"})];
}

function announceHealth({healthy, problems, cautions, broadcaster, silent_publishers: silent}) {
  if (!healthy) return announce(["The feed is NOT healthy.", ...problems, ...cautions], "");
  if (cautions.length) return announce(["The feed is on air, but needs attention.", ...cautions], "caution");
  if (silent.length)
    return announce(["The feed is on air, but some prices may be frozen.",
                     `These publishers are silent: ${silent.join(", ")}.`], "caution");
  announce([`The feed is healthy, and on air from ${broadcaster}.`], "well");
}

function announce(lines, style) {
  const state = document.getElementById("state");
  if (state.textContent !== lines.join("\n")) state.textContent = lines.join("\n");
  state.className = style;
}

function show(status) {
  const air = status.air;
  const loss = (uplink) => uplink?.kind === "none" ? "no uplink" :
      typeof uplink?.loss === "number" ? `uplink loses ${(100 * uplink.loss).toFixed(0)}%` : "";
  const server = ({name, role, site, uplink}) =>
      [name + (site ? ` at ${site}` : "") + (name === status.name ? " (this one)" : ""),
       words(role ?? "does not answer"), loss(uplink)];
  const disk = (plan) => plan.kind === "hot" ? "hot records" :
      `group ${plan.group}, pages ${plan.first_page} to ${plan.end_page - 1}` +
      (plan.cached ? "" : ", not cached");
  document.getElementById("name").textContent = `Kestrel Feed: ${status.name}`;
  announceHealth(status);
  document.getElementById("tables").replaceChildren(
    table("Feed", [["version", number(status.version)], ["heard", number(status.heard)],
                   ["records", number(status.records)], ["cycle", span(air.cycle_s)],
                   ["backlog", span(air.backlog_s)],
                   ["silent publishers", status.silent_publishers.join(", ") || "none"],
                   ["unfinished loads", status.unfinished_loads.map((load) => load.name).join(", ") || "none"]]),
    table("Servers", [...status.servers.map(server),
                      ...Object.entries(status.witnesses).map(
                          ([name, trouble]) => [`witness ${name}`, trouble || "can read"]),
                      ["lineage, epoch", `${status.lineage}, ${status.epoch}`],
                      ["checkpoint", number(status.checkpoint)],
                      ["log quota used", `${(100 * status.log.quota_used).toFixed(1)}%`]]),
    ...channels(status.channels),
    table(`Shares of ${air.rate_bits_per_s / 1e6} Mbit/s, lately`, shares(air)),
    table("The market and its expected waits", market(air)),
    table("For terminals", forTerminals(air)),
    table("Disks and their periods", air.disks.map((plan) => [disk(plan), span(plan.period_s)])),
    table("Batches taken here", counts(status.publishing.batches)),
    table("Warnings since start", counts(status.warnings)));
}

async function refresh() {
  const late = setTimeout(() =>
      announce(["This server is slow to answer, so the feed's health is unknown."], "caution"), 1000);
  try {
    show(await (await fetch("status.json", {signal: AbortSignal.timeout(3000)})).json());
  } catch {
    announce(["This server does not answer."], "");
    document.getElementById("tables").replaceChildren();
  }
  clearTimeout(late);
  setTimeout(refresh, 1000);
}
refresh();
</script>
</html>
)page";

}  // namespace kestrel::status
