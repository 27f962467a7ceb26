import { hashValue } from "./sha256.js";

const KEY_PREFIX = "fedsearch.read.";
/** The number of consecutive row offsets whose row keys share one entry. */
const BLOCK_ROW_COUNT = 50;

/**
 * @typedef {Pick<import("./address.js").Position, "digest" | "outages">} ReadPage
 * @typedef {{source: string, rowOffset: number}} Drop rowOffset is that of the screen on which source was dropped.
 */

/**
 * @param {number} walkId
 * @param {string | number} part
 */
function formatWalkKey(walkId, part) {
  return `${walkId}_${part}`.replace(/\W/g, "_");
}

/** Remembers what this tab has shown: a digest for each token, and the row keys and the drops of each walk. */
export class ReadPageStore {
  /** @type {Map<string, any>} The entries of this page load, also those that storage refused. */
  #entries = new Map();
  #storage;

  /** @param {Storage | undefined} storage */
  constructor(storage) {
    this.#storage = storage;
  }

  /**
   * @param {string} token
   * @returns {ReadPage}
   */
  getPage(token) {
    return this.#getEntry(hashValue(token)) ?? {};
  }

  /**
   * @param {string} token
   * @param {ReadPage} page
   */
  setPage(token, { digest, outages }) {
    if (digest) this.#setEntry(hashValue(token), { digest, outages });
  }

  /**
   * Stores rowKeys at the offsets from rowOffset on, and reports whether any of them replaces a different key.
   * @param {number} walkId
   * @param {number} rowOffset
   * @param {string[]} rowKeys
   */
  replaceRowKeys(walkId, rowOffset, rowKeys) {
    const modifiedBlocks = new Map();
    /** @type {Record<string, number>} */
    const displacedOffsets = {};
    rowKeys.forEach((rowKey, rowIndex) => {
      const { name, block, index } = this.#locateRow(walkId, rowOffset + rowIndex);
      if (block[index] === rowKey) return;
      const displacedKey = block[index];
      if (displacedKey) {
        displacedOffsets[displacedKey] = Math.min(this.getDisplacedOffset(walkId, displacedKey), rowOffset + rowIndex);
      }
      block[index] = rowKey;
      this.#entries.set(name, block);
      modifiedBlocks.set(name, block);
    });
    for (const [name, block] of modifiedBlocks) this.#setEntry(name, block);
    if (Object.keys(displacedOffsets).length === 0) return false;
    const displacedName = formatWalkKey(walkId, "displaced");
    this.#setEntry(displacedName, { ...this.#getEntry(displacedName), ...displacedOffsets });
    return true;
  }

  /**
   * Returns the least offset at which replaceRowKeys has replaced rowKey, or Infinity.
   * @param {number} walkId
   * @param {string} rowKey
   * @returns {number}
   */
  getDisplacedOffset(walkId, rowKey) {
    return this.#getEntry(formatWalkKey(walkId, "displaced"))?.[rowKey] ?? Infinity;
  }

  /**
   * Returns the first offset from rowOffset on that has no row key.
   * @param {number} walkId
   * @param {number} rowOffset
   */
  findUnreadOffset(walkId, rowOffset) {
    for (let offset = rowOffset; ; offset++) {
      const { block, index } = this.#locateRow(walkId, offset);
      if (!block[index]) return offset;
    }
  }

  /**
   * Lists the sources that were dropped on the screens up to the one at rowOffset.
   * @param {number} walkId
   * @param {number} rowOffset
   */
  listDroppedNames(walkId, rowOffset) {
    return this.#getDrops(walkId).flatMap((drop) => (drop.rowOffset <= rowOffset ? drop.source : []));
  }

  /**
   * @param {number} walkId
   * @param {Drop} drop
   */
  addDrop(walkId, drop) {
    if (this.listDroppedNames(walkId, drop.rowOffset).includes(drop.source)) return;
    this.#setEntry(formatWalkKey(walkId, "drops"), [...this.#getDrops(walkId), drop]);
  }

  /**
   * @param {number} walkId
   * @returns {Drop[]}
   */
  #getDrops(walkId) {
    return this.#getEntry(formatWalkKey(walkId, "drops")) ?? [];
  }

  /**
   * @param {number} walkId
   * @param {number} rowOffset
   */
  #locateRow(walkId, rowOffset) {
    const blockIndex = Math.floor(rowOffset / BLOCK_ROW_COUNT);
    const name = formatWalkKey(walkId, blockIndex);
    /** @type {(string | null)[]} */
    const block = this.#getEntry(name) ?? [];
    return { name, block, index: rowOffset - blockIndex * BLOCK_ROW_COUNT };
  }

  /** @param {string} name */
  #getEntry(name) {
    if (!this.#entries.has(name)) {
      this.#entries.set(name, JSON.parse(this.#storage?.getItem(KEY_PREFIX + name) ?? "null"));
    }
    return this.#entries.get(name);
  }

  /**
   * @param {string} name
   * @param {unknown} value
   */
  #setEntry(name, value) {
    this.#entries.set(name, value);
    try {
      this.#storage?.setItem(KEY_PREFIX + name, JSON.stringify(value));
    } catch {
      // The quota is exhausted. The entry stays in memory, and the current screen's digest in the address.
    }
  }
}
