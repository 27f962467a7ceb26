import { hashValue } from "./sha256.js";

/**
 * @typedef {object} Database A persistent map. It never rejects: a failed read gives undefined.
 * @property {(key: string) => Promise<string | undefined>} get
 * @property {(key: string, value: string) => Promise<void>} set
 *
 * @typedef {{page_token: string, digest?: string}} PreviousPage digest identifies the rows that were read there.
 */

/**
 * Maps the token of a screen to the token of the screen before it, because not every walk can be read backward.
 * The entries are copied to a database, since Web Storage has room for only about 1,000 tokens.
 */
export class PreviousTokenStore {
  /** @type {Map<string, string>} Each value is a token, optionally followed by a space and a digest. */
  #entries = new Map();
  #database;

  /** @param {Database} database */
  constructor(database) {
    this.#database = database;
  }

  /**
   * Returns an entry that was set or loaded since the page load.
   * @param {string} token
   * @returns {PreviousPage | undefined}
   */
  getPrevious(token) {
    const [page_token, digest] = this.#entries.get(token)?.split(" ") ?? [];
    return page_token ? { page_token, digest } : undefined;
  }

  /**
   * Makes the stored entry of token, if there is one, available to getPrevious.
   * @param {string} token
   */
  async loadPrevious(token) {
    const value = await this.#database.get(hashValue(token));
    if (value && !this.#entries.has(token)) this.#entries.set(token, value);
  }

  /**
   * @param {string} token
   * @param {PreviousPage} previous
   */
  setPrevious(token, { page_token, digest }) {
    const value = digest ? `${page_token} ${digest}` : page_token;
    if (this.#entries.get(token) === value) return;
    this.#entries.set(token, value);
    void this.#database.set(hashValue(token), value);
  }
}
