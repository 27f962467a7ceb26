import { discardDisplacedClicks, getElement, ignoreDoubleClick } from "./dom.js";
import { bindShortcuts } from "./shortcuts.js";

/** Gives the style sheet the sizes that keep the paging controls and the notices in view in a low window. */
function trackStickyOffsets() {
  const [toolbar, paging, notices] = ["toolbar", "paging", "notices"].map((id) => getElement(id, HTMLElement));
  const observer = new ResizeObserver(() => {
    const chipsHeight = Math.max(0, paging.offsetTop - 4);
    const sizes = { chips: chipsHeight, paging: toolbar.offsetHeight - chipsHeight, notices: notices.offsetHeight };
    for (const [name, size] of Object.entries(sizes))
      document.documentElement.style.setProperty(`--${name}-height`, `${size}px`);
  });
  for (const element of [toolbar, paging, notices]) observer.observe(element);
}

/**
 * Binds the toolbar's buttons, the keys and the browser's Back and Forward.
 * @param {object} parts
 * @param {import("../model/pager.js").Pager} parts.pager
 * @param {import("../model/ledger/check-session.js").CheckSession} parts.checks
 * @param {import("./search-form.js").SearchForm} parts.form
 * @param {import("./result-list.js").ResultList} parts.resultList
 * @param {import("./source-panel.js").SourcePanel} parts.sourcePanel
 * @param {import("./bookmark-menu.js").BookmarkMenu} parts.bookmarkMenu
 */
export function bindControls({ pager, checks, form, resultList, sourcePanel, bookmarkMenu }) {
  /**
   * Every press counts, but a key that is held down queues no moves that would outlast it.
   * @param {1 | -1} step
   * @returns {(event: Event) => void}
   */
  const bindMove = (step) => (event) => {
    const isHeld = event instanceof KeyboardEvent && event.repeat;
    if (checks.listedRows) checks.move(step);
    else if (!isHeld || (step > 0 ? pager.screen?.nextToken : pager.previousToken)) pager.move(step);
  };
  const [showNext, showPrevious] = [bindMove(1), bindMove(-1)];
  const openSourcePanel = () => pager.screen?.isSearch && void sourcePanel.open(pager.screen, pager.unverifiedNames);
  const openHelp = () => getElement("help", HTMLDialogElement).showModal();
  const editQuery = () => {
    // In a low window the open row replaces the header.
    if (!getElement("query", HTMLElement).checkVisibility()) resultList.closeDetail();
    form.focus();
  };
  const clickHandlers = {
    next: showNext,
    previous: showPrevious,
    "open-source-panel": openSourcePanel,
    coverage: openSourcePanel,
    "check-rows": ignoreDoubleClick(() => checks.start()),
    "open-help": openHelp,
    "open-welcome-help": openHelp,
  };
  for (const [id, handler] of Object.entries(clickHandlers)) getElement(id, HTMLElement).onclick = handler;
  discardDisplacedClicks();
  trackStickyOffsets();
  window.addEventListener("popstate", () => {
    sourcePanel.close();
    pager.restoreFromAddress();
  });
  bindShortcuts(
    {
      "/": editQuery,
      "?": openHelp,
      j: () => resultList.moveSelection(1),
      k: () => resultList.moveSelection(-1),
      o: () => resultList.openDetail(),
      m: () => resultList.showNextMatch(),
      n: showNext,
      p: showPrevious,
      g: () => getElement("start-date", HTMLElement).focus(),
      c: () => checks.isBusy || checks.listedRows || checks.start(),
      s: openSourcePanel,
      b: () => bookmarkMenu.open(),
      ...Object.fromEntries(
        Array.from("123456789", (key, index) => [
          key,
          (/** @type {KeyboardEvent} */ { repeat }) => repeat || resultList.toggleTag(index),
        ]),
      ),
      Escape: () => resultList.closeDetail(),
    },
    {
      ArrowDown: () => resultList.moveSelection(1),
      ArrowUp: () => resultList.moveSelection(-1),
      End: () => resultList.moveSelection(Infinity),
      Home: () => resultList.moveSelection(-Infinity),
      Enter: () => resultList.openDetail(),
      ArrowRight: showNext,
      ArrowLeft: showPrevious,
    },
  );
}
