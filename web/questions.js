// The controls with which a trader answers the terminal's questions about a file. Each carries its question's id.

import { make } from "./text.js";

const LABELS = {
  count: "Count",
  minus: "Minus",
  skip: "Skip",
  cash: "Cash",
  total: "Total",
  header: "Header",
  unclear: "Unclear",
  "minus below": "Minus, all below",
  "skip below": "Skip all below",
  "count below": "Count all below",
  symbol: "Symbol",
  key: "Symbol: the feed's key",
  quantity: "Quantity",
  subtract: "Subtract from the quantity",
  name: "Name",
  price: "Price",
  "price in hundredths": "Price in hundredths",
  value: "Value",
  "converted value": "Value in another currency",
  currency: "Currency",
  multiplier: "Multiplier",
  cost: "Cost of the whole row",
  "unit cost": "Cost of a unit",
  "local cost": "Cost of the whole row, in the price's currency",
  "quoted cost": "Cost quoted as the price is",
  "contract cost": "Cost of a contract, in the price's currency",
  listed: "Choose for each value",
  free: "Not read",
  add: "Add them up",
  ".": "Point: 1,234.5",
  ",": "Comma: 1.234,5",
};
const SHAPES = {
  "<blank>": "empty",
  "<number>": "a number",
  "<zero>": "zero",
  "<negative>": "negative",
  "<date>": "a date",
  "<quantity>": "the quantity",
};
export const OTHER_CASH = "cash in another currency";

const labelOf = (choice) => LABELS[choice] ?? choice.replace(/^identifier/, "Symbol: the feed's").replace(/^cash/, "Cash").replace(/^owed/, "Cash owed,").replace(/^times/, "Quantity ×");

export const isOpen = ({ blocks }) => Boolean(blocks);

/** An open question selects nothing. `chosen` is the trader's own answer, which the first option takes back. */
export function menu({ id, choices, choice }, chosen, name) {
  const select = make("select", { ariaLabel: name, className: choice === null ? "open" : "" });
  select.dataset.id = id;
  const offered = choice === null || choices.includes(choice) ? [...choices] : [choice, ...choices];
  if (choices.includes("total")) offered.push(OTHER_CASH);
  if (choice === null || chosen !== undefined) select.add(new Option(choice === null ? "Choose…" : "Take back my choice", ""));
  for (const each of offered) select.add(new Option(labelOf(each), each, each === choice, each === choice));
  return select;
}

/** A menu that has its options only once it is used. Hundreds of whole ones would hold the page up for a second. */
export function lazyMenu(question, chosen, name) {
  const select = menu({ ...question, choices: [] }, undefined, name);
  select.dataset.offer = JSON.stringify([question.choices, chosen]);
  const fill = () => {
    if (select.length > 1) return;
    select.replaceChildren(...menu(question, chosen, name).options);
    select.value = question.choice ?? ""; // Moving the options selects the last.
  };
  for (const event of ["pointerdown", "focus"]) select.addEventListener(event, fill);
  return select;
}

/** A field for the feed's key of a symbol, with a button for each near match. */
export function aliasField({ id, choices, choice }, symbol) {
  const field = make("input", { value: choice ?? "", placeholder: "alias", ariaLabel: `The feed's key for ${symbol}` });
  const matches = choices.filter((key) => key !== choice).map((key) => make("button", { className: "chip", value: key }, key));
  for (const control of [field, ...matches]) control.dataset.id = id;
  return [field, ...matches];
}

export function weightOf({ lines, share }) {
  const count = lines === 1 ? "1 line" : `${lines} lines`;
  return share === null ? count : `${count}, ${Math.round(100 * share)}% of the value`;
}

/** A question that has no place in the table of rows, as a line of its own. */
export function questionLine(question, questions, chosen) {
  const { kind, table, column, text, line, why } = question;
  const header = questions.find((each) => each.kind === "column" && each.table === table && each.column === column)?.text;
  const subjects = { value: `${header || `Column ${column + 1}`} is ${SHAPES[text] ?? `“${text}”`}`, file: text };
  const subject = subjects[kind] ?? `Line ${line}: ${text}`;
  const controls = kind === "alias" ? aliasField(question, text) : [menu(question, chosen, subject)];
  const detail = [kind === "file" ? "" : weightOf(question), why].filter(Boolean).join(" · ");
  return make("li", {}, ...controls, make("bdi", {}, subject), make("small", {}, detail));
}
