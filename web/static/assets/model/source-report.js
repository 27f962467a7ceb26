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
 * @param {Api.Counts} [counts] The count of the search, for the sources that give no exact count of their own.
 * @returns {SourceReport[]}
 */
export function buildSourceReports({ sources }, screen, counts) {
  const failures = [...(screen.problem?.sources ?? []), ...screen.listUnavailableSources()];
  return sources
    .map((explanation) => {
      const count = counts?.counts_by_source[explanation.source];
      const isCounted =
        count !== undefined && !counts?.pending_sources.some(({ source }) => source === explanation.source);
      return isCounted && !explanation.hits?.exact ? { ...explanation, hits: { count, exact: true } } : explanation;
    })
    .map((explanation) =>
      buildReport(
        explanation,
        failures.find(({ source }) => source === explanation.source),
        screen,
      ),
    )
    .sort((left, right) => Number(right.severity === "error") - Number(left.severity === "error"));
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
 */
export function summarizeReports(reports) {
  const searchedCount = reports.filter(({ group }) => group === "Searched").length;
  const failedCount = reports.filter(({ group }) => group === "Failed").length;
  const failedText = failedCount > 0 ? `${failedCount} failed, ` : "";
  return `${formatCount(searchedCount, "source")} searched, ${failedText}${reports.length - searchedCount - failedCount} left out`;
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
 * Says how many of the selected sources screen covers, for example "20 of 60 sources searched".
 * @param {Pick<import("./screen.js").Screen, "lastPage" | "problem" | "listUnavailableSources">} screen
 */
export function describeCoverage(screen) {
  const { source_count: sourceCount, skipped_sources: skipped } = screen.lastPage ?? {};
  if (!sourceCount) return undefined;
  const missing = [...(skipped ?? []), ...(screen.problem?.sources ?? []), ...screen.listUnavailableSources()];
  const missingNames = new Set(missing.map(({ source }) => source));
  const searched = missingNames.size > 0 ? `${formatNumber(sourceCount - missingNames.size)} of ` : "";
  return { text: `${searched}${formatCount(sourceCount, "source")} searched`, isPartial: missingNames.size > 0 };
}
