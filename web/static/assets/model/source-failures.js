// The kinds and the labels of a source's failures, and what a user can do about them.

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
  earlier_outage: "No answer yet",
  dropped: "Left out",
  forbidden: "No access",
  unsupported_order: "Cannot sort by time",
  no_such_field: "No such field",
  lookup_limit: "Too large to look up",
  upload_time: "Time of upload",
  unknown_value: "Unknown name",
  source_matching: "Matched by its own rules",
  query_reading: "How the query was read",
  withheld: "Content withheld",
  partly_served: "Partly covered",
  no_addresses: "Names, no addresses",
  authentication_failed: "Login rejected",
};

/** @param {{code: string}} failure */
export function getFailureLabel(failure) {
  return FAILURE_LABELS[failure.code] ?? failure.code;
}

/** @param {Api.SourceFailure[]} failures */
export function listSourceNames(failures) {
  return failures.map((failure) => failure.source);
}

/** Each effect has its own label, so that a reversible choice never looks like a permanent one. */
const SOURCE_ACTION_LABELS = {
  pass_over: "Continue without PRONOUN",
  drop: "Drop PRONOUN permanently",
  search_without: "Search without PRONOUN",
  restart: "Read PRONOUN again from the start",
  restart_in_check: "Check PRONOUN again from the start",
  drop_in_check: "Check without PRONOUN",
};

/**
 * Returns the action on the sources of failures, or none if failures is empty.
 * @param {keyof typeof SOURCE_ACTION_LABELS} kind
 * @param {Api.SourceFailure[]} failures
 * @returns {import("./notices.js").Action[]}
 */
export function buildSourceActions(kind, failures) {
  const label = SOURCE_ACTION_LABELS[kind].replace("PRONOUN", failures.length === 1 ? "it" : "them");
  return failures.length > 0 ? [{ kind, label, sourceNames: listSourceNames(failures) }] : [];
}

/** The codes of sources that stay unreadable with this token, however often the request is retried. */
const PERMANENT_CODES = new Set(["forbidden", "source_reconfigured", "unsupported_order"]);
/** The codes of sources whose position is lost. The Go method api.SourceCode.IsPositionLost has the same list. */
const LOST_POSITION_CODES = new Set(["source_changed", "cursor_expired", "source_reconfigured"]);

/** @param {Api.SourceFailure} failure */
export function isPermanentFailure(failure) {
  return PERMANENT_CODES.has(failure.code);
}

/**
 * Reports whether the position of the source of failure is lost or unusable, so that no later page has its rows.
 * @param {Api.SourceFailure} failure
 */
export function blocksPosition(failure) {
  return isPermanentFailure(failure) || LOST_POSITION_CODES.has(failure.code);
}

/**
 * Lists the failures whose sources can be read again from their start. A retired source cannot.
 * @param {Api.SourceFailure[]} failures
 * @param {{name: string}[]} sources The sources that the user may read.
 */
export function listRestartable(failures, sources) {
  return failures.filter(
    ({ source, code }) => LOST_POSITION_CODES.has(code) && sources.some(({ name }) => name === source),
  );
}

/**
 * Reports whether the source of failure is still part of the walk.
 * @param {Api.SourceFailure} failure
 */
export function isOutage(failure) {
  return failure.code !== "dropped" && failure.code !== "unsupported_order";
}
