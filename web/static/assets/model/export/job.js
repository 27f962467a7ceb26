import { getProblem, ProblemError, reserveRetry, waitBeforeRetry } from "../client.js";
import { addUnreadRows } from "../unread-rows.js";
import { CsvEncoder } from "./csv.js";
import { buildManifest } from "./manifest.js";
import { OutputFile } from "./output-file.js";
import { RepeatFilter } from "./repeat-filter.js";
import { RowStatistics } from "./row-statistics.js";

/** The browser holds the file until it is saved, so a larger export needs the command line. */
export const MAX_EXPORT_BYTES = 1e9;
const MAX_ATTEMPT_COUNT = 5;
const TRANSIENT_CODES = new Set([
  "network_error",
  "overloaded",
  "token_too_new",
  "timeout",
  "unreachable",
  "rate_limited",
  "source_changed",
]);
const ROW_PREFIX = '{"row":';

/**
 * @typedef {object} ExportSettings
 * @property {Api.SearchRequest} request A query. An export always starts at its first row.
 * @property {"csv" | "jsonl"} format
 * @property {Api.SourceInfo[]} sources The sources that the user may read.
 * @property {{server: string}} operator
 *
 * @typedef {Pick<typeof import("../client.js"), "streamLines" | "fetchExplanation" | "fetchSources" | "fetchSession">} ExportClient
 */

/**
 * One export. Invariant: the output holds exactly the rows before #token, because a row is written only once a
 * checkpoint covers it. So a stream that fails is resumed with no row missing or repeated.
 */
export class ExportJob {
  /** @type {"running" | "failed" | "done"} */
  status = "running";
  /** @type {Api.Problem | undefined} Set while status is "failed". */
  problem;
  /** @type {number | undefined} The number of matching rows, if every source has counted its own exactly. */
  totalCount;
  /** @type {ReturnType<typeof buildManifest> | undefined} Set once status is "done". */
  result;
  statistics = new RowStatistics();
  repeats = new RepeatFilter();

  #startTime = new Date();
  /** @type {string | undefined} */
  #token;
  /** @type {import("./csv.js").ExportedRow[]} The rows after the last checkpoint. */
  #pendingRows = [];
  /** @type {{summary?: Api.ExportSummary} | undefined} The line that ended the walk. */
  #endLine;
  /** @type {Record<"drop_sources" | "restart_sources", string[]>} What the next request changes in #token. */
  #changes = { drop_sources: [], restart_sources: [] };
  /** @type {string[]} */
  #restartedNames = [];
  /** @type {Set<string>} The sources whose position a change of their settings has voided. */
  #reconfiguredNames = new Set();
  #unreadRows = addUnreadRows();
  /** @type {Set<string>} The sources that were unverified at any checkpoint or at the end. */
  #unverifiedNames = new Set();
  /** @type {Api.SourceInfo[]} The sources before the first stream, or at their last restart. settings.sources may be older. */
  #initialSources = [];
  /** @type {Map<string, string[]>} */
  #scopesBeforeRestart = new Map();
  /** @type {Map<string, Set<string>>} The scopes that checkpoints have stated for each source since its last restart. */
  #streamedScopes = new Map();
  /** @type {string[]} The dropped sources that the user could not read at the start, and that #token therefore lacks. */
  #omittedNames = [];
  /** @type {import("./manifest.js").ExportRecord["operators"]} */
  #operators = [];
  /** @type {ProblemError | undefined} Set after an exception, when the output and the ledger may disagree. It is final. */
  #fatalError;
  /** @type {CsvEncoder | undefined} */
  #csvEncoder;
  #abortController = new AbortController();
  #client;
  #onChange;

  /**
   * @param {ExportSettings} settings
   * @param {ExportClient} client
   * @param {() => void} onChange
   */
  constructor(settings, client, onChange) {
    this.settings = settings;
    this.output = new OutputFile(
      `export-${this.#startTime.toISOString().replace(/[-:]|\.\d+/g, "")}.${settings.format}`,
    );
    this.#client = client;
    this.#onChange = onChange;
  }

  start() {
    void this.#loadTotalCount();
    return this.resume();
  }

  cancel() {
    this.#abortController.abort();
  }

