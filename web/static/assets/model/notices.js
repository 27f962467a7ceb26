import { describeCountMismatch, describeMovedStart, describeOverlap } from "./arrivals.js";
import { formatCount, formatNames, formatNumber } from "./format.js";
import {
  blocksPosition,
  buildSourceActions,
  isOutage,
  isPermanentFailure,
  listRestartable,
  listSourceNames,
} from "./source-failures.js";

/**
 * @typedef {import("./screen.js").Screen} Screen
 *
 * @typedef {"retry" | "stop" | "pass_over" | "drop" | "restart" | "search_without" | "search_only" | "first_page"
 *   | "search_from" | "sign_in" | "go_back" | "revalidate" | "mixed_order" | "show_repeats" | CheckActionKind} ActionKind
 *
 * @typedef {"resume_check" | "pause_check" | "close_check" | "restart_in_check" | "drop_in_check" | "show_found"
 *   | "hide_found"} CheckActionKind
 *
 * @typedef {object} Action
 * @property {ActionKind} kind
 * @property {string} label
 * @property {string[]} [sourceNames]
 *
 * @typedef {object} Notice
 * @property {"problem" | "waiting" | "progress" | "incomplete" | "deferred" | "changed" | "previous" | "export"
 *   | "start" | "repeats" | "value" | "limits" | "count" | "overlap" | "stale" | "unread" | "check" | "tags"} id
 * @property {"error" | "warning" | "info"} severity
 * @property {string} title
 * @property {string} text
 * @property {Api.SourceFailure[]} [failures]
 * @property {import("./scan-progress.js").SourceProgress[]} [progress]
 * @property {Action[]} actions
 */

/** @type {Record<string, string>} */
const PROBLEM_TITLES = {
  invalid_request: "The request is not valid",
  invalid_token: "This bookmark cannot be opened",
  token_budget_exceeded: "This search is too large",
  request_too_large: "This search is too large",
  unauthenticated: "You are not signed in",
  forbidden: "You do not have access",
  not_found: "This row cannot be opened",
  overloaded: "The server is busy",
  token_too_new: "The servers are being upgraded",
  network_error: "The server cannot be reached",
};

const UNRETRYABLE_CODES = new Set([
  "invalid_request",
  "invalid_token",
  "token_budget_exceeded",
  "request_too_large",
  "not_found",
  "export_too_large",
  "export_failed",
]);

/** @type {Action} */
const RETRY = { kind: "retry", label: "Retry" };
/** @type {Action} */
const STOP = { kind: "stop", label: "Stop" };
/** @type {Action} */
const MIXED_ORDER = { kind: "mixed_order", label: "Use the mixed order" };
/** @type {Action} */
const CONTINUE = { kind: "retry", label: "Continue" };

/**
 * Lists what the user must know about the current screen besides its rows, most urgent first.
 * @param {Partial<Pick<import("./pager.js").Pager, "screen" | "reviewRow" | "isPreviousUnknown"
 *   | "isFirstScreen" | "revalidation" | "overlapRowCount">>} pager
 * @param {{name: string}[]} sources The sources that the user may read.
 * @param {import("./scan-progress.js").SourceProgress[]} [progress]
 * @param {number} [rowSurplus] By how many rows the row numbers exceed the search's count.
 * @param {Api.Order} [order] That of the walk, once it is known.
 * @returns {Notice[]}
 */
export function listNotices(pager, sources = [], progress = [], rowSurplus = 0, order = undefined) {
  const { screen, reviewRow, isPreviousUnknown, isFirstScreen = false, revalidation, overlapRowCount = 0 } = pager;
  if (!screen) return [];
  return [
    describeScreenProblem(screen, isFirstScreen, sources, order),
    describeUnknownValues(screen),
    describeBlock(screen, sources),
    reviewRow ? describeChange(reviewRow) : undefined,
    describeOverlap(screen, overlapRowCount),
    describeMovedStart(screen),
    describeCountMismatch(screen, rowSurplus),
    revalidation?.buildNotice(),
    describeProgress(screen, progress),
    describeIncompleteness(screen, sources),
    describeLimits(screen),
    describeDeferral(screen),
    isPreviousUnknown ? describeMissingPrevious(screen) : undefined,
  ].flatMap((notice) => notice ?? []);
}

