const NUMBER_FORMAT = new Intl.NumberFormat("en-US");
const LIST_FORMAT = new Intl.ListFormat("en-GB");
const DATE_TIME = /^(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d)(?::\d\d(?:[.,]\d+)?)? ?(?:Z|UTC|GMT|([+-]\d\d):?(\d\d)?)?$/i;
const MAIL_TIME =
  /^(?:\w{3}, *)?(\d\d?) ([a-z]{3}) (\d{4}) (\d\d:\d\d)(?::\d\d)? (?:GMT|UTC?|([+-]\d{4}))(?: \([^)]*\))?$/i;
/** Seconds or milliseconds since 1970, as the Go function record.ParseTimeValue accepts them. */
const UNIX_TIME = /^([1-9]\d{8,9})(?:\d{3}|\.\d+)?$/;
const MONTH_NAMES = ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"];
const MAX_TIME_LENGTH = 32;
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
 * Returns the number of the row at rowOffset. The rows before a start time count down from -1, so no row has 0.
 * @param {number} rowOffset
 */
export function getRowNumber(rowOffset) {
  return rowOffset < 0 ? rowOffset : rowOffset + 1;
}

/**
 * Returns, for example, "Rows 100,001 to 100,050".
 * @param {number} rowOffset
 * @param {number} rowCount At least 1.
 * @param {number} [totalCount] The number of rows of the whole result, if it is known.
 */
export function formatRowRange(rowOffset, rowCount, totalCount) {
  const [first, last] = [rowOffset, rowOffset + rowCount - 1].map((offset) => formatNumber(getRowNumber(offset)));
  const range = rowCount === 1 ? `Row ${first}` : `Rows ${first} to ${last}`;
  return totalCount === undefined ? range : `${range} of ${formatNumber(totalCount)}`;
}

/**
 * Returns an RFC 5322 time or a Unix time in a form that DATE_TIME matches, and any other text unchanged.
 * @param {string} text
 */
function convertToIsoTime(text) {
  const seconds = UNIX_TIME.exec(text)?.[1];
  if (seconds) return new Date(1000 * Number(seconds)).toISOString();
  const [, day = "", monthName = "", year, clock, offset = ""] = MAIL_TIME.exec(text) ?? [];
  const month = MONTH_NAMES.indexOf(monthName.toLowerCase()) + 1;
  return month > 0 ? `${year}-${String(month).padStart(2, "0")}-${day.padStart(2, "0")} ${clock}${offset}` : text;
}

/**
 * Returns a date with a time of day as "2024-03-01 08:00" in UTC, the zone of the query language's dates,
 * followed by zoneSuffix. Any other string or number, such as a date alone, is returned as the source wrote it.
 * An array gives its earliest time, by which the server sorts and counts the row.
 * @param {unknown} value
 * @param {string} zoneSuffix
 * @returns {string}
 */
export function formatTime(value, zoneSuffix = "") {
  if (Array.isArray(value)) {
    const texts = value.map((element) => formatTime(element, zoneSuffix));
    return texts.filter((text) => /^[1-9]\d{3}-\d\d-\d\d(?: |$)/.test(text)).sort()[0] ?? texts[0] ?? "";
  }
  if (typeof value !== "string" && typeof value !== "number") return "";
  const [, date, clock, offsetHours = "+00", offsetMinutes = "00"] =
    DATE_TIME.exec(convertToIsoTime(String(value))) ?? [];
  // Date turns February 30 and 24:00 into a later day. The server cannot read them.
  const isValid = new Date(`${date}T${clock}Z`).toJSON()?.startsWith(`${date}T${clock}`);
  const time = isValid && new Date(`${date}T${clock}${offsetHours}:${offsetMinutes}`).toJSON();
  return time ? time.slice(0, 16).replace("T", " ") + zoneSuffix : String(value).slice(0, MAX_TIME_LENGTH);
}

/**
 * Returns the start time of a walk as its date, if it lies at either end of a day, and otherwise as formatTime does.
 * @param {string} startTime In UTC.
 */
export function formatStartTime(startTime) {
  return /T(00:00:00|23:59:59\.9+)Z$/.test(startTime) ? startTime.slice(0, 10) : formatTime(startTime);
}

/**
 * Returns, for example, "9.5 MB".
 * @param {number} byteCount
 */
export function formatBytes(byteCount) {
  return byteCount < 1e6 ? `${formatNumber(Math.ceil(byteCount / 1e3))} kB` : `${(byteCount / 1e6).toFixed(1)} MB`;
}

/**
 * Returns, for example, "320 ms" or "2.4 s".
 * @param {number} milliseconds
 */
export function formatDuration(milliseconds) {
  return milliseconds < 1000 ? `${Math.round(milliseconds)} ms` : `${(milliseconds / 1000).toFixed(1)} s`;
}
