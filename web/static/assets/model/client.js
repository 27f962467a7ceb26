import { formatReferenceParameters } from "./address.js";
import { DAMAGED_ADDRESS_TEXT, translateProblem } from "./api-names.js";
import { parseLosslessJson } from "./json.js";
import { RetryBudget } from "./retry-budget.js";

const PROBE_INTERVAL_MILLISECONDS = 5000;
/** A stream has a line at least every 15 s, so one that is silent for this long has lost its connection. */
export const STREAM_IDLE_TIMEOUT_MILLISECONDS = 120_000;
const FIRST_BACKOFF_MILLISECONDS = 100;
const MAX_ATTEMPT_COUNT = 5;
/** The refusals that another node, or the same one a moment later, may not repeat. */
const NODE_SPECIFIC_CODES = new Set(["token_too_new", "overloaded"]);
/** A balancer or a proxy refuses a request with these statuses while it sheds load. */
const OVERLOAD_STATUSES = new Set([429, 503]);
/** The user is told of a longer Retry-After instead of waiting for it unawares. */
const MAX_RETRY_AFTER_SECONDS = 60;
const retryBudget = new RetryBudget();

/** A request that the server refused, or that got no usable response (code "network_error"). */
export class ProblemError extends Error {
  /** @param {Api.Problem} problem */
  constructor(problem) {
    super(problem.detail);
    this.problem = translateProblem(problem);
  }
}

/**
 * Returns the problem of a ProblemError, and rethrows any other error.
 * @param {unknown} error
 * @returns {Api.Problem}
 */
export function getProblem(error) {
  if (error instanceof ProblemError) return error.problem;
  throw error;
}

/**
 * Aborts controller if the server stops answering its liveness probe. Slow sources alone never do that.
 * @param {AbortController} controller
 * @returns {() => void} Stops the probes.
 */
function startLivenessProbes(controller) {
  const timer = setInterval(() => {
    fetch("/healthz", { signal: AbortSignal.timeout(PROBE_INTERVAL_MILLISECONDS) }).catch(
      (error) => error.name === "TimeoutError" && controller.abort(),
    );
  }, PROBE_INTERVAL_MILLISECONDS);
  return () => clearInterval(timer);
}

/**
 * Sends a GET request, or a POST request if body is set, and passes a successful response to readBody.
 * Every failure, an abort included, is a ProblemError.
 * @template Result
 * @param {string} path
 * @param {{body?: object, signal?: AbortSignal}} options
 * @param {(response: Response) => Promise<Result>} readBody
 * @returns {Promise<Result>}
 */
async function sendRequest(path, { body, signal }, readBody) {
  const options = body && {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(body),
  };
  const liveness = new AbortController();
  const stopProbes = startLivenessProbes(liveness);
  let detail = "The server did not respond.";
  try {
    const response = await fetch(path, { ...options, signal: AbortSignal.any([liveness.signal, signal ?? []].flat()) });
    // A balancer or a proxy may answer with a body that is not JSON.
    detail = `The response has HTTP status ${response.status} and no usable body.`;
    if (response.ok) {
      const result = await readBody(response);
      retryBudget.recordSuccess();
      return result;
    }
    const problem = await readProblem(response);
    if (problem) throw new ProblemError(problem);
  } catch (error) {
    if (error instanceof ProblemError) throw error;
  } finally {
    stopProbes();
  }
  if (liveness.signal.aborted) detail = "The server has stopped responding. This is not a failure of a source.";
  throw new ProblemError({ code: "network_error", detail });
}

/**
 * Returns the problem that a refusal states, or that its status and its Retry-After header imply.
 * @param {Response} response
 * @returns {Promise<Api.Problem | undefined>}
 */
async function readProblem(response) {
  const body = await response.json().catch(() => undefined);
  const header = response.headers.get("Retry-After") ?? "";
  const seconds = /^\d+$/.test(header) ? Number(header) : (Date.parse(header) - Date.now()) / 1000;
  const delay = seconds > 0 ? { retry_after_seconds: seconds } : {};
  if (typeof body?.code === "string") return { ...delay, ...body };
  if (!header || !OVERLOAD_STATUSES.has(response.status)) return undefined;
  return { ...delay, code: "overloaded", detail: `The response has HTTP status ${response.status}.` };
}

/**
 * Reports whether a retry may follow problem. After an overload, it takes that retry from the budget of the tab.
 * @param {Api.Problem} problem
 */
export function reserveRetry({ code, retry_after_seconds = 0 }) {
  return retry_after_seconds <= MAX_RETRY_AFTER_SECONDS && (code !== "overloaded" || retryBudget.takeRetry());
}

/**
 * Resolves after the backoff that precedes the next attempt, or as soon as signal aborts. The jitter also stretches
 * Retry-After, which would otherwise bring all refused clients back at once.
 * @param {Api.Problem} problem
 * @param {number} attemptCount The number of attempts that have failed.
 * @param {AbortSignal} [signal]
 */
export function waitBeforeRetry(problem, attemptCount, signal) {
  const backoff = FIRST_BACKOFF_MILLISECONDS * 2 ** (attemptCount - 1) + 1000 * (problem.retry_after_seconds ?? 0);
  return new Promise((resolve) => {
    setTimeout(resolve, backoff * (1 + Math.random()));
    signal?.addEventListener("abort", resolve, { once: true });
  });
}

/**
 * A heartbeat fixes the status at 200, so a later refusal is the member error of the body.
 * @param {Response} response
 */
async function readJson(response) {
  const body = parseLosslessJson(await response.text());
  if (body.error) throw new ProblemError(body.error);
  return body;
}

/**
 * @param {string} path
 * @param {object} [body]
 * @param {AbortSignal} [signal]
 * @returns {Promise<any>}
 */
