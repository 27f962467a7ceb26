// The server's messages are written for programs, and name the members of a request. Users of the page never see those.

import { getFailureLabel } from "./source-failures.js";

/** @type {Record<string, string>} */
const PAGE_TERMS = {
  allow_incomplete: "“Continue without it”",
  drop_sources: "“Drop it permanently”",
  restart_sources: "“Read it again from the start”",
  start_time: "“Go to date”",
  page_token: "the bookmark",
  next_page_token: "the next page",
  previous_page_token: "the previous page",
};
/** Quoted text is the user's own, such as a term or the name of a source. */
const API_NAME_OR_QUOTE = new RegExp(String.raw`"(?:[^"\\]|\\.)*"|\b(?:${Object.keys(PAGE_TERMS).join("|")})\b`, "g");
const MAX_DESCRIBED_FAILURES = 3;
export const DAMAGED_ADDRESS_TEXT = "The address is cut or damaged. Copy the whole link.";

/** @param {string} text */
export function replaceApiNames(text) {
  return text.replace(API_NAME_OR_QUOTE, (match) => PAGE_TERMS[match] ?? match);
}

/**
 * Returns problem with a detail in the page's terms. The server's advice on failed sources becomes buttons.
 * @param {Api.Problem} problem
 * @returns {Api.Problem}
 */
export function translateProblem(problem) {
  if (problem.code === "invalid_token" && problem.detail?.includes("it is truncated"))
    return { ...problem, detail: DAMAGED_ADDRESS_TEXT };
  const failures = problem.sources ?? [];
  const parts = failures
    .slice(0, MAX_DESCRIBED_FAILURES)
    .map((failure) => `${failure.source}: ${getFailureLabel(failure)} (${replaceApiNames(failure.detail)}).`);
  if (failures.length > parts.length) parts.push(`And ${failures.length - parts.length} more.`);
  return { ...problem, detail: parts.join(" ") || replaceApiNames(problem.detail ?? "") };
}
