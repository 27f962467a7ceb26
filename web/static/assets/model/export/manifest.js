// Builds the same manifest as the Go package internal/cli/export. A browser test compares the two.

import { Sha256 } from "../sha256.js";
import { OutputFile } from "./output-file.js";

/**
 * @typedef {object} ExportRecord What an export has learned by its end.
 * @property {import("./job.js").ExportSettings} settings
 * @property {OutputFile} output
 * @property {import("./row-statistics.js").RowStatistics} statistics
 * @property {Date} startTime
 * @property {(Api.Session & {after_row: number, server: string})[]} operators
 * @property {Api.ExportedSource[]} explanations The sources at the end of the walk.
 * @property {Api.SourceInfo[]} initialSources The sources at its start, or at their last restart.
 * @property {Map<string, Set<string>>} streamedScopes By source name.
 * @property {Map<string, string[]>} scopesBeforeRestart By source name.
 * @property {Api.ExportSummary} [summary]
 * @property {string[]} restartedNames
 * @property {Set<string>} unverifiedNames
 */

/**
 * Matches a scope up to the server's address, which is the last text of that form. A bucket without a path is named by
 * its host, which is not matched.
 */
const SCOPE_ADDRESS_PATTERN = /^(.*)(?: on [^ ;]+(?:;|$|, without the rows )| the bucket [^ /;]+\/)/s;
/** Matches exclude_folders of an IMAP source, which dfc307c and earlier releases did not sort. */
const EXCLUDED_FOLDERS_PATTERN = /(, except )(.+?)(?=, of )/;
/** Matches variables.mailbox in the description of the preset graph_mail. */
const GRAPH_MAILBOXES_PATTERN = /^(the messages of the mailboxes )(.+)(?=, without archive mailboxes )/s;
/** Matches a credential as a REST scope states it, its hash, and the next character. */
const CREDENTIAL_PLACEHOLDER_PATTERN = /(\{[\w.-]+:([0-9a-f]{4})\})(.)/gu;

/**
 * Replaces each credential in earlierScope by the placeholder of finalScope that has its offset and its hash. The
 * scopes of 7bad3e9 and earlier releases hold credentials.
 * @param {string} earlierScope
 * @param {string} [finalScope]
 */
function redactScope(earlierScope, finalScope = "") {
  for (const match of finalScope.matchAll(CREDENTIAL_PLACEHOLDER_PATTERN)) {
    const [, placeholder, hash, delimiter] = match;
    const prefix = finalScope.slice(0, match.index);
    const remainder = earlierScope.slice(prefix.length);
    if (!earlierScope.startsWith(prefix) || remainder.startsWith("{")) continue;
    // A credential can contain delimiter.
    for (let length = 1; length < remainder.length; length++) {
      if (!remainder.startsWith(delimiter, length)) continue;
      if (
        new Sha256()
          .update(new TextEncoder().encode(remainder.slice(0, length)))
          .finish()
          .startsWith(hash)
      ) {
        earlierScope = prefix + placeholder + remainder.slice(length);
        break;
      }
    }
  }
  return earlierScope;
}

/**
 * Returns the distinct results of redactScope.
 * @param {string[]} scopes
 * @param {string | undefined} finalScope
 */
function redactScopes(scopes, finalScope) {
  return [...new Set(scopes.map((scope) => redactScope(scope, finalScope)))];
}

/**
 * @param {ExportRecord} record
 * @param {string} sourceName
 * @param {string | undefined} finalScope
 */
function listScopesBeforeRestart({ scopesBeforeRestart }, sourceName, finalScope) {
  const scopes = scopesBeforeRestart.get(sourceName);
  return scopes && redactScopes(scopes, finalScope).sort();
}

/**
 * @param {ExportRecord} record
 * @param {string} sourceName
 * @param {string | undefined} finalScope
 */
