import { getMessageId } from "../copies.js";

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
  };
  /** @type {Map<string, import("../address.js").RecordReference[]>} By Message-ID. */
  #messages = new Map();

  /** @param {Api.Row} row */
  addRow(row) {
    const { source, id, fields, may_repeat } = row;
    const partCount = [fields.unsearchable_parts || []].flat().length;
    this.rowCounts.set(source, (this.rowCounts.get(source) ?? 0) + 1);
    this.counts.row_count++;
    this.counts.may_repeat_row_count += may_repeat ? 1 : 0;
    this.counts.unsearchable_row_count += Math.min(1, partCount);
    this.counts.unsearchable_part_count += partCount;
    this.counts.unsearched_row_count += fields.unsearched_fields ? 1 : 0;
    const messageId = getMessageId(row);
    if (!messageId) return;
    const references = this.#messages.get(messageId) ?? [];
    references.push({ source, id });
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
