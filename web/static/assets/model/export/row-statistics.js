import { getMessageId } from "../copies.js";
import { getReference, isPossibleMatchReason, listUnsearchableParts } from "../row-marks.js";

/** What a manifest says about the rows of an export. */
export class RowStatistics {
  /** @type {Map<string, number>} By source. */
  rowCounts = new Map();
  counts = {
    row_count: 0,
    may_repeat_row_count: 0,
    unsearchable_row_count: 0,
    unsearchable_part_count: 0,
    unsearched_row_count: 0,
    truncated_row_count: 0,
    possible_match_row_count: 0,
  };
  /** @type {Map<string, import("../address.js").RecordReference[]>} By Message-ID. */
  #messages = new Map();

  /** @param {Api.Row} row */
  addRow(row) {
    const { source, fields, may_repeat } = row;
    const parts = listUnsearchableParts(row);
    const partCount = parts.length;
    this.rowCounts.set(source, (this.rowCounts.get(source) ?? 0) + 1);
    this.counts.row_count++;
    this.counts.may_repeat_row_count += may_repeat ? 1 : 0;
    this.counts.unsearchable_row_count += Math.min(1, partCount);
    this.counts.unsearchable_part_count += partCount;
    this.counts.unsearched_row_count += fields.unsearched_fields ? 1 : 0;
    this.counts.truncated_row_count += fields.truncated === true ? 1 : 0;
    this.counts.possible_match_row_count += parts.some(isPossibleMatchReason) ? 1 : 0;
    const messageId = getMessageId(row);
    if (!messageId) return;
    const references = this.#messages.get(messageId) ?? [];
    references.push(getReference(row));
    this.#messages.set(messageId, references);
  }

  /** Lists the messages that have several rows. A row that came twice counts once. */
  listCopies() {
    return [...this.#messages].flatMap(([message_id, references]) => {
      const rows = [...new Map(references.map((reference) => [JSON.stringify(reference), reference])).values()];
      return rows.length > 1 ? { message_id, rows } : [];
    });
  }
}