  /**
   * Continues from the last checkpoint until the export is done or fails.
   * @param {Pick<Api.SearchRequest, "drop_sources" | "restart_sources">} changes
   */
  async resume({ drop_sources = [], restart_sources = [] } = {}) {
    const { signal } = this.#abortController;
    this.#changes.drop_sources.push(...drop_sources);
    // Before the first checkpoint, every source is at its start.
    if (this.#token) {
      this.#changes.restart_sources.push(...restart_sources);
      this.#restartedNames.push(...restart_sources);
      this.#recordReconfiguredSources();
    }
    this.#changes.restart_sources = this.#changes.restart_sources.filter((name) => !drop_sources.includes(name));
    [this.status, this.problem] = ["running", undefined];
    this.#onChange();
    for (let attemptCount = 1; this.status === "running" && !signal.aborted; attemptCount++) {
      const token = this.#token;
      const problem = await this.#runAttempt(signal).catch((error) => this.#classifyError(error).problem);
      if (this.#token !== token) attemptCount = 1;
      if (!problem) this.status = "done";
      else if (isTransient(problem) && attemptCount < MAX_ATTEMPT_COUNT && reserveRetry(problem))
        await waitBeforeRetry(problem, attemptCount, signal);
      else [this.status, this.problem] = ["failed", problem];
    }
    this.#onChange();
  }

  /** @param {unknown} error */
  #classifyError(error) {
    if (error instanceof ProblemError) return error;
    const detail = `The browser could not write the file (${error instanceof Error ? error.name : "Error"}). Run fedsearch export.`;
    return (this.#fatalError ??= new ProblemError({ code: "export_failed", detail }));
  }

  /** An id of a reconfigured source may name another record than it did. */
  #recordReconfiguredSources() {
    for (const { source } of this.problem?.sources?.filter(({ code }) => code === "source_reconfigured") ?? []) {
      this.#reconfiguredNames.add(source);
      this.repeats.ledger.markRescoped(source);
    }
  }

  #buildRequest() {
    const isIncluded = (/** @type {string} */ name) => !this.#omittedNames.includes(name);
    const drop_sources = this.#changes.drop_sources.filter(isIncluded);
    if (this.#token) return { page_token: this.#token, ...this.#changes, drop_sources };
    return { ...this.settings.request, sources: this.settings.request.sources?.filter(isIncluded), drop_sources };
  }

  /** The server refuses a query that names a retired or forbidden source, even if drop_sources names it too. */
  #omitUnreadableSources() {
    const isUnreadable = (/** @type {string} */ name) => !this.#initialSources.some((info) => info.name === name);
    this.#omittedNames = [...new Set(this.#changes.drop_sources.filter(isUnreadable))];
    const detail = "it is no longer configured, or none of your groups grants it";
    const sources = (this.settings.request.sources ?? [])
      .filter((name) => isUnreadable(name) && !this.#omittedNames.includes(name))
      .map((source) => ({ source, code: "forbidden", detail }));
    if (sources.length > 0) throw new ProblemError({ code: "forbidden", detail, sources });
  }

  /** Records who reads the next stream. Another user may have signed in through another tab. */
  async #recordOperator() {
    const session = await this.#client.fetchSession();
    const after_row = this.statistics.counts.row_count;
    if (this.#operators.at(-1)?.after_row === after_row) this.#operators.pop();
    const previous = this.#operators.at(-1);
    if (!previous || previous.user_id !== session.user_id)
      this.#operators.push({ after_row, server: this.settings.operator.server, ...session });
  }

