// The traders' page. The terminal does all the arithmetic.

import { forgetPositions, hidePositions, showPositions } from "./positions.js";
import { forget, load, save } from "./saved.js";
import { Stream } from "./stream.js";
import { children, element, grouped, money, setText } from "./text.js";

const MOST_REASONS = 200;
const BADGES = { empty: "No portfolio", waiting: "Waiting", stale: "Stale", refused: "Not loaded", live: "Live" };
const WELCOME = [element("notice-title").textContent, element("notice-text").textContent];
const form = element("option-form");

let portfolio = { options: {} }; // With a file, also its `name` and its bytes as `holdings`.
let stream = null;
let unsaved = false;

function setState(state, badge = BADGES[state]) {
  document.body.dataset.state = state;
  setText(element("badge"), badge);
  document.title = `${badge} · Kestrel Feed`;
}

/** Anything but a live valuation takes the numbers out of the page. */
function showNotice(state, title, text, detail = "") {
  for (const id of ["totals", "conversions", "cautions"]) element(id).replaceChildren();
  hidePositions();
  setState(state);
  setText(element("notice-title"), title);
  setText(element("notice-text"), text.charAt(0).toUpperCase() + text.slice(1));
  setText(element("notice-detail"), detail);
  element("progress").hidden = state !== "waiting";
}

function showProgress(update) {
  const details = [];
  if (update.records_wanted) details.push(`${update.records_held} of ${update.records_wanted} instruments in hand`);
  if (update.expected_wait_ms) details.push(`about ${Math.ceil(update.expected_wait_ms / 1000)} s to go`);
  showNotice("waiting", update.cause === "collecting" ? "Collecting prices" : "Tuning in", update.reason, details.join(" · "));
  if (update.records_wanted) element("progress").value = update.records_held / update.records_wanted;
  else element("progress").removeAttribute("value");
}

/** The terminal names a choice by its command-line flag. Here it has a label. */
function inPageTerms(reason) {
  return reason.replace("--decimal-mark . or --decimal-mark ,", "--decimal-mark").replace(/--([a-z-]+)/g, (flag, name) => {
    const label = form.elements.namedItem(name.replaceAll("-", "_"))?.labels[0].firstChild.textContent.trim();
    return label ? `“${label}” under Options` : flag;
  });
}

function cautions({ unvalued, positions, silent_publishers: silent, unfinished_load: loading, conversions, skipped_lines: skipped }) {
  const list = [];
  if (loading) list.push("The feed is partway through loading a file, so these prices may be from two different days.");
  if (silent.length) list.push(`Prices may be frozen. Silent publishers: ${silent.join(", ")}.`);
  for (const { from, to, rate } of conversions) {
    if (rate === null) list.push(`The feed has no rate from ${from ?? "its unnamed currency"} to ${to}, so it is totalled apart.`);
  }
  if (unvalued) list.push(`Partial: ${unvalued} of ${positions.length} positions could not be valued.`);
  for (const { line, symbol, problem } of positions.filter((position) => position.problem).slice(0, MOST_REASONS))
    list.push(`Line ${line}${symbol ? `, ${symbol}` : ""}: ${inPageTerms(problem)}`);
  if (unvalued > MOST_REASONS) list.push(`The other ${unvalued - MOST_REASONS} are in the table.`);
  if (skipped.length) list.push(`Not holdings: line ${skipped.slice(0, 10).join(", ")}${skipped.length > 10 ? " and more" : ""}.`);
  if (unsaved) list.push("This browser could not save the portfolio, so a reload will lose it.");
  return list;
}

function showTotals({ totals, subtotals, conversions, partial }) {
  const create = () => {
    const line = document.createElement("p");
    line.append(document.createElement("span"), document.createElement("small"));
    return line;
  };
  children(element("totals"), Math.max(totals.length, 1), create).forEach((line, index) => {
    setText(line.firstChild, totals[index] ? grouped(totals[index].value, 2) : "Nothing valued");
    setText(line.lastChild, totals[index]?.currency ?? "");
  });
  element("totals").classList.toggle("partial", partial);
  const rates = new Map(conversions.map(({ from, rate }) => [from, rate]));
  const parts = subtotals
    .filter(({ currency }) => rates.get(currency) !== null)
    .map(({ value, currency }) => money(value, currency) + (rates.has(currency) ? ` at ${rates.get(currency)}` : ""));
  setText(element("conversions"), conversions.some(({ rate }) => rate) ? parts.join(" + ") : "");
}

