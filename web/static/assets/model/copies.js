import { getRowNumber } from "./format.js";
import { assignFieldRoles, BODY_FIELDS } from "./row-summary.js";
import { hashValue } from "./sha256.js";

/** Copies must also agree in these fields, so that a reused Message-ID never hides another message. */
const CONTENT_FIELDS = ["from", "subject", "text", "attachments", "unsearchable_parts"];

/**
 * Returns the Message-ID of row without its angle brackets, or "".
 * @param {Api.Row} row
 */
export function getMessageId({ fields: { message_id } }) {
  return typeof message_id === "string" ? message_id.replace(/^[\s<>]+|[\s<>]+$/g, "") : "";
}

/**
 * Lists the values in which the copies of row must agree. If row has none of BODY_FIELDS, any field may hold its text.
 * @param {Api.Row} row
 */
function listContentValues(row) {
  const names = Object.keys(row.fields).sort();
  const bodyNames = names.filter((name) => BODY_FIELDS.includes(name.toLowerCase()));
  const { title = "", author = "" } = assignFieldRoles(row);
  const comparedNames = [...CONTENT_FIELDS, title, author, ...(bodyNames.length > 0 ? bodyNames : names)];
  return comparedNames.map((name) => row.fields[name]);
}

/** @type {WeakMap<Api.Row, string>} */
const copyKeys = new WeakMap();

/**
 * Returns the value that the copies of one message share, or "" for a row that is not a message.
 * @param {Api.Row} row
 */
function getCopyKey(row) {
  const messageId = getMessageId(row);
  const key = copyKeys.get(row) ?? (messageId && hashValue([messageId, listContentValues(row)]));
  copyKeys.set(row, key);
  return key;
}

/**
 * @typedef {object} RowGroup One entry of the list: a row, or the copies of one message on a screen.
 * @property {Api.Row[]} rows
 * @property {number} [earlierRowNumber] The 1-based number of a copy on an earlier screen.
 * @property {boolean} [isNew] The review had not shown one of rows.
 * @property {boolean} [isDisplaced] An earlier screen had one of rows before it changed, or another row with its id.
 */

/** Groups the copies of one message, and remembers on which row of a walk each message first appeared. */
export class CopyIndex {
  /** @type {Map<string, {rowOffset: number, source: string, id: string}>} */
  #firstCopies = new Map();

  /**
   * @param {Api.Row[]} rows
   * @param {number} rowOffset The number of rows of the walk before rows.
   * @param {(row: Api.Row) => boolean} isDropped
   * @returns {RowGroup[]} In the order of their first rows.
   */
  groupRows(rows, rowOffset, isDropped = () => false) {
    /** @type {Map<string | number, RowGroup>} */
    const groups = new Map();
    rows.forEach((row, index) => {
      if (isDropped(row)) return;
      const key = getCopyKey(row);
      const first = this.#firstCopies.get(key);
      const isEarlier = first && first.rowOffset < rowOffset && (first.source !== row.source || first.id !== row.id);
      if (key && (!first || first.rowOffset > rowOffset + index)) {
        this.#firstCopies.set(key, { rowOffset: rowOffset + index, source: row.source, id: row.id });
      }
      const group = groups.get(key || index) ?? {
        rows: [],
        earlierRowNumber: isEarlier ? getRowNumber(first.rowOffset) : undefined,
      };
      group.rows.push(row);
      groups.set(key || index, group);
    });
    return [...groups.values()];
  }
}
