import { Highlighter } from "../model/highlight.js";
import { computeRowKey } from "../model/row-digest.js";
import { getReference } from "../model/row-marks.js";
import { summarizeRow } from "../model/row-summary.js";
import { DetailPane } from "./detail-pane.js";
import { createElement, createMarkedText, createSourceLabel, getElement, selectOption } from "./dom.js";
import { createBadge, listBadges } from "./row-badges.js";

/** @typedef {import("../model/copies.js").RowGroup} RowGroup */

const MAX_CLICK_DISTANCE_PIXELS = 4;

/**
 * @param {RowGroup} left
 * @param {RowGroup} right
 */
function isSameGroup(left, right) {
  const hasSameRows = left.rows[0] === right.rows[0] && left.rows.length === right.rows.length;
  return (
    hasSameRows &&
    left.isNew === right.isNew &&
    left.isDisplaced === right.isDisplaced &&
    left.earlierRowNumber === right.earlierRowNumber
  );
}

/** The rows of the current screen, the selection among them and its detail pane. */
export class ResultList {
  #listbox = getElement("rows", HTMLElement);
  #detailPane;
  /** @type {Api.Row[]} */
  #rows = [];
  /** @type {RowGroup[]} One for each option of the listbox. */
  #groups = [];
  #highlighter = new Highlighter([], []);
  #selectedIndex = -1;
  /** @type {Api.Row | undefined} The row that the user has opened last. */
  #requestedRow;
  #onOpen;
  #tagStore;

  /**
   * @param {(rowKey: string | undefined) => void} onOpen Asks for a render with this row open, or with none.
   * @param {import("./row-actions.js").RowActionOptions} actionOptions
   */
  constructor(onOpen, actionOptions) {
    this.#onOpen = onOpen;
    this.#tagStore = actionOptions.tagStore;
    this.#detailPane = new DetailPane((row) => onOpen(computeRowKey(row)), actionOptions);
    getElement("close-detail", HTMLElement).addEventListener("click", () => this.closeDetail());
  }

