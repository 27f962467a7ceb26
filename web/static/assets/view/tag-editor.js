import { describeTagStorage } from "../model/review-notices.js";
import { getReference } from "../model/row-marks.js";
import { createElement } from "./dom.js";

const NOTE_DELAY_MILLISECONDS = 500;
const MAX_NOTE_LENGTH = 20_000;

/** The tags and the note of one row, in its detail pane. */
export class TagEditor {
  #buttons = createElement("span", { className: "tag-buttons", role: "group", ariaLabel: "Tags" });
  #newTag = createElement("input", {
    className: "button",
    ariaLabel: "New tag",
    placeholder: "New tag",
    maxLength: 60,
  });
  #note = createElement("textarea", { ariaLabel: "Note", placeholder: "Note", rows: 1, maxLength: MAX_NOTE_LENGTH });
  #warning = createElement("small", { className: "tag-warning" });
  #form = createElement("form", {}, this.#newTag);
  element = createElement("div", { className: "tag-editor" }, this.#buttons, this.#form, this.#note, this.#warning);

  /** @type {import("../model/address.js").RecordReference | undefined} */
  #reference;
  /** @type {Api.Row | undefined} */
  #row;
  /** @type {ReturnType<typeof setTimeout> | undefined} Set while the note has text that the store lacks. */
  #noteTimer;
  /** @type {import("../model/register.js").Clock} That of the stored note which #note showed last. */
  #noteClock = {};
  #store;

  /** @param {import("../model/tag-store.js").TagStore} store */
  constructor(store) {
    this.#store = store;
    this.#form.onsubmit = (event) => {
      event.preventDefault();
      if (this.#reference) store.setTag(this.#reference, this.#newTag.value, true, this.#row);
      this.#newTag.value = "";
    };
    this.#note.oninput = () => {
      clearTimeout(this.#noteTimer);
      this.#noteTimer = setTimeout(() => this.#saveNote(), NOTE_DELAY_MILLISECONDS);
    };
    this.#note.onblur = () => this.#saveNote();
    for (const input of [this.#newTag, this.#note]) {
      input.onkeydown = ({ key }) => void (key === "Escape" && input.closest("article")?.focus());
    }
    for (const type of ["blur", "beforeunload", "pagehide"]) window.addEventListener(type, () => this.#saveNote());
  }

  #saveNote() {
    if (this.#noteTimer === undefined) return;
    clearTimeout(this.#noteTimer);
    this.#noteTimer = undefined;
    if (!this.#reference) return;
    this.#store.setNote(this.#reference, this.#note.value, this.#noteClock);
    this.#showNote(this.#reference);
  }

  /** @param {import("../model/address.js").RecordReference} reference */
  #showNote(reference) {
    if (this.#noteTimer !== undefined) return;
    const { note } = this.#store.getEntry(reference);
    if (this.#note.value !== note) this.#note.value = note;
    this.#noteClock = this.#store.getNoteClock(reference);
  }

  /** @param {Api.Row} row */
  showRow(row) {
    const reference = getReference(row);
    const isOtherRow = JSON.stringify(reference) !== JSON.stringify(this.#reference);
    if (isOtherRow) {
      this.#saveNote();
      this.#newTag.value = "";
    }
    [this.#reference, this.#row] = [reference, row];
    const [entry, tags] = [this.#store.getEntry(reference), this.#store.listTags()];
    this.element.hidden = !this.#store.isOpen;
    this.#showNote(reference);
    this.#warning.textContent = describeTagStorage(this.#store);
    // The buttons are kept, since one of them may have the focus.
    while (this.#buttons.children.length > tags.length) this.#buttons.lastElementChild?.remove();
    tags.forEach((tag, index) => {
      const button = this.#buttons.children[index] ?? this.#buttons.appendChild(createElement("button"));
      const isSet = entry.tags.includes(tag);
      // The button of an unused tag stays while its row is open, so that a removal can be undone.
      const wasShown = !isOtherRow && button.textContent === tag && !button.hasAttribute("hidden");
      if (button.textContent !== tag) button.textContent = tag;
      Object.assign(button, {
        className: "chip",
        hidden: !wasShown && !this.#store.getUsedTags().has(tag),
        title: index < 9 ? `Tag (${index + 1})` : "",
        ariaPressed: String(isSet),
        onclick: () => this.#store.setTag(reference, tag, !isSet, row),
      });
    });
  }
}
