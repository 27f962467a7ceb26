// The browser's stores. A privacy setting can block each of them, and the page then works without it.

const DATABASE_NAME = "fedsearch";
const LEDGER_DATABASE_NAME = "fedsearch.ledger";
const LOG_STORE_NAME = "logs";
const STORE_NAME = "previous_tokens";
const PENDING_WRITES_KEY = "fedsearch.pending_previous_tokens";
const RETENTION_MILLISECONDS = 30 * 24 * 3600 * 1000;

/**
 * Returns the storage, or undefined if it is blocked.
 * @param {"localStorage" | "sessionStorage"} name
 */
export function openStorage(name) {
  try {
    return window[name] ?? undefined;
  } catch {
    return undefined;
  }
}

/**
 * @template Result
 * @param {IDBRequest<Result>} request
 * @returns {Promise<Result>}
 */
function awaitRequest(request) {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

/** Opens the database, and deletes the entries that were written more than RETENTION_MILLISECONDS ago. */
async function connectDatabase() {
  const request = indexedDB.open(DATABASE_NAME);
  request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME).createIndex("time", "time");
  const database = await awaitRequest(request);
  const store = database.transaction(STORE_NAME, "readwrite").objectStore(STORE_NAME);
  const expired = IDBKeyRange.upperBound(Date.now() - RETENTION_MILLISECONDS);
  for (const key of await awaitRequest(store.index("time").getAllKeys(expired))) store.delete(key);
  return database;
}

/**
 * Resolves with the result of request once its transaction has committed.
 * @param {IDBRequest} request
 */
function awaitCommit(request) {
  return new Promise((resolve, reject) => {
    request.transaction?.addEventListener("complete", () => resolve(request.result));
    request.transaction?.addEventListener("abort", reject);
  });
}

/**
 * @param {Storage | undefined} sessionStore Passes the uncommitted writes, which an unload aborts, to the next page load.
 * @returns {import("../model/previous-token-store.js").Database}
 */
export function openTokenDatabase(sessionStore) {
  /** @type {Promise<IDBDatabase> | undefined} */
  let connection;
  /** @type {Set<[key: string, value: string]>} */
  const pendingWrites = new Set();
  /**
   * @param {IDBTransactionMode} mode
   * @param {(store: IDBObjectStore) => IDBRequest} createRequest
   */
  const runRequest = (mode, createRequest) =>
    (connection ??= connectDatabase())
      .then((database) => awaitCommit(createRequest(database.transaction(STORE_NAME, mode).objectStore(STORE_NAME))))
      .catch(() => undefined);
  /** @param {[key: string, value: string]} entry */
  const writeEntry = async (...entry) => {
    const [key, value] = entry;
    pendingWrites.add(entry);
    await runRequest("readwrite", (store) => store.put({ value, time: Date.now() }, key));
    pendingWrites.delete(entry);
  };
  window.addEventListener("pagehide", () => {
    try {
      if (pendingWrites.size > 0) sessionStore?.setItem(PENDING_WRITES_KEY, JSON.stringify([...pendingWrites]));
    } catch {
      // The quota is exhausted. Previous reports these pages as unknown.
    }
  });
  for (const [key, value] of JSON.parse(sessionStore?.getItem(PENDING_WRITES_KEY) ?? "[]")) void writeEntry(key, value);
  sessionStore?.removeItem(PENDING_WRITES_KEY);
  return { get: async (key) => (await runRequest("readonly", (store) => store.get(key)))?.value, set: writeEntry };
}

/**
 * The ledger has a database of its own, because a new store would need an upgrade, which every open tab blocks.
 * @returns {import("../model/ledger/review.js").LogStore}
 */
export function openLogStore() {
  /** @type {Promise<IDBDatabase> | undefined} */
  let connection;
  /** @type {Promise<boolean> | undefined} */
  let persistence;
  const connect = async () => {
    const request = indexedDB.open(LEDGER_DATABASE_NAME);
    request.onupgradeneeded = () =>
      request.result
        .createObjectStore(LOG_STORE_NAME, { keyPath: "id", autoIncrement: true })
        .createIndex("name", "name");
    return awaitRequest(request);
  };
  /**
   * @param {IDBTransactionMode} mode
   * @param {(store: IDBObjectStore) => Promise<any>} runRequests
   */
  const runTransaction = (mode, runRequests) =>
    (connection ??= connect())
      .then((database) => runRequests(database.transaction(LOG_STORE_NAME, mode).objectStore(LOG_STORE_NAME)))
      // The browser closes a connection after some failures, so the next transaction opens another.
      .catch(() => (connection = undefined));
  /**
   * @param {IDBObjectStore} store
   * @param {string} name
   * @returns {Promise<number[]>}
   */
  const listIds = (store, name) =>
    /** @type {Promise<number[]>} */ (awaitRequest(store.index("name").getAllKeys(name)));
  return {
    append: (name, value) =>
      runTransaction("readwrite", (store) => {
        const commit = awaitCommit(store.add({ name, value }));
        // An unload aborts a transaction that still waits for its automatic commit.
        store.transaction.commit();
        return commit;
      }),
    read: async (name, afterId) =>
      (await runTransaction("readonly", async (store) => {
        const ids = (await listIds(store, name)).filter((id) => id > afterId);
        return Promise.all(ids.map((id) => awaitRequest(store.get(id))));
      })) ?? [],
    clear: (name) =>
      runTransaction("readwrite", async (store) => (await listIds(store, name)).forEach((id) => store.delete(id))),
    listNames: async (prefix) =>
      (await runTransaction("readonly", async (store) => {
        const request = store.index("name").openKeyCursor(IDBKeyRange.bound(prefix, `${prefix}\uffff`), "nextunique");
        const names = [];
        for (let cursor; (cursor = await awaitRequest(request)); cursor.continue()) names.push(cursor.key);
        return names;
      })) ?? [],
    // A page that is served without TLS has no navigator.storage.
    requestPersistence: async () => (await (persistence ??= navigator.storage?.persist().catch(() => false))) ?? false,
  };
}
