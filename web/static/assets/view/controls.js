import { discardDisplacedClicks, getElement } from "./dom.js";
import { bindShortcuts } from "./shortcuts.js";

/**
 * Binds the toolbar's buttons, the keys and the browser's Back and Forward.
 * @param {object} parts
 * @param {import("../model/pager.js").Pager} parts.pager
 * @param {import("./search-form.js").SearchForm} parts.form
 * @param {import("./result-list.js").ResultList} parts.resultList
 * @param {import("./source-panel.js").SourcePanel} parts.sourcePanel
 * @param {import("./bookmark-menu.js").BookmarkMenu} parts.bookmarkMenu
 */
export function bindControls({ pager, form, resultList, sourcePanel, bookmarkMenu }) {
  /**
   * Every press counts, but a key that is held down queues no moves that would outlast it.
   * @param {1 | -1} step
   * @returns {(event: Event) => void}
   */
  const bindMove = (step) => (event) => {
    const isHeld = event instanceof KeyboardEvent && event.repeat;
    if (!isHeld || (step > 0 ? pager.screen?.nextToken : pager.previousToken)) pager.move(step);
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
    "open-help": openHelp,
    "open-welcome-help": openHelp,
  };
  for (const [id, handler] of Object.entries(clickHandlers)) getElement(id, HTMLElement).onclick = handler;
  discardDisplacedClicks();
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
      s: openSourcePanel,
      b: () => bookmarkMenu.open(),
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
