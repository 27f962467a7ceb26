import { formatTime } from "../model/format.js";
import { assignFieldRoles, flattenValue, formatUntitled, truncateText } from "../model/row-summary.js";
import { createDefinition, createElement, createMarkedText, createSourceLabel, getElement } from "./dom.js";

/** @typedef {import("../model/highlight.js").FindRanges} FindRanges */

/** A longer value is cut until the user asks for the rest, so that moving through huge rows stays quick. */
const MAX_INITIAL_LENGTH = 20_000;
const MAX_TITLE_LENGTH = 300;
/** A value nested deeper is shown as one line. */
const MAX_DEPTH = 6;

/**
 * @param {string} text
 * @param {FindRanges} findRanges
 * @param {number} maxLength
 * @returns {HTMLElement}
 */
function createText(text, findRanges, maxLength = MAX_INITIAL_LENGTH) {
  const visibleText = truncateText(text, maxLength);
  const element = createElement(
    "span",
    { className: "value-text", dir: "auto" },
    createMarkedText({ text: visibleText, ranges: findRanges(visibleText) }),
  );
  if (visibleText.length < text.length) {
    const onclick = () => element.replaceWith(createText(text, findRanges, Infinity));
    element.append("… ", createElement("button", { className: "link", onclick }, "Show all"));
  }
  return element;
}

/**
 * @param {unknown} value
 * @param {FindRanges} findRanges
 * @param {number} depth
 * @returns {HTMLElement}
 */
function createValue(value, findRanges, depth = 0) {
  if (value === null || value === "" || (typeof value === "object" && Object.keys(value).length === 0)) {
    return createElement("span", { className: "muted" }, value === null ? "null" : "empty");
  }
  if (typeof value !== "object" || depth === MAX_DEPTH) return createText(flattenValue(value), findRanges);
  const container = Array.isArray(value) ? createElement("ul") : createElement("dl", { className: "fields" });
  for (const [name, member] of Object.entries(value)) {
    container.append(
      Array.isArray(value)
        ? createElement("li", {}, createValue(member, findRanges, depth + 1))
        : // A query does not search the members of an object.
          createDefinition(
            name,
            createValue(member, () => [], depth + 1),
          ),
    );
  }
  return container;
}

/** @param {Api.Row} row */
export function createLateBadge(row) {
  const title = "Its source was unavailable, so this row comes after rows that sort later.";
  return row.late && createElement("span", { className: "badge warning", title }, "Late");
}

/** Shows every field of one row. */
export class DetailPane {
  #pane = getElement("detail", HTMLElement);
  #content = getElement("detail-content", HTMLElement);

  get isOpen() {
    return !this.#pane.hidden;
  }

  focus() {
    this.#content.focus();
  }

  close() {
    this.#pane.hidden = true;
    this.#content.replaceChildren();
  }

  /**
   * @param {Api.Row} row
   * @param {import("../model/highlight.js").Highlighter} highlighter
   */
  showRow(row, highlighter) {
    const { title, body } = assignFieldRoles(row);
    /** @param {string} name */
    const createField = (name) => createValue(row.fields[name], highlighter.bindField(row.source, name));
    const heading = title
      ? createText(flattenValue(row.fields[title]), highlighter.bindField(row.source, title), MAX_TITLE_LENGTH)
      : formatUntitled(row);
    const time = formatTime(row.fields.time);
    const fields = createElement("dl", { className: "fields" });
    for (const name of Object.keys(row.fields)) {
      if (name !== title && name !== body) fields.append(createDefinition(name, createField(name)));
    }
    fields.append(
      createDefinition(
        "id",
        createValue(row.id, () => []),
      ),
    );

    this.#content.replaceChildren(
      createElement(
        "p",
        { className: "detail-origin" },
        createSourceLabel(row.source),
        time && createElement("span", { className: "muted" }, `${time} UTC`),
        createLateBadge(row),
      ),
      createElement("h2", {}, heading),
      fields,
      body ? createElement("div", { className: "detail-body" }, createField(body)) : "",
    );
    this.#pane.hidden = false;
    this.#content.scrollTop = 0;
  }
}