/**
 * @param {Screen} screen
 * @param {boolean} isFirstScreen
 * @param {{name: string}[]} sources
 * @param {Api.Order | undefined} order
 */
function describeScreenProblem(screen, isFirstScreen, sources, order) {
  return (
    describeUnseekable(screen) ??
    describeOrderRefusal(screen, order) ??
    describeBackwardRefusal(screen, isFirstScreen) ??
    describeRefusal(screen, sources)
  );
}

/**
 * Describes a refusal that a time order has caused, and that no retry can lift.
 * @param {Screen} screen
 * @param {Api.Order | undefined} order
 * @returns {Notice | undefined}
 */
function describeOrderRefusal(screen, order = "interleave") {
  const { problem } = screen;
  if (!problem || order === "interleave") return undefined;
  if (problem.code === "token_budget_exceeded") return { ...describeProblem(problem), actions: [MIXED_ORDER] };
  const failures = problem.sources?.filter(({ code }) => code === "unsupported_order") ?? [];
  if (failures.length === 0) return undefined;
  return {
    id: "problem",
    severity: "error",
    title: `${formatNames(listSourceNames(failures))} could not be searched`,
    text: "A time order needs sources that sort by time. The mixed order searches every source.",
    failures,
    actions: [MIXED_ORDER, ...listContinueActions(screen, failures)],
  };
}

/** @type {Record<string, string>} The server gives no reason in the mixed order. */
const NO_PREVIOUS_TEXTS = {
  interleave: "In the mixed order a bookmark only leads forward. Newest first and oldest first also lead back.",
  undeclared_null_keys:
    "One of the sources cannot be read backward until an operator adds the setting null_keys to its entry.",
  unseekable_source:
    "One of the sources cannot be read backward, because it does not filter by time or its entry has no null_keys.",
  unordered_ties: "One of the sources lists rows with the same time in an order that cannot be reversed.",
  incomplete: "A source was passed over, dropped or read again, so the earlier pages cannot be computed from here.",
  token_size: "The bookmark has no room to lead back through this many sources with this query.",
  scanning: "It is known once the scan has found a row.",
};

/**
 * @param {Screen} screen
 * @returns {Notice}
 */
function describeMissingPrevious({ noPreviousReason = "interleave" }) {
  return {
    id: "previous",
    severity: "info",
    title: "The previous page is not known",
    text: `It was not read in this browser. ${NO_PREVIOUS_TEXTS[noPreviousReason] ?? ""}`,
    actions: [{ kind: "first_page", label: "Go to the first page" }],
  };
}

/**
 * @param {number} reviewRow
 * @returns {Notice}
 */
function describeChange(reviewRow) {
  return {
    id: "changed",
    severity: "warning",
    title: "This page has changed since it was read",
    text:
      `Review from row ${formatNumber(reviewRow)} on. A source has recovered or its records have changed, ` +
      "so other rows now have these numbers.",
    actions: [],
  };
}

/**
 * Describes a problem that names no source.
 * @param {Api.Problem} problem
 * @returns {Notice}
 */
export function describeProblem({ code, detail }) {
  /** @type {Action[]} */
  let actions = UNRETRYABLE_CODES.has(code) ? [] : [RETRY];
  if (code === "unauthenticated") actions = [{ kind: "sign_in", label: "Sign in" }, RETRY];
  return {
    id: "problem",
    severity: "error",
    title: PROBLEM_TITLES[code] ?? "The search failed",
    text: detail.replace(/^the /, "The "),
    actions,
  };
}

