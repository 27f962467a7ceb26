import { setImmediate } from "node:timers/promises";
import { ProblemError } from "../../static/assets/model/client.js";

/** Resolves once the fake server, which answers in microtasks, has nothing left to answer. */
export function waitUntilIdle() {
  return setImmediate();
}

/**
 * @param {number} start
 * @param {number} end Exclusive.
 */
export function listIds(start, end) {
  return Array.from({ length: end - start }, (_, index) => String(start + index));
}

/**
 * A walk over rows with the ids "0", "1" and so on. A token is the next row's index and the count of
 * requests that led to it, so that one position has several tokens, as on a real server.
 */
export class FakeServer {
  /** @type {Api.SearchRequest[]} */
  requests = [];
  /** @type {(number | Api.Problem | Partial<Api.Page>)[]} Consumed by the next requests: a row limit, a refusal or overrides. */
  script = [];
  /** @type {Map<string, Partial<Api.Page>>} Applied to every request with that token that script does not cover. */
  overridesByToken = new Map();

  /** @param {number} rowCount */
  constructor(rowCount) {
    this.rowCount = rowCount;
  }

  /** @type {import("../../static/assets/model/screen.js").FetchPage} */
  fetchPage = async (request) => {
    this.requests.push(request);
    const step = this.script.shift() ?? this.overridesByToken.get(request.page_token ?? "0.0") ?? Infinity;
    if (typeof step === "object" && "code" in step) throw new ProblemError(step);
    const [start, depth] = (request.page_token ?? "0.0").split(".").map(Number);
    const overrides = typeof step === "object" ? step : {};
    const rowLimit = typeof step === "number" ? step : (step.rows?.length ?? Infinity);
    const end = Math.min(this.rowCount, start + Math.min(rowLimit, request.page_size ?? 50));
    const hasMore = end < this.rowCount;
    return {
      rows: listIds(start, end).map((id) => ({ source: "mail", id, fields: {} })),
      page_token: `${start}.${depth}`,
      next_page_token: hasMore ? `${end}.${depth + 1}` : undefined,
      row_offset: start,
      stop_reason: hasMore ? "scan_limit" : "end",
      complete: true,
      unavailable_sources: [],
      deferred_sources: [],
      rows_scanned: 1000 * (depth + 1),
      ...overrides,
    };
  };
}

/** @implements {Storage} */
export class FakeStorage {
  /** @type {Map<string, string>} */
  items = new Map();
  maxItemCount = Infinity;

  get length() {
    return this.items.size;
  }

  /** @type {Storage["key"]} */
  key = (index) => [...this.items.keys()][index] ?? null;
  /** @type {Storage["getItem"]} */
  getItem = (key) => this.items.get(key) ?? null;
  /** @type {Storage["removeItem"]} */
  removeItem = (key) => void this.items.delete(key);
  clear = () => this.items.clear();
  /** @type {Storage["setItem"]} */
  setItem = (key, value) => {
    if (this.items.size >= this.maxItemCount) throw new DOMException("quota exceeded", "QuotaExceededError");
    this.items.set(key, value);
  };
}

/** @typedef {import("../../static/assets/model/ledger/review.js").LogStore} LogStore */

/** @implements {LogStore} */
export class FakeLogStore {
  isFull = false;
  isPersistent = true;
  #lastId;

  /** @param {{id: number, name: string, value: object}[]} records */
  constructor(records = []) {
    this.records = records;
    this.#lastId = records.at(-1)?.id ?? 0;
  }

  /** @type {LogStore["append"]} */
  append = async (name, value) => {
    if (this.isFull) return undefined;
    this.records.push({ id: ++this.#lastId, name, value: structuredClone(value) });
    return this.#lastId;
  };
  /** @type {LogStore["read"]} */
  read = async (name, afterId) =>
    structuredClone(this.records.filter((each) => each.name === name && each.id > afterId));
  /** @type {LogStore["clear"]} */
  clear = async (name) => (this.records = this.records.filter((record) => record.name !== name));
  /** @type {LogStore["listNames"]} */
  listNames = async (prefix) =>
    [...new Set(this.records.map(({ name }) => name))].filter((name) => name.startsWith(prefix));
  requestPersistence = async () => this.isPersistent;
}

/**
 * Returns a function that gives an integer from 0 to below its argument.
 * @param {number} seed
 */
export function createRandom(seed) {
  return (/** @type {number} */ limit) => {
    seed = (Math.imul(seed, 1664525) + 1013904223) >>> 0;
    return Math.floor((seed / 2 ** 32) * limit);
  };
}
