// The file's own rows, with a role for each column, and a choice and an alias beside each line.

import { aliasField, isOpen, lazyMenu, menu } from "./questions.js";
import { make } from "./text.js";

const nameOf = (column) => column.text || `column ${column.column + 1}`;

/** A narrow screen has no room for columns, so there each cell shows the name of its own. */
function labelled(cell, column) {
  if (column) cell.dataset.column = nameOf(column);
  return cell;
}

function rolesRow(columns, choices) {
  const role = (column) =>
    labelled(make("th", {}, menu(column, choices[column.id], `Role of ${nameOf(column)}`), make("small", {}, column.why)), column);
  return make("tr", { className: "roles" }, make("th", {}, "Line"), make("th", {}, "Is"), make("th", {}, "Alias"), ...columns.map(role));
}

function fileRow(row, columns, review, asked, choices) {
  const question = asked.get(row.id) ?? { id: row.id, choices: review.line_choices, choice: choices[row.id] ?? row.is };
  const symbol = row.cells[columns.findIndex(({ choice, assumed }) => /^(symbol$|key$|identifier )/.test(choice ?? assumed))]?.trim();
  const aliasId = row.alias_id;
  const aliased = symbol && aliasId;
  const alias = asked.get(aliasId) ?? { id: aliasId, choices: [], choice: choices[aliasId] };
  return make(
    "tr",
    { className: isOpen(question) ? "open" : row.is },
    make("th", {}, String(row.line)),
    make("td", {}, lazyMenu(question, choices[row.id], `Line ${row.line}`), make("small", {}, question.why ?? "")),
    make("td", {}, ...(aliased ? aliasField(alias, symbol) : [])),
    ...row.cells.map((cell, at) => labelled(make("td", { title: cell }, cell), row.is !== "header" && columns[at])),
  );
}

/** A table's roles stand above the first of its rows. */
export function fileRows(review, choices) {
  const asked = new Map(review.questions.map((question) => [question.id, question]));
  const columnsOf = (table) => review.questions.filter((question) => question.kind === "column" && question.table === table);
  const headed = new Set([null]);
  return review.rows.flatMap((row) => {
    const columns = columnsOf(row.table);
    const roles = headed.has(row.table) ? [] : [rolesRow(columns, choices)];
    headed.add(row.table);
    return [...roles, fileRow(row, columns, review, asked, choices)];
  });
}
