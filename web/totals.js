// The portfolio's totals: one for each currency that was not converted.

import { children, element, grouped, make, money, setText } from "./text.js";

const MOST_OFFERED = 4;

/** Gives a function that names the currency of the total that a position counts in, and the rate into that. */
export function converter({ conversions }) {
  const rates = new Map(conversions.filter(({ rate }) => rate).map((conversion) => [conversion.from, conversion]));
  return ({ currency }) => rates.get(currency) ?? { to: currency, rate: 1 };
}

/**
 * Amounts in different currencies cannot be compared, so their size plays no part. The currency that was asked for is
 * first, then the one with the most positions, and ties are in the file's order.
 */
export function orderedTotals(valuation) {
  const convert = converter(valuation);
  const inFile = [...new Set(valuation.positions.filter(({ value }) => value).map((position) => convert(position).to))];
  const asked = ({ currency }) => currency === valuation.conversions[0]?.to;
  const place = ({ currency }) => inFile.indexOf(currency);
  return [...valuation.totals].sort(
    (left, right) => asked(right) - asked(left) || right.positions - left.positions || place(left) - place(right),
  );
}

/** Where the totals are apart and no conversion was asked for, offers one or says why there can be none. */
function offerOneTotal(totals, { conversions, convertible }) {
  const apart = totals.length > 1 && !conversions.length;
  const advice = convertible
    ? "For one total, set “Total in” under Options, or choose:"
    : "There can be no single total until the feed's operator adds a rate_key to its schema, to say which records are exchange rates.";
  element("one-total").hidden = !apart;
  setText(element("one-total-text"), `Each currency is totalled apart. ${advice}`);
  const offered = apart && convertible ? totals.filter(({ currency }) => currency).slice(0, MOST_OFFERED) : [];
  const create = () => make("button", { className: "chip" });
  children(element("currencies"), offered.length, create).forEach((button, index) => {
    button.value = offered[index].currency;
    setText(button, `Total in ${button.value}`);
  });
}

const PROFIT_TITLES = { cost: "Cost", gain: "Gain", day_change: "Day's change" };

/** Of some totals or of one position, as far as the valuation has these parts. */
export function profitText(items) {
  const sum = (part) => (items.every((item) => item[part]) ? items.map((item) => money(item[part], item.currency)).join(" + ") : "unknown");
  const parts = Object.entries(PROFIT_TITLES).filter(([part]) => items.length && part in items[0]);
  return parts.map(([part, title]) => `${title} ${sum(part)}`).join(" · ");
}

export function showTotals(valuation) {
  const { subtotals, conversions, partial, reading } = valuation;
  const totals = orderedTotals(valuation);
  const create = () => make("p", {}, make("span"), make("small"));
  children(element("totals"), Math.max(totals.length, 1), create).forEach((line, index) => {
    setText(line.firstChild, totals[index] ? grouped(totals[index].value, 2) : "Nothing valued");
    setText(line.lastChild, totals[index]?.currency ?? "");
  });
  setText(element("profit"), profitText(totals));
  element("totals").classList.toggle("partial", partial);
  element("totals").classList.toggle("unconfirmed", reading === "unconfirmed");
  const rates = new Map(conversions.map(({ from, rate, method }) => [from, method ? `${rate} (${method})` : rate]));
  const parts = subtotals
    .filter(({ currency }) => rates.get(currency) !== null)
    .map(({ value, currency }) => money(value, currency) + (rates.has(currency) ? ` at ${rates.get(currency)}` : ""));
  setText(element("conversions"), conversions.some(({ rate }) => rate) ? parts.join(" + ") : "");
  offerOneTotal(totals, valuation);
}

export function hideTotals() {
  for (const id of ["totals", "profit", "conversions"]) element(id).replaceChildren();
}
