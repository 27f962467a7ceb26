import { listDecodedReadings } from "./readings.js";
import { compileRegex } from "./regex-ranges.js";
import { foldText, matchWildcards, removeAccents, splitCharacters, splitWords } from "./words.js";

/** The fields that name people. Each may have a text field NAME_name with the display names. */
const PARTICIPANT_FIELDS = ["from", "to", "cc", "bcc", "sender", "reply_to", "recipient", "recipients", "participants"];

/**
 * @typedef {[start: number, end: number]} Range UTF-16 indexes; end is exclusive.
 * @typedef {(text: string) => Range[]} FindRanges Returns sorted, disjoint ranges.
 * @typedef {(value: {word: string, folded: string}) => boolean} Matcher
 *
 * @typedef {object} Phrase
 * @property {Matcher[]} matchers One for each word.
 * @property {(folded: string) => boolean} mayOccurIn False only for a folded text that cannot hold the phrase.
 */

/**
 * @param {Api.Term} term
 * @returns {(folded: string) => string}
 */
function getNormalizer(term) {
  return term.ignore_accents ? removeAccents : (folded) => folded;
}

/**
 * @param {Api.Term} term
 * @param {string} folded The term's whole value, or one of its words.
 * @param {boolean | undefined} isPrefix
 * @returns {Matcher}
 */
function compileMatcher(term, folded, isPrefix) {
  const normalize = getNormalizer(term);
  const expected = normalize(folded);
  if (term.wildcard) {
    const pattern = splitCharacters(isPrefix ? `${expected}*` : expected);
    // Folding turns ß into two characters, and a ? also stands for the one that was written.
    return (value) =>
      matchWildcards(splitCharacters(normalize(value.folded)), pattern) ||
      (value.word.length !== value.folded.length &&
        matchWildcards(splitCharacters(value.word).map(foldText).map(normalize), pattern));
  }
  return isPrefix
    ? (value) => normalize(value.folded).startsWith(expected)
    : (value) => normalize(value.folded) === expected;
}

/**
 * @param {Api.Term} term
 * @returns {Phrase}
 */
function compilePhrase(term) {
  const words = splitWords(term.text, term.wildcard).map(({ folded }) => folded);
  // A * that stands alone at either end, as before a character of an unspaced script, has nothing to mark.
  if (words[0] === "*") words.shift();
  if (words.at(-1) === "*") words.pop();
  const normalize = getNormalizer(term);
  const literals = words.flatMap((word) => normalize(word).split(/[*?]/));
  return {
    matchers: words.map((word, index) => compileMatcher(term, word, term.prefix && index === words.length - 1)),
    mayOccurIn: (folded) => {
      const normalized = normalize(folded);
      return literals.every((literal) => normalized.includes(literal));
    },
  };
}

/**
 * @param {string} text
 * @param {Phrase[]} allPhrases
 * @returns {Range[]}
 */
function findPhraseMatches(text, allPhrases) {
  if (allPhrases.length === 0) return [];
  const decodedMatches = listDecodedReadings(text).flatMap(({ text: decoded, starts, ends }) =>
    findMatches(decoded, allPhrases).map(([start, end]) => /** @type {Range} */ ([starts[start], ends[end - 1]])),
  );
  return [...findMatches(text, allPhrases), ...decodedMatches];
}

/** @param {Range[]} matches */
function mergeRanges(matches) {
  /** @type {Range[]} */
  const ranges = [];
  for (const match of matches.sort(([left], [right]) => left - right)) appendRange(ranges, match);
  return ranges;
}

/**
 * @param {string} text
 * @param {Phrase[]} allPhrases
 */
function findMatches(text, allPhrases) {
  // Folding a text as a whole is several times faster than splitting it, and most of a long text has no match.
  const folded = foldText(text);
  const phrases = allPhrases.filter(({ matchers, mayOccurIn }) => matchers.length > 0 && mayOccurIn(folded));
  if (phrases.length === 0) return [];
  // An invisible character may stand inside a word or between two.
  const readings = new Set([text, text.replace(/\p{Cf}/gu, (character) => " ".repeat(character.length))]);
  return [...readings].flatMap((reading) => matchPhrases(splitWords(reading), phrases));
}

