import { formatCount, formatNames, formatNumber, formatTime } from "../format.js";
import { buildSourceActions, listRestartable } from "../source-failures.js";

/**
 * @typedef {import("../notices.js").Notice} Notice
 * @typedef {import("../notices.js").Action} Action
 * @typedef {import("./check.js").Check} Check
 * @typedef {import("./check-session.js").CheckSession} CheckSession
 */

/** @type {Action} */
const CLOSE = { kind: "close_check", label: "Close" };
/** @type {Action} */
const SEARCH_AGAIN = { kind: "first_page", label: "Search again" };
/** @type {Action} */
const SIGN_IN = { kind: "sign_in", label: "Sign in" };
/** @type {Notice} */
const UNREAD_LIST_NOTICE = {
  id: "unread",
  severity: "warning",
  title: "The last check found new rows",
  text: "You have not finished their list.",
  actions: [{ kind: "resume_check", label: "Show the new rows" }, CLOSE],
};

/**
 * @param {import("./review-session.js").ReviewSession} session
 * @returns {Notice[]}
 */
export function describeRepeats(session) {
  const droppedCount = session.countDroppedRows();
  const rowCount = droppedCount + session.skippedRowCount;
  if (rowCount === 0) return [];
  return [
    {
      id: "repeats",
      severity: "info",
      title: "Repeated rows are left out",
      text: `A source has sent ${formatCount(rowCount, "row")} again that this review has shown. The row numbers include them.`,
      actions: droppedCount > 0 ? [{ kind: "show_repeats", label: "Show those of this page" }] : [],
    },
  ];
}

/**
 * Says what the check has found, and how far it is.
 * @param {CheckSession} session
 * @param {{name: string}[]} sources The sources that the user may read.
 * @returns {Notice[]}
 */
export function describeCheck(session, sources) {
  const check = session.reportedCheck;
  if (!check) return [];
  if (check.hasUnreadList) return [UNREAD_LIST_NOTICE];
  return [describeFindings(session, check), describeCheckProgress(session, check, sources)].flatMap(
    (notice) => notice ?? [],
  );
}

/** @param {import("./pass.js").PassResult} result */
function describeResult({ goneCounts, movedCount, uncheckedNames }) {
  const goneCount = [...goneCounts.values()].reduce((sum, count) => sum + count, 0);
  const goneNames = formatNames([...goneCounts].map(([name, count]) => `${formatNumber(count)} of ${name}`));
  return [
    goneCount > 0 ? `Shown before, and now gone or no longer matching: ${goneNames}.` : "",
    goneCount === 0 && uncheckedNames.length === 0 ? "No row is gone." : "",
    movedCount > 0 ? `${formatCount(movedCount, "mail")} moved within a mailbox.` : "",
    uncheckedNames.length > 0 ? `Not read whole, so not checked: ${formatNames(uncheckedNames)}.` : "",
  ];
}

/**
 * @param {CheckSession} session
 * @param {Check} check
 * @returns {Notice | undefined}
 */
function describeFindings(session, { result, position, status }) {
  const foundCount = session.countFoundRows();
  if (foundCount === 0 && !(result && session.isRequested)) return undefined;
  const amount = `${result ? "" : "at least "}${formatCount(foundCount, "row")}`;
  const sentences = [
    foundCount > 0 ? `The search has ${amount} that this review had not shown.` : "",
    ...(result ? describeResult(result) : []),
    status === "full" ? "The check goes on as you page through them." : "",
    `Checked from ${formatTime(position?.startTime, " UTC")}.`,
  ];
  return {
    id: "unread",
    severity: foundCount > 0 || result?.uncheckedNames.length || result?.goneCounts.size ? "warning" : "info",
    title: getFindingsTitle(foundCount, result),
    text: sentences.filter(Boolean).join(" "),
    actions: [...listViewActions(session), session.isRequested ? CLOSE : SEARCH_AGAIN],
  };
}

/**
 * @param {number} foundCount
 * @param {Check["result"]} result
 */
function getFindingsTitle(foundCount, result) {
  if (foundCount > 0) return "Some matching rows were not on these pages";
  return result?.uncheckedNames.length ? "No new rows in the sources that were checked" : "No new rows";
}

/**
 * @param {CheckSession} session
 * @returns {Action[]}
 */
function listViewActions(session) {
  if (session.listedRows) return [{ kind: "hide_found", label: "Back to the results" }];
  return session.canMove(1) ? [{ kind: "show_found", label: "Show the new rows" }] : [];
}

/**
 * @param {CheckSession} session
 * @param {Check} check
 * @param {{name: string}[]} sources
 * @returns {Notice | undefined}
 */
function describeCheckProgress(session, { status, position, problem }, sources) {
  if (status === "done" || status === "full" || session.isUnattended) return undefined;
  const progress = `It has read ${formatCount(position?.rowCount ?? 0, "row")} of the search again.`;
  if (status === "running") {
    const actions = [/** @type {Action} */ ({ kind: "pause_check", label: "Pause the check" })];
    return { id: "check", severity: "info", title: "Checking for new rows", text: progress, actions };
  }
  const failures = problem?.sources ?? [];
  return {
    id: "check",
    severity: problem ? "warning" : "info",
    title: "The check for new rows has not finished",
    text: problem && failures.length === 0 ? `${progress} ${problem.detail}` : progress,
    failures,
    actions: [
      ...(problem?.code === "unauthenticated" ? [SIGN_IN] : []),
      { kind: "resume_check", label: "Continue the check" },
      ...buildSourceActions("restart_in_check", listRestartable(failures, sources)),
      ...buildSourceActions("drop_in_check", position ? failures : []),
      { kind: "close_check", label: "Discard the check" },
    ],
  };
}

/**
 * Returns, for example, "New rows 51 to 100 of 120".
 * @param {CheckSession} session One with listedRows.
 */
export function formatListedRange(session) {
  const rowOffset = session.listedPages.slice(0, session.pageIndex).flat().length;
  const total = `${session.check?.result ? "" : "at least "}${formatNumber(session.countFoundRows())}`;
  const lastNumber = rowOffset + (session.listedRows?.length ?? 0);
  return `New rows ${formatNumber(rowOffset + 1)} to ${formatNumber(lastNumber)} of ${total}`;
}
