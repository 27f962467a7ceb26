import { formatNumber } from "./format.js";
import { getFailureLabel } from "./notices.js";

/**
 * @typedef {object} SourceReport
 * @property {Api.SourceExplanation} explanation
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

/**
 * Combines the explanation of each source with what screen saw of it. Failing sources come first.
 * @param {Api.Explanation} explanation
 * @param {Pick<import("./screen.js").Screen, "problem" | "unavailableSources" | "isLast">} screen
 * @returns {SourceReport[]}
 */
export function buildSourceReports({ sources }, { problem, unavailableSources, isLast }) {
  const failures = [...(problem?.sources ?? []), ...unavailableSources.values()];
  return sources
    .map((explanation) =>
      buildReport(
        explanation,
        failures.find(({ source }) => source === explanation.source),
        isLast,
      ),
    )
    .sort((left, right) => Number(right.severity === "error") - Number(left.severity === "error"));
}

/**
 * @param {Api.SourceExplanation} explanation
 * @param {Api.SourceFailure | undefined} failure
 * @param {boolean} isLast
 * @returns {SourceReport}
 */
function buildReport(explanation, failure, isLast) {
  const hits = formatHits(explanation);
  if (failure && explanation.searched) {
    return { explanation, hits, statusLabel: getFailureLabel(failure), severity: "error", detail: failure.detail };
  }
  // No token follows the last page, so the explanation describes the walk before it.
  const status = isLast && explanation.searched ? "exhausted" : explanation.status;
  const [statusLabel, severity] = STATUS_LABELS[status] ?? [status, "neutral"];
  const detail = explanation.failure ? `The count failed: ${explanation.failure.detail}` : (explanation.detail ?? "");
  return { explanation, hits, statusLabel, severity, detail };
}

/** @param {Api.SourceExplanation} explanation */
function formatHits({ hits }) {
  return hits ? `${formatNumber(hits.count)} (${hits.exact ? "exact" : "estimated"})` : "";
}
