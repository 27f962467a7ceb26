import { getIdHash, normalizeScope } from "../scopes.js";
import { hashValue } from "../sha256.js";
import {
  CONTENT_WORD,
  ENTRY_WORD_COUNT,
  EntryTable,
  FLAG_BIT_COUNT,
  FLAGS_WORD,
  HEADER_WORD,
  MAX_SOURCE_COUNT,
  UID_VALIDITY_WORD,
} from "./entry-table.js";
import {
  buildEntry,
  FLAG_MOVED_AWAY,
  FLAG_SEEN_IN_PASS,
  FLAG_SHARES_ID,
  FLAG_WITHHELD,
  isSameRow,
  STORED_FLAGS,
} from "./identity.js";

/**
 * @typedef {{source: string, entry: Uint32Array, legacyEntries?: Uint32Array[]}} Identity legacyEntries describe the
 *   row under the salts of the adopted ledgers.
 * @typedef {{source: string, scopes: string[], words: Uint32Array}} Batch Entries of one source, as they are stored.
 * @typedef {{name: string, index: number, scopes: Set<string>, isRescoped: boolean}} LedgerSource scopes holds hashes. Those
 *   under a legacy salt start with that salt and a colon, and differ from the others also for an equal scope. The
 *   hashes of getIdHash start with "ids:", so they too are compared only with each other.
 */

const UNSTORED_FLAGS = (2 ** FLAG_BIT_COUNT - 1) & ~STORED_FLAGS;

/** @param {Identity} identity */
export function isMail({ entry }) {
  return entry[UID_VALIDITY_WORD] !== 0;
}

/**
 * @param {string} salt
 * @param {string} hash
 */
export function formatLegacyScope(salt, hash) {
  return `${salt}:${hash}`;
}

/** @param {Identity} identity */
function listEntries({ entry, legacyEntries = [] }) {
  return [entry, ...legacyEntries];
}

/**
 * Makes identity differ from every other row with its id.
 * @param {Identity} identity
 */
export function markSharedId(identity) {
  for (const entry of listEntries(identity)) entry[FLAGS_WORD] |= FLAG_SHARES_ID;
}

/**
 * @param {Uint32Array} stored
 * @param {Uint32Array} served An entry with the source and the id of stored.
 */
function isWithheldVersion(stored, served) {
  const wasWithheld = (stored[FLAGS_WORD] & ~served[FLAGS_WORD] & FLAG_WITHHELD) !== 0;
  const isSameMail = [UID_VALIDITY_WORD, HEADER_WORD].every((index) => stored[index] === served[index]);
  return wasWithheld && (isSameMail || (stored[UID_VALIDITY_WORD] === 0 && served[UID_VALIDITY_WORD] === 0));
}

/** @param {Identity} identity */
function formatFingerprint({ source, entry }) {
  return `${entry[HEADER_WORD]} ${entry[CONTENT_WORD]} ${source}`;
}

/**
 * A set of rows that holds hashes and no content. It only grows, and so do the stored flags of an entry. So batches can
 * be merged more than once, whichever tab or file they come from.
 */
export class Ledger {
  /** The number of entries with FLAG_MOVED_AWAY. */
  movedCount = 0;
  /** @type {Set<string>} The salts of the ledgers of version 0.7.0 whose entries this one has. No hash can be converted. */
  legacySalts = new Set();
  #table = new EntryTable();
  /** @type {Map<string, LedgerSource>} */
  #sources = new Map();
  #salt;

  /** @param {string} salt Hexadecimal. */
  constructor(salt) {
    this.#salt = salt;
  }

  get entryCount() {
    return this.#table.entryCount;
  }

