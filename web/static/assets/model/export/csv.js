// Writes the same CSV as the Go package internal/cli/export. A browser test compares the two.

import { splitMembers } from "../json.js";

/** Bounds the columns that the first rows can add, for sources whose member names are data. */
const MAX_SAMPLED_FIELD_COUNT = 200;
const RESERVED_NAME = /^(?:source|late|may_repeat|other_fields)$|^fields\./;
/** The start of a formula, also after what a spreadsheet may trim, or a character that needs the same escape. */
const NEEDS_APOSTROPHE = /^(?:'|\p{Cc}|[\p{White_Space}\p{C}]*[=+\-@＝＋－＠])/u;
/**
 * The start of a formula within a text, where a spreadsheet with another separator than the comma starts a cell. It also
 * matches a run of separators without a formula, so that no run is scanned twice.
 */
const INNER_FORMULA = /([;|\t\r\n][\p{Z}\p{C}"]*)('*[=+\-@＝＋－＠])?|( "*)('*=[^ ;|\t\r\n])/gu;

/** @typedef {{row: Api.Row, json: string}} ExportedRow A row, and its text as the server wrote it. */

/**
 * Always quotes, and puts an apostrophe before each possible formula. docs/reference/cli.md says how to restore text.
 * @param {string} text
 */
export function formatTextCell(text) {
  const escaped = text.replace(INNER_FORMULA, (match, separators, formula, space, spacedFormula) =>
    (formula ?? spacedFormula) ? `${separators ?? space}'${formula ?? spacedFormula}` : match,
  );
  return `"${NEEDS_APOSTROPHE.test(escaped) ? "'" : ""}${escaped.replaceAll('"', '""')}"`;
}

/** @param {string} json A JSON value. */
function formatValueCell(json = "null") {
  if (json === "null") return "";
  if (json.startsWith('"')) return formatTextCell(JSON.parse(json));
  return /^[[{]/.test(json) ? formatTextCell(json) : json;
}

/** Encodes rows under a header that cannot change. The members without a column go into other_fields. */
export class CsvEncoder {
  #fieldNames;
  #hasLateColumn;

  /**
   * @param {ExportedRow[]} firstRows
   * @param {Api.SourceInfo[]} sources The selected sources.
   * @param {Api.Order} order
   */
  constructor(firstRows, sources, order) {
    const sampled = new Set(firstRows.flatMap(({ row }) => Object.keys(row.fields)));
    const declared = sources.flatMap(({ fields }) => Object.keys(fields));
    this.#fieldNames = new Set([...[...sampled].slice(0, MAX_SAMPLED_FIELD_COUNT), ...declared].sort());
    this.#fieldNames.delete("id");
    this.#hasLateColumn = order !== "interleave";
  }

  formatHeader() {
    const names = [...this.#fieldNames].map((name) =>
      formatTextCell(RESERVED_NAME.test(name) ? `fields.${name}` : name),
    );
    return `${["source", "id", ...(this.#hasLateColumn ? ["late"] : []), "may_repeat", ...names, "other_fields"]}\r\n`;
  }

  /** @param {ExportedRow} exportedRow */
  formatRow({ row, json }) {
    /** @type {Map<string, string>} */
    const members = new Map();
    const others = [];
    for (const [name, value] of splitMembers(new Map(splitMembers(json)).get("fields") ?? "{}")) {
      // The column of a repeated name has its last value.
      const otherValue = this.#fieldNames.has(name) ? members.get(name) : value;
      if (otherValue) others.push(`${JSON.stringify(name)}:${otherValue}`);
      members.set(name, value);
    }
    const cells = [
      formatTextCell(row.source),
      formatTextCell(row.id),
      ...(this.#hasLateColumn ? [row.late === true] : []),
      row.may_repeat === true,
      ...[...this.#fieldNames].map((name) => formatValueCell(members.get(name))),
      others.length > 0 ? formatTextCell(`{${others}}`) : "",
    ];
    return `${cells}\r\n`;
  }
}
