import { parseLosslessJson } from "./json.js";

/** A request that the server refused, or that got no usable response (code "network_error"). */
export class ProblemError extends Error {
  /** @param {Api.Problem} problem */
  constructor(problem) {
    super(problem.detail);
    this.problem = problem;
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
 * Sends a GET request, or a POST request if body is set. Every failure, an abort included, is a ProblemError.
 * @param {string} path
 * @param {object} [body]
 * @param {AbortSignal} [signal]
 * @returns {Promise<any>}
 */
async function fetchJson(path, body, signal) {
  const options = body && {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(body),
  };
  let detail = "The server did not respond.";
  let problem;
  try {
    const response = await fetch(path, { ...options, signal });
    // A balancer or a proxy may answer with a body that is not JSON.
    detail = `The response has HTTP status ${response.status} and no usable body.`;
    const result = parseLosslessJson(await response.text());
    if (response.ok) return result;
    if (typeof result.code === "string") problem = result;
  } catch {
    // The default problem below describes the failure.
  }
  throw new ProblemError(problem ?? { code: "network_error", detail });
}

/**
 * @param {Api.SearchRequest} request
 * @param {AbortSignal} signal
 * @returns {Promise<Api.Page>}
 */
export function fetchPage(request, signal) {
  return fetchJson("/v1/search", request, signal);
}

/**
 * @param {Api.SearchRequest & {count?: boolean}} request
 * @param {AbortSignal} signal
 * @returns {Promise<Api.Explanation>}
 */
export function fetchExplanation(request, signal) {
  return fetchJson("/v1/explain", request, signal);
}

/** @returns {Promise<Api.SourceInfo[]>} */
export async function fetchSources() {
  return (await fetchJson("/v1/sources")).sources;
}

/** @returns {Promise<Api.Session>} */
export function fetchSession() {
  return fetchJson("/v1/session");
}
