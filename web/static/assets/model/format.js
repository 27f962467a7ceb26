const NUMBER_FORMAT = new Intl.NumberFormat("en-US");
const LIST_FORMAT = new Intl.ListFormat("en-GB");
const RFC_3339 = /^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(?:\.\d+)?(?:Z|[+-]\d\d:\d\d)$/i;
const MAX_LISTED_NAMES = 3;

/** @param {number} value */
export function formatNumber(value) {
  return NUMBER_FORMAT.format(value);
}

/**
 * Returns, for example, "1 source" or "1,200 sources".
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * Returns, for example, "a and b" or "a, b, c and 4 more".
 * @param {string[]} names
 */
export function formatNames(names) {
  const excessCount = names.length - MAX_LISTED_NAMES;
  return LIST_FORMAT.format(excessCount > 1 ? [...names.slice(0, MAX_LISTED_NAMES), `${excessCount} more`] : names);
}

/**
 * Returns, for example, "Rows 100,001 to 100,050".
 * @param {number} rowOffset
 * @param {number} rowCount At least 1.
 */
export function formatRowRange(rowOffset, rowCount) {
  const first = formatNumber(rowOffset + 1);
  return rowCount === 1 ? `Row ${first}` : `Rows ${first} to ${formatNumber(rowOffset + rowCount)}`;
}

/**
 * Returns an RFC 3339 time as "2024-03-01 08:00" in UTC, the zone of the query language's dates.
 * Any other value gives "".
 * @param {unknown} value
 */
export function formatTime(value) {
  if (typeof value !== "string" || !RFC_3339.test(value)) return "";
  const time = new Date(value.toUpperCase());
  return Number.isNaN(time.getTime()) ? "" : time.toISOString().slice(0, 16).replace("T", " ");
}
