import { formatFragment } from "./address.js";
import { getReference } from "./row-marks.js";

const URL_FIELDS = ["url", "web_url", "html_url", "weblink", "web_link", "permalink", "link"];

/**
 * Returns a row's reference: its source, its id and a link that reopens it.
 * @param {Api.Row} row
 * @param {string} pageUrl The page's URL without a fragment.
 */
export function formatReference(row, pageUrl) {
  return `Source: ${row.source}\nID: ${row.id}\n${pageUrl}${formatFragment({ record: getReference(row) })}`;
}

/**
 * Returns the row's address in its own system. A value with any scheme but HTTP or HTTPS is not a link.
 * @param {Api.Row} row
 */
export function findRecordUrl({ fields }) {
  const value = URL_FIELDS.flatMap((candidate) =>
    Object.keys(fields).filter((name) => name.toLowerCase() === candidate),
  )
    .map((name) => String(fields[name]))
    .find((text) => /^https?:\/\//i.test(text) && URL.canParse(text));
  return value ? new URL(value) : undefined;
}
