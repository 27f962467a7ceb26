/** An entry is 88 bits of an id's hash, 8 bits of flags, the UIDVALIDITY, and a hash each of the header and the content. */
export const ENTRY_WORD_COUNT = 6;
export const FLAGS_WORD = 2;
export const UID_VALIDITY_WORD = 3;
export const HEADER_WORD = 4;
export const CONTENT_WORD = 5;
export const FLAG_BIT_COUNT = 8;
export const MAX_SOURCE_COUNT = 2 ** 16;
/** The table grows by chunks, so that it never copies its entries. */
const CHUNK_ENTRY_COUNT = 2048;
const MAX_LOAD_FACTOR = 0.85;
const SLOTS_PER_ENTRY = 1.4;

/**
 * Entries in the order of their addition, with a hash index by id. A row takes 24 bytes for its entry, 2 for its source
 * and at most 5.6 in the index.
 */
export class EntryTable {
  entryCount = 0;
  /** @type {{words: Uint32Array, sourceIndexes: Uint16Array}[]} */
  #chunks = [];
  /** Uses linear probing. A slot is 0, or the index of an entry plus 1. */
  #slots = new Uint32Array(64);

  /**
   * Returns a view of an entry, through which its flags can be changed.
   * @param {number} index
   */
  getEntry(index) {
    const start = (index % CHUNK_ENTRY_COUNT) * ENTRY_WORD_COUNT;
    return this.#getChunk(index).words.subarray(start, start + ENTRY_WORD_COUNT);
  }

  /**
   * @param {number} index
   * @param {number} wordIndex
   */
  getWord(index, wordIndex) {
    return this.#getChunk(index).words[(index % CHUNK_ENTRY_COUNT) * ENTRY_WORD_COUNT + wordIndex];
  }

  /** @param {number} index */
  getSourceIndex(index) {
    return this.#getChunk(index).sourceIndexes[index % CHUNK_ENTRY_COUNT];
  }

  /** @param {number} flags */
  clearFlags(flags) {
    for (const { words } of this.#chunks) {
      for (let offset = FLAGS_WORD; offset < words.length; offset += ENTRY_WORD_COUNT) words[offset] &= ~flags;
    }
  }

  /**
   * Lists the entries of a source that have the id of entry.
   * @param {number} sourceIndex
   * @param {Uint32Array} entry
   */
  findEntries(sourceIndex, entry) {
    const entries = [];
    const slots = this.#slots;
    for (let slotIndex = entry[0] % slots.length; slots[slotIndex]; slotIndex = (slotIndex + 1) % slots.length) {
      const index = slots[slotIndex] - 1;
      if (this.getWord(index, 0) !== entry[0] || this.getSourceIndex(index) !== sourceIndex) continue;
      const stored = this.getEntry(index);
      const isSameId = stored[1] === entry[1] && (stored[FLAGS_WORD] ^ entry[FLAGS_WORD]) >>> FLAG_BIT_COUNT === 0;
      if (isSameId) entries.push(stored);
    }
    return entries;
  }

  /**
   * Appends a copy of entry, and returns a view of that copy.
   * @param {number} sourceIndex
   * @param {Uint32Array} entry
   */
  appendEntry(sourceIndex, entry) {
    const index = this.entryCount++;
    if (index % CHUNK_ENTRY_COUNT === 0) {
      const words = new Uint32Array(CHUNK_ENTRY_COUNT * ENTRY_WORD_COUNT);
      this.#chunks.push({ words, sourceIndexes: new Uint16Array(CHUNK_ENTRY_COUNT) });
    }
    const stored = this.getEntry(index);
    stored.set(entry);
    this.#getChunk(index).sourceIndexes[index % CHUNK_ENTRY_COUNT] = sourceIndex;
    if (this.entryCount > MAX_LOAD_FACTOR * this.#slots.length) this.#rebuildIndex();
    else this.#insertSlot(index);
    return stored;
  }

  /** @param {number} index */
  #getChunk(index) {
    return this.#chunks[Math.floor(index / CHUNK_ENTRY_COUNT)];
  }

  #rebuildIndex() {
    this.#slots = new Uint32Array(Math.ceil(SLOTS_PER_ENTRY * this.entryCount));
    for (let index = 0; index < this.entryCount; index++) this.#insertSlot(index);
  }

  /** @param {number} index */
  #insertSlot(index) {
    const slots = this.#slots;
    let slotIndex = this.getWord(index, 0) % slots.length;
    while (slots[slotIndex]) slotIndex = (slotIndex + 1) % slots.length;
    slots[slotIndex] = index + 1;
  }
}
