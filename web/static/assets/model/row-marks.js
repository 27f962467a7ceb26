// What the server says about a row besides its content.

/** Ends each unsearchable part of a row that matches only possibly. It is the Go constant query.PossibleMatchSuffix. */
const POSSIBLE_MATCH_SUFFIX = "so it may not match the query";

/** @param {Api.Row} row */
export function listUnsearchableParts({ fields }) {
  return [fields.unsearchable_parts || []].flat().map(String);
}

/** @param {string} part An element of unsearchable_parts. */
export function isPossibleMatchReason(part) {
  return part.endsWith(POSSIBLE_MATCH_SUFFIX);
}

/**
 * Returns the parameters that identify row in a link. A UID names another message after its UIDVALIDITY has changed.
 * @param {Api.Row} row
 * @returns {import("./address.js").RecordReference}
 */
export function getReference({ source, id, fields: { uid_validity } }) {
  return { source, id, ...(typeof uid_validity === "number" && { uid_validity }) };
}
