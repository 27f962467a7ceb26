import { formatFragment } from "../model/address.js";
import { createElement, getElement } from "./dom.js";

/** The popover that saves, opens and deletes named bookmarks. */
export class BookmarkMenu {
  #popover = getElement("bookmarks", HTMLElement);
  #form = getElement("bookmark-form", HTMLFormElement);
  #nameInput = getElement("bookmark-name", HTMLInputElement);
  #saveButton = getElement("save-bookmark", HTMLElement);
  #list = getElement("bookmark-list", HTMLElement);
  #status = getElement("bookmark-status", HTMLElement);
  #store;
  #getToken;

  /**
   * @param {import("../model/bookmarks.js").BookmarkStore} store
   * @param {() => string | undefined} getToken Returns the bookmark of the current screen.
   */
  constructor(store, getToken) {
    this.#store = store;
    this.#getToken = getToken;
    this.#popover.addEventListener("beforetoggle", () => this.#render(""));
    this.#nameInput.addEventListener("input", () => this.#renderSaveButton());
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#saveBookmark();
    });
  }

  open() {
    getElement("open-bookmarks", HTMLElement).click();
  }

  #saveBookmark() {
    const name = this.#nameInput.value.trim();
    const token = this.#getToken();
    if (!token) return;
    try {
      this.#store.saveBookmark({ name, token });
      this.#render(`Saved “${name}”.`);
    } catch {
      this.#status.textContent = "The browser's storage is full. Delete a bookmark first.";
    }
  }

  #renderSaveButton() {
    this.#saveButton.textContent = this.#store.hasBookmark(this.#nameInput.value.trim()) ? "Replace" : "Save";
  }

  /** @param {string} status */
  #render(status) {
    const bookmarks = this.#store.listBookmarks();
    this.#form.reset();
    this.#form.hidden = !this.#getToken();
    this.#renderSaveButton();
    this.#list.replaceChildren(...bookmarks.map((bookmark) => this.#createItem(bookmark)));
    this.#status.textContent = status || (bookmarks.length === 0 ? "No bookmarks yet." : "");
  }

  /** @param {import("../model/bookmarks.js").Bookmark} bookmark */
  #createItem({ name, token }) {
    const href = formatFragment({ page_token: token });
    const deleteBookmark = () => {
      this.#store.deleteBookmark(name);
      this.#render(`Deleted “${name}”.`);
    };
    return createElement(
      "li",
      {},
      createElement("a", { href, dir: "auto", onclick: () => this.#popover.hidePopover() }, name),
      createElement("button", { className: "link", ariaLabel: `Delete ${name}`, onclick: deleteBookmark }, "Delete"),
    );
  }
}
