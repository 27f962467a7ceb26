// Builds the same manifest as the Go package internal/cli/export. A browser test compares the two.

import { isSameScope } from "../scopes.js";
import { addUnreadRows, sumUnreadRows } from "../unread-rows.js";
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
 * @property {Set<string>} reconfiguredNames
 * @property {Map<string, number>} unmarkedRepeatCounts By source name.
 * @property {Api.UnreadRows} unreadRows
 */

/**
 * @param {ExportRecord} record
 * @param {string} sourceName
 * @param {string | undefined} finalScope
 */
function listEarlierScopes({ initialSources, streamedScopes }, sourceName, finalScope) {
  const scope = initialSources.find(({ name, scope_stale }) => name === sourceName && !scope_stale)?.scope;
  const scopes = new Set([scope ?? "", ...(streamedScopes.get(sourceName) ?? [])]);
  const earlierScopes = [...scopes].filter((earlier) => earlier && earlier !== finalScope);
  return finalScope && earlierScopes.length > 0 ? earlierScopes : undefined;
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
    .map(({ source, type, scope, has_content, pushed_filter, engine_filter, mailboxes }) => ({
      source,
      type,
      scope,
      earlier_scopes: listEarlierScopes(record, source, scope),
      scopes_before_restart: record.scopesBeforeRestart.get(source),
      has_content,
      rows_only: (Boolean(type) && !has_content) || undefined,
      row_count: statistics.rowCounts.get(source) ?? 0,
      pushed_filter,
      engine_filter,
      unverified: unverifiedNames.has(source) || undefined,
      restarted: restartedNames.includes(source) || undefined,
      mailboxes,
      repeated_row_count: record.unmarkedRepeatCounts.get(source),
      reconfigured: (restartedNames.includes(source) && record.reconfiguredNames.has(source)) || undefined,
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
  const missing = leftOut.filter(({ source, reason }) => isSelected(source) && reason !== "excluded");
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
    if (earlier_scopes?.some((earlier) => !isSameScope(earlier, scope ?? "")))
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
 * A source that was restarted has counted some of its unread rows twice.
 * @param {ExportRecord} record
 */
function describeUnreadCounts({ unreadRows, restartedNames }) {
  const total = addUnreadRows(unreadRows, { unknown_sources: sumUnreadRows(unreadRows) > 0 ? restartedNames : [] });
  return { unread_row_count: total.unknown_sources.length > 0 ? null : sumUnreadRows(total), unread_rows: total };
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
    ...describeUnreadCounts(record),
    notices: record.summary?.notices,
    copies: copies.length > 0 ? { ...copyFile.describe(), ...copyCounts } : undefined,
  };
  const manifestText = `${JSON.stringify(manifest, null, 2)}\n`;
  const manifestFile = new OutputFile(`${output.name}.manifest.json`).append(manifestText);
  return { manifest, manifestText, files: [output, manifestFile, ...(manifest.copies ? [copyFile] : [])] };
}