/** @param {Api.SourceFailure[]} failures */
function explainRestart(failures) {
  const names = listSourceNames(failures);
  if (names.length === 0) return "";
  return ` The position in ${formatNames(names)} is lost. Reading from the start misses no row, but repeats some.`;
}

/**
 * @param {Screen} screen
 * @param {{name: string}[]} sources
 * @returns {Notice | undefined}
 */
function describeRefusal(screen, sources) {
  const { problem, bookmark, initialRequest, isBackward } = screen;
  // The search box shows the errors of its own query.
  if (!problem || (problem.code === "invalid_query" && !bookmark)) return undefined;
  const failures = problem.sources ?? [];
  if (failures.length === 0 || initialRequest.record) return { ...describeProblem(problem), failures };
  const restartable = bookmark && !isBackward ? listRestartable(failures, sources) : [];
  const positionText = explainRestart(restartable) || (bookmark ? " Your position is kept." : "");
  return {
    id: "problem",
    severity: "error",
    title: `${formatNames(listSourceNames(failures))} could not be searched`,
    text: `The page was refused so that no row is skipped.${positionText}`,
    failures,
    actions: [RETRY, ...buildSourceActions("restart", restartable), ...listContinueActions(screen, failures)],
  };
}

/**
 * Describes the refusal of a bookmark whose token reads backward. An unmarked one reveals itself by a refusal in spite of
 * allow_incomplete.
 * @param {Screen} screen
 * @param {boolean} isFirstScreen
 * @returns {Notice | undefined}
 */
function describeBackwardRefusal(
  { problem, bookmark, isBackward, isBackwardFirstPage, allowIncomplete },
  isFirstScreen,
) {
  const failures = problem?.sources ?? [];
  if (problem?.code !== "source_failed" || failures.some(isPermanentFailure)) return undefined;
  if (!isFirstScreen || isBackwardFirstPage || !bookmark || !(isBackward || allowIncomplete)) return undefined;
  return {
    id: "problem",
    severity: "error",
    title: `${formatNames(listSourceNames(failures))} could not be searched`,
    text: "This bookmark reads backward, which needs every source. The first page can continue without a source.",
    failures,
    actions: [RETRY, { kind: "first_page", label: "Go to the first page" }],
  };
}

/**
 * Lists the ways to go on without the sources of failures.
 * @param {Screen} screen
 * @param {Api.SourceFailure[]} failures
 * @returns {Action[]}
 */
function listContinueActions({ bookmark, initialRequest, isBackward, isBackwardFirstPage, allowIncomplete }, failures) {
  const permanentFailures = failures.filter(bookmark && !isBackward ? blocksPosition : isPermanentFailure);
  // Without any selected source the request would list none, which the API reads as all.
  if (permanentFailures.length === initialRequest.sources?.length) return [];
  if (permanentFailures.length > 0) return buildSourceActions(bookmark ? "drop" : "search_without", permanentFailures);
  if (isBackwardFirstPage) return buildSourceActions("pass_over", failures);
  if (isBackward) return [{ kind: "go_back", label: "Go back" }];
  return allowIncomplete ? [] : buildSourceActions("pass_over", failures);
}

/**
 * @param {Screen} screen
 * @returns {Notice | undefined}
 */
function describeUnseekable({ problem, initialRequest: { start_time, sources } }) {
  const failures = problem?.sources;
  if (!start_time || problem?.code !== "invalid_request" || !failures) return undefined;
  return {
    id: "problem",
    severity: "error",
    title: `${formatNames(listSourceNames(failures))} cannot start at a date`,
    text: "Going to a date needs sources that sort and filter by time. A date range works with every source.",
    failures,
    actions: [
      { kind: "search_from", label: "Use a date range" },
      ...(failures.length === sources?.length ? [] : buildSourceActions("search_without", failures)),
    ],
  };
}

/**
 * @param {Screen} screen
 * @param {{name: string}[]} sources
 * @returns {Notice | undefined}
 */
