import { formatCount, formatNames } from "./format.js";
import { isPermanentFailure, listOwedSources } from "./screen.js";

/**
 * @typedef {import("./screen.js").Screen} Screen
 *
 * @typedef {"retry" | "stop" | "pass_over" | "drop" | "search_without" | "search_only" | "sign_in"} ActionKind
 *
 * @typedef {object} Action
 * @property {ActionKind} kind
 * @property {string} label
 * @property {string[]} [sourceNames]
 *
 * @typedef {object} Notice
 * @property {"problem" | "waiting" | "progress" | "incomplete" | "deferred"} id
 * @property {"error" | "warning" | "info"} severity
 * @property {string} title
 * @property {string} text
 * @property {Api.SourceFailure[]} [failures]
 * @property {Action[]} actions
 */

/** @type {Record<string, string>} */
const FAILURE_LABELS = {
  timeout: "Timed out",
  unreachable: "Unreachable",
  rate_limited: "Rate limited",
  overlong_page: "Response too long",
  cursor_loop: "Repeats its pages",
  invalid_response: "Invalid response",
  cursor_expired: "Cursor expired",
  source_changed: "Data changed",
  source_reconfigured: "Retired or reconfigured",
  dropped: "Left out",
  forbidden: "No access",
  unsupported_order: "Cannot sort by time",
};

/** @type {Record<string, string>} */
const PROBLEM_TITLES = {
  invalid_request: "The request is not valid",
  invalid_token: "This bookmark cannot be opened",
  token_budget_exceeded: "This search is too large",
  request_too_large: "This search is too large",
  unauthenticated: "You are not signed in",
  forbidden: "You do not have access",
  overloaded: "The server is busy",
  network_error: "The server cannot be reached",
};

const UNRETRYABLE_CODES = new Set(["invalid_request", "invalid_token", "token_budget_exceeded", "request_too_large"]);

/** @type {Action} */
const RETRY = { kind: "retry", label: "Retry" };
/** @type {Action} */
const STOP = { kind: "stop", label: "Stop" };
/** @type {Action} */
const CONTINUE = { kind: "retry", label: "Continue" };

/** @param {Api.SourceFailure} failure */
export function getFailureLabel(failure) {
  return FAILURE_LABELS[failure.code] ?? failure.code;
}

/**
 * Lists what the user must know about screen besides its rows, most urgent first.
 * @param {Screen} screen
 * @returns {Notice[]}
 */
export function listNotices(screen) {
  return [describeRefusal, describeBlock, describeProgress, describeIncompleteness, describeDeferral].flatMap(
    (describe) => describe(screen) ?? [],
  );
}

/**
 * Describes a problem that names no source.
 * @param {Api.Problem} problem
 * @returns {Notice}
 */
export function describeProblem({ code, detail }) {
  /** @type {Action[]} */
  let actions = UNRETRYABLE_CODES.has(code) ? [] : [RETRY];
  if (code === "unauthenticated") actions = [{ kind: "sign_in", label: "Sign in" }];
  return {
    id: "problem",
    severity: "error",
    title: PROBLEM_TITLES[code] ?? "The search failed",
    text: detail,
    actions,
  };
}

/** @param {Api.SourceFailure[]} failures */
function listSourceNames(failures) {
  return failures.map((failure) => failure.source);
}

/**
 * @param {ActionKind} kind
 * @param {Api.SourceFailure[]} failures
 * @returns {Action}
 */
function buildContinueAction(kind, failures) {
  const label = `Continue without ${failures.length === 1 ? "it" : "them"}`;
  return { kind, label, sourceNames: listSourceNames(failures) };
}

/**
 * @param {Screen} screen
 * @returns {Notice | undefined}
 */
function describeRefusal({ problem, bookmark, initialRequest }) {
  // The search box shows the errors of its own query.
  if (!problem || (problem.code === "invalid_query" && !bookmark)) return undefined;
  const failures = problem.sources ?? [];
  if (failures.length === 0) return describeProblem(problem);
  const permanentFailures = failures.filter(isPermanentFailure);
  const isPermanent = permanentFailures.length > 0;
  const continueAction = isPermanent
    ? buildContinueAction(bookmark ? "drop" : "search_without", permanentFailures)
    : buildContinueAction("pass_over", failures);
  // Without any selected source the request would list none, which the API reads as all.
  const leavesNoSource = permanentFailures.length === initialRequest.sources?.length;
  return {
    id: "problem",
    severity: "error",
    title: `${formatNames(listSourceNames(failures))} could not be searched`,
    text: `The page was refused so that no row is skipped.${bookmark ? " Your position is kept." : ""}`,
    failures,
    actions: leavesNoSource ? [RETRY] : [RETRY, continueAction],
  };
}

/**
 * @param {Screen} screen
 * @returns {Notice | undefined}
 */
function describeBlock({ status, lastPage }) {
  if (status !== "blocked" || !lastPage) return undefined;
  const failures = listOwedSources(lastPage);
  return {
    id: "problem",
    severity: "error",
    title: "Only unavailable sources remain",
    text: `The results are not finished: ${formatNames(listSourceNames(failures))} may have more rows.`,
    actions: [RETRY, buildContinueAction("drop", failures)],
  };
}

/**
 * @param {Screen} screen
 * @returns {Notice | undefined}
 */
function describeProgress({ status, lastPage, rows }) {
  if (status !== "paused" && status !== "loading") return undefined;
  let [title, text] = ["Searching", "The sources have not answered yet."];
  if (lastPage?.stop_reason === "recovering") {
    title = "Finding your position again";
    text = "A source's cursor has expired. The same rows follow once it is recovered.";
  } else if (lastPage) {
    title = "Scanning";
    text = `${formatCount(lastPage.rows_scanned, "row")} scanned so far, ${rows.length} found for this page.`;
  }
  if (status === "paused") return { id: "progress", severity: "info", title: "Stopped", text, actions: [CONTINUE] };
  return { id: lastPage ? "progress" : "waiting", severity: "info", title, text, actions: [STOP] };
}

/**
 * @param {Screen} screen
 * @returns {Notice | undefined}
 */
function describeIncompleteness({ complete, unavailableSources }) {
  if (complete) return undefined;
  const failures = [...unavailableSources.values()];
  const isOwed = failures.some((failure) => failure.code !== "dropped");
  return {
    id: "incomplete",
    severity: "warning",
    title: "This page is incomplete",
    text: isOwed
      ? "Rows of an unavailable source come on later pages, once it answers. A bookmark may show other rows."
      : "The search continues without these sources.",
    failures,
    actions: [],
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
