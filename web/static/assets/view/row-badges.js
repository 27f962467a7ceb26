import { formatNumber } from "../model/format.js";
import { isPossibleMatchReason, listUnsearchableParts } from "../model/row-marks.js";
import { createElement } from "./dom.js";

/**
 * @typedef {{label: string, severity: "warning" | "info", description: string}} Badge
 * @typedef {import("../model/copies.js").RowGroup} RowGroup
 */

/**
 * Lists what a reader must know about group besides its fields.
 * @param {RowGroup} group
 * @returns {Badge[]}
 */
export function listBadges({ rows, earlierRowNumber, isDisplaced, isNew }) {
  const parts = listUnsearchableParts(rows[0]);
  const unsearchableParts = parts.filter((part) => !isPossibleMatchReason(part)).join(", ");
  const uncertainties = [
    ...(rows[0].fields.unsearched_fields ? ["Its source withheld content that could match. Search again later."] : []),
    ...parts.filter(isPossibleMatchReason).map((part) => `In ${part}.`),
  ].join(" ");
  /** @type {[isShown: unknown, label: string, severity: Badge["severity"], description: string][]} */
  const candidates = [
    [isNew, "New", "info", "This review had not shown this row."],
    [uncertainties, "May not match", "warning", uncertainties],
    [rows[0].fields.truncated === true, "Text cut", "info", "The row is too large to be shown whole."],
    [unsearchableParts, "Partly searched", "warning", `These parts could not be read: ${unsearchableParts}`],
    [
      rows.some((row) => row.late),
      "Late",
      "warning",
      "It follows rows that sort later, because it has just arrived, has no time, or its source was unavailable.",
    ],
    [
      isDisplaced || rows.some((row) => row.may_repeat),
      "May repeat",
      "warning",
      "This row may also be on an earlier page.",
    ],
    [rows.length > 1, `${rows.length} copies`, "info", ""],
    [
      earlierRowNumber,
      `Copy of row ${formatNumber(earlierRowNumber ?? 0)}`,
      "info",
      "An earlier page has the same message.",
    ],
  ];
  return candidates.flatMap(([isShown, label, severity, description]) =>
    isShown ? { label, severity, description } : [],
  );
}

/** @param {Badge} badge */
export function createBadge({ label, severity, description }) {
  return createElement("span", { className: `badge ${severity}`, title: description }, label);
}
