import { hashFields } from "./field-hashes.js";
import { joinClocks } from "./register.js";
import {
  applyRowChange,
  buildReviewEntry,
  createRowState,
  DEFAULT_TAGS,
  hasConcurrentNotes,
  joinRowStates,
  RowStateTable,
} from "./review-entry.js";
import { formatReviewLine, normalizeTag, readRowState } from "./review-file.js";
import { LEGACY_TAG_LOG_PREFIX } from "./storage-owner.js";

/**
 * @typedef {import("./address.js").RecordReference} RecordReference
 * @typedef {import("./review-entry.js").RowChange} RowChange
 * @typedef {import("./review-entry.js").RowState} RowState
 *
 * @typedef {{changes?: RowChange[], isReset?: boolean, savedId?: number}} TagRecord savedId is the last record that a
 *   saved file includes.
 */

function createWriterId() {
  return crypto.getRandomValues(new BigUint64Array(1))[0].toString(36);
}

/**
 * Returns the states of a log of version 0.7.0, in which an entry replaces the earlier ones of its row.
 * @param {{value: {entries?: object[]}}[]} records One without entries starts the review anew.
 */
function readLegacyLog(records) {
  const table = new RowStateTable();
  const currentRecords = records.slice(records.findLastIndex(({ value }) => !value.entries) + 1);
  for (const state of currentRecords.flatMap(({ value }) => value.entries ?? []).map(readRowState)) {
    const earlier = table.getState(state.reference) ?? state;
    for (const name of /** @type {const} */ (["tags", "note", "members"]))
      state[name].clock = joinClocks(state[name].clock, earlier[name].clock);
    table.setStates([state]);
  }
  return table.listStates();
}

/**
 * The tags and notes of one user. The browser keeps them as a log of changes, to which every tab appends. A change names
 * one tag or the note, and applies to what precedes it in the log, so a tab never writes what it has merely read.
 */
export class TagStore {
  /** False once the browser has refused to store a change, and until a write succeeds or the review is saved. */
  isStored = true;
  /** True once the browser has declined to exempt the store from eviction. */
  isEvictable = false;

  /** The result of the log. */
  #storedTable = new RowStateTable();
  /** @type {RowChange[]} The changes of this tab that #storedTable may lack. */
  #pendingChanges = [];
  /** The rows of #pendingChanges, with those applied. */
  #pendingTable = new RowStateTable();
  /** @type {Set<string>} In the order of their first use, so that the number of a tag does not change. */
  #tags = new Set(DEFAULT_TAGS);
  /** @type {Set<string> | undefined} Computed on demand after a change. */
  #usedTags;
  #logName = "";
  /** @type {string[]} */
  #legacyLogNames = [];
  #lastId = 0;
  /** The ids of the last record with changes, and of the last one that a saved file includes. */
  #changedId = -1;
  #savedId = -1;
  #writer = createWriterId();
  #editCount = 0;
  /** Runs the reads of the log in order, each after the writes that precede it. */
  #queue = Promise.resolve();
  #store;
  #onChange;

  /**
   * @param {import("./ledger/review.js").LogStore} store
   * @param {() => void} onChange
   */
  constructor(store, onChange) {
    this.#store = store;
    this.#onChange = onChange;
  }

  get isOpen() {
    return this.#logName !== "";
  }

  /** True if the store has changes that no saved file includes. */
  get hasUnsavedChanges() {
    return this.#changedId > this.#savedId;
  }

