// The elements that both views use.
import { createHtml } from "./dom.js";

export function createBadge({ label, severity }) {
  return createHtml("span", { class: `badge ${severity}` }, label);
}

export function createTile(label, value, detail, severity = "") {
  return createHtml("div", { class: `tile ${severity}` },
    createHtml("div", { class: "label" }, label),
    createHtml("div", { class: "value" }, value),
    createHtml("div", { class: "detail" }, detail));
}

export function createCard(id, title, aside, ...content) {
  return createHtml("section", { id, class: "card" },
    createHtml("div", { class: "card-header" }, createHtml("h2", {}, title), createHtml("div", { class: "aside" }, aside)),
    ...content);
}

/** `entries` are pairs of a CSS class and a label. */
export function createLegend(entries) {
  return entries.map(([name, label]) =>
    createHtml("span", { class: "legend" }, createHtml("i", { class: `swatch ${name}` }), label));
}

/** Each of `columns` has a `title`, a function `render` from a row to a cell's content, and optional CSS classes in `kind`. */
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) {
    return createHtml("p", { class: "empty" }, emptyText);
  }
  const createRow = (tag, getContent) =>
    createHtml("tr", {}, columns.map((column) => createHtml(tag, { class: column.kind ?? "" }, getContent(column))));
  return createHtml("div", { class: "scroll" }, createHtml("table", {},
    createHtml("thead", {}, createRow("th", (column) => column.title)),
    createHtml("tbody", {}, rows.map((row) => createRow("td", (column) => column.render(row))))));
}
