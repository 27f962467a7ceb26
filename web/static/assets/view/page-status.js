import { listExamples, listFields } from "../model/catalog.js";
import { formatCount, formatRowRange } from "../model/format.js";
import { createElement, getElement } from "./dom.js";

/** @typedef {import("../model/screen.js").Screen} Screen */

/**
 * @param {string} id
 * @param {boolean} isVisible
 */
function setVisible(id, isVisible) {
  getElement(id, HTMLElement).hidden = !isVisible;
}

/**
 * Unlike the disabled attribute, aria-disabled lets a button keep the focus while the next screen loads.
 * @param {string} id
 * @param {unknown} isEnabled
 */
function setEnabled(id, isEnabled) {
  getElement(id, HTMLElement).ariaDisabled = String(!isEnabled);
}

/** @param {Screen | undefined} screen */
function describeRows(screen) {
  if (screen?.rows.length) return formatRowRange(screen.rowOffset, screen.rows.length);
  if (screen?.status === "loading") return "Searching…";
  return screen?.status === "done" ? "No rows" : "";
}

/** @param {Screen} screen A screen without rows that ends its walk. */
function renderEmptyState({ rowOffset, complete }) {
  const [title, hint] =
    rowOffset > 0
      ? ["No more rows", `The search ends after ${formatCount(rowOffset, "row")}.`]
      : ["No rows match", "Try fewer words, a prefix such as trans*, a wider date range or more sources."];
  getElement("empty-title", HTMLElement).textContent = complete ? title : `${title} in the sources that answered`;
  getElement("empty-hint", HTMLElement).textContent = hint;
}

/**
 * Renders the row range, the paging buttons, and what takes the place of rows or follows them.
 * @param {import("../model/pager.js").Pager} pager
 */
export function renderPageStatus({ screen, previousToken }) {
  const hasRows = Boolean(screen?.rows.length);
  const isLoading = screen?.status === "loading";
  const isLast = screen?.isLast === true;
  const description = describeRows(screen);
  const range = getElement("row-range", HTMLElement);
  // A screen reader announces every write to a live region.
  if (range.textContent !== description) range.textContent = description;
  document.title = hasRows ? `${description} · fedsearch` : "fedsearch";
  document.body.classList.toggle("loading", isLoading);

  setEnabled("previous", previousToken);
  setEnabled("next", screen?.nextToken);
  setVisible("paging", screen !== undefined);
  setVisible("welcome", !screen || screen.problem?.code === "invalid_query");
  setVisible("skeleton", isLoading);
  setVisible("end", isLast && hasRows);
  setVisible("empty", isLast && !hasRows);
  if (screen && isLast && !hasRows) renderEmptyState(screen);
}

/**
 * Renders the parts of the start page and the help that depend on the declared fields.
 * @param {Api.SourceInfo[]} sources
 * @param {(query: string) => void} onExample
 */
export function renderCatalog(sources, onExample) {
  const fields = listFields(sources);
  getElement("welcome-title", HTMLElement).textContent =
    sources.length > 0 ? `Search ${formatCount(sources.length, "source")} at once` : "You have no access to any source";
  const examples = (sources.length > 0 ? listExamples(fields) : []).map(({ query, description }) =>
    createElement(
      "button",
      { onclick: () => onExample(query) },
      createElement("code", {}, query),
      createElement("span", { className: "muted" }, description),
    ),
  );
  getElement("examples", HTMLElement).replaceChildren(...examples);
  getElement("help-fields", HTMLElement).replaceChildren(
    ...fields.map(({ name, type }) =>
      createElement(
        "li",
        {},
        createElement("code", {}, name),
        " ",
        createElement("span", { className: "muted" }, type),
      ),
    ),
  );
}
