import { replaceApiNames } from "./api-names.js";
import { formatCount, formatNumber } from "./format.js";
import { getFailureLabel } from "./source-failures.js";

/**
 * @typedef {object} SourceReport
 * @property {Api.SourceExplanation} explanation
 * @property {"Failed" | "Left out" | "Searched" | "Not selected"} group
 * @property {string} statusLabel
 * @property {"success" | "warning" | "error" | "neutral"} severity
 * @property {string} detail
 * @property {string} hits The hit count with its precision, or "" if the source gave none.
 * @property {string} [countPeriod] When the search's count was made, if hits comes from it.
 */

/** @type {Record<string, [label: string, severity: SourceReport["severity"]]>} */
const STATUS_LABELS = {
  active: ["Active", "success"],
  deferred: ["Deferred", "warning"],
  recovering: ["Recovering", "warning"],
  exhausted: ["Finished", "neutral"],
  no_access: ["No access", "error"],
  no_such_field: ["No such field", "neutral"],
  not_selected: ["Not selected", "neutral"],
  excluded: ["Excluded by the query", "neutral"],
  added_since: ["Added since", "warning"],
  dropped: ["Left out", "warning"],
  reconfigured: ["Reconfigured", "error"],
};

/** @param {string} status */
export function getStatusLabel(status) {
  return STATUS_LABELS[status]?.[0] ?? status;
}

/**
 * Combines the explanation of each source with what screen saw of it. Failing sources come first.
 * @param {Api.Explanation} explanation
 * @param {Pick<import("./screen.js").Screen, "problem" | "listUnavailableSources" | "isLast" | "rows">} screen
 * @param {import("./search-count.js").SearchCount} [count] It serves the sources that give no exact count of their own.
 * @returns {SourceReport[]}
 */
export function buildSourceReports({ sources }, screen, count) {
  const failures = [...(screen.problem?.sources ?? []), ...screen.listUnavailableSources()];
  return sources
    .map((explanation) => {
      const failure = failures.find(({ source }) => source === explanation.source);
      const report = buildReport(explanation, failure ?? findCountFailure(explanation, screen.isLast, count), screen);
      return count && !explanation.hits?.exact
        ? { ...report, ...describeCountedHits(explanation.source, count) }
        : report;
    })
    .sort((left, right) => Number(right.severity === "error") - Number(left.severity === "error"));
}

/**
 * Returns why a source with unread rows could not be counted. A page names such a source only when its turn comes.
 * @param {Api.SourceExplanation} explanation
 * @param {boolean} isLast
 * @param {import("./search-count.js").SearchCount} [count]
 */
function findCountFailure({ source: name, status, failure, hits }, isLast, count) {
  if (isLast || status === "exhausted" || hits) return undefined;
  const found = failure ?? count?.failures.find(({ source }) => source === name);
  return found && { ...found, detail: `The count failed: ${found.detail}` };
}

/**
 * @param {string} sourceName
 * @param {import("./search-count.js").SearchCount} count
 */
function describeCountedHits(sourceName, count) {
  const hitCount = count.counts?.counts_by_source[sourceName];
  if (hitCount === undefined || count.counts?.pending_sources.some(({ source }) => source === sourceName)) return {};
  return {
    hits: `${formatNumber(hitCount)} (${count.isOutdated ? "when counted" : "exact"})`,
    countPeriod: count.formatPeriod(),
  };
}

/**
 * Returns explanation without the inexact hit counts of finished sources, which may be the number of rows that were read.
 * @param {Api.Explanation} explanation
 * @returns {Api.Explanation}
 */
export function removeStaleHits(explanation) {
  const sources = explanation.sources.map((entry) =>
    entry.status === "exhausted" && !entry.hits?.exact ? { ...entry, hits: undefined } : entry,
  );
  return { ...explanation, sources };
}

/**
 * @param {Api.SourceExplanation} explanation
 * @param {Api.SourceFailure | undefined} failure
 * @param {{isLast: boolean, rows: Api.Row[]}} screen
 * @returns {SourceReport}
 */
