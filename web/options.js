// The Options panel.

import { element, make, setText } from "./text.js";

const panel = element("options");
const form = element("option-form");
// A portfolio that an earlier release saved may have these. Each has a field for as long as it is set.
const EARLIER_OPTIONS = {
  only: "Only rows with",
  key_column: "Symbol column",
  quantity_column: "Quantity column",
  ignore_columns: "Ignore columns",
  decimal_mark: "Decimal mark",
};

export const chosenOptions = () => Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, value.trim()]).filter(([, value]) => value));

export function showOptions(options) {
  for (const [name, label] of Object.entries(EARLIER_OPTIONS)) {
    const field = form.elements.namedItem(name);
    if (!options[name]) field?.parentNode.remove();
    else if (!field) form.append(make("label", {}, `${label} `, make("input", { name })));
  }
  for (const field of form.elements) if (field.name) field.value = options[field.name] ?? "";
  const chosen = Object.keys(options).length;
  setText(panel.firstElementChild, chosen ? `Options (${chosen})` : "Options");
}

/** The terminal names a choice by its command-line flag. Here it has a label. */
export function inPageTerms(reason) {
  return reason.replace(/--([a-z-]+)/g, (flag, name) => {
    const label = form.elements.namedItem(name.replaceAll("-", "_"))?.labels[0].firstChild.textContent.trim();
    return label ? `“${label}” under Options` : flag;
  });
}

// Moving the focus out of a field applies what was typed there.
document.addEventListener("keydown", ({ key, isComposing }) => {
  if (key !== "Escape" || isComposing || !panel.open) return;
  panel.firstElementChild.focus();
  panel.open = false;
});
document.addEventListener("click", ({ target }) => {
  if (!panel.contains(target)) panel.open = false;
});
