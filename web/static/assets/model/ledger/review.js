import { hashText } from "../sha256.js";
import { FLAGS_WORD } from "./entry-table.js";
import { FLAG_FIRST_SHOWN_MARKED, FLAG_SEEN_IN_WALK } from "./identity.js";
import { formatLedgerFile, readLedgerFile } from "./ledger-file.js";
import { Ledger } from "./ledger.js";

/**
 * @typedef {import("./ledger.js").Batch} Batch
 * @typedef {import("./ledger.js").Identity} Identity
 *
 * @typedef {object} LogStore Persistent lists to which every tab can append. It never rejects.
 * @property {(name: string, value: object) => Promise<number | undefined>} append Gives the record's id, unless it fails.
 * @property {(name: string, afterId: number) => Promise<{id: number, value: any}[]>} read In the order of the ids.
 * @property {(name: string) => Promise<unknown>} clear
 */

/**
 * The rows that one user has been shown for one query, in any order, from any sources and in any tab. The store holds
 * them as a log of batches, so no tab overwrites the rows of another.
 */
export class Review {
  /** False once a write has failed, so that some rows are only in memory. */
  isStored = true;
  /** The id of the last record of the log that ledger includes. */
  lastRecordId = 0;
  /** @type {Set<number>} Records after lastRecordId that this tab has written. */
  #ownRecordIds = new Set();
  /** @type {Promise<unknown>} Orders the operations on the store. */
  #lastOperation = Promise.resolve();
  /** @type {Api.SourceInfo[]} */
  #sources = [];
  #owner;

  /**
   * @param {LogStore} store
   * @param {string} userId
   * @param {string} query As the server has understood it.
   */
  constructor(store, userId, query) {
    const computeHash = (/** @type {string[]} */ ...values) => hashText(JSON.stringify(values)).slice(0, 32);
    this.store = store;
    this.userId = userId;
    this.query = query;
    this.logName = computeHash("log", userId, query);
    // A random salt would keep the ledgers of two browsers from merging.
    this.salt = computeHash("salt", userId, query);
    this.#owner = { user: computeHash("user", userId), search: computeHash("search", userId, query) };
    this.ledger = new Ledger(this.salt);
  }

  /** @param {Api.SourceInfo[]} sources */
  setSources(sources) {
    this.#sources = sources;
    this.ledger.recordScopes(sources);
  }

  countRows() {
    return this.ledger.entryCount - this.ledger.movedCount;
  }

  /** Merges what the store has gained, from other tabs or before this page load. */
  synchronize() {
    return this.#enqueue(async () => {
      for (const { id, value } of await this.store.read(this.logName, this.lastRecordId)) {
        this.lastRecordId = id;
        if (this.#ownRecordIds.delete(id)) continue;
        if (value.isReset) this.#resetLedger();
        this.ledger.mergeBatches(value.batches);
      }
    });
  }

  /**
   * Records that rows are on screen.
   * @param {(Identity & {row: Api.Row})[]} shownRows
   * @param {number} flags
   */
  recordRows(shownRows, flags = FLAG_SEEN_IN_WALK) {
    const added = shownRows.filter((shown) => {
      if (shown.row.may_repeat) shown.entry[FLAGS_WORD] |= FLAG_FIRST_SHOWN_MARKED;
      return this.ledger.addRow(shown, flags);
    });
    if (added.length > 0) void this.storeBatches(this.ledger.buildBatches(added));
  }

  /** @param {Batch[]} batches */
  storeBatches(batches, isReset = false) {
    return this.#enqueue(async () => {
      if (isReset) await this.store.clear(this.logName);
      const id = await this.store.append(this.logName, { batches, isReset });
      if (id) this.#ownRecordIds.add(id);
      else this.isStored = false;
    });
  }

  /** Forgets every row, in the other tabs too. */
  async reset() {
    await this.synchronize();
    this.#resetLedger();
    await this.storeBatches([], true);
  }

  async formatFile() {
    await this.synchronize();
    return formatLedgerFile(this.#owner, this.ledger.buildBatches());
  }

  /**
   * Adds the rows of a file, and returns how many of them the ledger lacked. It throws a LedgerFileError.
   * @param {Parameters<typeof readLedgerFile>[0]} file
   */
  async loadFile(file) {
    const batches = await readLedgerFile(file, this.#owner);
    const initialCount = this.countRows();
    this.ledger.mergeBatches(batches);
    const addedCount = this.countRows() - initialCount;
    await this.storeBatches(batches);
    return addedCount;
  }

  #resetLedger() {
    this.ledger = new Ledger(this.salt);
    this.ledger.recordScopes(this.#sources);
  }

  /** @param {() => Promise<void>} runOperation */
  #enqueue(runOperation) {
    return (this.#lastOperation = this.#lastOperation.then(runOperation));
  }
}
