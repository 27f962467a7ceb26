// Compares the scopes of a source. The Go package internal/cli/export has the same rules, and the same test data.

/**
 * Matches a scope up to the server's address, which is the last text of that form. A bucket without a path is named by
 * its host, which is not matched.
 */
const SCOPE_ADDRESS_PATTERN = /^(.*)(?: on [^ ;]+(?:;|$|, without the rows )| the bucket [^ /;]+\/)/s;
/** Matches exclude_folders of an IMAP source, whose order has no effect. */
const EXCLUDED_FOLDERS_PATTERN = /(, except )(.+?)(?=, of )/;
/** Matches variables.mailbox in the description of the preset graph_mail. */
const GRAPH_MAILBOXES_PATTERN = /^(the messages of the mailboxes )(.+)(?=, without archive mailboxes )/s;
/** Matches the id of a REST scope, which alone decides whether two such scopes are equal. */
const SCOPE_ID_PATTERN = / \(scope [0-9a-f]{8}\)$/;
/** Matches the parts of an IMAP or S3 scope that select no row. */
const SCOPE_REMARK_PATTERN =
  /( listed mailboxes) <[^<>]*>|; time is when an object was last uploaded.*$|; not searched: .*$/g;

/** Matches the hash of the settings that define the ids of a source. A scope of version 0.7.0 has none. */
const ID_REMARK_PATTERN = /#ids:([0-9a-f]{8})/;

/** @param {string} scope */
export function getIdHash(scope) {
  return ID_REMARK_PATTERN.exec(scope)?.[1];
}

/**
 * @param {string} left
 * @param {string} right
 */
export function isSameScope(left, right) {
  const idHashes = new Set([left, right].flatMap((scope) => getIdHash(scope) ?? []));
  return idHashes.size < 2 && normalizeScope(left) === normalizeScope(right);
}

/** @param {string[]} names */
function formatSortedNames(names) {
  return [...new Set(names)].sort().join(", ");
}

/**
 * Returns the names of the partitions that list selects.
 * @param {string} list
 */
function splitMailboxes(list) {
  return list
    .split(",")
    .map((name) => name.trim().toLowerCase())
    .filter(Boolean);
}

/**
 * Returns a text that is equal for scopes that select the same rows, whatever their getIdHash. A change of the address
 * keeps every position.
 * @param {string} statedScope
 */
export function normalizeScope(statedScope) {
  const scope = statedScope.replace(ID_REMARK_PATTERN, "");
  return (
    SCOPE_ID_PATTERN.exec(scope)?.[0] ??
    scope
      .replace(SCOPE_REMARK_PATTERN, "$1")
      .replace(SCOPE_ADDRESS_PATTERN, "$1")
      .replace(EXCLUDED_FOLDERS_PATTERN, (_, prefix, list) => prefix + formatSortedNames(list.split(", ")))
      .replace(GRAPH_MAILBOXES_PATTERN, (_, prefix, list) => prefix + formatSortedNames(splitMailboxes(list)))
  );
}