  /** Records the scope of each source that the next stream reads from its start. */
  async #recordSources() {
    const { restart_sources } = this.#changes;
    if (!this.#token) this.#initialSources = await this.#client.fetchSources();
    if (restart_sources.length === 0) return;
    this.repeats.ledger.recordScopes(this.#initialSources);
    const restarted = (await this.#client.fetchSources()).filter(({ name }) => restart_sources.includes(name));
    this.#initialSources = this.#initialSources.map((initial) => {
      const present = restarted.find(({ name }) => name === initial.name);
      if (!present) return initial;
      const { name } = initial;
      const scopes = new Set([
        ...(this.#scopesBeforeRestart.get(name) ?? []),
        ...(this.#streamedScopes.get(name) ?? []),
      ]);
      if (initial.scope && !initial.scope_stale) scopes.add(initial.scope);
      if (!present.scope_stale) scopes.delete(present.scope ?? "");
      if (scopes.size > 0) this.#scopesBeforeRestart.set(name, [...scopes].sort());
      this.#streamedScopes.delete(name);
      return present;
    });
  }

  /** @param {AbortSignal} signal */
  async #runAttempt(signal) {
    if (this.#fatalError) throw this.#fatalError;
    this.#pendingRows = [];
    if (!this.#endLine) {
      await this.#recordOperator();
      await this.#recordSources();
      if (this.#token) this.repeats.ledger.recordScopes(this.#initialSources);
      if (!this.#token) this.#omitUnreadableSources();
      await this.#client.streamLines("/v1/export?summary=true", this.#buildRequest(), signal, (line) =>
        this.#readLine(line),
      );
    }
    if (!this.#endLine) throw new ProblemError({ code: "network_error", detail: "The export stream was cut." });
    const explanations = this.#endLine.summary?.sources;
    if (!explanations) throw new ProblemError({ code: "export_failed", detail: "The export stream names no sources." });
    const { settings, output, statistics } = this;
    await output.verifyParts();
    this.result = buildManifest({
      settings,
      output,
      statistics,
      explanations: [
        ...explanations.filter(({ source, status }) => status === "no_access" || !this.#omittedNames.includes(source)),
        ...this.#omittedNames
          .filter((name) => !explanations.some(({ source, status }) => source === name && status === "no_access"))
          .map((source) => ({ source, searched: false, status: "dropped", rows_scanned: 0 })),
      ],
      operators: this.#operators,
      initialSources: this.#initialSources,
      streamedScopes: this.#streamedScopes,
      scopesBeforeRestart: this.#scopesBeforeRestart,
      startTime: this.#startTime,
      summary: this.#endLine.summary,
      restartedNames: this.#restartedNames,
      unverifiedNames: this.#unverifiedNames,
      reconfiguredNames: this.#reconfiguredNames,
      unmarkedRepeatCounts: this.repeats.unmarkedCounts,
      unreadRows: this.#unreadRows,
    });
    return undefined;
  }

  /** @param {string} text */
  #readLine(text) {
    // A line that is no JSON has changed nothing, so the stream is retried like a cut one.
    const line = JSON.parse(text);
    try {
      this.#applyLine(line, text);
    } catch (error) {
      throw this.#classifyError(error);
    }
  }

  /**
   * @param {Api.ExportLine} line
   * @param {string} text
   */
  #applyLine(line, text) {
    if (line.error) throw new ProblemError(line.error);
    this.#recordRemarks(line.summary ?? line);
    if (line.row) {
      this.#pendingRows.push({ row: line.row, json: text.slice(ROW_PREFIX.length, -1) });
    } else if (line.end) {
      this.#writePendingRows(true);
      this.#endLine = line;
    } else if (line.page_token) {
      this.repeats.ledger.recordScopes(Object.entries(line.scopes ?? {}).map(([name, scope]) => ({ name, scope })));
      this.#writePendingRows(false);
      this.#token = line.page_token;
      for (const [name, scope] of Object.entries(line.scopes ?? {}))
        this.#streamedScopes.set(name, new Set(this.#streamedScopes.get(name)).add(scope));
      // A token does not record that the user has dropped a source that cannot serve the order, so drops are repeated.
      this.#changes.restart_sources = [];
      this.#onChange();
      if (this.output.byteCount > MAX_EXPORT_BYTES) {
        const detail = `The page exports at most ${MAX_EXPORT_BYTES / 1e9} GB. Narrow the search, or run fedsearch export.`;
        throw new ProblemError({ code: "export_too_large", detail });
      }
    }
  }

  /** @param {Pick<Api.ExportLine, "unverified_sources" | "unread_rows">} remarks Those of a checkpoint or of the end. */
  #recordRemarks({ unverified_sources = [], unread_rows }) {
    for (const name of unverified_sources) this.#unverifiedNames.add(name);
    if (unread_rows) this.#unreadRows = addUnreadRows(this.#unreadRows, unread_rows);
  }

  /** @param {boolean} isEnd */
  #writePendingRows(isEnd) {
    const rows = this.repeats.selectNewRows(this.#pendingRows.splice(0));
    const { format, request, sources } = this.settings;
    if (format === "csv" && !this.#csvEncoder && (rows.length > 0 || isEnd)) {
      const selected = sources.filter(({ name }) => request.sources?.includes(name) ?? true);
      this.#csvEncoder = new CsvEncoder(rows, selected, request.order ?? "interleave");
      this.output.append(this.#csvEncoder.formatHeader());
    }
    this.output.append(rows.map((row) => this.#csvEncoder?.formatRow(row) ?? `${row.json}\n`).join(""));
    for (const { row } of rows) this.statistics.addRow(row);
  }

  async #loadTotalCount() {
    const request = { ...this.settings.request, count: true };
    const result = await this.#client.fetchExplanation(request, this.#abortController.signal).catch(getProblem);
    if ("code" in result) return;
    const hitCounts = result.sources.filter(({ searched }) => searched).map(({ hits }) => hits);
    if (!hitCounts.every((hits) => hits?.exact)) return;
    this.totalCount = hitCounts.reduce((sum, hits) => sum + (hits?.count ?? 0), 0);
    this.#onChange();
  }
}

/** @param {Api.Problem} problem */
function isTransient(problem) {
  return (problem.sources?.length ? problem.sources : [problem]).every(({ code }) => TRANSIENT_CODES.has(code));
}
