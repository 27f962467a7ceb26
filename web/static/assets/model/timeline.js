import { buildFormValues, buildRequest } from "./search-request.js";

/** A timeline with more periods than this omits the years without rows. If the months are still too many, it shows years. */
const MAX_PERIOD_COUNT = 144;
const MONTH_FORMAT = new Intl.DateTimeFormat("en-US", { month: "short", year: "numeric", timeZone: "UTC" });

/**
 * @typedef {{from: string, to: string}} Days The first and the last UTC day.
 * @typedef {Days & {key: string, label: string, count: number}} Period key starts each of its dates.
 */

/**
 * Lists the months or years from the first match to the last.
 * @param {Record<string, number>} countsByMonth
 * @returns {Period[]}
 */
export function listPeriods(countsByMonth) {
  const months = Object.entries(countsByMonth)
    .map(([month, count]) => ({ index: 12 * Number(month.slice(0, 4)) + Number(month.slice(5)) - 1, count }))
    .sort((left, right) => left.index - right.index);
  if (months.length === 0) return [];
  const [firstMonth, lastMonth] = [months[0].index, months[months.length - 1].index];
  const years = new Set(months.map(({ index }) => Math.floor(index / 12)));
  const length = Math.min(lastMonth - firstMonth + 1, 12 * years.size) <= MAX_PERIOD_COUNT ? 1 : 12;
  const hasEveryYear = (lastMonth - firstMonth) / length < MAX_PERIOD_COUNT;
  /** @type {Map<number, number>} */
  const counts = new Map();
  for (let start = firstMonth - (firstMonth % length); start <= lastMonth; start += length) {
    if (hasEveryYear || years.has(Math.floor(start / 12))) counts.set(start, 0);
  }
  for (const { index, count } of months)
    counts.set(index - (index % length), (counts.get(index - (index % length)) ?? 0) + count);
  return [...counts].map(([start, count]) => buildPeriod(start, length, count));
}

/**
 * @param {number} start The months since January of the year 0.
 * @param {number} length In months.
 * @param {number} count
 * @returns {Period}
 */
function buildPeriod(start, length, count) {
  // Date.UTC would read a year below 100 as one of the 20th century.
  const [first, last] = [new Date(0), new Date(0)];
  first.setUTCFullYear(0, start, 1);
  last.setUTCFullYear(0, start + length, 0);
  const [from, to] = [first, last].map((day) => day.toISOString().slice(0, 10));
  const key = from.slice(0, length === 1 ? 7 : 4);
  return { key, label: length === 1 ? MONTH_FORMAT.format(first) : key, from, to, count };
}

/**
 * Returns the request whose first page starts with the rows of days. The mixed order has no dates, so it becomes oldest first.
 * @param {Api.SearchRequest} request
 * @param {Days} days
 * @returns {Api.SearchRequest}
 */
export function buildStartRequest(request, { from, to }) {
  return request.order === "newest"
    ? { ...request, start_time: to }
    : { ...request, order: "oldest", start_time: from };
}

/**
 * Returns the search whose date range begins where request starts, unless it is narrower already.
 * Its order is the mixed one if a source cannot sort.
 * @param {Api.SearchRequest} request
 * @param {Api.Problem | undefined} refusal
 * @param {Api.SourceInfo[]} sources
 */
export function convertStartToRange(request, refusal, sources) {
  const values = buildFormValues(request);
  const { start_time: startDay = "" } = request;
  if (request.order !== "newest") values.from = startDay > values.from ? startDay : values.from;
  else if (!values.to || startDay < values.to) values.to = startDay;
  const isRefused = (/** @type {string} */ name) => refusal?.sources?.some(({ source }) => source === name);
  const canSort = sources.every(({ name, sortable }) => sortable || !isRefused(name));
  return buildRequest({ ...values, order: canSort ? values.order : "interleave" });
}
