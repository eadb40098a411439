// The panel in which a trader checks how a file is read, answers what is open, and confirms it.

import { fileRows } from "./file_rows.js";
import { isOpen, OTHER_CASH, questionLine } from "./questions.js";
import { element, make, setText } from "./text.js";

const MOST_UNFOLDED = 8;
const ROWS_AT_FIRST = 40; // Of ordinary ones, and of the others. Hundreds of menus would slow the whole page.
const panel = element("review");
let review = null; // A stream sends it only when it has changed.
let code = null; // That of the reading on the screen, while it can be confirmed.
let chosen = {};
let mostRows = ROWS_AT_FIRST;
const places = new Map(); // Questions stay in the order in which they first came, whatever is answered.
const drawnAs = new WeakMap();
let inUse = null; // The menu that the trader has opened, and has yet to choose from.

/** Keeps each child that has not changed, or whose menu is in use, so that a new review takes no half-made choice from the trader. */
function redraw(parent, children) {
  const values = (child) => [...child.querySelectorAll("select, input")].map(({ value }) => value).join("\n");
  const old = [...parent.children];
  for (const [at, child] of children.entries()) {
    drawnAs.set(child, child.outerHTML);
    if (!old[at]) parent.append(child);
    else if (old[at].contains(inUse)) continue;
    else if (drawnAs.get(old[at]) !== drawnAs.get(child) || values(old[at]) !== values(child)) old[at].replaceWith(child);
  }
  for (const child of old.slice(children.length)) child.remove();
}

function rowsToDraw(choices) {
  const asked = new Set(review.questions.map(({ line, kind }) => kind !== "value" && line));
  const left = { true: mostRows, false: mostRows };
  return review.rows.filter(({ id, line, is }) => left[is === "count" && !asked.has(line) && !(id in choices)]-- > 0);
}

function draw(choices) {
  chosen = choices;
  const rows = rowsToDraw(choices);
  const focused = panel.contains(document.activeElement) ? document.activeElement : null;
  const typed = focused?.matches("input") ? focused.value : null;
  const { questions, rows_left_out: leftOut } = review;
  for (const { id } of questions) if (!places.has(id)) places.set(id, places.size);
  redraw(element("file-rows"), fileRows({ ...review, rows }, choices));
  const placed = new Set([...element("file-rows").querySelectorAll("[data-id]")].map(({ dataset }) => dataset.id));
  const others = questions.filter((question) => !placed.has(question.id) && (isOpen(question) || !["line", "alias"].includes(question.kind)));
  others.sort((one, other) => places.get(one.id) - places.get(other.id));
  const matters = (question) => isOpen(question) || question.id in choices || question.choice !== "count" || others.length <= MOST_UNFOLDED;
  const list = (some) => some.map((question) => questionLine(question, questions, choices[question.id]));
  redraw(element("questions"), list(others.filter(matters)));
  const counted = list(others.filter((question) => !matters(question)));
  redraw(element("counted-values"), counted);
  element("counted").hidden = !counted.length;
  element("all-rows").hidden = rows.length === review.rows.length;
  setText(element("all-rows"), `Show ${review.rows.length - rows.length} more rows`);
  setText(element("left-out"), leftOut ? `${leftOut} other rows are not shown. Find one by its text or its line number.` : "");
  element("find-row").hidden = !leftOut && !soughtRow();

  const same = [...panel.querySelectorAll(focused?.localName ?? "none")].find(({ dataset }) => dataset.id && dataset.id === focused.dataset.id);
  if (typed !== null && same) same.value = typed;
  same?.focus({ preventScroll: true });
}

function showState({ reading, layout, confirm }) {
  const unconfirmed = reading === "unconfirmed";
  const open = review?.questions.filter(isOpen).length ?? 0;
  const settled = layout ? `Read by the layout ${layout}` : "Read as the standard format";
  if (unconfirmed && !panel.classList.contains("unconfirmed")) panel.open = true;
  panel.classList.toggle("unconfirmed", unconfirmed);
  const check = `Check how this file is read, and confirm it${review?.waiting ? " once the feed's names have come" : ""}`;
  setText(element("reading"), unconfirmed ? check : `${settled}. Show its rows, give aliases or change it`);
  code = unconfirmed && !open && !review?.waiting ? confirm : null;
  element("confirm").hidden = !unconfirmed;
  element("confirm").disabled = !code;
  element("next-open").hidden = !open;
  setText(element("next-open"), open === 1 ? "1 question is open" : `${open} questions are open`);
}

export function showReview(valuation, choices) {
  panel.hidden = false;
  if ("review" in valuation) {
    review = valuation.review;
    element("review-body").hidden = !review;
    element("assumed").replaceChildren(...valuation.assumed.map((sentence) => make("li", {}, sentence)));
    if (review) draw(choices);
  }
  showState(valuation);
}

/** Nothing can be confirmed until its total has been on the screen. */
export function holdReview() {
  code = null;
  element("confirm").disabled = true;
}

export function forgetReview() {
  holdReview();
  review = inUse = null;
  places.clear();
  element("find-row").value = "";
  mostRows = ROWS_AT_FIRST;
  panel.hidden = true;
  panel.open = false;
  panel.classList.remove("unconfirmed");
  for (const id of ["file-rows", "questions", "counted-values", "assumed"]) element(id).replaceChildren();
  showNotSaved("");
}

export const soughtRow = () => element("find-row").value.trim();

export function showNotSaved(reason) {
  setText(element("not-saved"), reason);
}

/** `choose` takes a question's id and its answer, which is empty to take it back. */
export function listenToReview({ choose, confirm, find }) {
  element("find-row").addEventListener("change", (event) => {
    event.stopPropagation();
    find();
  });
  for (const event of ["pointerdown", "keydown"]) panel.addEventListener(event, ({ target }) => target.matches("select") && (inUse = target), true);
  panel.addEventListener("focusout", ({ target }) => {
    if (target !== inUse) return;
    inUse = null;
    setTimeout(() => review && draw(chosen)); // Once the focus has arrived elsewhere.
  });
  panel.addEventListener("change", ({ target: { dataset, value } }) => {
    inUse = null;
    const currency = value === OTHER_CASH && prompt("The currency's three letters, such as EUR");
    if (value !== OTHER_CASH) choose(dataset.id, value.trim());
    else if (/^[a-z]{3}$/i.test(currency)) choose(dataset.id, `cash ${currency.toUpperCase()}`);
    else draw(chosen);
  });
  panel.addEventListener("click", ({ target }) => {
    if (!target.matches("button[data-id]")) return;
    target.parentNode.querySelector("input").value = target.value;
    choose(target.dataset.id, target.value);
  });
  element("all-rows").addEventListener("click", () => {
    mostRows = Infinity;
    draw(chosen);
  });
  element("confirm").addEventListener("click", () => confirm(code));
  element("next-open").addEventListener("click", () => panel.querySelector("select.open")?.focus());
}
