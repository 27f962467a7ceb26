import { formatFragment } from "../model/address.js";
import { formatNumber, formatTime } from "../model/format.js";
import { createElement, getElement, ignoreDoubleClick } from "./dom.js";

/** @typedef {import("../model/bookmarks.js").Bookmark} Bookmark */

/** @param {Bookmark} bookmark */
function describeBookmark({ rowNumber, savedAt }) {
  const parts = [rowNumber && `Row ${formatNumber(rowNumber)}`, savedAt && `saved ${formatTime(savedAt, " UTC")}`];
  return parts.filter(Boolean).join(" · ");
}

/** The popover that saves, opens and deletes named bookmarks. */
export class BookmarkMenu {
  #popover = getElement("bookmarks", HTMLElement);
  #form = getElement("bookmark-form", HTMLFormElement);
  #nameInput = getElement("bookmark-name", HTMLInputElement);
  #list = getElement("bookmark-list", HTMLElement);
  #status = getElement("bookmark-status", HTMLElement);
  #store;
  #describeScreen;
  #onOpen;

  /**
   * @param {import("../model/bookmarks.js").BookmarkStore | undefined} store undefined if storage is blocked.
   * @param {() => Omit<Bookmark, "name"> | undefined} describeScreen Returns the bookmark of the current screen.
   * @param {(position: Bookmark["position"]) => void} onOpen
   */
  constructor(store, describeScreen, onOpen) {
    this.#onOpen = onOpen;
    this.#store = store;
    this.#describeScreen = describeScreen;
    this.#popover.addEventListener("beforetoggle", () => this.#render(""));
    this.#nameInput.addEventListener("input", () => this.#status.replaceChildren());
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#submitName(this.#nameInput.value.trim());
    });
  }

  open() {
    getElement("open-bookmarks", HTMLElement).click();
  }

  /** @param {string} name */
  #submitName(name) {
    const current = this.#describeScreen();
    if (!current) return;
    const save = () => this.#saveBookmark({ name, ...current }) && this.#render(`Saved “${name}”.`);
    if (!this.#store?.findBookmark(name)) return save();
    this.#status.replaceChildren(
      `A bookmark named “${name}” exists. Choose another name, or `,
      createElement("button", { className: "link", onclick: save }, "replace it"),
      ".",
    );
  }

  /** @param {Bookmark} bookmark */
  #saveBookmark(bookmark) {
    try {
      this.#store?.saveBookmark(bookmark);
      return true;
    } catch {
      this.#status.textContent = "The browser's storage is full. Delete a bookmark first.";
      return false;
    }
  }

  /**
   * Another tab may have used the name since the deletion.
   * @param {Bookmark} bookmark
   */
  #restoreBookmark(bookmark) {
    if (!this.#store?.findBookmark(bookmark.name)) return this.#saveBookmark(bookmark);
    let { name } = bookmark;
    while (this.#store.findBookmark(name)) name += " (restored)";
    if (this.#saveBookmark({ ...bookmark, name })) this.#render(`“${bookmark.name}” exists. Restored as “${name}”.`);
    return false;
  }

  /**
   * Another tab may have replaced bookmark since the list was rendered, and Undo could not restore that one.
   * @param {Bookmark} bookmark
   */
  #deleteBookmark(bookmark) {
    const isUnchanged =
      JSON.stringify(this.#store?.findBookmark(bookmark.name) ?? bookmark) === JSON.stringify(bookmark);
    if (isUnchanged) this.#store?.deleteBookmark(bookmark.name);
    else this.#render(`Another tab has replaced “${bookmark.name}”, so it was not deleted.`);
    return isUnchanged;
  }

  /**
   * A click with a modifier key is left to the browser, which opens another tab or window.
   * @param {MouseEvent} event
   * @param {Bookmark} bookmark
   */
  #openBookmark(event, { position }) {
    this.#popover.hidePopover();
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    this.#onOpen(position);
  }

  /** @param {string} status */
  #render(status) {
    const bookmarks = this.#store?.listBookmarks() ?? [];
    const emptyStatus = this.#store ? "No bookmarks yet." : "This browser blocks storage, so it cannot keep bookmarks.";
    if (this.#status.contains(document.activeElement)) this.#nameInput.focus();
    this.#form.reset();
    this.#form.hidden = !this.#store || !this.#describeScreen();
    this.#list.replaceChildren(...bookmarks.map((bookmark) => this.#createItem(bookmark)));
    this.#status.textContent = status || (bookmarks.length === 0 ? emptyStatus : "");
  }

  /**
   * A deleted bookmark keeps its line until the list is rendered again, so that no other moves under the pointer.
   * @param {Bookmark} bookmark
   */
  #createItem(bookmark) {
    const link = createElement(
      "a",
      { href: formatFragment(bookmark.position), onclick: (event) => this.#openBookmark(event, bookmark) },
      createElement("strong", { dir: "auto" }, bookmark.name),
      bookmark.query && createElement("code", { dir: "auto" }, bookmark.query),
      createElement("span", { className: "muted" }, describeBookmark(bookmark)),
    );
    const button = createElement("button", { className: "link" });
    /** @param {boolean} isDeleted */
    const setDeleted = (isDeleted) => {
      link.inert = isDeleted;
      button.textContent = isDeleted ? "Undo" : "Delete";
      button.ariaLabel = `${isDeleted ? "Undo deleting" : "Delete"} ${bookmark.name}`;
    };
    button.onclick = ignoreDoubleClick(() => {
      if (link.inert ? this.#restoreBookmark(bookmark) : this.#deleteBookmark(bookmark)) setDeleted(!link.inert);
    });
    setDeleted(false);
    return createElement("li", {}, link, button);
  }
}