async function fetchJson(path, body, signal) {
  for (let attemptCount = 1; ; attemptCount++) {
    try {
      return await sendRequest(path, { body, signal }, readJson);
    } catch (error) {
      const problem = getProblem(error);
      if (!NODE_SPECIFIC_CODES.has(problem.code) || attemptCount === MAX_ATTEMPT_COUNT || !reserveRetry(problem))
        throw error;
      await waitBeforeRetry(problem, attemptCount, signal);
    }
  }
}

/** @type {import("./screen.js").FetchPage} */
export async function fetchPage({ record, isDamaged, ...request }, signal) {
  if (isDamaged) {
    throw new ProblemError({ code: "invalid_token", detail: DAMAGED_ADDRESS_TEXT });
  }
  if (!record) {
    return fetchJson("/v1/search?heartbeat=true", { ...request, profile: true }, signal).catch(async (error) => {
      if (request.sources && getProblem(error).code === "invalid_request") await rejectRetiredSources(request.sources);
      throw error;
    });
  }
  const row = await fetchJson(`/v1/records?${formatReferenceParameters(record)}`, undefined, signal);
  const page = { page_token: "", row_offset: 0, rows_scanned: 1, unavailable_sources: [], deferred_sources: [] };
  return { ...page, rows: [row], stop_reason: "end", complete: true };
}

/**
 * Throws a problem that lists those of sourceNames that are not configured. The server names only one, in its detail.
 * @param {string[]} sourceNames
 */
async function rejectRetiredSources(sourceNames) {
  const configuredNames = (await fetchSources()).map(({ name }) => name);
  const detail = "it is no longer configured, or none of your groups grants it";
  const sources = sourceNames
    .filter((name) => !configuredNames.includes(name))
    .map((source) => ({ source, code: "source_reconfigured", detail }));
  if (sources.length > 0) throw new ProblemError({ code: "source_reconfigured", detail, sources });
}

/**
 * Returns the original message or file of a row, and the name that the server gives it. A browser does not check the
 * trailer of gzip, so an original of unknown length is read twice: a proxy may have hidden a truncation.
 * @param {import("./address.js").RecordReference} record
 */
export async function fetchOriginal(record) {
  const original = await fetchContent(record);
  if (original.hasLength || (await fetchContent(record)).content.size === original.content.size) return original;
  throw new ProblemError({ code: "network_error", detail: "The transfer was truncated. Download it again." });
}

/** @param {import("./address.js").RecordReference} record */
function fetchContent(record) {
  return sendRequest(`/v1/records/content?${formatReferenceParameters(record)}`, {}, async (response) => ({
    content: await response.blob(),
    hasLength: response.headers.has("Content-Length") && !response.headers.has("Content-Encoding"),
    fileName: parseFileName(response.headers.get("Content-Disposition") ?? ""),
  }));
}

/**
 * Returns the file name of a Content-Disposition header (RFC 6266), or "".
 * @param {string} header
 */
export function parseFileName(header) {
  const encoded = /;\s*filename\*=utf-8''([^;\s]+)/i.exec(header)?.[1];
  if (encoded) return decodeURIComponent(encoded);
  const [, quoted, bare = ""] = /;\s*filename=(?:"((?:[^"\\]|\\.)*)"|([^;\s]+))/i.exec(header) ?? [];
  return quoted?.replace(/\\(.)/g, "$1") ?? bare;
}

/**
 * Posts body, and passes each whole line of the NDJSON response to onLine, which may throw a ProblemError.
 * @param {string} path
 * @param {object} body
 * @param {AbortSignal} signal
 * @param {(line: string) => void} onLine
 */
export function streamLines(path, body, signal, onLine) {
  const idleTimeout = startIdleTimeout();
  return sendRequest(path, { body, signal: AbortSignal.any([signal, idleTimeout.signal]) }, async (response) => {
    const reader = (response.body ?? new Blob().stream()).pipeThrough(new TextDecoderStream()).getReader();
    let partialLine = "";
    try {
      for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
        idleTimeout.reset();
        const lines = chunk.value.split("\n");
        lines[0] = partialLine + lines[0];
        partialLine = lines.pop() ?? "";
        lines.forEach((line) => onLine(line));
      }
    } finally {
      await reader.cancel();
    }
  }).finally(idleTimeout.clear);
}

/** Returns a signal that aborts STREAM_IDLE_TIMEOUT_MILLISECONDS after the last call of reset. */
function startIdleTimeout() {
  const controller = new AbortController();
  const startTimer = () => setTimeout(() => controller.abort(), STREAM_IDLE_TIMEOUT_MILLISECONDS);
  let timer = startTimer();
  const clear = () => clearTimeout(timer);
  const reset = () => {
    clear();
    timer = startTimer();
  };
  return { signal: controller.signal, reset, clear };
}

/**
 * @param {Api.SearchRequest & {count?: boolean}} request
 * @param {AbortSignal} [signal]
 * @returns {Promise<Api.Explanation>}
 */
export function fetchExplanation(request, signal) {
  return fetchJson("/v1/explain", request, signal);
}

/** @returns {Promise<Api.SourceInfo[]>} */
export async function fetchSources() {
  return (await fetchJson("/v1/sources")).sources;
}

/** @returns {Promise<Api.SourceHealth[]>} */
export async function fetchSourceHealth() {
  return (await fetchJson("/v1/sources/health")).sources;
}

/** @returns {Promise<Api.Session>} */
export function fetchSession() {
  return fetchJson("/v1/session");
}

/**
 * @param {string} prefix
 * @returns {Promise<Api.Person[]>}
 */
export async function fetchPeople(prefix) {
  return (await fetchJson(`/v1/people?${new URLSearchParams({ prefix })}`)).people;
}
