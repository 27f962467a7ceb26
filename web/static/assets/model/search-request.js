import { composeQuery, replaceUnquotedLineBreaks, splitQuery } from "./query-text.js";

/**
 * @typedef {object} Scope
 * @property {string[] | undefined} sources undefined selects every source that the user may read.
 * @property {Api.Order} order
 *
 * @typedef {import("./query-text.js").QueryParts & Scope} FormValues
 */

const UNSELECTED_STATUSES = new Set(["not_selected", "added_since", "no_access"]);

/**
 * @param {FormValues} values
 * @returns {Api.SearchRequest}
 */
export function buildRequest(values) {
  return { query: composeQuery(values), sources: values.sources, order: values.order };
}

/**
 * The inverse of buildRequest.
 * @param {Api.SearchRequest} request
 * @returns {FormValues}
 */
export function buildFormValues({ query = "", sources, order = "interleave" }) {
  return { ...splitQuery(query), sources, order };
}

/**
 * Returns the request that starts the walk which explanation describes.
 * @param {Api.Explanation} explanation
 * @returns {Api.SearchRequest}
 */
export function recoverRequest({ query, order, sources }) {
  const isRestricted = sources.some(({ status }) => status === "not_selected");
  const selected = sources.filter(({ status }) => !UNSELECTED_STATUSES.has(status)).map(({ source }) => source);
  // In a token's query a line break is a space, even between addresses, where a new query would read it as a comma.
  return { query: replaceUnquotedLineBreaks(query), order, sources: isRestricted ? selected : undefined };
}
