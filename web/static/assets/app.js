import { Address } from "./model/address.js";
import { BookmarkStore } from "./model/bookmarks.js";
import {
  fetchExplanation,
  fetchPage,
  fetchPeople,
  fetchSession,
  fetchSources,
  getProblem,
  streamLines,
} from "./model/client.js";
import { CopyIndex } from "./model/copies.js";
import { getRowNumber } from "./model/format.js";
import { Highlighter } from "./model/highlight.js";
import { CheckSession } from "./model/ledger/check-session.js";
import { describeCheck, describeRepeats } from "./model/ledger/notices.js";
import { ReviewSession } from "./model/ledger/review-session.js";
import { describeProblem, listNotices } from "./model/notices.js";
import { Pager } from "./model/pager.js";
import { People } from "./model/people.js";
import { PreviousTokenStore } from "./model/previous-token-store.js";
import { quoteValue } from "./model/query-text.js";
import { ReadPageStore } from "./model/read-page-store.js";
import { describeUnstoredTags } from "./model/review-notices.js";
import { computeRowKey } from "./model/row-digest.js";
import { detectRecoveredSources, ScanProgress } from "./model/scan-progress.js";
import { SearchCount } from "./model/search-count.js";
import { listHints } from "./model/search-hints.js";
import { SignIn } from "./model/sign-in.js";
import { getOwnerId, loadLegacyUserIds } from "./model/storage-owner.js";
import { TagStore } from "./model/tag-store.js";
import { buildStartRequest, convertStartToRange } from "./model/timeline.js";
import { WalkDescription } from "./model/walk-description.js";
import { BookmarkMenu } from "./view/bookmark-menu.js";
import { openLogStore, openStorage, openTokenDatabase } from "./view/browser-storage.js";
import { bindControls } from "./view/controls.js";
import { getElement } from "./view/dom.js";
import { ExportMenu } from "./view/export-menu.js";
import { LedgerMenu } from "./view/ledger-menu.js";
import { NoticeList } from "./view/notice-list.js";
import { renderCatalog, renderPageStatus } from "./view/page-status.js";
import { ResultList } from "./view/result-list.js";
import { ReviewMenu } from "./view/review-menu.js";
import { SearchForm } from "./view/search-form.js";
import { SearchHints } from "./view/search-hints.js";
import { SourcePanel } from "./view/source-panel.js";
import { TermDialog } from "./view/term-dialog.js";
import { TimelineView } from "./view/timeline-view.js";

/** @typedef {import("./model/screen.js").Screen} Screen */

const [localStore, sessionStore] = [openStorage("localStorage"), openStorage("sessionStorage")];

