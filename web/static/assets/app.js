import { Address } from "./model/address.js";
import { BookmarkStore } from "./model/bookmarks.js";
import { fetchExplanation, fetchPage, fetchSession, fetchSources, getProblem } from "./model/client.js";
import { Highlighter } from "./model/highlight.js";
import { describeProblem, listNotices } from "./model/notices.js";
import { Pager } from "./model/pager.js";
import { recoverRequest } from "./model/search-request.js";
import { SignIn } from "./model/sign-in.js";
import { Trail } from "./model/trail.js";
import { BookmarkMenu } from "./view/bookmark-menu.js";
import { getElement } from "./view/dom.js";
import { NoticeList } from "./view/notice-list.js";
import { renderCatalog, renderPageStatus } from "./view/page-status.js";
import { ResultList } from "./view/result-list.js";
import { SearchForm } from "./view/search-form.js";
import { bindShortcuts } from "./view/shortcuts.js";
import { SourcePanel } from "./view/source-panel.js";

/** @typedef {import("./model/screen.js").Screen} Screen */

/** Connects the model to the views. */
class App {
  #address = new Address(window);
  #signIn = new SignIn(window, this.#address);
  #pager = new Pager({
    fetchPage,
    address: this.#address,
    trail: new Trail(sessionStorage),
    onChange: () => this.#handlePagerChange(),
  });
  #form = new SearchForm({
    onSubmit: () => this.#search(),
    onFilterChange: () => this.#pager.screen && this.#search(),
  });
  #resultList = new ResultList();
  #noticeList = new NoticeList((action) => this.#runAction(action));
  #sourcePanel = new SourcePanel((problem) => this.#signIn.handleProblem(problem));
  #bookmarkMenu = new BookmarkMenu(new BookmarkStore(localStorage), () => this.#pager.screen?.bookmark);

  /** @type {Api.SourceInfo[]} */
  #sources = [];
  /** @type {Api.Problem | undefined} Why the sources or the session could not be loaded. */
  #catalogProblem;
  /** @type {Api.Term[]} */
  #terms = [];
  #highlighter = new Highlighter([], []);
  /** The walk that the form and #terms belong to. */
  #walkId = 0;
  #explanationAbortController = new AbortController();
  /** True if the explanation of the walk failed. It is requested again after the next page. */
  #needsExplanation = false;

  start() {
    this.#bindControls();
    this.#signIn.restoreRequest();
    this.#pager.restoreFromAddress();
    void this.#loadCatalog();
    if (!this.#pager.screen) this.#form.focus();
  }

  #bindControls() {
    const list = this.#resultList;
    const showNext = () => this.#pager.showNext();
    const showPrevious = () => this.#pager.showPrevious();
    const openSourcePanel = () => this.#pager.screen && void this.#sourcePanel.open(this.#pager.screen);
    const openHelp = () => getElement("help", HTMLDialogElement).showModal();
    const clickHandlers = {
      next: showNext,
      previous: showPrevious,
      "open-source-panel": openSourcePanel,
      "open-help": openHelp,
      "open-welcome-help": openHelp,
    };
    for (const [id, handler] of Object.entries(clickHandlers)) getElement(id, HTMLElement).onclick = handler;
    window.addEventListener("popstate", () => {
      this.#sourcePanel.close();
      this.#pager.restoreFromAddress();
    });
    bindShortcuts(
      {
        "/": () => this.#form.focus(),
        "?": openHelp,
        j: () => list.moveSelection(1),
        k: () => list.moveSelection(-1),
        o: () => list.openDetail(),
        n: showNext,
        p: showPrevious,
        s: openSourcePanel,
        b: () => this.#bookmarkMenu.open(),
        Escape: () => list.closeDetail(),
      },
      {
        ArrowDown: () => list.moveSelection(1),
        ArrowUp: () => list.moveSelection(-1),
        End: () => list.moveSelection(Infinity),
        Home: () => list.moveSelection(-Infinity),
        Enter: () => list.openDetail(),
        ArrowRight: showNext,
        ArrowLeft: showPrevious,
      },
    );
  }

  async #loadCatalog() {
    try {
      const [sources, session] = await Promise.all([fetchSources(), fetchSession()]);
      this.#signIn.confirmSession();
      this.#catalogProblem = undefined;
      this.#sources = sources;
      this.#form.setSources(sources);
      renderCatalog(sources, (query) => {
        this.#form.setText(query);
        this.#search();
      });
      getElement("account", HTMLElement).hidden = session.auth_mode === "none";
      getElement("user", HTMLElement).textContent = session.user_name ?? "";
    } catch (error) {
      this.#catalogProblem = getProblem(error);
      this.#signIn.handleProblem(this.#catalogProblem);
    }
    this.#setTerms(this.#terms);
  }

  /** @param {Partial<Api.SearchRequest>} [overrides] */
  #search(overrides) {
    this.#pager.open({ ...this.#form.getRequest(), ...overrides });
    // The keys that move through the results work at once.
    if (document.activeElement?.closest("#search-form, #welcome")) getElement("results", HTMLElement).focus();
  }

  #handlePagerChange() {
    const { screen, walkId } = this.#pager;
    if (walkId !== this.#walkId) {
      this.#walkId = walkId;
      this.#startWalk(screen);
    } else if (this.#needsExplanation && screen?.lastPage && !screen.problem) {
      void this.#explainWalk({ page_token: screen.lastPage.page_token }, !screen.initialRequest.query);
    }
    const query = screen?.initialRequest.query;
    if (query && screen.problem?.code === "invalid_query") this.#form.showError(query, screen.problem);
    this.#signIn.handleProblem(screen?.problem);
    this.#render();
  }

  /** @param {Screen | undefined} screen */
  #startWalk(screen) {
    const request = screen?.initialRequest ?? {};
    this.#explanationAbortController.abort();
    this.#form.setRequest(request);
    this.#terms = [];
    this.#highlighter = new Highlighter([], []);
    if (screen) void this.#explainWalk(request, !request.query);
  }

  /**
   * Loads the terms to highlight, in parallel with the first page.
   * @param {Api.SearchRequest} request
   * @param {boolean} fillForm Also show the query, which only the server can read from a token.
   */
  async #explainWalk(request, fillForm) {
    this.#needsExplanation = false;
    this.#explanationAbortController = new AbortController();
    const { signal } = this.#explanationAbortController;
    const result = await fetchExplanation(request, signal).catch(getProblem);
    if (signal.aborted) return;
    if ("code" in result) {
      this.#needsExplanation = true;
      return;
    }
    if (fillForm && !this.#form.isEdited) this.#form.setRequest(recoverRequest(result));
    this.#setTerms(result.terms);
  }

  /** @param {Api.Term[]} terms */
  #setTerms(terms) {
    this.#terms = terms;
    this.#highlighter = new Highlighter(terms, this.#sources);
    this.#render();
  }

  #render() {
    const { screen } = this.#pager;
    const notices = screen ? listNotices(screen) : [];
    if (this.#catalogProblem && !screen?.problem) notices.unshift(describeProblem(this.#catalogProblem));
    this.#noticeList.render(notices);
    this.#resultList.render(screen?.rows ?? [], this.#highlighter);
    renderPageStatus(this.#pager);
  }

  /** @param {import("./model/notices.js").Action} action */
  #runAction({ kind, sourceNames = [] }) {
    const { screen } = this.#pager;
    if (this.#catalogProblem) void this.#loadCatalog();
    const selected = screen?.initialRequest.sources ?? this.#sources.map(({ name }) => name);
    const handlers = {
      retry: () => screen?.load(),
      stop: () => screen?.stop(),
      pass_over: () => screen?.passOverFailures(),
      drop: () => screen?.dropSources(sourceNames),
      search_only: () => this.#search({ sources: sourceNames }),
      search_without: () => this.#search({ sources: selected.filter((name) => !sourceNames.includes(name)) }),
      sign_in: () => this.#signIn.redirectToProvider(),
    };
    handlers[kind]();
  }
}

new App().start();