function describeBlock({ status, lastPage }, sources) {
  if (status !== "blocked" || !lastPage) return undefined;
  const failures = lastPage.unavailable_sources.filter(isOutage);
  const restartable = listRestartable(failures, sources);
  return {
    id: "problem",
    severity: "error",
    title: "Only unavailable sources remain",
    text: `The results are not finished: ${formatNames(listSourceNames(failures))} may have more rows.${explainRestart(restartable)}`,
    actions: [RETRY, ...buildSourceActions("restart", restartable), ...buildSourceActions("drop", failures)],
  };
}

/**
 * @param {Screen} screen
 * @param {Notice["progress"]} progress
 * @returns {Notice | undefined}
 */
function describeProgress({ status, lastPage, rows }, progress) {
  if (status !== "paused" && status !== "loading") return undefined;
  let [title, text] = ["Searching", status === "paused" ? "No row has arrived yet." : "Waiting for the server."];
  if (lastPage?.stop_reason === "recovering") {
    title = "Finding your position again";
    text = "A source's cursor has expired. The same rows follow once it is recovered.";
  } else if (lastPage) {
    title = "Scanning";
    text = `${formatCount(lastPage.rows_scanned, "row")} scanned so far, ${rows.length} found for this page.`;
  }
  if (status === "paused")
    return { id: "progress", severity: "info", title: "Stopped", text, progress, actions: [CONTINUE] };
  return { id: lastPage ? "progress" : "waiting", severity: "info", title, text, progress, actions: [STOP] };
}

/**
 * @param {Screen} screen
 * @param {{name: string}[]} sources
 * @returns {Notice | undefined}
 */
function describeIncompleteness(screen, sources) {
  const failures = screen.listUnavailableSources();
  if (failures.length === 0 || !screen.lastPage) return undefined;
  // The notice of a blocked or refused screen already offers the restart.
  const restartable = screen.status === "done" ? listRestartable(failures, sources) : [];
  const outages = failures.filter(isOutage);
  const outlook = outages.some(blocksPosition)
    ? "A source whose position is lost or that you may not read gives no more rows."
    : "Rows of an unavailable source come on later pages, once it answers.";
  return {
    id: "incomplete",
    severity: "warning",
    title: "This page is incomplete",
    text:
      outages.length > 0
        ? `${outlook} Any source that fails is passed over and listed here.${explainRestart(restartable)}`
        : "The search continues without these sources. Their remaining rows never come.",
    failures,
    actions: buildSourceActions("restart", restartable),
  };
}

/**
 * @param {Screen} screen
 * @returns {Notice | undefined}
 */
function describeDeferral({ lastPage }) {
  const sourceNames = lastPage?.deferred_sources ?? [];
  if (sourceNames.length === 0) return undefined;
  return {
    id: "deferred",
    severity: "info",
    title: `${formatCount(sourceNames.length, "source")} deferred`,
    text: `Further rows of ${formatNames(sourceNames)} come later, when other sources have finished.`,
    actions: [{ kind: "search_only", label: `Search only ${sourceNames.length === 1 ? "it" : "these"}`, sourceNames }],
  };
}

/**
 * @param {Screen} screen
 * @returns {Notice | undefined}
 */
function describeLimits({ lastPage }) {
  const failures = lastPage?.notices?.filter(({ code }) => code !== "unknown_value" && code !== "source_matching");
  if (!failures?.length) return undefined;
  return { id: "limits", severity: "info", title: "Limits of this search", text: "", failures, actions: [] };
}

/**
 * @param {Screen} screen
 * @returns {Notice | undefined}
 */
function describeUnknownValues({ lastPage }) {
  const failures = lastPage?.notices?.filter(({ code }) => code === "unknown_value");
  if (!failures?.length) return undefined;
  const text = "Check its spelling. Otherwise, this source does not cover that person.";
  return { id: "value", severity: "warning", title: "A name in the query is unknown", text, failures, actions: [] };
}
