// The rows that did not match, but might have if a part of them had been readable.

import { formatCount, formatNames, formatNumber } from "./format.js";

/**
 * @param {(Partial<Api.UnreadRows> | undefined)[]} parts
 * @returns {Api.UnreadRows}
 */
export function addUnreadRows(...parts) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  for (const [reason, count] of parts.flatMap((part) => Object.entries(part?.counts_by_reason ?? {}))) {
    counts.set(reason, (counts.get(reason) ?? 0) + count);
  }
  const names = new Set(parts.flatMap((part) => part?.unknown_sources ?? []));
  return { counts_by_reason: Object.fromEntries(counts), unknown_sources: [...names].sort() };
}

/**
 * Returns the number of rows that were counted. It is a lower bound if there are unknown_sources.
 * @param {Api.UnreadRows} unreadRows
 */
export function sumUnreadRows({ counts_by_reason }) {
  return Object.values(counts_by_reason).reduce((sum, count) => sum + count, 0);
}

/**
 * Returns a sentence on unreadRows, or "" if there are none.
 * @param {Api.UnreadRows | undefined} unreadRows
 */
export function describeUnreadRows(unreadRows) {
  const total = addUnreadRows(unreadRows);
  const [rowCount, names] = [sumUnreadRows(total), formatNames(total.unknown_sources)];
  if (rowCount === 0) return names && `The number of unreadable rows that might match is unknown for ${names}.`;
  const reasons = Object.entries(total.counts_by_reason).map(([reason, count]) => `${reason}: ${formatNumber(count)}`);
  const unknown = names && ` The number is unknown for ${names}.`;
  const amount = `${names && "At least "}${formatCount(rowCount, "other row")}`;
  return `${amount} might match, but could not be read whole (${reasons.sort().join(", ")}).${unknown}`;
}
