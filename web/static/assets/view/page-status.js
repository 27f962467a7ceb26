import { needsArrivalReminder } from "../model/arrivals.js";
import { listExamples, listFields } from "../model/catalog.js";
import { formatCount, formatNumber, formatRowRange, formatStartTime, getRowNumber } from "../model/format.js";
import { formatListedRange } from "../model/ledger/notices.js";
import { describeCoverage } from "../model/source-report.js";
import { createElement, getElement } from "./dom.js";

/**
 * @typedef {import("../model/screen.js").Screen} Screen
 * @typedef {import("../model/ledger/check-session.js").CheckSession} CheckSession
 */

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

/**
 * @param {import("../model/pager.js").Pager} pager
 * @param {CheckSession} checks
 */
function describeRows({ screen, pendingStepCount, backwardMove }, checks) {
  if (checks.listedRows) return formatListedRange(checks);
  if (!screen?.isSearch) return "";
  const { rows, rowOffset, status, isLast } = screen;
  const startTime = screen.lastPage?.start_time;
  const pending = pendingStepCount > 0 ? ` (moving ${formatCount(pendingStepCount, "page")} on)` : "";
  if (rows.length > 0 && startTime)
    return `${formatRowRange(rowOffset, rows.length)} from ${formatStartTime(startTime)}${pending}`;
  if (rows.length > 0)
    return (
      formatRowRange(rowOffset, rows.length, isLast && rowOffset >= 0 ? rowOffset + rows.length : undefined) + pending
    );
  return describeMissingRows(status, pending, backwardMove);
}

/**
 * @param {Screen["status"]} status That of a screen without rows.
 * @param {string} pendingText
 * @param {import("../model/pager.js").Pager["backwardMove"]} backwardMove
 */
function describeMissingRows(status, pendingText, backwardMove) {
  if (status === "loading") return `Searching…${pendingText}`;
  if (status === "done") return "No rows";
  if (!backwardMove) return "";
  return `${formatCount(backwardMove.stepCount, "page")} before row ${formatNumber(getRowNumber(backwardMove.rowOffset))}`;
}

/**
 * @param {import("../model/pager.js").Pager} pager
 * @param {import("../model/scan-progress.js").SourceProgress[]} progress
 */
function renderCoverage({ screen, isFirstScreen }, progress) {
  const coverage = screen && describeCoverage(screen, progress);
  const button = getElement("coverage", HTMLElement);
  // The last text stays while the next screen of the walk loads, so that the toolbar does not shift.
  if (!coverage && screen?.status === "loading" && !isFirstScreen) return;
  button.hidden = !coverage;
  button.textContent = coverage?.text ?? "";
  button.classList.toggle("warning", coverage?.isPartial === true);
}

/**
 * @param {Screen} screen
 * @param {Api.Order | undefined} order
 */
function describeEmptyScreen({ rowOffset, lastPage }, order) {
  if (lastPage?.start_time) {
    const date = formatStartTime(lastPage.start_time);
    const range = order === "newest" ? `on or before ${date}` : `from ${date} on`;
    const title = rowOffset === 0 && order ? `No rows ${range}` : "No more rows";
    return [title, "The previous page has the rows before this point, if there are any."];
  }
  if (rowOffset > 0) return ["No more rows", `The search ends after ${formatCount(rowOffset, "row")}.`];
  return [
    "No rows match",
    "Try fewer words, a prefix such as trans*, a wider date range or more sources. For a person's rows, use a field such as custodian:NAME.",
  ];
}

/**
 * @param {Screen} screen A screen without rows that ends its walk.
 * @param {Api.Order | undefined} order
 */
function renderEmptyState(screen, order) {
  const coverage = describeCoverage(screen);
  const isPartial = coverage?.isPartial || screen.listUnavailableSources().length > 0;
  const [title, hint] = describeEmptyScreen(screen, order);
  getElement("empty-title", HTMLElement).textContent = isPartial ? `${title} in the sources that were searched` : title;
  getElement("empty-hint", HTMLElement).textContent = coverage?.isPartial ? `${coverage.text}. ${hint}` : hint;
}

/**
 * @param {import("../model/pager.js").Pager} pager
 * @param {CheckSession} checks
 */
function renderPagingButtons({ screen, previousToken }, checks) {
  // After the first row, Previous without a token says why it cannot move.
  setEnabled("previous", checks.listedRows ? checks.canMove(-1) : previousToken || screen?.hasEarlierRows);
  setEnabled("next", checks.listedRows ? checks.canMove(1) : screen?.nextToken);
  setVisible("paging", screen?.isSearch === true);
}

/**
 * A pending step may wait for IndexedDB, with no request in flight.
 * @param {import("../model/pager.js").Pager} pager
 */
function isWaitingForRows({ screen, revalidation, pendingStepCount }) {
  return screen?.status === "loading" || revalidation?.isPending === true || pendingStepCount !== 0;
}

/**
 * Renders the row range, the paging buttons, and what replaces the rows or follows them.
 * @param {import("../model/pager.js").Pager} pager
 * @param {Api.Order | undefined} order It is unknown until the server has described a bookmark's search.
 * @param {import("../model/scan-progress.js").SourceProgress[]} progress
 * @param {CheckSession} checks
 */
export function renderPageStatus(pager, order, progress, checks) {
  const { screen } = pager;
  const hasRows = Boolean(screen?.rows.length);
  const isLoading = screen?.status === "loading";
  const isLast = screen?.isLast === true && screen.isSearch;
  const description = describeRows(pager, checks);
  const range = getElement("row-range", HTMLElement);
  // A screen reader announces every write to a live region.
  if (range.textContent !== description) range.textContent = description;
  document.title = hasRows && description ? `${description} · fedsearch` : "fedsearch";
  document.body.classList.toggle("loading", isWaitingForRows(pager));
  document.body.classList.toggle("listing-new-rows", Boolean(checks.listedRows));

  renderCoverage(pager, progress);
  renderPagingButtons(pager, checks);
  setVisible("welcome", !screen || screen.problem?.code === "invalid_query");
  setVisible("arrival-reminder", needsArrivalReminder(pager));
  setVisible("skeleton", isLoading);
  setVisible("end", isLast && hasRows);
  setVisible("empty", isLast && !hasRows);
  if (screen && isLast && !hasRows) renderEmptyState(screen, order);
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
