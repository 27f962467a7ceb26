import { FLAG_MOVED_AWAY, FLAG_SEEN_IN_PASS, isRefusedContainer } from "./identity.js";
import { isMail, Ledger } from "./ledger.js";

/**
 * @typedef {import("./ledger.js").Identity} Identity
 * @typedef {Identity & {row: Api.Row, responseIndex: number}} FoundRow
 *
 * @typedef {object} PassResult
 * @property {Map<string, number>} goneCounts By source.
 * @property {number} movedCount
 * @property {string[]} uncheckedNames The sources that were not read whole, and of which no row counts as gone.
 */

/** Compares one reading of a search with the ledger of its review. */
export class Pass {
  /** @type {FoundRow[]} The rows that the ledger lacked. The caller removes those that it has shown. */
  foundRows = [];
  /** @type {FoundRow[]} Mails that equal an unseen row. Only the end of the pass tells a move from a copy. */
  heldRows = [];
  /** @type {Set<string>} The sources that have refused a folder, a mailbox or a partition. */
  partlyReadNames = new Set();
  /** The rows that were found or held, which a second walk or a restart delivers again. */
  #reportedRows;
  #review;

  /** @param {import("./review.js").Review} review */
  constructor(review) {
    this.#review = review;
    this.#reportedRows = new Ledger(review.salt);
    review.ledger.clearFlags(FLAG_SEEN_IN_PASS);
  }

  /**
   * Compares the rows of one response, and returns those that the ledger has.
   * @param {Api.Row[]} rows
   * @param {number} responseIndex
   */
  compareRows(rows, responseIndex) {
    const { ledger } = this.#review;
    /** @type {FoundRow[][]} */
    const [knownRows, newRows] = [[], []];
    for (const row of rows) {
      // The mark describes this reading, and not the review.
      const found = { ...ledger.identifyRow(row), row: { ...row, may_repeat: false }, responseIndex };
      if (isRefusedContainer(row)) this.partlyReadNames.add(row.source);
      if (ledger.isRescoped(row.source)) this.#reportedRows.markRescoped(row.source);
      if (ledger.markRow(found, FLAG_SEEN_IN_PASS)) knownRows.push(found);
      else if (this.#reportedRows.addRow(found)) newRows.push(found);
    }
    const pairs = ledger.pairWithUnseenRows(newRows.filter(isMail));
    for (const found of newRows) (pairs.has(found) ? this.heldRows : this.foundRows).push(found);
    return knownRows;
  }

  /**
   * Records the moves, and adds the other held mails to foundRows.
   * @param {string[]} selectedNames The sources that the pass was to read.
   * @param {string[]} unreadNames Those of them that it has not read to their end.
   * @returns {PassResult}
   */
  finish(selectedNames, unreadNames) {
    const { ledger } = this.#review;
    const uncheckedNames = [...new Set([...unreadNames, ...this.partlyReadNames])].sort();
    // A page may have shown a held mail meanwhile.
    this.heldRows = this.heldRows.filter((held) => !ledger.hasRow(held));
    const checkedNames = new Set(selectedNames.filter((name) => !uncheckedNames.includes(name)));
    const moves = ledger.pairWithUnseenRows(this.heldRows.filter(({ source }) => checkedNames.has(source)));
    for (const [target, origin] of moves) {
      ledger.addRow(origin, FLAG_MOVED_AWAY);
      ledger.addRow(target);
    }
    if (moves.size > 0) void this.#review.storeBatches(ledger.buildBatches([...moves].flat()));
    this.foundRows = this.foundRows.concat(this.heldRows.filter((held) => !moves.has(held)));
    this.heldRows = [];
    const goneCounts = new Map([...ledger.countUnseenRows()].filter(([name]) => checkedNames.has(name)));
    return { goneCounts, movedCount: moves.size, uncheckedNames };
  }
}
