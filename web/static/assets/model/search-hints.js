import { formatCount } from "./format.js";
import { findListedPersonHint, findPersonHint } from "./person-hint.js";
import { describeUnreadRows } from "./unread-rows.js";

/** @typedef {{text: string, query?: string}} Hint query is a search that the user may want to run next. */

/**
 * Returns one sentence for the sources that have matched fields by their own rules.
 * @param {Api.SourceFailure[]} notices
 * @param {string} reference Says where several sources are listed.
 */
export function describeSourceMatching(notices, reference) {
  const matching = notices.filter(({ code }) => code === "source_matching");
  const names = new Set(matching.flatMap(({ source, sources }) => sources ?? source));
  if (names.size === 0) return "";
  if (names.size === 1) return `${[...names][0]}: ${matching[0].detail}.`;
  return `${formatCount(names.size, "source")} matched some fields by their own rules. ${reference}`;
}

/**
 * Lists the rows that a search may have left out although it has worked as designed.
 * @param {import("./screen.js").Screen | undefined} screen
 * @param {import("./walk-description.js").WalkDescription} walk
 * @param {Api.SourceInfo[]} sources
 * @param {import("./search-count.js").SearchCount} count
 * @param {import("./people.js").People} people
 * @returns {{above: Hint[], below: Hint[]}} The hints above the rows, and the remarks under them.
 */
export function listHints(screen, { request, terms }, sources, count, people) {
  if (!screen?.lastPage || !request?.query) return { above: [], below: [] };
  const person = findPersonHint(request.query, terms, screen.rows, sources);
  const text = person && `“${person.name}” was searched as a word, and not as the ${person.field} of a row.`;
  const unreadText = count.status === "done" && count.isCurrent ? describeUnreadRows(count.counts?.unread_rows) : "";
  const below = [
    { text: unreadText, query: "unsearchable:true" },
    {
      text: describeSourceMatching(screen.lastPage.notices ?? [], "The source details show what each source applies."),
    },
  ];
  const personHint = findListedPersonHint(request.query, terms, people) ?? (text && { text, query: person.query });
  return { above: personHint ? [personHint] : [], below: below.filter((hint) => hint.text) };
}
