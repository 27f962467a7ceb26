import { FLAG_MOVED_AWAY, FLAG_SEEN_IN_PASS, isRefusedContainer } from "./identity.js";
import { isMail, Ledger, markSharedId } from "./ledger.js";

/** A source can change a field of every row, so the pass keeps the content of only so many held rows that are no mail. */
const MAX_HELD_EDIT_COUNT = 10_000;

/**
 * @typedef {import("./ledger.js").Identity} Identity
 * @typedef {Identity & {row: Api.Row, responseIndex: number, lacksFields?: boolean}} FoundRow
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
  /**
   * Mails that equal an unseen row, and other rows that differ from the known one with their id. Only the end of the pass
   * tells a move from a copy, and an edit from a second row.
   * @type {FoundRow[]}
   */
  heldRows = [];
  /** @type {Set<string>} The sources that have refused a folder, a mailbox or a partition. */
  partlyReadNames = new Set();
  /** The rows that were found or held, which a second walk or a restart delivers again. */
  #reportedRows;
  #heldEditCount = 0;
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
   * @param {boolean} isSecondWalk Its rows may have been edited since the first walk has delivered them.
   */
  compareRows(rows, responseIndex, isSecondWalk = false) {
    const { ledger } = this.#review;
    /** @type {FoundRow[][]} */
    const [knownRows, newRows] = [[], []];
    for (const row of rows) {
      // The mark describes this reading, and not the review.
      const found = { ...ledger.identifyRow(row), row: { ...row, may_repeat: false }, responseIndex };
      if (isRefusedContainer(row)) this.partlyReadNames.add(row.source);
      if (ledger.isRescoped(row.source)) this.#reportedRows.markRescoped(row.source);
      ledger.markWithheldVersions(found);
      const flags = ledger.getFlags(found);
      if (flags !== undefined && (ledger.hasVersion(found) || (isSecondWalk && flags & FLAG_SEEN_IN_PASS))) {
        ledger.markRow(found, FLAG_SEEN_IN_PASS);
        knownRows.push(found);
      } else if (this.#reportRow(found, isSecondWalk)) {
        if (flags === undefined) newRows.push(found);
        else this.#holdEdit(found);
      }
    }
    this.#review.retireDuplicates(knownRows);
    const pairs = ledger.pairWithUnseenRows(newRows.filter(isMail));
    for (const found of newRows) (pairs.has(found) ? this.heldRows : this.foundRows).push(found);
    return knownRows;
  }

  /**
   * Reports whether the pass has not had found yet.
   * @param {FoundRow} found
   * @param {boolean} isSecondWalk
   */
  #reportRow(found, isSecondWalk) {
    if (this.#reportedRows.addRow(found)) return true;
    if (isSecondWalk || !this.#reportedRows.addVersion(found)) return false;
    markSharedId(found);
    return true;
  }

  /** @param {FoundRow} found */
  #holdEdit(found) {
    markSharedId(found);
    const lacksFields = ++this.#heldEditCount > MAX_HELD_EDIT_COUNT;
    this.heldRows.push(lacksFields ? { ...found, row: { ...found.row, fields: {} }, lacksFields } : found);
  }

  /**
   * Records the moves, passes over the edits, and adds the other held rows to foundRows.
   * @param {string[]} selectedNames The sources that the pass was to read.
   * @param {string[]} unreadNames Those of them that it has not read to their end.
   * @returns {PassResult}
   */
  finish(selectedNames, unreadNames) {
    const { ledger } = this.#review;
    // A page may have shown a held row meanwhile.
    this.heldRows = this.heldRows.filter((held) => !ledger.hasRow(held) && (isMail(held) || !ledger.pairEdit(held)));
    for (const { source, lacksFields } of this.heldRows) if (lacksFields) this.partlyReadNames.add(source);
    this.heldRows = this.heldRows.filter(({ lacksFields }) => !lacksFields);
    const uncheckedNames = [...new Set([...unreadNames, ...this.partlyReadNames])].sort();
    const checkedNames = new Set(selectedNames.filter((name) => !uncheckedNames.includes(name)));
    const moves = ledger.pairWithUnseenRows(
      this.heldRows.filter((held) => isMail(held) && checkedNames.has(held.source)),
    );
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
