import { Sha256 } from "../sha256.js";

const ENCODER = new TextEncoder();

/** A file that grows in the browser's blob storage, outside the page's heap, and is hashed as it grows. */
export class OutputFile {
  /** @type {Blob[]} */
  #parts = [];
  #hash = new Sha256();
  /** @type {string | undefined} */
  #digest;

  /** @param {string} name */
  constructor(name) {
    this.name = name;
  }

  get byteCount() {
    return this.#parts.reduce((sum, { size }) => sum + size, 0);
  }

  get content() {
    return new Blob(this.#parts);
  }

  /** @param {string} text */
  append(text) {
    const bytes = ENCODER.encode(text);
    this.#hash.update(bytes);
    this.#parts.push(new Blob([bytes]));
    return this;
  }

  /** Rejects if the browser has refused a part, which shows only when the part is read. */
  async verifyParts() {
    for (const part of this.#parts) await part.slice(-1).arrayBuffer();
  }

  /** Returns the members that identify the file in a manifest. Nothing may be appended afterwards. */
  describe() {
    this.#digest ??= this.#hash.finish();
    return { file: this.name, byte_count: this.byteCount, sha256: this.#digest };
  }
}
