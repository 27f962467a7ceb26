import { splitMembers } from "../json.js";
import { isMail, Ledger } from "../ledger/ledger.js";

/** @typedef {import("./csv.js").ExportedRow} ExportedRow */

/**
 * @param {ExportedRow} exportedRow
 * @param {boolean} mayRepeat
 */
function setRepeatMark({ row, json }, mayRepeat) {
  const members = splitMembers(json).filter(([name]) => name !== "may_repeat");
  if (mayRepeat) members.push(["may_repeat", "true"]);
  const text = members.map(([name, value]) => `${JSON.stringify(name)}:${value}`).join();
  return { row: { ...row, may_repeat: mayRepeat }, json: `{${text}}` };
}

/** Drops the rows that an export already has. Its ledger is not the review's, since an export has every row. */
export class RepeatFilter {
  ledger = new Ledger(Array.from(crypto.getRandomValues(new Uint32Array(4)), (word) => word.toString(16)).join(""));
  droppedCount = 0;
  /** @type {Map<string, number>} By source, the dropped rows that the server had not marked. */
  unmarkedCounts = new Map();
  /** @type {Set<string>} The sources that have repeated an id with other fields. */
  #namesWithRepeatedId = new Set();

  /**
   * Returns the rows that the export lacks. Such a row keeps may_repeat only if it can be there under another id.
   * One that repeats an id with other fields gets that mark.
   * @param {ExportedRow[]} rows
   */
  selectNewRows(rows) {
    return rows.flatMap((exportedRow) => {
      const { source, may_repeat } = exportedRow.row;
      const identity = this.ledger.identifyRow(exportedRow.row);
      if (this.ledger.addRow(identity)) {
        const hasStableId =
          !isMail(identity) && !this.ledger.isRescoped(source) && !this.#namesWithRepeatedId.has(source);
        return may_repeat && hasStableId ? setRepeatMark(exportedRow, false) : exportedRow;
      }
      if (this.ledger.addVersion(identity)) {
        this.#namesWithRepeatedId.add(source);
        return setRepeatMark(exportedRow, true);
      }
      this.droppedCount++;
      if (!may_repeat) this.unmarkedCounts.set(source, (this.unmarkedCounts.get(source) ?? 0) + 1);
      return [];
    });
  }
}
