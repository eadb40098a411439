// The traders' page. The terminal does all the arithmetic, and its text is only ever set as text.

const INTERVAL_MS = 250;
const SILENCE_MS = 3000; // The terminal sends a line at least once a second.
const RETRY_MS = 1000;
const MESSAGE_TOO_BIG = 1009; // A WebSocket's close code.
const MOST_ROWS = 600;

const element = (id) => document.getElementById(id);
let holdings = null;
let connection = null;
let valuation = null;
const moves = new Map(); // By line: the last price, and which way it last moved.

function make(tag, text) {
  const node = document.createElement(tag);
  node.textContent = text;
  return node;
}

/** Groups thousands, and rounds half away from zero if `places` is given. Never goes through a float. */
function grouped(decimal, places) {
  let [whole, fraction = ""] = decimal.replace("-", "").split(".");
  if (fraction.length > places) {
    const digits = String((BigInt(whole + fraction.slice(0, places + 1)) + 5n) / 10n).padStart(places + 1, "0");
    [whole, fraction] = [digits.slice(0, -places), digits.slice(-places)];
  }
  const sign = decimal.startsWith("-") && /[1-9]/.test(whole + fraction) ? "−" : "";
  return sign + whole.replace(/\B(?=(\d{3})+$)/g, ",") + (fraction ? "." + fraction : "");
}

function setState(state, badge) {
  document.body.dataset.state = state;
  if (element("badge").textContent !== badge) element("badge").textContent = badge;
  document.title = `${badge} · Kestrel Feed`;
}

/** Anything but a live valuation takes the numbers out of the page. */
function showNotice(state, title, text, detail = "") {
  valuation = null;
  for (const id of ["totals", "rows", "cautions"]) element(id).replaceChildren();
  setState(state, { waiting: "Waiting", stale: "Stale", refused: "Not loaded" }[state]);
  element("notice-title").textContent = title;
  element("notice-text").textContent = text.charAt(0).toUpperCase() + text.slice(1);
  element("notice-detail").textContent = detail;
  element("progress").hidden = state !== "waiting";
}

function showStale(reason) {
  showNotice("stale", "STALE", reason, "The numbers are hidden until they can be trusted again.");
}

function showProgress(update) {
  const details = [];
  if (update.records_wanted) details.push(`${update.records_held} of ${update.records_wanted} instruments in hand`);
  if (update.expected_wait_ms) details.push(`about ${Math.ceil(update.expected_wait_ms / 1000)} s to go`);
  showNotice("waiting", update.cause === "collecting" ? "Collecting prices" : "Tuning in", update.reason, details.join(" · "));
  if (update.records_wanted) element("progress").value = update.records_held / update.records_wanted;
  else element("progress").removeAttribute("value");
}

function cautions() {
  const { unvalued, positions, silent_publishers: silent, conversions, skipped_lines: skipped } = valuation;
  const list = [];
  if (unvalued) list.push(`Partial: ${unvalued} of ${positions.length} positions could not be valued. They are listed first.`);
  if (silent.length) list.push(`Prices may be frozen. Silent publishers: ${silent.join(", ")}.`);
  for (const { from, to, rate } of conversions) {
    if (rate === null) list.push(`The feed has no rate from ${from ?? "its unnamed currency"} to ${to}, so it is totalled apart.`);
  }
  if (skipped.length) list.push(`Skipped as notes or totals: line ${skipped.slice(0, 10).join(", ")}${skipped.length > 10 ? " and more" : ""}.`);
  return list;
}

function direction(position) {
  const price = Number(position.price);
  const last = moves.get(position.line) ?? { price, way: "" };
  if (price !== last.price) last.way = price > last.price ? "up" : "down";
  moves.set(position.line, { price, way: last.way });
  return last.way;
}

function fillRow(row, position) {
  const multiplier = position.multiplier && position.multiplier !== "1" ? ` × ${grouped(position.multiplier)}` : "";
  const texts = [
    position.key && position.key !== position.symbol ? `${position.symbol ?? ""} → ${position.key}` : position.symbol ?? "",
    position.cash ? "Cash" : position.matched_name ?? "",
    position.name ?? "",
    grouped(position.quantity) + multiplier,
    position.price ? grouped(position.price) : "",
    position.value ? grouped(position.value, 2) : position.problem,
    position.value ? position.currency ?? "" : "",
  ];
  texts.forEach((text, column) => {
    const cell = row.cells[column] ?? row.insertCell();
    if (cell.textContent !== text) cell.textContent = cell.title = text;
  });
  row.className = position.problem ? "unvalued" : direction(position);
}