/** Connects the model to the views. */
class App {
  #address = new Address(window);
  /** @type {SignIn} */
  #signIn = new SignIn({
    window,
    storage: sessionStore,
    address: this.#address,
    hasUnsavedWork: () => this.#exportMenu.hasUnsavedWork || !this.#tagStore.isStored,
  });
  #pager = new Pager({
    fetchPage,
    address: this.#address,
    previousTokens: new PreviousTokenStore(openTokenDatabase(sessionStore)),
    readPages: new ReadPageStore(sessionStore),
    onChange: () => this.#handlePagerChange(),
  });
  #walk = new WalkDescription(fetchExplanation, () => this.#handleWalkDescription());
  #scanProgress = new ScanProgress(fetchExplanation, () => this.#render());
  #count = new SearchCount(streamLines, () => this.#renderCount());
  #logStore = openLogStore();
  /** A render can save a note, so it must not start another one at once. */
  #tagStore = new TagStore(this.#logStore, () => queueMicrotask(() => this.#render()));
  #people = new People(fetchPeople, () => {
    this.#form.refreshSuggestions();
    this.#renderCount();
  });
  /** @type {ReviewSession} */
  #reviewSession = new ReviewSession(this.#pager, this.#logStore, { fetchSession: () => this.#loadSession() }, () =>
    this.#render(),
  );
  #checks = new CheckSession({ fetchPage, fetchExplanation, fetchSources, fetchSession }, () => this.#render());
  #ledgerMenu = new LedgerMenu(this.#reviewSession, this.#checks);
  #hints = new SearchHints("hints", (query) => this.#repeatSearch({ query }));
  #remarks = new SearchHints("remarks", (query) => this.#repeatSearch({ query }));
  #timeline = new TimelineView({
    onGoTo: (days) => this.#goTo(days),
    onToggleCount: () => void this.#count.toggle().then(() => this.#signIn.handleProblem(this.#count.problem)),
  });
  /** @type {SearchForm} */
  #form = new SearchForm(
    {
      onSubmit: () => this.#search(),
      onFilterChange: () => this.#pager.screen && this.#search(),
    },
    this.#people,
  );
  #resultList = new ResultList((rowKey) => this.#pager.setOpenRow(rowKey), {
    hasOriginals: (sourceName) => this.#sources.some(({ name, has_content }) => name === sourceName && has_content),
    onProblem: (problem) => this.#signIn.handleProblem(problem),
    onShowThread: (thread) => this.#showThread(thread),
    tagStore: this.#tagStore,
  });
  #noticeList = new NoticeList("notices", (action) => this.#runAction(action));
  #sourcePanel = new SourcePanel((problem) => this.#signIn.handleProblem(problem), this.#count);
  #bookmarkMenu = new BookmarkMenu(
    localStore && new BookmarkStore(localStore),
    () => this.#buildBookmark(),
    (position) => this.#pager.open(position),
  );
  #exportMenu = new ExportMenu(
    () => this.#buildExportSettings(),
    () => this.#signIn.start(),
    sessionStore,
  );

  /** @type {Api.Session | undefined} */
  #session;
  /** @type {Api.SourceInfo[]} */
  #sources = [];
  /** @type {Api.Problem | undefined} Why the sources or the session could not be loaded. */
  #catalogProblem;
  #highlighter = new Highlighter([], []);
  #copyIndex = new CopyIndex();
  /** The walk that the form, #walk and #copyIndex belong to. */
  #walkId = 0;
  /** True if #count was kept from the walk before the current one. */
  #hasInheritedCount = false;
  /** @type {Screen | undefined} The screen that #finishScreen ran for last. */
  #finishedScreen;

  start() {
    bindControls({
      pager: this.#pager,
      checks: this.#checks,
      form: this.#form,
      resultList: this.#resultList,
      sourcePanel: this.#sourcePanel,
      bookmarkMenu: this.#bookmarkMenu,
    });
    new ReviewMenu(this.#tagStore);
    new TermDialog({ getScope: () => this.#form.getRequest(), onSearch: (request) => this.#search(request) });
    getElement("search-again", HTMLElement).onclick = () => this.#repeatSearch();
    window.addEventListener("pagehide", () => (document.body.hidden = this.#session?.auth_mode === "oidc"));
    window.addEventListener("pageshow", () => document.body.hidden && void this.#revalidateSession());
    window.addEventListener("focus", () => {
      if (this.#session?.auth_mode === "oidc") void this.#loadSession().catch(getProblem);
    });
    this.#signIn.restorePosition();
    this.#pager.restoreFromAddress();
    void this.#loadCatalog();
    if (!this.#pager.screen) this.#form.focus();
  }

  async #loadCatalog() {
    try {
      const [sources, session] = await Promise.all([fetchSources(), fetchSession()]);
      this.#signIn.confirmSession();
      this.#catalogProblem = undefined;
      this.#sources = sources;
      this.#setSession(session);
      this.#form.setSources(sources);
      void this.#people.load();
      renderCatalog(sources, (query) => {
        this.#form.setText(query);
        this.#search();
      });
    } catch (error) {
      this.#catalogProblem = getProblem(error);
      this.#signIn.handleProblem(this.#catalogProblem);
    }
    this.#openReview();
    this.#updateHighlighter();
  }

  /** Another user may have signed in through another tab. */
  async #loadSession() {
    const session = await fetchSession();
    this.#setSession(session);
    return session;
  }

  /** @param {Api.Session} session */
  #setSession(session) {
    const ownerId = getOwnerId(session);
    const isSameOwner = this.#session && getOwnerId(this.#session) === ownerId;
    this.#session = session;
    if (isSameOwner) return;
    getElement("account", HTMLElement).hidden = session.auth_mode === "none";
    getElement("user", HTMLElement).textContent = session.user ?? "";
    void loadLegacyUserIds(this.#logStore, session)
      .then((legacyUserIds) => this.#tagStore.open(ownerId, legacyUserIds))
      .then(() => (getElement("open-review", HTMLButtonElement).disabled = false));
    if (!this.#reviewSession.review) return;
    this.#reviewSession.closeReview();
    this.#openReview();
  }

  /** Shows a page from the back/forward cache only to the user who left it, who may have signed out since. */
  async #revalidateSession() {
    const userId = this.#session?.user_id;
    const session = await fetchSession().catch(getProblem);
    if ("user_id" in session && session.user_id === userId) document.body.hidden = false;
    else location.reload();
  }

  /**
   * Starts the search of the current walk again. The form may hold other text, or none while the search is unknown.
   * @param {Partial<Api.SearchRequest>} [overrides]
   */
  async #repeatSearch(overrides) {
    const request = await this.#loadWalkRequest();
    if (request) this.#search({ ...request, ...overrides });
  }

  /** Returns the search of the current walk, unless it cannot be loaded or another walk has started meanwhile. */
  async #loadWalkRequest() {
    const { screen, walkId } = this.#pager;
    if (!this.#walk.request)
      await this.#walk.load({ page_token: screen?.lastPage?.page_token ?? screen?.initialRequest.page_token });
    return walkId === this.#pager.walkId ? this.#walk.request : undefined;
  }

  async #passOverFailures() {
    const { screen } = this.#pager;
    if (!screen?.isBackwardFirstPage) return screen?.passOverFailures();
    const request = await this.#loadWalkRequest();
    if (!request || screen !== this.#pager.screen) return;
    this.#pager.readFirstPageForward(request);
    // A query selects the sources anew.
    this.#startWalk(request);
  }

  /** @param {Partial<Api.SearchRequest>} [overrides] */
  #search(overrides) {
    this.#pager.open({ ...this.#form.getRequest(), ...overrides });
    // The keys that move through the results work at once. A low window has no space for both the form and the progress.
    if (document.activeElement?.closest("#search-form, #welcome"))
      getElement("results", HTMLElement).focus({ preventScroll: matchMedia("(height >= 520px)").matches });
  }

  /**
   * Searches all sources, whatever the form selects. A selection of those with conversations would stay for the next search.
   * @param {string} thread
   */
  #showThread(thread) {
    const sources = this.#sources.filter(({ fields }) => fields.thread);
    this.#search({
      query: `thread:${quoteValue(thread)}`,
      sources: undefined,
      order: sources.every(({ sortable }) => sortable) ? "oldest" : "interleave",
    });
  }

  /** @param {import("./model/timeline.js").Days} days */
  #goTo(days) {
    if (!this.#walk.request) return;
    this.#pager.open({
      ...buildStartRequest(this.#walk.request, days),
      allow_incomplete: this.#pager.screen?.allowIncomplete,
    });
    getElement("results", HTMLElement).focus();
  }

  #buildBookmark() {
    const { position, screen } = this.#pager;
    const rowNumber = screen?.lastPage && getRowNumber(screen.rowOffset);
    return position && { position, query: this.#walk.request?.query, rowNumber, savedAt: new Date().toISOString() };
  }

  #buildExportSettings() {
    const { request } = this.#walk;
    if (!request || !this.#session || !this.#pager.screen?.bookmark) return undefined;
    return { request, sources: this.#sources, operator: { server: location.origin } };
  }

  #handlePagerChange() {
    const { screen, walkId } = this.#pager;
    this.#reviewSession.followPager();
    if (walkId !== this.#walkId) {
      this.#walkId = walkId;
      this.#startWalk(screen?.initialRequest ?? {});
    } else if (this.#walk.hasFailed && screen?.lastPage && !screen.problem) {
      void this.#walk.load({ page_token: screen.lastPage.page_token });
    }
    this.#showProblem(screen);
    this.#scanProgress.update(screen, walkId);
    this.#render();
    if (screen?.status === "done" && screen !== this.#finishedScreen) this.#finishScreen(screen);
    // The pager does not report the screens that quick presses skip, so those cost no request.
    if (!this.#pager.revalidation?.replacement) this.#pager.revalidation?.start();
  }

  /** @param {Screen | undefined} screen */
  #showProblem(screen) {
    const query = screen?.initialRequest.query;
    if (query && screen.problem?.code === "invalid_query") this.#form.showError(query, screen.problem);
    this.#signIn.handleProblem(screen?.problem);
  }

  /** @param {Api.SearchRequest} request */
  #startWalk(request) {
    this.#form.setRequest(request);
    this.#walk.reset(request);
    // Going to a date moves within the search that was counted.
    if (!request.start_time) this.#count.reset();
    this.#hasInheritedCount = this.#count.status !== "idle";
    this.#highlighter = new Highlighter([], []);
    this.#copyIndex = new CopyIndex();
  }

  /** @param {Screen} screen The current screen, which has all its rows. */
  #finishScreen(screen) {
    this.#finishedScreen = screen;
    // An earlier request for the session may have failed.
    if (!this.#reviewSession.review) this.#openReview();
    if (screen.initialRequest.record) this.#pager.setOpenRow(computeRowKey(screen.rows[0]));
    if (screen.nextToken && screen.earlierOutages.length > 0) void detectRecoveredSources(screen, fetchExplanation);
  }

  #handleWalkDescription() {
    // Only the server can read the query from a token, or say how it has read a pasted list of addresses.
    const { request = {} } = this.#walk;
    if (!this.#form.isEdited && request.query !== this.#pager.screen?.initialRequest.query)
      this.#form.setRequest(request);
    else if (this.#pager.screen?.problem?.code !== "invalid_query") this.#form.setSearchedQuery(request.query);
    this.#openReview();
    // Going to a date selects the sources anew, and the configuration or the user's grants may have changed.
    if (this.#hasInheritedCount && !this.#count.coversSources(this.#walk.searchedNames)) this.#count.reset();
    this.#updateHighlighter();
  }

  #openReview() {
    const { isLoaded, request } = this.#walk;
    if (isLoaded && request?.query) void this.#reviewSession.open(request.query, this.#sources);
  }

  #updateHighlighter() {
    this.#highlighter = new Highlighter(this.#walk.terms, this.#sources);
    this.#render();
  }

  #render() {
    const { screen, openRow } = this.#pager;
    this.#checks.followPager(this.#pager, this.#reviewSession.review, this.#walk.request);
    const { listedRows } = this.#checks;
    const groups = listedRows ? listedRows.map((row) => ({ rows: [row], isNew: true })) : this.#groupScreenRows();
    renderPageStatus(this.#pager, this.#walk.request?.order, this.#scanProgress.listSources(), this.#checks);
    this.#count.update(screen, this.#walk.request);
    this.#renderCount();
    this.#exportMenu.render();
    this.#ledgerMenu.render(screen?.isSearch === true && screen.problem?.code !== "invalid_query");
    this.#resultList.render({
      rows: listedRows ?? screen?.rows ?? [],
      groups,
      highlighter: this.#highlighter,
      openRow,
    });
  }

  /** Records the rows of the current screen in the ledger, and returns those to show. */
  #groupScreenRows() {
    const [session, { rows = [], rowOffset = 0 } = {}] = [this.#reviewSession, this.#pager.screen];
    session.recordScreen();
    const newRows = session.listNewRows();
    return this.#copyIndex
      .groupRows(rows, rowOffset, (row) => session.isDroppedRow(row))
      .map((group) => ({
        ...group,
        isDisplaced: group.rows.some((row) => this.#pager.isDisplacedRow(row) || session.hasRepeatedId(row)),
        isNew: group.rows.some((row) => newRows.includes(row)),
      }));
  }

  /** Renders the parts that depend on the count: the timeline, the notices and the hints. */
  #renderCount() {
    const [{ screen }, checks, sources] = [this.#pager, this.#checks, this.#sources];
    checks.followCount(screen, this.#count);
    document.body.classList.toggle("checking-arrivals", checks.isBusy || this.#reviewSession.isOpening);
    const progress = this.#scanProgress.listSources();
    const notices = checks.listedRows
      ? []
      : [
          ...listNotices(this.#pager, sources, progress, this.#count.rowSurplus, this.#walk.request?.order),
          ...describeRepeats(this.#reviewSession),
        ];
    if (this.#catalogProblem && !screen?.problem) notices.unshift(describeProblem(this.#catalogProblem));
    this.#noticeList.render([...describeUnstoredTags(this.#tagStore), ...notices, ...describeCheck(checks, sources)]);
    this.#timeline.render(screen, this.#count);
    const { above, below } = listHints(screen, this.#walk, sources, this.#count, this.#people);
    this.#hints.render(above);
    this.#remarks.render(below);
  }

  /** @param {import("./model/notices.js").Action} action */
  #runAction({ kind, sourceNames = [] }) {
    const { screen } = this.#pager;
    if (this.#catalogProblem && kind !== "sign_in") void this.#loadCatalog();
    const selected = screen?.initialRequest.sources ?? this.#sources.map(({ name }) => name);
    const handlers = {
      retry: () => screen?.load(),
      stop: () => {
        screen?.stop();
        this.#count.pause();
      },
      revalidate: () => this.#pager.revalidation?.start(),
      mixed_order: () => this.#repeatSearch({ order: "interleave" }),
      show_repeats: () => this.#reviewSession.revealRepeats(),
      resume_check: () => this.#checks.resume(),
      pause_check: () => this.#checks.pause(),
      close_check: () => this.#checks.discard(),
      restart_in_check: () => this.#checks.resume({ restart_sources: sourceNames }),
      drop_in_check: () => this.#checks.resume({ drop_sources: sourceNames }),
      show_found: () => this.#checks.move(1),
      hide_found: () => this.#checks.closeList(),
      go_back: () => history.back(),
      pass_over: () => this.#passOverFailures(),
      drop: () => screen?.dropSources(sourceNames),
      restart: () => this.#pager.restartSources(sourceNames),
      search_only: () => this.#repeatSearch({ sources: sourceNames }),
      search_without: () =>
        this.#repeatSearch({
          sources: selected.filter((name) => !sourceNames.includes(name)),
          start_time: screen?.initialRequest.start_time,
        }),
      search_from: () =>
        this.#pager.open(convertStartToRange(screen?.initialRequest ?? {}, screen?.problem, this.#sources)),
      first_page: () => this.#repeatSearch(),
      sign_in: () => this.#signIn.start(),
    };
    handlers[kind]();
  }
}

new App().start();
