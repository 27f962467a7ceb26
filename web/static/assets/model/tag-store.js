import { hashFields } from "./field-hashes.js";
import { addRevision, mergeEntries, normalizeTag } from "./review-file.js";

/**
 * @typedef {import("./review-file.js").ReviewEntry} ReviewEntry
 * @typedef {import("./address.js").RecordReference} RecordReference
 */

const DEFAULT_TAGS = ["responsive", "not responsive", "privileged", "hot"];

/** Entries by row. One id under two values of UIDVALIDITY names two messages. */
class EntryTable {
  /** @type {Map<string, ReviewEntry[]>} */
  #entriesByKey = new Map();

  /** @param {RecordReference} reference */
  #locate({ source, id, uid_validity }) {
    const key = JSON.stringify([source, id]);
    const entries = this.#entriesByKey.get(key) ?? [];
    const index = entries.findIndex(
      (each) => !each.uid_validity || !uid_validity || each.uid_validity === uid_validity,
    );
    return { key, entries, index };
  }

  /**
   * @param {RecordReference} reference
   * @returns {ReviewEntry | undefined}
   */
  getEntry(reference) {
    const { entries, index } = this.#locate(reference);
    return entries[index];
  }

  /** @param {ReviewEntry[]} added */
  setEntries(added) {
    for (const entry of added) {
      const { key, entries, index } = this.#locate(entry);
      entries[index < 0 ? entries.length : index] = entry;
      this.#entriesByKey.set(key, entries);
    }
    return this;
  }

  listEntries() {
    return [...this.#entriesByKey.values()].flat();
  }
}

/** The tags and notes of one user. The browser keeps them as a log, to which every tab appends. */
export class TagStore {
  /** False once the browser has refused to store a change, and until the next save. */
  isStored = true;

  #table = new EntryTable();
  /** @type {Set<string>} In the order of their first use, so that the number of a tag does not change. */
  #tags = new Set(DEFAULT_TAGS);
  #logName = "";
  #lastId = 0;
  /** Runs the reads and writes of the log in order. */
  #queue = Promise.resolve();
  #pendingWriteCount = 0;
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

  /** @param {string} userId */
  async open(userId) {
    const logName = `tags:${userId}`;
    if (logName === this.#logName) return;
    const records = await this.#store.read(logName, 0);
    [this.#logName, this.#table, this.#lastId] = [logName, new EntryTable(), 0];
    this.#applyRecords(records);
    this.#onChange();
  }

  /** Reads what other tabs have written. */
  synchronize() {
    return (this.#queue = this.#queue.then(async () => {
      const records = await this.#store.read(this.#logName, this.#lastId);
      // The log lacks a change that is still queued, and would undo it.
      if (records.length === 0 || this.#pendingWriteCount > 0) return;
      this.#applyRecords(records);
      this.#onChange();
    }));
  }

  /** @param {{id: number, value: {entries?: ReviewEntry[]}}[]} records One without entries starts the review anew. */
  #applyRecords(records) {
    for (const { id, value } of records) {
      this.#applyChange(value);
      this.#lastId = id;
    }
  }

  /** @param {{entries?: ReviewEntry[]}} change */
  #applyChange({ entries }) {
    if (!entries) [this.#table, this.#tags] = [new EntryTable(), new Set(DEFAULT_TAGS)];
    this.#table.setEntries(entries ?? []);
    for (const { tags } of entries ?? []) tags.forEach((tag) => this.#tags.add(tag));
  }

  /** @param {{entries?: ReviewEntry[]}} change */
  #writeChange(change) {
    this.#applyChange(change);
    this.#pendingWriteCount++;
    this.#onChange();
    return (this.#queue = this.#queue.then(async () => {
      if (!change.entries) await this.#store.clear(this.#logName);
      const id = await this.#store.append(this.#logName, change);
      this.#pendingWriteCount--;
      if (id !== undefined) return;
      this.isStored = false;
      this.#onChange();
    }));
  }

  listTags() {
    return [...this.#tags];
  }

  /**
   * @param {RecordReference} reference
   * @returns {ReviewEntry}
   */
  getEntry(reference) {
    return { ...reference, ...(this.#table.getEntry(reference) ?? { tags: [] }) };
  }

  listEntries() {
    return this.#table.listEntries();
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
    const [tag, entry] = [this.#tags.has(name) ? name : (similar ?? name), this.getEntry(reference)];
    if (!tag || entry.tags.includes(tag) === isSet) return;
    const tags = isSet ? [...entry.tags, tag] : entry.tags.filter((other) => other !== tag);
    const version = shownRow && { field_hashes: hashFields(shownRow) };
    void this.#writeChange({ entries: [addRevision({ ...entry, tags, ...version }, entry)] });
  }

  /**
   * @param {RecordReference} reference
   * @param {string} note
   */
  setNote(reference, note) {
    const entry = this.getEntry(reference);
    if (note !== (entry.note ?? "")) void this.#writeChange({ entries: [addRevision({ ...entry, note }, entry)] });
  }

  /**
   * Merges the lines of a file into the review, and returns the number of rows that have changed.
   * @param {ReviewEntry[]} lines
   */
  async mergeFile(lines) {
    await this.synchronize();
    const entries = new EntryTable()
      .setEntries(lines)
      .listEntries()
      .flatMap((loaded) => {
        const own = this.#table.getEntry(loaded);
        const merged = own ? mergeEntries(own, loaded) : loaded;
        return merged === own ? [] : merged;
      });
    await this.#writeChange({ entries });
    return entries.length;
  }

  /** Returns the review file. A row whose tags were removed keeps its line, so that the removal reaches a colleague. */
  async formatFile() {
    await this.synchronize();
    return this.listEntries().map((entry) => `${JSON.stringify(entry)}\n`);
  }

  clear() {
    return this.#writeChange({});
  }
}
