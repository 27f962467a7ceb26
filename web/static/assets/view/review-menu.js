import { formatFragment } from "../model/address.js";
import { formatCount } from "../model/format.js";
import { CONFLICT_TAG } from "../model/review-entry.js";
import { parseReviewFile, readTextFile, ReviewFileError } from "../model/review-file.js";
import { describeTagStorage } from "../model/review-notices.js";
import { createElement, getElement, ignoreDoubleClick, saveFile } from "./dom.js";

const CLEAR_LABEL = "Remove all tags and notes";
const MAX_LISTED_ROW_COUNT = 500;

/** The popover that lists the tagged rows, and that saves and loads the review file. */
export class ReviewMenu {
  #popover = getElement("review", HTMLElement);
  #status = getElement("review-status", HTMLElement);
  #clearButton = getElement("clear-review", HTMLElement);
  #fileInput = getElement("review-file", HTMLInputElement);
  #store;

  /** @param {import("../model/tag-store.js").TagStore} store */
  constructor(store) {
    this.#store = store;
    getElement("save-review", HTMLElement).onclick = () => void this.#saveFile();
    getElement("load-review", HTMLElement).onclick = () => this.#fileInput.click();
    this.#fileInput.onchange = () => void this.#loadFile();
    this.#clearButton.onclick = ignoreDoubleClick(() => void this.#clearReview());
    this.#popover.addEventListener("beforetoggle", ({ newState }) => {
      if (newState === "closed") return;
      this.#showStatus("");
      void store.synchronize().then(() => this.#renderTags());
    });
    window.addEventListener("focus", () => void store.synchronize());
    window.addEventListener("beforeunload", (event) => store.isStored || event.preventDefault());
  }

  /** @param {string} text */
  #showStatus(text) {
    this.#status.textContent = text || describeTagStorage(this.#store);
    this.#clearButton.textContent = CLEAR_LABEL;
    this.#renderTags();
  }

  #renderTags() {
    const entries = this.#store.listEntries();
    const groups = [
      ...this.#store.listTags().map((tag) =>
        this.#createGroup(
          tag,
          entries.filter(({ tags }) => tags.includes(tag)),
        ),
      ),
      this.#createGroup(
        "With a note",
        entries.filter(({ note }) => note),
      ),
      this.#createGroup("With notes that differ", this.#store.listCombinedNotes()),
    ];
    const rowCount = entries.filter(({ tags, note }) => tags.length > 0 || note).length;
    getElement("review-summary", HTMLElement).textContent = `Tags or notes on ${formatCount(rowCount, "row")}.`;
    getElement("review-tags", HTMLElement).replaceChildren(...groups);
  }

  /**
   * @param {string} label
   * @param {import("../model/review-entry.js").ReviewEntry[]} entries
   */
  #createGroup(label, entries) {
    if (entries.length === 0) return "";
    const items = entries.slice(-MAX_LISTED_ROW_COUNT).map(({ source, id, uid_validity, note }) => {
      const href = formatFragment({ record: { source, id, ...(uid_validity && { uid_validity }) } });
      const onclick = () => this.#popover.hidePopover();
      return createElement("li", {}, createElement("a", { href, onclick, title: note ?? "" }, `${source} · ${id}`));
    });
    const remark = items.length < entries.length && `The last ${items.length} are listed.`;
    const summary = createElement("summary", {}, `${label}: ${formatCount(entries.length, "row")}`);
    return createElement("details", {}, summary, createElement("ul", {}, ...items), remark);
  }

  async #saveFile() {
    saveFile(new Blob(await this.#store.formatFile()), "review.jsonl");
    this.#store.recordSave();
    this.#showStatus("");
  }

  async #loadFile() {
    const file = this.#fileInput.files?.[0];
    if (!file) return;
    try {
      const changedCount = await this.#store.mergeFile(parseReviewFile(await readTextFile(file)));
      const conflictCount = this.#store.listEntries().filter(({ tags }) => tags.includes(CONFLICT_TAG)).length;
      const conflicts = `The reviews differ on ${formatCount(conflictCount, "row")}, tagged “${CONFLICT_TAG}”.`;
      const noteCount = this.#store.listCombinedNotes().length;
      const sentences = [
        `${file.name} has changed ${formatCount(changedCount, "row")}.`,
        conflictCount > 0 && conflicts,
        noteCount > 0 && `The notes differ on ${formatCount(noteCount, "row")}, and both are kept.`,
      ];
      this.#showStatus(sentences.filter(Boolean).join(" "));
    } catch (error) {
      if (!(error instanceof ReviewFileError)) throw error;
      this.#showStatus(`${error.message} Nothing was loaded.`);
    }
    this.#fileInput.value = "";
  }

  async #clearReview() {
    if (this.#clearButton.textContent === CLEAR_LABEL) {
      this.#status.textContent = "This cannot be undone. Save the review first if you need it.";
      this.#clearButton.textContent = "Remove them";
      return;
    }
    const isCleared = await this.#store.clear();
    this.#showStatus(isCleared ? "The tags and notes are removed." : "The browser cannot store the removal.");
  }
}
