const KEY_PREFIX = "fedsearch.previous.";

/**
 * Maps the token of a screen to the token of the screen before it, because a token only leads forward.
 * The links are copied to session storage, so that Previous still works after a reload.
 */
export class Trail {
  /** @type {Map<string, string>} */
  #links = new Map();
  #storage;

  /** @param {Storage} storage */
  constructor(storage) {
    this.#storage = storage;
  }

  /** @param {string} token */
  getPrevious(token) {
    return this.#links.get(token) ?? this.#storage.getItem(KEY_PREFIX + token) ?? undefined;
  }

  /**
   * @param {string} token
   * @param {string} previousToken
   */
  setPrevious(token, previousToken) {
    if (this.#links.get(token) === previousToken) return;
    this.#links.set(token, previousToken);
    try {
      this.#storage.setItem(KEY_PREFIX + token, previousToken);
    } catch {
      // The quota is exhausted. The links stay in memory, and storage makes room for the next ones.
      this.#storage.clear();
    }
  }
}