  /**
   * @param {Api.Row} row
   * @returns {Identity}
   */
  identifyRow(row) {
    const legacyEntries = [...this.legacySalts].map((salt) => buildEntry(salt, row, true));
    return { source: row.source, entry: buildEntry(this.#salt, row), legacyEntries };
  }

  /**
   * Records the present scopes. Once a source has had two, its rows match only if their content does too.
   * @param {Pick<Api.SourceInfo, "name" | "scope" | "scope_stale">[]} sources
   */
  recordScopes(sources) {
    for (const { name, scope, scope_stale } of sources) {
      if (!scope || scope_stale) continue;
      const hashScope = (/** @type {string} */ salt) => hashValue([salt, normalizeScope(scope)]);
      const legacyHashes = [...this.legacySalts].map((salt) => formatLegacyScope(salt, hashScope(salt)));
      const idHash = getIdHash(scope);
      this.#addScopes(name, [hashScope(this.#salt), ...legacyHashes, ...(idHash ? [`ids:${idHash}`] : [])]);
    }
  }

  /**
   * @param {string} sourceName
   * @param {string[]} hashes
   */
  #addScopes(sourceName, hashes) {
    const source = this.#getSource(sourceName);
    for (const hash of hashes) source.scopes.add(hash);
    const salts = new Set([...source.scopes].map((hash) => hash.slice(0, hash.indexOf(":") + 1)));
    source.isRescoped = salts.size < source.scopes.size;
  }

  /** @param {string} sourceName A source that was reconfigured, although its scope may not show it. */
  markRescoped(sourceName) {
    this.#addScopes(sourceName, ["before", "after"]);
  }

  /** @param {string} sourceName */
  isRescoped(sourceName) {
    return this.#getSource(sourceName).isRescoped;
  }

  /**
   * Returns the flags of a row, or undefined if the ledger lacks it.
   * @param {Identity} identity
   */
  getFlags(identity) {
    return this.#findEntries(identity)[0]?.[FLAGS_WORD];
  }

  /** @param {Identity} identity */
  hasRow(identity) {
    return this.#findEntries(identity).length > 0;
  }

  /**
   * Returns the stored entries of a row, under whichever salt.
   * @param {Identity} identity
   * @returns {Identity[]}
   */
  listStoredEntries(identity) {
    return this.#findEntries(identity).map((entry) => ({ source: identity.source, entry }));
  }

  /**
   * Sets flags on a row, and reports whether the ledger has it.
   * @param {Identity} identity
   * @param {number} flags
   */
  markRow(identity, flags) {
    const entries = this.#findEntries(identity);
    for (const entry of entries) entry[FLAGS_WORD] |= flags;
    return entries.length > 0;
  }

  /**
   * Adds a row unless the ledger has it, sets flags on it, and reports whether it was added. A pass that is under way
   * may already be past an added row, so the row counts as seen.
   * @param {Identity} identity
   */
  addRow(identity, flags = 0) {
    const moveFlag = (identity.entry[FLAGS_WORD] | flags) & FLAG_MOVED_AWAY;
    if (moveFlag && !((this.getFlags(identity) ?? 0) & moveFlag)) this.movedCount++;
    if (this.markRow(identity, flags | moveFlag)) return false;
    const stored = this.#table.appendEntry(this.#getSource(identity.source).index, identity.entry);
    stored[FLAGS_WORD] |= flags | FLAG_SEEN_IN_PASS;
    return true;
  }

  /**
   * Adds a row whose id the ledger has only with other fields, and reports whether it did. It is the edit of a known
   * row, or another row of a source whose ids are not unique.
   * @param {Identity} identity A row for which addRow has returned false.
   */
  addVersion(identity) {
    if (this.hasVersion(identity)) return false;
    this.#table.appendEntry(this.#getSource(identity.source).index, identity.entry);
    return true;
  }

  /**
   * Reports whether the ledger has a row with the same fields too. A mail never changes.
   * @param {Identity} identity A row that the ledger has.
   */
  hasVersion(identity) {
    const isEqual = (/** @type {Uint32Array} */ stored) =>
      listEntries(identity).some(
        (entry) => stored[HEADER_WORD] === entry[HEADER_WORD] && stored[CONTENT_WORD] === entry[CONTENT_WORD],
      );
    return isMail(identity) || this.#findEntries(identity).some(isEqual);
  }

  /**
   * Makes a row that the ledger has under several salts count once, and returns the entries that no longer count.
   * @param {Identity} identity
   * @returns {Identity[]}
   */
  retireDuplicates(identity) {
    if (this.legacySalts.size === 0) return [];
    const { source } = identity;
    const isCounted = (/** @type {Uint32Array} */ stored) => !(stored[FLAGS_WORD] & (FLAG_MOVED_AWAY | FLAG_SHARES_ID));
    const [, ...duplicates] = listEntries(identity).flatMap((entry) =>
      this.#findEntries({ source, entry }).filter(isCounted).slice(0, 1),
    );
    for (const stored of duplicates) stored[FLAGS_WORD] |= FLAG_MOVED_AWAY;
    this.movedCount += duplicates.length;
    return duplicates.map((entry) => ({ source, entry }));
  }

  /**
   * Marks one unseen row with the id of identity as seen in the pass, and reports whether there is one.
   * @param {Identity} identity A row that may be the edit of a known one.
   */
  pairEdit(identity) {
    const edited = this.#listEntriesOfId(identity).find(
      (stored) => !(stored[FLAGS_WORD] & FLAG_SEEN_IN_PASS) && stored[UID_VALIDITY_WORD] === 0,
    );
    if (edited) edited[FLAGS_WORD] |= FLAG_SEEN_IN_PASS;
    return edited !== undefined;
  }

