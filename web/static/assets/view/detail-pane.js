import { formatTime } from "../model/format.js";
import { abridgeText, assignFieldRoles, flattenValue, formatUntitled, truncateText } from "../model/row-summary.js";
import { createDefinition, createElement, createMarkedText, createSourceLabel, getElement } from "./dom.js";
import { createRowActions } from "./row-actions.js";
import { createBadge, listBadges } from "./row-badges.js";
import { TagEditor } from "./tag-editor.js";

/**
 * @typedef {import("../model/highlight.js").FindRanges} FindRanges
 * @typedef {import("../model/highlight.js").Highlighter} Highlighter
 * @typedef {import("../model/copies.js").RowGroup} RowGroup
 */

/** A longer value is cut until the user asks for the rest, so that moving through huge rows stays quick. */
const MAX_INITIAL_LENGTH = 20_000;
const MAX_TITLE_LENGTH = 300;
const MAX_COPY_ID_LENGTH = 32;
/** A value nested deeper is shown as one line. */
const MAX_DEPTH = 6;

/**
 * Returns text, cut at maxLength except for the matches after it.
 * @param {string} text
 * @param {FindRanges} findRanges
 * @param {number} maxLength
 * @returns {HTMLElement}
 */
function createText(text, findRanges, maxLength = MAX_INITIAL_LENGTH) {
  const ranges = findRanges(text);
  const parts = abridgeText({ text, ranges }, maxLength);
  const element = createElement(
    "span",
    { className: "value-text", dir: "auto" },
    ...parts.flatMap((part, index) => [index > 0 && "\n\n", createMarkedText(part)]),
  );
  if (parts[0].text.length < text.length) {
    const onclick = () => {
      getElement("detail-content", HTMLElement).focus();
      element.replaceChildren(createMarkedText({ text, ranges }));
    };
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

/**
 * @param {Api.Row} row
 * @param {Highlighter} highlighter
 */
function createFields(row, highlighter) {
  const { title, body } = assignFieldRoles(row);
  /** @param {string} name */
  const createField = (name) => createValue(row.fields[name], highlighter.bindField(row.source, name));
  const otherNames = Object.keys(row.fields).filter((name) => name !== title && name !== body);
  const idValue = createValue(row.id, () => []);
  const fields = createElement("dl", { className: "fields" });
  for (const name of otherNames) fields.append(createDefinition(name, createField(name)));
  fields.append(createDefinition("id", idValue));
  return {
    heading: title
      ? createText(flattenValue(row.fields[title]), highlighter.bindField(row.source, title), MAX_TITLE_LENGTH)
      : formatUntitled(row),
    fields,
    body: body ? createElement("div", { className: "detail-body" }, createField(body)) : "",
  };
}

/** Shows every field of one row. */
export class DetailPane {
  /** @type {Api.Row | undefined} */
  row;

  #pane = getElement("detail", HTMLElement);
  #content = getElement("detail-content", HTMLElement);
  #matchButton = getElement("next-match", HTMLElement);
  /** @type {unknown[]} What the content was rendered from. */
  #inputs = [];
  #onSelectCopy;
  #actionOptions;
  #tagEditor;

  /**
   * @param {(row: Api.Row) => void} onSelectCopy
   * @param {import("./row-actions.js").RowActionOptions} actionOptions
   */
  constructor(onSelectCopy, actionOptions) {
    this.#onSelectCopy = onSelectCopy;
    this.#actionOptions = actionOptions;
    this.#tagEditor = new TagEditor(actionOptions.tagStore);
    this.#matchButton.addEventListener("click", () => this.showNextMatch());
  }

  focus() {
    this.#content.focus();
  }

  close() {
    this.row = undefined;
    this.#inputs = [];
    this.#pane.hidden = true;
    this.#content.replaceChildren();
  }

  /** Scrolls to the match after the one shown last, or to the first. */
  showNextMatch() {
    const marks = [...this.#content.querySelectorAll("mark")];
    const index = marks.findIndex((mark) => mark.classList.contains("current"));
    const next = marks.at((index + 1) % marks.length);
    marks[index]?.classList.remove("current");
    next?.classList.add("current");
    next?.scrollIntoView({ block: "center" });
  }

  /**
   * @param {Api.Row} row
   * @param {RowGroup} group The group of row.
   * @param {Highlighter} highlighter
   */
  showRow(row, group, highlighter) {
    this.#tagEditor.showRow(row);
    const inputs = [row, group.rows.length, highlighter];
    if (inputs.every((input, index) => input === this.#inputs[index])) return;
    const { heading, fields, body } = createFields(row, highlighter);
    const time = formatTime(row.fields.time, " UTC");
    const notes = listBadges({ ...group, rows: [row] }).map((badge) =>
      createElement("p", { className: "detail-note", dir: "auto" }, createBadge(badge), " ", badge.description),
    );
    const focused = document.activeElement;
    this.#content.replaceChildren(
      createElement(
        "p",
        { className: "detail-origin" },
        createSourceLabel(row.source),
        time && createElement("span", { className: "muted" }, time),
      ),
      createElement("h2", {}, heading),
      createRowActions(row, this.#actionOptions),
      this.#tagEditor.element,
      ...notes,
      group.rows.length > 1 ? this.#createCopyList(row, group.rows) : "",
      fields,
      body,
    );
    // A new highlighter must not interrupt a note.
    if (row === this.row && focused instanceof HTMLElement && this.#tagEditor.element.contains(focused))
      focused.focus();
    this.#matchButton.hidden = !this.#content.querySelector("mark");
    this.#pane.hidden = false;
    if (row !== this.row) this.#content.scrollTop = 0;
    [this.row, this.#inputs] = [row, inputs];
  }

  /**
   * @param {Api.Row} row
   * @param {Api.Row[]} copies
   */
  #createCopyList(row, copies) {
    const buttons = copies.map((copy) =>
      createElement(
        "button",
        { className: "chip", ariaPressed: String(copy === row), onclick: () => this.#onSelectCopy(copy) },
        `${copy.source} · ${truncateText(copy.id, MAX_COPY_ID_LENGTH)}`,
      ),
    );
    const label = createElement("span", { className: "muted" }, "Copies on this page");
    return createElement("div", { className: "detail-copies", role: "group", ariaLabel: "Copies" }, label, ...buttons);
  }
}
