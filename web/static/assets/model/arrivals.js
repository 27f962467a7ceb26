// A walk only moves forward, so it never delivers a row that arrives behind its position. These functions say so.

import { formatCount, formatNumber } from "./format.js";

/**
 * @typedef {import("./screen.js").Screen} Screen
 * @typedef {import("./notices.js").Notice} Notice
 */

/**
 * Reports whether to remind the user of such rows although none is known: where a bookmark was opened, and at the end.
 * @param {Pick<import("./pager.js").Pager, "screen" | "isFirstScreen">} pager
 */
export function needsArrivalReminder({ screen, isFirstScreen }) {
  return screen?.hasEarlierRows === true && !screen.initialRequest.query && (isFirstScreen || screen.isLast);
}

/**
 * Describes the evidence that rows before screen were added or deleted after the walk had passed them.
 * @param {Screen} screen
 * @param {number | undefined} totalCount The result of the search's count.
 * @returns {Notice | undefined}
 */
export function describeArrivals(screen, totalCount = 0) {
  const { rowOffset, previousToken, lastPage } = screen;
  if (!lastPage || lastPage.start_time) return undefined;
  if (rowOffset < 0 || (rowOffset === 0 && previousToken)) {
    const text = "They were not there when the search began. Their numbers count down from -1.";
    return { id: "arrivals", severity: "warning", title: "Rows have arrived before row 1", text, actions: [] };
  }
  const deliveredCount = rowOffset + screen.rows.length;
  if (screen.isLast && totalCount > deliveredCount) {
    return {
      id: "arrivals",
      severity: "warning",
      title: `The count has ${formatCount(totalCount - deliveredCount, "more row")} than these pages`,
      text: "Rows have arrived behind your position, or were deleted after they were counted.",
      actions: [{ kind: "first_page", label: "Search again" }],
    };
  }
  if (screen.isAtStart && rowOffset > 0) {
    const text = `The results now start at row ${formatNumber(rowOffset + 1)}. Earlier rows were deleted or no longer match.`;
    return { id: "arrivals", severity: "info", title: "This is the first page", text, actions: [] };
  }
  return undefined;
}