  /**
   * Marks the entries that a row had while its content was withheld as seen in the pass.
   * @param {Identity} identity
   */
  markWithheldVersions(identity) {
    for (const stored of this.#listEntriesOfId(identity))
      if (isWithheldVersion(stored, identity.entry)) stored[FLAGS_WORD] |= FLAG_SEEN_IN_PASS;
  }

  /** @param {number} flags */
  clearFlags(flags) {
    this.#table.clearFlags(flags);
  }

  /** @param {Batch[]} batches */
  mergeBatches(batches, flags = 0) {
    for (const { source, scopes, words } of batches) {
      this.#addScopes(source, scopes);
      for (let start = 0; start < words.length; start += ENTRY_WORD_COUNT) {
        this.addRow({ source, entry: words.subarray(start, start + ENTRY_WORD_COUNT) }, flags);
      }
    }
  }

  /**
   * @param {Iterable<Identity>} identities
   * @returns {Batch[]}
   */
  buildBatches(identities = this.#iterateEntries(() => true)) {
    /** @type {Map<string, number[]>} */
    const wordsBySource = new Map();
    for (const { source, entry } of identities) {
      const words = wordsBySource.get(source) ?? [];
      for (const [index, word] of entry.entries()) words.push(index === FLAGS_WORD ? word & ~UNSTORED_FLAGS : word);
      wordsBySource.set(source, words);
    }
    return [...wordsBySource].map(([source, words]) => ({
      source,
      scopes: [...this.#getSource(source).scopes],
      words: Uint32Array.from(words),
    }));
  }

  /**
   * Pairs each of mails with a row that the pass has not seen, and that has its source, its header and its content.
   * @template {Identity} Mail
   * @param {Mail[]} mails Mails that the ledger lacks.
   * @returns {Map<Mail, Identity>} One to one, each in order.
   */
  pairWithUnseenRows(mails) {
    /** @type {Map<string, Mail[]>} */
    const waiting = new Map();
    for (const mail of mails) {
      for (const key of listEntries(mail).map((entry) => formatFingerprint({ source: mail.source, entry })))
        waiting.set(key, [...(waiting.get(key) ?? []), mail]);
    }
    const headers = new Set(mails.flatMap(listEntries).map((entry) => entry[HEADER_WORD]));
    const pairs = new Map();
    if (mails.length === 0) return pairs;
    const isCandidate = (/** @type {number} */ index) =>
      this.#isUnseen(index) && headers.has(this.#table.getWord(index, HEADER_WORD));
    for (const unseen of this.#iterateEntries(isCandidate)) {
      const mail = waiting.get(formatFingerprint(unseen))?.find((each) => !pairs.has(each));
      if (mail) pairs.set(mail, unseen);
    }
    return pairs;
  }

  /** Returns, by source, the number of rows that the pass has not seen. */
  countUnseenRows() {
    /** @type {Map<string, number>} */
    const counts = new Map();
    for (const unseen of this.#iterateEntries((index) => this.#isUnseen(index))) {
      if (this.#listEntriesOfId(unseen).some((other) => isWithheldVersion(unseen.entry, other))) continue;
      counts.set(unseen.source, (counts.get(unseen.source) ?? 0) + 1);
    }
    return counts;
  }

  /** @param {number} index */
  #isUnseen(index) {
    return (this.#table.getWord(index, FLAGS_WORD) & (FLAG_SEEN_IN_PASS | FLAG_MOVED_AWAY)) === 0;
  }

  /**
   * @param {(index: number) => boolean} isSelected
   * @returns {Generator<Identity>}
   */
  *#iterateEntries(isSelected) {
    const names = [...this.#sources.keys()];
    for (let index = 0; index < this.entryCount; index++) {
      if (isSelected(index))
        yield { source: names[this.#table.getSourceIndex(index)], entry: this.#table.getEntry(index) };
    }
  }

  /** @param {Identity} identity */
  #findEntries(identity) {
    const { index, isRescoped } = this.#getSource(identity.source);
    return listEntries(identity).flatMap((entry) =>
      this.#table.findEntries(index, entry).filter((stored) => isSameRow(stored, entry, isRescoped)),
    );
  }

  /** @param {Identity} identity */
  #listEntriesOfId(identity) {
    const { index } = this.#getSource(identity.source);
    return listEntries(identity).flatMap((entry) => this.#table.findEntries(index, entry));
  }

  /** @param {string} name */
  #getSource(name) {
    let source = this.#sources.get(name);
    if (!source) {
      if (this.#sources.size === MAX_SOURCE_COUNT) throw new RangeError(`source count exceeds ${MAX_SOURCE_COUNT}`);
      source = { name, index: this.#sources.size, scopes: new Set(), isRescoped: false };
      this.#sources.set(name, source);
    }
    return source;
  }
}
