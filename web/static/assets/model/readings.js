// The server also searches a text through its markup and its escapes. These readings let the page mark such matches.

/** @typedef {{text: string, starts: number[], ends: number[]}} Reading For each code unit, its range in the original. */

const TAG = String.raw`<\/?[a-z][^<>]{0,2000}>|\{(?:color|noformat|code|quote|panel)(?::[^{}]{0,200})?\}`;
const ESCAPE = String.raw`&#?\w{1,10};|(?:%[\da-f]{2})+|(?:=[\da-f]{2})+|=\r?\n|\\u[\da-f]{4}|\\[nrt]|-\r?\n`;
const MARKUP = new RegExp(`(${TAG})|${ESCAPE}`, "gi");
/** @type {Record<string, string>} The ends of the names of accented letters, as in &uuml;. */
const COMBINING_MARKS = {
  grave: "\u0300",
  acute: "\u0301",
  circ: "\u0302",
  tilde: "\u0303",
  uml: "\u0308",
  ring: "\u030a",
  caron: "\u030c",
  cedil: "\u0327",
};
/** @type {Record<string, string>} */
const NAMED_CHARACTERS = { szlig: "ß", oslash: "ø", aelig: "æ", oelig: "œ", shy: "", amp: "&", apos: "'", rsquo: "’" };
const DECODER = new TextDecoder();

/** @param {string} name The text between & and ; */
function decodeReference(name) {
  const codePoint = Number(name.replace(/^#/, "0"));
  if (name.startsWith("#")) return codePoint <= 0x10ffff ? String.fromCodePoint(codePoint) : " ";
  if (Object.hasOwn(COMBINING_MARKS, name.slice(1))) return (name[0] + COMBINING_MARKS[name.slice(1)]).normalize();
  return Object.hasOwn(NAMED_CHARACTERS, name.toLowerCase()) ? NAMED_CHARACTERS[name.toLowerCase()] : " ";
}

/** @param {string} escape A match of ESCAPE. */
function decodeEscape(escape) {
  if (escape.endsWith("\n")) return "";
  if (escape.startsWith("&")) return decodeReference(escape.slice(1, -1));
  if (escape.startsWith("\\")) return escape.length > 2 ? String.fromCharCode(parseInt(escape.slice(2), 16)) : " ";
  return DECODER.decode(Uint8Array.from(escape.slice(1).split(/[%=]/), (digits) => parseInt(digits, 16)));
}

/**
 * @param {string} text
 * @param {RegExpExecArray[]} matches Those of MARKUP.
 * @param {string} tagReplacement
 */
function buildReading(text, matches, tagReplacement) {
  /** @type {Reading} */
  const reading = { text: "", starts: [], ends: [] };
  let index = 0;
  const copyUntil = (/** @type {number} */ end) => {
    reading.text += text.slice(index, end);
    for (; index < end; index++) {
      reading.starts.push(index);
      reading.ends.push(index + 1);
    }
  };
  for (const match of matches) {
    copyUntil(match.index);
    const replacement = match[1] ? tagReplacement : decodeEscape(match[0]);
    index += match[0].length;
    reading.text += replacement;
    while (reading.starts.length < reading.text.length) {
      reading.starts.push(match.index);
      reading.ends.push(index);
    }
  }
  copyUntil(text.length);
  return reading;
}

/**
 * Returns text with its escapes decoded, and with each tag as nothing and as a space. Plain text has no such reading.
 * @param {string} text
 */
export function listDecodedReadings(text) {
  const matches = [...text.matchAll(MARKUP)];
  if (matches.length === 0) return [];
  return (matches.some(([, tag]) => tag) ? ["", " "] : [""]).map((gap) => buildReading(text, matches, gap));
}
