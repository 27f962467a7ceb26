import { hashValue } from "../sha256.js";
import { FLAG_SEEN_IN_PASS } from "./identity.js";

/**
 * @typedef {import("./check.js").CheckPosition} CheckPosition
 * @typedef {import("./pass.js").Pass} Pass
 *
 * @typedef {object} CheckRecord
 * @property {number} checkId Two tabs may run a check at once.
 * @property {number} index
 * @property {number} ledgerRecordId The last record of the review's log when the check started.
 * @property {CheckPosition} position Where a later page load continues.
 * @property {boolean} isLast True for the response that ended the check.
 * @property {import("./ledger.js").Batch[]} seenBatches
 * @property {string[]} partlyReadNames
 */

/**
 * Lets a check continue after a reload or a restart of the browser. The content of a found row is never stored, so the
 * check continues at the first response with a row that the user has not finished with.
 */
export class CheckLog {
  responseCount = 0;
  #checkId = Math.random();
  #ledgerRecordId = 0;
  /** @type {Map<number, CheckPosition>} The position before each response from that first one on. */
  #positions = new Map();
  #review;
  #name;
  #isEnabled;

  /**
   * @param {import("./review.js").Review} review
   * @param {Api.SearchRequest} request
   * @param {boolean} isEnabled
   */
  constructor(review, { sources }, isEnabled) {
    this.#isEnabled = isEnabled;
    this.#review = review;
    this.#name = `${review.logName}.${hashValue(sources?.toSorted() ?? [])}`;
  }

  start() {
    [this.responseCount, this.#checkId, this.#ledgerRecordId] = [0, Math.random(), this.#review.lastRecordId];
    this.clear();
  }

  clear() {
    this.#positions.clear();
    if (this.#isEnabled) void this.#review.store.clear(this.#name);
  }

  /**
   * @param {object} response
   * @param {CheckPosition} response.before
   * @param {CheckPosition} response.after
   * @param {import("./ledger.js").Identity[]} response.knownRows
   * @param {Pass} response.pass
   * @param {number} response.firstIndex The first response with a row that has not been shown, or Infinity.
   */
  appendResponse({ before, after, knownRows, pass, firstIndex }) {
    if (!this.#isEnabled) return;
    this.#positions.set(this.responseCount, before);
    for (const index of this.#positions.keys()) if (index < firstIndex) this.#positions.delete(index);
    /** @type {CheckRecord} */
    const record = {
      checkId: this.#checkId,
      index: this.responseCount++,
      ledgerRecordId: this.#ledgerRecordId,
      position: this.#positions.get(firstIndex) ?? after,
      isLast: after.walk === "end",
      seenBatches: this.#review.ledger.buildBatches(
        knownRows.flatMap((row) => this.#review.ledger.listStoredEntries(row)),
      ),
      partlyReadNames: [...pass.partlyReadNames],
    };
    void this.#review.store.append(this.#name, record);
  }

  /** Returns the check that is unfinished or has unread rows, if the store has every one of its records and the review was not reset since. */
  async loadCheck() {
    const { store, logName, ledger } = this.#review;
    /** @type {CheckRecord[]} */
    const allRecords = (await store.read(this.#name, 0)).map(({ value }) => value);
    const last = allRecords.at(-1);
    const records = allRecords.filter(({ checkId }) => checkId === last?.checkId);
    if (!last || records.some((record, index) => record.index !== index)) return undefined;
    const laterRecords = await store.read(logName, last.ledgerRecordId);
    if (laterRecords.some(({ value }) => value.isReset)) return undefined;
    /** @param {Pass} pass */
    const restorePass = (pass) => {
      [this.responseCount, this.#checkId, this.#ledgerRecordId] = [records.length, last.checkId, last.ledgerRecordId];
      pass.partlyReadNames = new Set(last.partlyReadNames);
      for (const { seenBatches } of records) ledger.mergeBatches(seenBatches, FLAG_SEEN_IN_PASS);
      for (const { value } of laterRecords) ledger.mergeBatches(value.batches, FLAG_SEEN_IN_PASS);
    };
    return { position: last.position, hasEnded: last.isLast, restorePass };
  }
}