function buildReport(explanation, failure, { isLast, rows }) {
  const hits = formatHits(explanation, rows);
  if (failure && explanation.searched) {
    const detail = replaceApiNames(failure.detail);
    return { explanation, group: "Failed", hits, statusLabel: getFailureLabel(failure), severity: "error", detail };
  }
  // No token follows the last page, so the explanation describes the walk before it.
  const status = isLast && explanation.searched ? "exhausted" : explanation.status;
  const [statusLabel, severity] = STATUS_LABELS[status] ?? [status, "neutral"];
  const detail = explanation.failure ? `The count failed: ${explanation.failure.detail}` : (explanation.detail ?? "");
  const omission = status === "not_selected" ? "Not selected" : "Left out";
  const group = explanation.searched ? "Searched" : omission;
  return { explanation, group, hits, statusLabel, severity, detail: replaceApiNames(detail) };
}

/**
 * Returns, for example, "57 sources searched, 1 failed, 2 left out".
 * @param {SourceReport[]} reports
 * @param {boolean} isUnfinished True during a scan, and after it was stopped.
 */
export function summarizeReports(reports, isUnfinished = false) {
  const searchedCount = reports.filter(({ group }) => group === "Searched").length;
  const failedCount = reports.filter(({ group }) => group === "Failed").length;
  const failedText = failedCount > 0 ? `${failedCount} failed, ` : "";
  const finishedCount = reports.filter(({ explanation }) => explanation.status === "exhausted").length;
  const total = formatCount(searchedCount, "source");
  const searchedText = isUnfinished ? `${finishedCount} of ${total} finished` : `${total} searched`;
  return `${searchedText}, ${failedText}${reports.length - searchedCount - failedCount} left out`;
}

/**
 * An inexact count is shown only if the source evaluated the whole query, and one of rows supports it.
 * @param {Api.SourceExplanation} explanation
 * @param {Api.Row[]} rows
 */
function formatHits({ source, hits, engine_filter }, rows) {
  if (hits?.exact) return `${formatNumber(hits.count)} (exact)`;
  const seenCount = rows.filter((row) => row.source === source).length;
  const isSupported = hits && !engine_filter && seenCount > 0 && seenCount <= hits.count;
  return isSupported ? `${formatNumber(hits.count)} (the source's estimate)` : "";
}

/**
 * Reports whether screen has read a part of its rows, and has neither finished nor met a source that fails.
 * @param {Pick<import("./screen.js").Screen, "lastPage" | "problem" | "status">} screen
 */
export function isScanUnfinished({ status, problem, lastPage }) {
  return (
    Boolean(lastPage) && (status === "loading" || status === "paused" || (status === "refused" && !problem?.sources))
  );
}

/**
 * Says how many of the selected sources screen covers, for example "20 of 60 sources searched".
 * While a scan is under way or stopped, it says how many have finished.
 * @param {Pick<import("./screen.js").Screen, "lastPage" | "problem" | "listUnavailableSources" | "status">} screen
 * @param {import("./scan-progress.js").SourceProgress[]} progress
 */
export function describeCoverage(screen, progress = []) {
  const { source_count: sourceCount, skipped_sources: skipped } = screen.lastPage ?? {};
  if (!sourceCount) return undefined;
  const missing = [...(skipped ?? []), ...(screen.problem?.sources ?? []), ...screen.listUnavailableSources()];
  const missingNames = new Set(missing.map(({ source }) => source));
  if (isScanUnfinished(screen)) {
    const finishedCount = progress.filter(({ status }) => status === "exhausted").length;
    const total = formatCount(sourceCount, "source");
    const text = progress.length > 0 ? `${formatNumber(finishedCount)} of ${total} finished` : `${total}, not finished`;
    return { text, isPartial: screen.status !== "loading" || missingNames.size > 0 };
  }
  const searched = missingNames.size > 0 ? `${formatNumber(sourceCount - missingNames.size)} of ` : "";
  return { text: `${searched}${formatCount(sourceCount, "source")} searched`, isPartial: missingNames.size > 0 };
}
