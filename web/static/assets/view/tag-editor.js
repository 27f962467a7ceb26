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
  #form = createElement("form", {}, this.#newTag);
  element = createElement("div", { className: "tag-editor" }, this.#buttons, this.#form, this.#note);

  /** @type {import("../model/address.js").RecordReference | undefined} */
  #reference;
  /** @type {Api.Row | undefined} */
  #row;
  /** @type {ReturnType<typeof setTimeout> | undefined} Set while the note has text that the store lacks. */
  #noteTimer;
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
    window.addEventListener("pagehide", () => this.#saveNote());
  }

  #saveNote() {
    if (this.#noteTimer === undefined) return;
    clearTimeout(this.#noteTimer);
    this.#noteTimer = undefined;
    if (this.#reference) this.#store.setNote(this.#reference, this.#note.value);
  }

  /** @param {Api.Row} row */
  showRow(row) {
    const reference = getReference(row);
    if (JSON.stringify(reference) !== JSON.stringify(this.#reference)) this.#saveNote();
    [this.#reference, this.#row] = [reference, row];
    const [entry, tags] = [this.#store.getEntry(reference), this.#store.listTags()];
    this.element.hidden = !this.#store.isOpen;
    if (this.#noteTimer === undefined && this.#note.value !== (entry.note ?? "")) this.#note.value = entry.note ?? "";
    // The buttons are kept, since one of them may have the focus.
    while (this.#buttons.children.length > tags.length) this.#buttons.lastElementChild?.remove();
    tags.forEach((tag, index) => {
      const button = this.#buttons.children[index] ?? this.#buttons.appendChild(createElement("button"));
      const isSet = entry.tags.includes(tag);
      if (button.textContent !== tag) button.textContent = tag;
      Object.assign(button, {
        className: "chip",
        title: index < 9 ? `Tag (${index + 1})` : "",
        ariaPressed: String(isSet),
        onclick: () => this.#store.setTag(reference, tag, !isSet, row),
      });
    });
  }
}
