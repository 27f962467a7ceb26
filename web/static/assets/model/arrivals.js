// A walk only moves forward, so it never delivers a row that arrives behind its position. These functions say so.

import { formatCount, formatNames, formatNumber } from "./format.js";
import { listSourceNames } from "./source-failures.js";

/**
 * @typedef {import("./screen.js").Screen} Screen
 * @typedef {import("./notices.js").Notice} Notice
 */

/**
 * Reports whether to remind the user of such rows although none is known: where a bookmark was opened, and at the end.
 * @param {Pick<import("./pager.js").Pager, "screen" | "isFirstScreen">} pager
 */
export function needsArrivalReminder({ screen, isFirstScreen }) {
  return Boolean(screen?.lastPage && screen.initialRequest.page_token && (isFirstScreen || screen.isLast));
}

/**
 * Explains why the results no longer start at row 1.
 * @param {Screen} screen
 * @returns {Notice | undefined}
 */
export function describeMovedStart({ rowOffset, isAtStart, lastPage }) {
  if (!isAtStart || rowOffset <= 0 || lastPage?.start_time) return undefined;
  const text = `The results now start at row ${formatNumber(rowOffset + 1)}. Earlier rows were deleted or no longer match.`;
  return { id: "start", severity: "info", title: "This is the first page", text, actions: [] };
}

/**
 * Describes a difference between the count and the row numbers at either end of the results.
 * @param {Screen} screen
 * @param {number} rowSurplus The result of computeRowSurplus.
 * @returns {Notice | undefined}
 */
export function describeCountMismatch(screen, rowSurplus) {
  if (rowSurplus === 0 || !(screen.isLast || (screen.isAtStart && screen.lastPage?.start_time))) return undefined;
  const difference = formatCount(Math.abs(rowSurplus), "more row");
  const droppedNames = listSourceNames(screen.listUnavailableSources().filter(({ code }) => code === "dropped"));
  const surplusText =
    droppedNames.length > 0
      ? `The count leaves out ${formatNames(droppedNames)}, whose rows before the drop have row numbers. Rows may also have arrived, been deleted or come twice.`
      : "Rows have arrived since the count, or the row numbers include rows that were deleted or came twice.";
  const deficitText =
    "Rows have arrived behind your position, or were deleted after they were counted. “Check for new rows” lists the arrivals.";
  return {
    id: "count",
    severity: "warning",
    title:
      rowSurplus > 0 ? `These pages have ${difference} than the count` : `The count has ${difference} than these pages`,
    text: rowSurplus > 0 ? surplusText : deficitText,
    actions: [{ kind: "first_page", label: "Search again" }],
  };
}

/**
 * Explains why Previous shows rows of the screen that it has left. A source that was passed over is another cause of that.
 * @param {Screen} screen
 * @param {number} overlapRowCount
 * @returns {Notice | undefined}
 */
export function describeOverlap({ isAtStart, allowIncomplete }, overlapRowCount) {
  if (overlapRowCount === 0 || isAtStart || allowIncomplete) return undefined;
  const text = `They were deleted or no longer match, so this page repeats ${formatCount(overlapRowCount, "row")} of the page that you left.`;
  return { id: "overlap", severity: "warning", title: "Earlier rows are gone", text, actions: [] };
}
