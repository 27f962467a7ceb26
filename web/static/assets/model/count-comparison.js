import { formatTime } from "./format.js";

/**
 * Returns the least and the greatest number of counted rows that lie at the offsets from 0 on. They differ only after a
 * start time, because a count does not divide a month, and each source decides where its rows without a time go.
 * @param {Api.Counts} counts
 * @param {string | undefined} startTime In UTC.
 * @param {Api.Order | undefined} order
 */
function computeCountBounds({ count, counts_by_month, count_without_time }, startTime, order) {
  if (!startTime) return { minimum: count, maximum: count };
  const isDescending = order === "newest";
  const startMonth = startTime.slice(0, 7);
  const precedingTime = new Date(Date.parse(startTime) + (isDescending ? 1 : -1)).toISOString();
  const laterCount = Object.entries(counts_by_month)
    .filter(([month]) => (isDescending ? month < startMonth : month > startMonth))
    .reduce((sum, [, monthCount]) => sum + monthCount, 0);
  const startMonthCount = counts_by_month[startMonth] ?? 0;
  return {
    minimum: laterCount + (precedingTime.startsWith(startMonth) ? 0 : startMonthCount),
    maximum: laterCount + startMonthCount + count_without_time,
  };
}

/**
 * Returns by how many rows the row numbers of screen exceed counts: negative if they fall short, and 0 if both can hold.
 * @param {import("./screen.js").Screen} screen
 * @param {Api.Counts} counts The result of a count.
 * @param {Api.Order | undefined} order
 */
export function computeRowSurplus({ lastPage, rowOffset, rows, isLast, isAtStart }, counts, order) {
  if (!lastPage) return 0;
  const { minimum, maximum } = computeCountBounds(counts, lastPage.start_time, order);
  const endOffset = rowOffset + rows.length;
  if (endOffset > maximum) return endOffset - maximum;
  if (isLast && endOffset < minimum) return endOffset - minimum;
  if (!lastPage.start_time) return 0;
  const [earlierMinimum, earlierMaximum] = [counts.count - maximum, counts.count - minimum];
  if (-rowOffset > earlierMaximum) return -rowOffset - earlierMaximum;
  return isAtStart ? Math.min(0, Math.max(0, -rowOffset) - earlierMinimum) : 0;
}

/**
 * Returns the month of the instant just before a walk's start time. The months after it lie wholly within the walk.
 * @param {string} startTime
 * @param {Api.Order} order
 */
function getMonthBeforeStart(startTime, order) {
  return new Date(Date.parse(startTime) + (order === "newest" ? 1 : -1)).toISOString().slice(0, 7);
}

/**
 * Reports whether screen spans a whole month, and has another number of rows in it than was counted.
 * @param {import("./screen.js").Screen} screen
 * @param {Api.Counts} counts
 * @param {Api.Order | undefined} order
 */
export function contradictsMonthCounts(screen, { counts_by_month }, order = "interleave") {
  const { lastPage, rows, rowOffset, isLast } = screen;
  const months = rows.map(({ fields }) => /^\d{4}-\d\d(?=-\d\d \d)/.exec(formatTime(fields.time))?.[0] ?? "");
  const isExact = lastPage?.complete && screen.listUnavailableSources().length === 0 && !months.includes("");
  if (order === "interleave" || !isExact || rows.some((row) => row.late || row.may_repeat)) return false;
  const first = lastPage.start_time && rowOffset === 0 ? getMonthBeforeStart(lastPage.start_time, order) : months[0];
  const last = isLast ? { newest: "0", oldest: "a" }[order] : months.at(-1);
  if (!first || !last) return false;
  const [low, high] = [first, last].sort();
  const countRows = (/** @type {string} */ month) => months.filter((other) => other === month).length;
  return [...Object.keys(counts_by_month), ...months].some(
    (month) => month > low && month < high && countRows(month) !== (counts_by_month[month] ?? 0),
  );
}
