import { formatBytes, formatCount, formatNames, formatNumber } from "../format.js";
import { describeProblem } from "../notices.js";
import { buildSourceActions, listRestartable } from "../source-failures.js";
import { getStatusLabel } from "../source-report.js";

/** @param {{source: string, reason: string, row_count?: number}[]} omissions The manifest's sources_left_out. */
function describeOmissions(omissions) {
  const absent = omissions.filter(({ reason, row_count }) => reason !== "not_selected" && !row_count);
  const absences = [...new Set(absent.map(({ reason }) => reason))].map((reason) => {
    const names = absent.filter((omission) => omission.reason === reason).map(({ source }) => source);
    return `It has no rows of ${formatNames(names)} (${getStatusLabel(reason).toLowerCase()}).`;
  });
  const partial = omissions.flatMap(({ source, row_count }) =>
    row_count ? `It has only the first ${formatCount(row_count, "row")} of ${source}.` : [],
  );
  return [...partial, ...absences];
}

/**
 * @param {string} fileName The manifest of an export whose rows were saved before a reload.
 * @returns {import("../notices.js").Notice}
 */
export function describeUnsavedManifest(fileName) {
  return { id: "export", severity: "warning", title: "The manifest is not saved yet", text: fileName, actions: [] };
}

/**
 * Says how far job is, and what the user can do next.
 * @param {import("./job.js").ExportJob} job
 * @returns {import("../notices.js").Notice}
 */
export function describeExport({ problem, result, statistics, output, totalCount, settings }) {
  const total = totalCount !== undefined && !result ? ` of ${formatNumber(totalCount)}` : "";
  const amount = `${formatCount(statistics.counts.row_count, "row")}${total}, ${formatBytes(output.byteCount)}.`;
  if (problem) {
    const { actions, text } = describeProblem(problem);
    const failures = problem.sources ?? [];
    const sourceActions = [
      ...buildSourceActions("restart", listRestartable(failures, settings.sources)),
      ...buildSourceActions("drop", failures),
    ];
    return {
      id: "export",
      severity: "error",
      title: "The export has stopped",
      text: failures.length > 0 ? amount : `${amount} ${text}`,
      failures,
      actions: [...actions, ...sourceActions],
    };
  }
  if (!result) return { id: "export", severity: "info", title: "Exporting", text: amount, actions: [] };
  const { complete, sources_left_out, unsearchable_row_count, unsearched_row_count } = result.manifest;
  const { no_access_source_count } = result.manifest;
  const notes = [
    amount,
    ...describeOmissions(sources_left_out),
    no_access_source_count ? `It lacks ${formatCount(no_access_source_count, "source")} that you may not read.` : "",
    unsearchable_row_count > 0 ? `Parts of ${formatCount(unsearchable_row_count, "row")} could not be searched.` : "",
    unsearched_row_count > 0
      ? `A source withheld the content of ${formatCount(unsearched_row_count, "row")}, which may not match. Export again later.`
      : "",
  ];
  return {
    id: "export",
    severity: complete ? "info" : "warning",
    title: complete ? "The export is ready" : "The export is ready, but incomplete",
    text: notes.join(" ").trim(),
    actions: [],
  };
}
