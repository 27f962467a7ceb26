import { splitMembers } from "../json.js";
import { isMail, Ledger } from "../ledger/ledger.js";

/** @typedef {import("./csv.js").ExportedRow} ExportedRow */

/** @param {ExportedRow} exportedRow */
function removeRepeatMark({ row, json }) {
  const members = splitMembers(json).filter(([name]) => name !== "may_repeat");
  const text = members.map(([name, value]) => `${JSON.stringify(name)}:${value}`).join();
  return { row: { ...row, may_repeat: false }, json: `{${text}}` };
}

/** Drops the rows that an export already has. Its ledger is not the review's, since an export has every row. */
export class RepeatFilter {
  ledger = new Ledger(Array.from(crypto.getRandomValues(new Uint32Array(4)), (word) => word.toString(16)).join(""));
  droppedCount = 0;
  /** @type {Map<string, number>} By source, the dropped rows that the server had not marked. */
  unmarkedCounts = new Map();

  /**
   * Returns the rows that the export lacks. Such a row keeps may_repeat only if it can be there under another id.
   * @param {ExportedRow[]} rows
   */
  selectNewRows(rows) {
    return rows.flatMap((exportedRow) => {
      const { source, may_repeat } = exportedRow.row;
      const identity = this.ledger.identifyRow(exportedRow.row);
      if (this.ledger.addRow(identity)) {
        const hasStableId = !isMail(identity) && !this.ledger.isRescoped(source);
        return may_repeat && hasStableId ? removeRepeatMark(exportedRow) : exportedRow;
      }
      this.droppedCount++;
      if (!may_repeat) this.unmarkedCounts.set(source, (this.unmarkedCounts.get(source) ?? 0) + 1);
      return [];
    });
  }
}
