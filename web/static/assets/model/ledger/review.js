import { FLAGS_WORD } from "./entry-table.js";
import { FLAG_FIRST_SHOWN_MARKED, FLAG_SEEN_IN_WALK } from "./identity.js";
import { formatLedgerFile, readLedgerFile } from "./ledger-file.js";
import { formatLegacyScope, Ledger } from "./ledger.js";
import { buildReviewKey } from "./review-key.js";

/**
 * @typedef {import("./ledger.js").Batch} Batch
 * @typedef {import("./ledger.js").Identity} Identity
 *
 * @typedef {object} LogStore Persistent lists to which every tab can append. It never rejects.
 * @property {(name: string, value: object) => Promise<number | undefined>} append Gives the record's id, unless it fails.
 * @property {(name: string, afterId: number) => Promise<{id: number, value: any}[]>} read In the order of the ids.
 * @property {(name: string) => Promise<unknown>} clear
 * @property {(prefix: string) => Promise<string[]>} listNames Those of the lists that have records.
 * @property {() => Promise<boolean>} requestPersistence Reports whether the browser exempts the store from eviction.
 */

/**
 * @param {Batch[]} batches Those of a ledger of version 0.7.0.
 * @param {string} salt
 */
function convertLegacyBatches(batches, salt) {
  return batches.map((batch) => ({ ...batch, scopes: batch.scopes.map((hash) => formatLegacyScope(salt, hash)) }));
}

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
  /** @type {import("./review-key.js").ReviewKey[]} */
  #legacyKeys = [];
  #key;

  /**
   * @param {LogStore} store
   * @param {string} userId The result of getOwnerId.
   * @param {string} query As the server has understood it.
   */
  constructor(store, userId, query) {
    this.store = store;
    this.userId = userId;
    this.#key = buildReviewKey(userId, query);
    this.logName = this.#key.logName;
    this.salt = this.#key.salt;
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
        this.#mergeBatches(value.batches, value.legacySalts);
      }
    });
  }

  /**
   * @param {Batch[]} batches
   * @param {string[]} legacySalts Those that some of their entries have.
   */
  #mergeBatches(batches, legacySalts = []) {
    for (const salt of legacySalts) this.ledger.legacySalts.add(salt);
    if (legacySalts.length > 0) this.ledger.recordScopes(this.#sources);
    this.ledger.mergeBatches(batches);
  }

  /**
   * Moves the ledgers that version 0.7.0 has stored for this review into its log.
   * @param {string[]} userIds
   * @param {string} query As the server has understood it.
   */
  async adoptLegacyLogs(userIds, query) {
    this.#legacyKeys = userIds.map((userId) => buildReviewKey(userId, query, true));
    for (const { logName, salt } of this.#legacyKeys) {
      const records = await this.store.read(logName, 0);
      const currentRecords = records.slice(
        Math.max(
          0,
          records.findLastIndex(({ value }) => value.isReset),
        ),
      );
      if (records.length === 0) continue;
      const batches = convertLegacyBatches(
        currentRecords.flatMap(({ value }) => value.batches),
        salt,
      );
      this.#mergeBatches(batches, [salt]);
      await this.storeBatches(batches);
      if (this.isStored) await this.store.clear(logName);
    }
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
    this.retireDuplicates(shownRows);
  }

  /**
   * Only a row itself shows that an entry of version 0.7.0 and another one describe it.
   * @param {Identity[]} identities
   */
  retireDuplicates(identities) {
    const retired = identities.flatMap((identity) => this.ledger.retireDuplicates(identity));
    if (retired.length > 0) void this.storeBatches(this.ledger.buildBatches(retired));
  }

  /** @param {Batch[]} batches */
  storeBatches(batches, isReset = false) {
    return this.#enqueue(async () => {
      if (isReset) await this.store.clear(this.logName);
      const id = await this.store.append(this.logName, { batches, isReset, legacySalts: [...this.ledger.legacySalts] });
      if (id) this.#ownRecordIds.add(id);
      else this.isStored = false;
      void this.store.requestPersistence();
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
    return formatLedgerFile(this.#key, this.ledger.buildBatches(), [...this.ledger.legacySalts]);
  }

  /**
   * Adds the rows of a file, and returns how many of them the ledger lacked. It throws a LedgerFileError.
   * @param {Parameters<typeof readLedgerFile>[0]} file
   */
  async loadFile(file) {
    const { key, ...content } = await readLedgerFile(file, [this.#key, ...this.#legacyKeys]);
    const batches = key.isLegacy ? convertLegacyBatches(content.batches, key.salt) : content.batches;
    const initialCount = this.countRows();
    this.#mergeBatches(batches, key.isLegacy ? [key.salt] : content.legacySalts);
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