/**
 * @param {ReturnType<typeof splitWords>} words
 * @param {Phrase[]} phrases
 */
function matchPhrases(words, phrases) {
  /** @type {Range[]} */
  const matches = [];
  words.forEach(({ start }, index) => {
    for (const { matchers } of phrases) {
      const lastWord = words[index + matchers.length - 1];
      const isMatch = lastWord && matchers.every((matcher, offset) => matcher(words[index + offset]));
      if (isMatch) matches.push([start, lastWord.end]);
    }
  });
  return matches;
}

/**
 * Appends range, or extends the last of ranges if the two touch.
 * @param {Range[]} ranges
 * @param {Range} range
 */
function appendRange(ranges, [start, end]) {
  const last = ranges.at(-1);
  if (last && start <= last[1]) last[1] = Math.max(last[1], end);
  else ranges.push([start, end]);
}

/**
 * Returns the test of a whole value, which also accepts the address inside "Name <address>", and a domain.
 * @param {Api.Term} term
 * @returns {(value: string) => boolean}
 */
function compileKeyword(term) {
  const matcher = compileMatcher(term, foldText(term.text), term.prefix);
  return (value) => {
    const addresses = [value, ...Array.from(value.matchAll(/<([^<>]+)>/g), ([, address]) => address)];
    const domains = addresses.map((address) => address.slice(Math.max(0, address.lastIndexOf("@"))));
    return [...addresses, ...domains].some((word) => matcher({ word, folded: foldText(word) }));
  };
}

/**
 * Returns whether term applies to the words of a field, and whether to its whole values.
 * @param {Api.Term} term
 * @param {string} name The field's name in lower case.
 * @param {string | undefined} type
 */
function chooseRules(term, name, type) {
  const termField = term.field?.toLowerCase();
  const role = name.replace(/_name$/, "");
  const isAddress = term.text.includes("@");
  const namesRole = termField ? [role, "participants"].includes(termField) : /[ .@]/.test(term.text);
  const isAboutPerson = namesRole && PARTICIPANT_FIELDS.includes(role);
  if (type === "text") return { byWords: !termField || termField === name || (isAboutPerson && !isAddress) };
  if (type !== "keyword") return {};
  return { byWords: isAboutPerson && !isAddress, byValue: termField === name || isAboutPerson };
}

/** Finds the parts of a row that a query's terms match, by the rules of the query language. */
export class Highlighter {
  #terms;
  #regexes;
  #sources;

  /**
   * @param {Api.Term[]} terms
   * @param {Api.SourceInfo[]} sources
   */
  constructor(terms, sources) {
    this.#regexes = terms
      .filter(({ regex }) => regex)
      .map(({ field, text }) => ({ field, findRanges: compileRegex(text) }));
    this.#terms = terms
      .filter(({ regex }) => !regex)
      .map((term) => ({ term, phrase: compilePhrase(term), matchKeyword: compileKeyword(term) }));
    this.#sources = new Map(sources.map((source) => [source.name, source]));
  }

  /**
   * Returns the function for the values of one field. A field that the source does not declare is not searched.
   * @param {string} sourceName
   * @param {string} fieldName
   * @returns {FindRanges}
   */
  bindField(sourceName, fieldName) {
    const type = this.#sources.get(sourceName)?.fields[fieldName]?.type;
    const terms = this.#terms.map((entry) => ({ ...entry, ...chooseRules(entry.term, fieldName.toLowerCase(), type) }));
    const phrases = terms.filter(({ byWords }) => byWords).map(({ phrase }) => phrase);
    const regexes = this.#regexes.filter(({ field }) =>
      field ? field.toLowerCase() === fieldName.toLowerCase() : type === "text",
    );
    return (text) =>
      terms.some(({ byValue, matchKeyword }) => byValue && matchKeyword(text))
        ? [[0, text.length]]
        : mergeRanges([...findPhraseMatches(text, phrases), ...regexes.flatMap(({ findRanges }) => findRanges(text))]);
  }
}