function listEarlierScopes({ initialSources, streamedScopes }, sourceName, finalScope) {
  const scope = initialSources.find(({ name, scope_stale }) => name === sourceName && !scope_stale)?.scope;
  const scopes = redactScopes([scope ?? "", ...(streamedScopes.get(sourceName) ?? [])], finalScope);
  const earlierScopes = scopes.filter((earlier) => earlier && earlier !== finalScope);
  return finalScope && earlierScopes.length > 0 ? earlierScopes : undefined;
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
 * Removes the address, whose change keeps every position, and sorts the lists whose order has no effect.
 * @param {string} [scope]
 */
function normalizeScope(scope) {
  return scope
    ?.replace(SCOPE_ADDRESS_PATTERN, "$1")
    .replace(EXCLUDED_FOLDERS_PATTERN, (_, prefix, list) => prefix + formatSortedNames(list.split(", ")))
    .replace(GRAPH_MAILBOXES_PATTERN, (_, prefix, list) => prefix + formatSortedNames(splitMailboxes(list)));
}

/** @param {Date} time */
function formatSeconds(time) {
  return time.toISOString().replace(/\.\d+/, "");
}

/** @param {string} name */
function isRetiredLabel(name) {
  return name.startsWith("#");
}

/**
 * Returns the explanations with the name of a retired source in place of its hash, if only one name can be meant.
 * @param {ExportRecord} record
 */
function resolveRetiredName({ settings, statistics, explanations }) {
  const selectedNames = settings.request.sources ?? settings.sources.map(({ name }) => name);
  const absentNames = [...new Set([...selectedNames, ...statistics.rowCounts.keys()])].filter(
    (name) => !explanations.some(({ source }) => source === name),
  );
  const retired = explanations.filter(({ source }) => isRetiredLabel(source));
  if (retired.length !== 1 || absentNames.length !== 1) return explanations;
  return explanations.map((entry) => (entry === retired[0] ? { ...entry, source: absentNames[0] } : entry));
}

/** @param {ExportRecord} record */
function describeSources(record) {
  const { settings, statistics, restartedNames, unverifiedNames } = record;
  const explanations = resolveRetiredName(record);
  const infoByName = new Map(settings.sources.map((info) => [info.name, info]));
  const described = explanations.map((entry) => (entry.type ? entry : { ...infoByName.get(entry.source), ...entry }));
  const isSelected = (/** @type {string} */ name) =>
    isRetiredLabel(name) || (settings.request.sources?.includes(name) ?? true);
  const searched = described
    .filter((explanation) => explanation.searched)
    .map((entry) => {
      const lastScope = [...(record.streamedScopes.get(entry.source) ?? [])].at(-1);
      return entry.scope_stale && lastScope ? { ...entry, scope: lastScope } : entry;
    })
    .map(({ source, type, scope, has_content, pushed_filter, engine_filter }) => ({
      source,
      type,
      scope,
      earlier_scopes: listEarlierScopes(record, source, scope),
      scopes_before_restart: listScopesBeforeRestart(record, source, scope),
      has_content,
      rows_only: (Boolean(type) && !has_content) || undefined,
      row_count: statistics.rowCounts.get(source) ?? 0,
      pushed_filter,
      engine_filter,
      unverified: unverifiedNames.has(source) || undefined,
      restarted: restartedNames.includes(source) || undefined,
    }));
  const leftOut = described
    .filter((entry) => !entry.searched && entry.status !== "no_access")
    .map(({ source, status, detail, scope }) => ({
      source,
      ...(isSelected(source) ? { reason: status, detail } : { reason: "not_selected" }),
      scope,
      partly_exported: statistics.rowCounts.has(source) || undefined,
      row_count: statistics.rowCounts.get(source),
    }));
  const missing = leftOut.filter(({ source }) => isSelected(source));
  const incompleteReasons = [...new Set(missing.map(({ reason }) => reason))].sort().map((reason) => {
    const names = missing.filter((entry) => entry.reason === reason).map(({ source }) => source);
    return `sources left out as ${reason}: ${names.join(", ")}`;
  });
  const noAccessCount = described.filter(({ source, status }) => status === "no_access" && isSelected(source)).length;
  if (noAccessCount) incompleteReasons.push(`sources left out as no_access: source count ${noAccessCount}`);
  incompleteReasons.sort();
  for (const { source, row_count } of leftOut) {
    if (row_count) incompleteReasons.push(`source ${source} is only partly exported: row count ${row_count}`);
  }
  for (const { source, scope, earlier_scopes } of searched) {
    if (earlier_scopes?.some((earlier) => normalizeScope(earlier) !== normalizeScope(scope)))
      incompleteReasons.push(`the scope of source ${source} changed during the export`);
  }
  const { unsearched_row_count } = statistics.counts;
  if (unsearched_row_count) incompleteReasons.push(`rows whose content the source withheld: ${unsearched_row_count}`);
  return {
    complete: incompleteReasons.length === 0,
    incomplete_reasons: incompleteReasons,
    row_counts: Object.fromEntries([...searched.map(({ source }) => [source, 0]), ...statistics.rowCounts]),
    sources_searched: searched,
    sources_left_out: leftOut,
    no_access_source_count: noAccessCount || undefined,
  };
}

/**
 * Returns the manifest, and the files of the export: the rows, the manifest, and the list of copies if there are any.
 * @param {ExportRecord} record
 */
export function buildManifest(record) {
  const { settings, output, statistics } = record;
  const copies = statistics.listCopies();
  const copyFile = new OutputFile(`${output.name}.copies.jsonl`);
  copyFile.append(copies.map((group) => `${JSON.stringify(group)}\n`).join(""));
  const copyCounts = {
    message_count: copies.length,
    row_count: copies.reduce((sum, { rows }) => sum + rows.length, 0),
  };
  const manifest = {
    version: "fedsearch-export-manifest/1",
    ...output.describe(),
    query: settings.request.query,
    order: settings.request.order ?? "interleave",
    selected_sources: settings.request.sources?.toSorted(),
    format: settings.format,
    escapes_inner_formulas: settings.format === "csv" || undefined,
    started_at: formatSeconds(record.startTime),
    finished_at: formatSeconds(new Date()),
    run_by: record.operators,
    ...statistics.counts,
    rows_scanned: record.summary?.rows_scanned,
    ...describeSources(record),
    copies: copies.length > 0 ? { ...copyFile.describe(), ...copyCounts } : undefined,
  };
  const manifestText = `${JSON.stringify(manifest, null, 2)}\n`;
  const manifestFile = new OutputFile(`${output.name}.manifest.json`).append(manifestText);
  return { manifest, manifestText, files: [output, manifestFile, ...(manifest.copies ? [copyFile] : [])] };
}