  /**
   * Shows the groups of rows. If rows is the array of the last call, only the groups that have changed are rendered.
   * @param {{rows: Api.Row[], groups: RowGroup[], highlighter: Highlighter, openRow?: string}} content
   */
  render({ rows, groups, highlighter, openRow }) {
    const isNewList = rows !== this.#rows;
    const hasNewHighlighter = highlighter !== this.#highlighter;
    if (isNewList) this.#listbox.replaceChildren();
    const previousGroups = this.#groups;
    [this.#rows, this.#groups, this.#highlighter] = [rows, groups, highlighter];
    groups.forEach((group, index) => {
      const option = this.#listbox.children[index];
      if (!option) this.#listbox.append(this.#createOption(index));
      else if (!isSameGroup(group, previousGroups[index])) option.replaceWith(this.#createOption(index));
      else if (hasNewHighlighter) this.#renderMarks(option, group);
    });
    while (this.#listbox.children.length > groups.length) this.#listbox.lastElementChild?.remove();
    groups.forEach((group, index) => this.#renderTags(this.#listbox.children[index], group));
    // A screen that fills backward moves its rows to higher indexes.
    const selectedRow = previousGroups[this.#selectedIndex]?.rows[0];
    this.#selectedIndex = groups.findIndex((group) => group.rows.includes(selectedRow));
    this.#listbox.hidden = groups.length === 0;
    if (isNewList) {
      this.#selectedIndex = -1;
      this.#listbox.parentElement?.scrollTo(0, 0);
      // In a low window the whole page scrolls.
      window.scrollTo(0, 0);
    }
    // Rows that share an id share their key.
    const openRows = openRow
      ? groups.flatMap((group) => group.rows).filter((row) => computeRowKey(row) === openRow)
      : [];
    this.#renderDetail(openRows.find((row) => row === this.#requestedRow) ?? openRows[0]);
  }

  /** @param {number} step The number of rows to move down. The selection stops at either end. */
  moveSelection(step) {
    if (this.#groups.length === 0) return;
    this.#selectedIndex = Math.max(0, Math.min(this.#groups.length - 1, this.#selectedIndex + step));
    if (this.#detailPane.row) this.openDetail();
    else this.#revealSelection();
  }

  openDetail(index = Math.max(0, this.#selectedIndex)) {
    if (!this.#groups[index]) return;
    this.#requestedRow = this.#groups[index].rows[0];
    this.#onOpen(computeRowKey(this.#requestedRow));
    this.#detailPane.focus();
  }

  closeDetail() {
    if (this.#detailPane.row) this.#onOpen(undefined);
    else this.#listbox.focus({ preventScroll: true });
  }

  showNextMatch() {
    this.#detailPane.showNextMatch();
  }

  /** @param {number} tagIndex The index of the tag to set or remove, on the open row or else the selected one. */
  toggleTag(tagIndex) {
    const row = this.#detailPane.row ?? this.#groups[this.#selectedIndex]?.rows[0];
    const [store, tag] = [this.#tagStore, this.#tagStore.listTags()[tagIndex]];
    if (!row || !tag || !store.isOpen) return;
    store.setTag(getReference(row), tag, !store.getEntry(getReference(row)).tags.includes(tag), row);
  }

  /**
   * @param {Element} option
   * @param {RowGroup} group
   */
  #renderTags(option, { rows }) {
    const entries = rows.map((row) => this.#tagStore.getEntry(getReference(row)));
    const names = entries.flatMap(({ tags, note }) => (note ? [...tags, "note"] : tags));
    const formatName = (/** @type {string} */ name) => {
      const copyCount = names.filter((other) => other === name).length;
      return copyCount < rows.length ? `${name} (${copyCount} of ${rows.length})` : name;
    };
    const text = [...new Set(names)].map(formatName).join(", ");
    const label = option.querySelector(".row-tags");
    if ((label?.textContent ?? "") === text) return;
    label?.remove();
    const added = createElement("span", { className: "badge success row-tags", title: text }, text);
    if (text) option.querySelector(".row-time")?.prepend(added);
  }

  /** @param {Api.Row | undefined} row */
  #renderDetail(row) {
    const shownRow = this.#detailPane.row;
    if (row) {
      this.#selectedIndex = this.#groups.findIndex(({ rows }) => rows.includes(row));
      this.#detailPane.showRow(row, this.#groups[this.#selectedIndex], this.#highlighter);
    } else {
      this.#detailPane.close();
    }
    // The pane changes the height of the rows, so the selection is scrolled after it has opened or closed.
    if (row === shownRow) selectOption(this.#listbox, this.#listbox, this.#selectedIndex);
    else this.#revealSelection();
  }

  /** Scrolls to the selected row, and gives the focus to whatever the scrolling keys should move. */
  #revealSelection() {
    selectOption(this.#listbox, this.#listbox, this.#selectedIndex);
    this.#listbox.children[this.#selectedIndex]?.scrollIntoView({ block: "nearest" });
    if (document.activeElement?.closest("input, textarea, dialog, [popover]")) return;
    if (this.#detailPane.row) this.#detailPane.focus();
    else this.#listbox.focus({ preventScroll: true });
  }

  /**
   * Keeps the elements of option, because a browser discards a click whose target is removed while the button is down.
   * @param {Element} option
   * @param {RowGroup} group
   */
  #renderMarks(option, group) {
    const summary = summarizeRow(group.rows[0], this.#highlighter);
    for (const part of /** @type {const} */ (["author", "title", "snippet"])) {
      option.querySelector(`.row-${part}`)?.replaceChildren(createMarkedText(summary[part]));
    }
  }

  /**
   * A late total or notice can move row away while the button is down, and the browser then sends it no click.
   * @param {MouseEvent} press
   * @param {Api.Row} row
   */
  #trackPress(press, row) {
    /** @param {MouseEvent} release */
    const openMovedRow = ({ target, screenX, screenY }) => {
      const index = this.#groups.findIndex(({ rows }) => rows[0] === row);
      const isStationary = Math.hypot(screenX - press.screenX, screenY - press.screenY) <= MAX_CLICK_DISTANCE_PIXELS;
      const hasMoved = target instanceof Node && this.#listbox.children[index]?.contains(target) === false;
      if (isStationary && hasMoved) this.openDetail(index);
    };
    if (press.button === 0 && press.detail < 2) document.addEventListener("mouseup", openMovedRow, { once: true });
  }

  /** @param {number} index */
  #createOption(index) {
    const group = this.#groups[index];
    const summary = summarizeRow(group.rows[0], this.#highlighter);
    /** @param {"author" | "title" | "snippet"} part */
    const createPart = (part) =>
      createElement("span", { className: `row-${part}`, dir: "auto" }, createMarkedText(summary[part]));
    const onclick = () => this.openDetail(index);
    const onmousedown = (/** @type {MouseEvent} */ event) => this.#trackPress(event, group.rows[0]);
    return createElement(
      "li",
      { id: `row-${index}`, className: "row", role: "option", ariaSelected: "false", onclick, onmousedown },
      createSourceLabel(group.rows[0].source),
      createPart("author"),
      createElement("span", { className: "row-text" }, createPart("title"), createPart("snippet")),
      createElement("span", { className: "row-time" }, ...listBadges(group).map(createBadge), summary.time),
    );
  }
}
