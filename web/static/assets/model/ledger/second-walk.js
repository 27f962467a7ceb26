// The rules of a check's second walk. internal/ledger/second_walk.go has the same ones.

/** The refusals that say that sources cannot serve the second walk, unless one of them has an outage. */
const REFUSAL_CODES = new Set(["invalid_request", "invalid_query", "token_budget_exceeded", "source_failed"]);
const OUTAGE_CODES = new Set(["timeout", "unreachable", "rate_limited"]);
/** The types of sources whose protocol has no result cap. */
const UNCAPPED_TYPES = new Set(["imap", "mysql", "opensearch", "postgres"]);

/** @param {Api.SourceFailure[]} failures */
export function hasOutage(failures = []) {
  return failures.some(({ code }) => OUTAGE_CODES.has(code));
}

/**
 * Reports whether a retry would not get past problem, so that the check ends without the sources that it concerns.
 * @param {Api.Problem} problem
 */
export function isLastingRefusal({ code, sources }) {
  return REFUSAL_CODES.has(code) && !hasOutage(sources);
}

/**
 * Returns those of otherSources that together have each field which the sources of group lack.
 * @param {Api.SourceInfo[]} group
 * @param {Api.SourceInfo[]} otherSources
 */
export function listFieldSources(group, otherSources) {
  const listFields = (/** @type {Api.SourceInfo} */ { fields }) =>
    Object.entries(fields).map(([name, { type }]) => `${type} ${name}`);
  const coveredFields = new Set(group.flatMap(listFields));
  return otherSources.filter((source) => {
    const earlierCount = coveredFields.size;
    for (const field of listFields(source)) coveredFields.add(field);
    return coveredFields.size > earlierCount;
  });
}

/**
 * Returns what the last response of a walk proves of a source.
 * @param {string} sourceName
 * @param {Api.Page | Api.Problem} response
 */
function classifyWalk(sourceName, response) {
  const isPage = "rows" in response;
  const failures = isPage ? [...response.unavailable_sources, ...(response.skipped_sources ?? [])] : response.sources;
  const failure = failures?.find(({ source }) => source === sourceName);
  if (!failure) return isPage ? "read" : "unread";
  return failure.result_cap ? "capped" : "unread";
}

/**
 * Returns position after one group of the second walk. A source whose walk was short is read newest first after all
 * groups, since rows without a time may lie at the end that it lacks. A cap can also follow the last match with a time,
 * so that end of each other source that can have one is probed.
 * @param {import("./check.js").CheckPosition} position
 * @param {string[]} groupNames
 * @param {Api.Page | Api.Problem | undefined} response It is undefined if groupNames is empty.
 * @param {Api.SourceInfo[]} sources
 * @returns {import("./check.js").CheckPosition}
 */
export function finishGroup(position, groupNames, response, sources) {
  const { secondWalkNames, groupSize = secondWalkNames.length, missingCounts, isReversed } = position;
  const [unreadNames, shortNames] = [[...position.unreadNames], [...(position.shortNames ?? [])]];
  const canHaveCap = (/** @type {string} */ name) =>
    !sources.some((info) => info.name === name && UNCAPPED_TYPES.has(info.type));
  const probedNames = [...(position.probedNames ?? [])];
  for (const name of groupNames) {
    const outcome = response && classifyWalk(name, response);
    if (outcome === "unread") unreadNames.push(name);
    else if (outcome === "capped" || (missingCounts?.get(name) ?? 0) > 0) shortNames.push(name);
    else if (outcome === "read" && canHaveCap(name)) probedNames.push(name);
  }
  const next = { ...position, unreadNames, shortNames, probedNames, secondWalkNames: secondWalkNames.slice(groupSize) };
  return next.secondWalkNames.length > 0 || isReversed
    ? next
    : { ...next, secondWalkNames: [...shortNames, ...probedNames], isReversed: true };
}

/**
 * Returns the probed sources that have reached a row with a time, up to the end of page.
 * @param {import("./check.js").CheckPosition} position
 * @param {Api.Page} page
 */
export function listFinishedProbes({ isReversed, probedNames = [], finishedProbes = [] }, page) {
  const hasTime = (/** @type {Api.Row} */ { fields }) => /^\d{4}-\d\d-\d\dT/.test(String(fields.time));
  const names = new Set([...finishedProbes, ...page.rows.filter(hasTime).map(({ source }) => source)]);
  return isReversed ? probedNames.filter((name) => names.has(name)) : [];
}
