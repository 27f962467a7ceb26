import { formatBytes, formatCount, formatNames, formatNumber } from "../format.js";
import { describeProblem } from "../notices.js";
import { describeSourceMatching } from "../search-hints.js";
import { buildSourceActions, listRestartable } from "../source-failures.js";
import { getStatusLabel } from "../source-report.js";
import { describeUnreadRows } from "../unread-rows.js";

const MAX_DESCRIBED_SOURCE_COUNT = 2;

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
 * Lists a sentence, or "", for each thing that a reader of the export must know.
 * @param {ReturnType<typeof import("./manifest.js").buildManifest>["manifest"]} manifest
 */
function listRemarks(manifest) {
  /** @type {[count: number | undefined, noun: string, template: string][]} */
  const counts = [
    [manifest.no_access_source_count, "source", "It lacks AMOUNT that you may not read."],
    [manifest.may_repeat_row_count, "row", "AMOUNT marked may_repeat may be in it under another id too."],
    [manifest.unsearchable_row_count, "row", "Parts of AMOUNT could not be searched."],
    [manifest.possible_match_row_count, "row", "AMOUNT may not match."],
    [manifest.truncated_row_count, "row", "The text of AMOUNT is cut."],
    [
      manifest.unsearched_row_count,
      "row",
      "A source withheld the content of AMOUNT, which may not match. Export again later.",
    ],
  ];
  const coverage = manifest.sources_searched.flatMap(({ source, mailboxes }) =>
    mailboxes ? `The mailboxes of ${source} are ${formatNames(mailboxes)}.` : [],
  );
  return [
    ...describeOmissions(manifest.sources_left_out),
    ...counts.map(([count, noun, template]) => (count ? template.replace("AMOUNT", formatCount(count, noun)) : "")),
    describeUnreadRows(manifest.unread_rows),
    ...(coverage.length > MAX_DESCRIBED_SOURCE_COUNT ? ["The manifest names the mailboxes."] : coverage),
    describeSourceMatching(manifest.notices ?? [], "The manifest names them."),
  ];
}

/**
 * Says how far job is, and what the user can do next.
 * @param {import("./job.js").ExportJob} job
 * @returns {import("../notices.js").Notice}
 */
export function describeExport({ problem, result, statistics, output, totalCount, settings, repeats }) {
  const total = totalCount !== undefined && !result ? ` of ${formatNumber(totalCount)}` : "";
  const dropped =
    repeats.droppedCount > 0 ? ` It leaves out ${formatCount(repeats.droppedCount, "repeated row")}.` : "";
  const amount = `${formatCount(statistics.counts.row_count, "row")}${total}, ${formatBytes(output.byteCount)}.${dropped}`;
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
  const { complete, notices } = result.manifest;
  return {
    id: "export",
    severity: complete ? "info" : "warning",
    title: complete ? "The export is ready" : "The export is ready, but incomplete",
    text: [amount, ...listRemarks(result.manifest)].filter(Boolean).join(" "),
    failures: notices?.filter(({ code }) => code !== "source_matching"),
    actions: [],
  };
}
