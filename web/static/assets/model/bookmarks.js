const KEY_PREFIX = "fedsearch.bookmark.";

/**
 * @typedef {object} Bookmark
 * @property {string} name
 * @property {string} token
 */

/** Named page tokens. Each has its own storage key, so that tabs do not overwrite each other's bookmarks. */
export class BookmarkStore {
  #storage;

  /** @param {Storage} storage */
  constructor(storage) {
    this.#storage = storage;
  }

  /** @returns {Bookmark[]} The bookmarks, sorted by name. */
  listBookmarks() {
    return Array.from({ length: this.#storage.length }, (_, index) => this.#storage.key(index) ?? "")
      .filter((key) => key.startsWith(KEY_PREFIX))
      .map((key) => ({ name: key.slice(KEY_PREFIX.length), token: this.#storage.getItem(key) ?? "" }))
      .sort((left, right) => left.name.localeCompare(right.name, undefined, { numeric: true }));
  }

  /** @param {string} name */
  hasBookmark(name) {
    return this.#storage.getItem(KEY_PREFIX + name) !== null;
  }

  /**
   * Adds bookmark, or replaces the one with its name. Throws if the storage quota is exhausted.
   * @param {Bookmark} bookmark
   */
  saveBookmark({ name, token }) {
    this.#storage.setItem(KEY_PREFIX + name, token);
  }

  /** @param {string} name */
  deleteBookmark(name) {
    this.#storage.removeItem(KEY_PREFIX + name);
  }
}