function showPositions() {
  if (!valuation) return;
  const filter = element("filter").value.toLowerCase();
  const matching = valuation.positions
    .filter((p) => !filter || [p.symbol, p.key, p.name, p.matched_name].some((text) => text?.toLowerCase().includes(filter)))
    .sort((left, right) => Number(!left.problem) - Number(!right.problem));
  const shown = matching.slice(0, MOST_ROWS);
  const rows = element("rows");
  while (rows.rows.length > shown.length) rows.deleteRow(-1);
  shown.forEach((position, index) => fillRow(rows.rows[index] ?? rows.insertRow(), position));
  element("positions").classList.toggle("named", valuation.positions.some((position) => position.name));
  element("shown").textContent = shown.length < valuation.positions.length ? `${shown.length} of ${valuation.positions.length} shown` : "";
}

function showValuation(update) {
  valuation = update;
  setState("live", "Live");
  const totals = update.totals.map((total) => {
    const line = make("p", grouped(total.value, 2));
    line.append(make("small", total.currency ?? ""));
    return line;
  });
  element("totals").replaceChildren(...(totals.length ? totals : [make("p", "Nothing valued")]));
  element("totals").classList.toggle("partial", update.partial);
  element("version").textContent = grouped(String(update.version));
  element("age").textContent = update.age_ms < 1000 ? `${Math.round(update.age_ms)} ms` : `${(update.age_ms / 1000).toFixed(1)} s`;
  element("time").textContent = new Date(Number(BigInt(update.time_ns) / 1000000n)).toISOString().slice(11, 23);
  element("count").textContent = `${update.positions.length - update.unvalued} of ${update.positions.length}`;
  element("cautions").replaceChildren(...cautions().map((text) => make("li", text)));
  showPositions();
}

function show(update) {
  if (update.state === "live") showValuation(update);
  else if (update.state === "waiting") showProgress(update);
  else if (update.state === "refused") showNotice("refused", "This portfolio cannot be valued", update.reason, "Choices that the message names are under Options.");
  else showStale(update.reason);
}

/**
 * Shows each update until the terminal or `signal` ends the watch. A browser would give all tabs together only six
 * streams over plain HTTP. The terminal sends a line only once the last is acknowledged, so none can queue up here.
 */
async function follow(signal, heard) {
  const query = new URLSearchParams([...new FormData(element("option-form"))].filter(([, value]) => value));
  query.set("interval_ms", INTERVAL_MS);
  const form = new FormData();
  form.set("holdings", holdings, "holdings");
  if (element("aliases").files.length) form.set("aliases", element("aliases").files[0], "aliases");
  const encoded = new Response(form);
  const request = [encoded.headers.get("Content-Type"), await encoded.blob()];
  signal.throwIfAborted();
  const socket = new WebSocket(`ws://${location.host}/v1/value/watch?${query}`);
  socket.onopen = () => request.forEach((part) => socket.send(part));
  socket.onmessage = ({ data }) => {
    heard();
    if (data) show(JSON.parse(data));
    socket.send("");
  };
  const { code } = await new Promise((ended) => (socket.onclose = signal.onabort = ended));
  socket.close();
  if (code === MESSAGE_TOO_BIG) show({ state: "refused", reason: "The file is too large." });
}

async function connect() {
  connection?.abort();
  const mine = (connection = new AbortController());
  let watchdog;
  const heard = () => {
    clearTimeout(watchdog);
    watchdog = setTimeout(() => mine.abort(), SILENCE_MS);
  };
  try {
    heard();
    await follow(mine.signal, heard);
  } catch (error) {
    console.debug(error);
  }
  clearTimeout(watchdog);
  if (connection !== mine || document.body.dataset.state === "refused") return;
  showStale("The terminal on this machine is not answering.");
  setTimeout(() => connection === mine && connect(), RETRY_MS);
}

function restart() {
  if (!holdings) return;
  moves.clear();
  showProgress({ reason: "Reading the portfolio." });
  connect();
}

async function open(file) {
  if (!file) return;
  holdings = new Blob([await file.arrayBuffer()]); // A copy, so that editing the file does not break a retry.
  element("file-name").textContent = file.name;
  element("holdings").value = "";
  restart();
}

element("holdings").addEventListener("change", (event) => open(event.target.files[0]));
element("option-form").addEventListener("change", restart);
element("filter").addEventListener("input", showPositions);
// After a sleep, lines that queued up meanwhile must not be shown as live.
document.addEventListener("resume", restart);
document.addEventListener("dragover", (event) => event.preventDefault());
document.addEventListener("drop", (event) => {
  event.preventDefault();
  open(event.dataTransfer.files[0]);
});
