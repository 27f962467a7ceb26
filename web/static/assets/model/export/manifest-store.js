import { OutputFile } from "./output-file.js";

const MANIFEST_KEY = "fedsearch.manifest";

/** Keeps the manifest of an export whose rows were saved, so that a reload does not lose it. It holds no row. */
export class ManifestStore {
  #storage;

  /** @param {Storage | undefined} storage */
  constructor(storage) {
    this.#storage = storage;
  }

  loadManifest() {
    const value = this.#storage?.getItem(MANIFEST_KEY);
    if (!value) return undefined;
    const { name, text } = JSON.parse(value);
    return new OutputFile(name).append(text);
  }

  /**
   * @param {string} name
   * @param {string} text
   */
  saveManifest(name, text) {
    try {
      this.#storage?.setItem(MANIFEST_KEY, JSON.stringify({ name, text }));
    } catch {
      // The quota is exhausted. The browser still asks before it unloads the page.
    }
  }

  deleteManifest() {
    this.#storage?.removeItem(MANIFEST_KEY);
  }
}