function showValuation(update) {
  setState("live", update.unfinished_load ? "Load unfinished" : BADGES.live);
  element("badge").classList.toggle("unfinished", update.unfinished_load);
  showTotals(update);
  setText(element("version"), grouped(String(update.version)));
  setText(element("age"), update.age_ms < 1000 ? `${Math.round(update.age_ms)} ms` : `${(update.age_ms / 1000).toFixed(1)} s`);
  setText(element("time"), new Date(Number(BigInt(update.time_ns) / 1000000n)).toISOString().slice(11, 23));
  setText(element("count"), `${update.positions.length - update.unvalued} of ${update.positions.length}`);
  const texts = cautions(update);
  children(element("cautions"), texts.length, () => document.createElement("li")).forEach((item, index) => setText(item, texts[index]));
  showPositions(update);
}

function show(update) {
  if (update.state === "live") showValuation(update);
  else if (update.state === "waiting") showProgress(update);
  else if (update.state === "refused") showNotice("refused", "This portfolio cannot be valued", inPageTerms(update.reason));
  else showNotice("stale", "STALE", update.reason, "The numbers are hidden until they can be trusted again.");
}

function restart() {
  stream?.stop();
  const chosen = Object.keys(portfolio.options).length;
  setText(element("options").firstElementChild, chosen ? `Options (${chosen})` : "Options");
  setText(element("file-name"), portfolio.name ?? "");
  setText(element("remove-aliases"), `✕ Aliases: ${portfolio.aliases?.name}`);
  element("remove-aliases").hidden = !portfolio.aliases;
  element("close").hidden = !portfolio.holdings;
  if (!portfolio.holdings) return showNotice("empty", ...WELCOME);
  showProgress({ reason: "Reading the portfolio." });
  stream = new Stream(portfolio, show);
}

function change(parts) {
  portfolio = { ...portfolio, ...parts };
  restart();
  if (portfolio.holdings) save(portfolio).then(() => (unsaved = false), () => (unsaved = true));
}

/** Takes a copy of the bytes, so that moving or editing the file breaks nothing. */
async function takeFile(file, use) {
  if (file) use(file.name, await file.arrayBuffer());
  element("holdings").value = element("aliases").value = "";
}

/** Options answer one file's questions, so the next starts without them. */
function openHoldings(name, holdings) {
  const options = portfolio.holdings ? {} : portfolio.options;
  if (portfolio.holdings) form.reset();
  forgetPositions();
  change({ name, holdings, options });
}

element("holdings").addEventListener("change", (event) => takeFile(event.target.files[0], openHoldings));
form.addEventListener("change", ({ target }) => {
  if (target.id === "aliases") takeFile(target.files[0], (name, bytes) => change({ aliases: { name, bytes } }));
  else change({ options: Object.fromEntries([...new FormData(form)].filter(([, value]) => value)) });
});
element("remove-aliases").addEventListener("click", () => change({ aliases: null }));
element("close").addEventListener("click", () => {
  forget(portfolio.name);
  form.reset();
  forgetPositions();
  change({ name: null, holdings: null, aliases: null, options: {} });
});
// After a sleep or Back, what the page last heard must not be shown as live.
document.addEventListener("resume", restart);
addEventListener("pageshow", (event) => event.persisted && restart());
addEventListener("pagehide", () => stream?.stop());
document.addEventListener("dragover", (event) => event.preventDefault());
document.addEventListener("drop", (event) => {
  event.preventDefault();
  takeFile(event.dataTransfer.files[0], openHoldings);
});

const saved = await load().catch(console.debug);
if (saved && !portfolio.holdings) {
  portfolio = saved;
  for (const [name, value] of Object.entries(saved.options)) form.elements.namedItem(name).value = value;
  restart();
}