  /**
   * @param {string} ownerId
   * @param {string[]} legacyUserIds
   */
  open(ownerId, legacyUserIds = []) {
    const legacyLogNames = legacyUserIds.map((id) => LEGACY_TAG_LOG_PREFIX + id);
    return (this.#queue = this.#queue.then(() => this.#openLog(`review:${ownerId}`, legacyLogNames)));
  }

  /**
   * @param {string} logName
   * @param {string[]} legacyLogNames
   */
  async #openLog(logName, legacyLogNames) {
    if (logName === this.#logName) return;
    const [records, ...legacyLogs] = await Promise.all(
      [logName, ...legacyLogNames].map((name) => this.#store.read(name, 0)),
    );
    [this.#logName, this.#legacyLogNames, this.#lastId, this.#pendingChanges] = [logName, legacyLogNames, 0, []];
    this.#resetTable();
    const changes = legacyLogs.flatMap(readLegacyLog).map((state) => ({ reference: state.reference, state }));
    this.#applyRecords([{ id: 0, value: { changes } }, ...records]);
    if (this.hasUnsavedChanges) void this.#requestPersistence();
  }

  /** Reads what other tabs have written. */
  synchronize() {
    return (this.#queue = this.#queue.then(async () => void (await this.#readLog())));
  }

  async #readLog() {
    const records = await this.#store.read(this.#logName, this.#lastId);
    if (records.length > 0) this.#applyRecords(records);
  }

  #resetTable() {
    [this.#storedTable, this.#tags] = [new RowStateTable(), new Set(DEFAULT_TAGS)];
    // An edit replaces the earlier ones of its writer, which the empty table has not seen.
    [this.#changedId, this.#savedId, this.#writer] = [-1, -1, createWriterId()];
  }

  /** @param {{id: number, value: TagRecord}[]} records */
  #applyRecords(records) {
    for (const { id, value } of records) {
      if (value.isReset) this.#resetTable();
      if (value.changes?.length) this.#changedId = id;
      this.#applyChanges(this.#storedTable, value.changes ?? []);
      [this.#lastId, this.#savedId] = [id, value.savedId ?? this.#savedId];
    }
    this.#setPendingChanges(this.#pendingChanges);
  }

  /** @param {RowChange[]} changes */
  #setPendingChanges(changes) {
    [this.#pendingChanges, this.#pendingTable] = [changes, new RowStateTable()];
    this.#applyChanges(this.#pendingTable, changes);
    this.#usedTags = undefined;
    this.#onChange();
  }

  /**
   * @param {RowStateTable} table
   * @param {RowChange[]} changes
   */
  #applyChanges(table, changes) {
    for (const change of changes) {
      const { reference } = change;
      const earlier = table.getState(reference) ?? this.#storedTable.getState(reference) ?? createRowState(reference);
      const state = applyRowChange(earlier, change);
      table.setStates([state]);
      for (const tag of buildReviewEntry(state).tags) this.#tags.add(tag);
    }
  }

  /**
   * Appends at once, since the tab may be closing. The record repeats the changes whose write has failed or may yet fail.
   * @param {RowChange[]} added
   */
  #writeChanges(added) {
    const changes = [...this.#pendingChanges, ...added];
    const write = this.#store.append(this.#logName, { changes });
    this.#setPendingChanges(changes);
    return (this.#queue = this.#queue.then(async () => {
      const id = await write;
      this.isStored = id !== undefined;
      await this.#readLog();
      const written = new Set(id !== undefined && id <= this.#lastId ? changes : []);
      this.#setPendingChanges(this.#pendingChanges.filter((change) => !written.has(change)));
      void this.#requestPersistence();
    }));
  }

  async #requestPersistence() {
    const isEvictable = !(await this.#store.requestPersistence());
    if (isEvictable === this.isEvictable) return;
    this.isEvictable = isEvictable;
    this.#onChange();
  }

  listTags() {
    return [...this.#tags];
  }

  /** Returns the default tags and those that some row has. */
  getUsedTags() {
    if (this.#tags.size === DEFAULT_TAGS.length) return this.#tags;
    return (this.#usedTags ??= new Set([...DEFAULT_TAGS, ...this.listEntries().flatMap(({ tags }) => tags)]));
  }

  /** @param {RecordReference} reference */
  #getState(reference) {
    return this.#pendingTable.getState(reference) ?? this.#storedTable.getState(reference) ?? createRowState(reference);
  }

  #listStates() {
    const states = [...this.#storedTable.listStates(), ...this.#pendingTable.listStates()];
    return new RowStateTable().setStates(states).listStates();
  }

  /** @param {RecordReference} reference */
  getEntry(reference) {
    return buildReviewEntry(this.#getState(reference));
  }

  listEntries() {
    return this.#listStates().map(buildReviewEntry);
  }

  /** Lists the entries whose note combines concurrent edits, and has not been edited since. */
  listCombinedNotes() {
    return this.#listStates().filter(hasConcurrentNotes).map(buildReviewEntry);
  }

  /** @param {RecordReference} reference */
  getNoteClock(reference) {
    return this.#getState(reference).note.clock;
  }

  #createEdit() {
    return { writer: this.#writer, counter: ++this.#editCount };
  }

  /**
   * @param {RecordReference} reference
   * @param {string} typedTag It stands for an existing tag that differs only in letter case.
   * @param {boolean} isSet
   * @param {Api.Row} [shownRow] The version of the row on which the user has decided.
   */
  setTag(reference, typedTag, isSet, shownRow) {
    const name = normalizeTag(typedTag);
    const similar = this.listTags().find((known) => known.toLowerCase() === name.toLowerCase());
    const tag = this.#tags.has(name) ? name : (similar ?? name);
    if (!tag || this.getEntry(reference).tags.includes(tag) === isSet) return;
    const field_hashes = shownRow && hashFields(shownRow);
    void this.#writeChanges([{ ...this.#createEdit(), reference, tag, isSet, field_hashes }]);
  }

  /**
   * @param {RecordReference} reference
   * @param {string} note
   * @param {import("./register.js").Clock} baseClock That of the note which the user has edited. Later edits are kept.
   */
  setNote(reference, note, baseClock = this.getNoteClock(reference)) {
    if (note === this.getEntry(reference).note) return;
    void this.#writeChanges([{ ...this.#createEdit(), reference, note, baseClock }]);
  }

  /**
   * Merges the rows of a file into the review, and returns the number of rows whose tags or note have changed.
   * @param {RowState[]} states
   */
  async mergeFile(states) {
    await this.synchronize();
    const formatEntry = (/** @type {RowState} */ state) => {
      const { tags, note } = buildReviewEntry(state);
      return JSON.stringify([tags.toSorted(), note]);
    };
    let changedCount = 0;
    const changes = states.flatMap((state) => {
      const own = this.#getState(state.reference);
      const merged = joinRowStates(own, state);
      if (formatEntry(merged) !== formatEntry(own)) changedCount++;
      const isKnown = this.#storedTable.getState(state.reference) && JSON.stringify(merged) === JSON.stringify(own);
      return isKnown ? [] : { reference: state.reference, state };
    });
    if (changes.length > 0) await this.#writeChanges(changes);
    return changedCount;
  }

  /** Returns the review file. A row whose tags were removed keeps its line, so that the removal reaches a colleague. */
  async formatFile() {
    await this.synchronize();
    return this.#listStates().map(formatReviewLine);
  }

  /** Records that the user has saved the result of formatFile. */
  recordSave() {
    [this.isStored, this.#savedId] = [true, this.#lastId];
    void this.#store.append(this.#logName, { savedId: this.#lastId });
    this.#onChange();
  }

  /** Removes every tag and note, and reports whether the store has done so. */
  async clear() {
    await this.synchronize();
    for (const name of [...this.#legacyLogNames, this.#logName]) await this.#store.clear(name);
    const id = await this.#store.append(this.#logName, { isReset: true });
    this.#resetTable();
    this.#setPendingChanges([]);
    await this.synchronize();
    return id !== undefined;
  }
}
