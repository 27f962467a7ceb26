import { Highlighter } from "../model/highlight.js";
import { summarizeRow } from "../model/row-summary.js";
import { createLateBadge, DetailPane } from "./detail-pane.js";
import { createElement, createMarkedText, createSourceLabel, getElement, selectOption } from "./dom.js";

/** The rows of the current screen, the selection among them and its detail pane. */
export class ResultList {
  #listbox = getElement("rows", HTMLElement);
  #detailPane = new DetailPane();
  /** @type {Api.Row[]} */
  #rows = [];
  #highlighter = new Highlighter([], []);
  #selectedIndex = -1;

  constructor() {
    getElement("close-detail", HTMLElement).addEventListener("click", () => this.closeDetail());
  }

  /**
   * Shows rows. If it is the array of the last call, only the rows appended since then are added.
   * @param {Api.Row[]} rows
   * @param {Highlighter} highlighter
   */
  render(rows, highlighter) {
    const isNewList = rows !== this.#rows;
    const isStale = isNewList || highlighter !== this.#highlighter;
    this.#rows = rows;
    this.#highlighter = highlighter;
    if (isStale) this.#listbox.replaceChildren();
    for (let index = this.#listbox.childElementCount; index < rows.length; index++) {
      this.#listbox.append(this.#createOption(index));
    }
    this.#listbox.hidden = rows.length === 0;
    if (isNewList) {
      this.#selectedIndex = -1;
      this.#detailPane.close();
      this.#listbox.parentElement?.scrollTo(0, 0);
    }
    if (isStale) this.#renderSelection(this.#detailPane.isOpen);
  }

  /** @param {number} step The number of rows to move down. The selection stops at either end. */
  moveSelection(step) {
    if (this.#rows.length === 0) return;
    this.#selectRow(Math.max(0, Math.min(this.#rows.length - 1, this.#selectedIndex + step)), this.#detailPane.isOpen);
  }

  openDetail() {
    if (this.#rows.length > 0) this.#selectRow(Math.max(0, this.#selectedIndex), true);
  }

  closeDetail() {
    this.#detailPane.close();
    this.#listbox.focus({ preventScroll: true });
  }

  /**
   * @param {number} index
   * @param {boolean} showDetail
   */
  #selectRow(index, showDetail) {
    this.#selectedIndex = index;
    this.#renderSelection(showDetail);
    this.#listbox.children[index].scrollIntoView({ block: "nearest" });
    // In a narrow window the detail pane replaces the list.
    if (this.#listbox.checkVisibility({ visibilityProperty: true })) this.#listbox.focus({ preventScroll: true });
    else this.#detailPane.focus();
  }

  /** @param {boolean} showDetail */
  #renderSelection(showDetail) {
    selectOption(this.#listbox, this.#listbox, this.#selectedIndex);
    if (showDetail) this.#detailPane.showRow(this.#rows[this.#selectedIndex], this.#highlighter);
  }

  /** @param {number} index */
  #createOption(index) {
    const row = this.#rows[index];
    const summary = summarizeRow(row, this.#highlighter);
    /** @param {"author" | "title" | "snippet"} part */
    const createPart = (part) =>
      createElement("span", { className: `row-${part}`, dir: "auto" }, createMarkedText(summary[part]));
    const onclick = () => this.#selectRow(index, true);
    return createElement(
      "li",
      { id: `row-${index}`, className: "row", role: "option", ariaSelected: "false", onclick },
      createSourceLabel(row.source),
      createPart("author"),
      createElement("span", { className: "row-text" }, createPart("title"), createPart("snippet")),
      createElement("span", { className: "row-time" }, createLateBadge(row), summary.time),
    );
  }
}
