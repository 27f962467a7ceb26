// Whose tags and ledgers the browser's store holds.

const ANONYMOUS_OWNER_ID = "anonymous";
/** Version 0.7.0 named the log of tags by this prefix and the session's user_id. */
export const LEGACY_TAG_LOG_PREFIX = "tags:";
const ADDRESS_LOG_PREFIX = "address:";
const ADDRESS = /^(?:\d+(?:\.\d+){3}|[\da-f]*:[\da-f]*:[\da-f:.]*(?:%.+)?)$/;

/**
 * In mode none, user_id is the address of the client or of the balancer, which can change at any time.
 * @param {Api.Session} session
 */
export function getOwnerId({ auth_mode, user_id }) {
  return auth_mode === "none" ? ANONYMOUS_OWNER_ID : user_id;
}

/**
 * Returns the ids under which version 0.7.0 may have stored the work of the session's owner, and records a new address.
 * @param {import("./ledger/review.js").LogStore} store
 * @param {Api.Session} session
 */
export async function loadLegacyUserIds(store, { auth_mode, user_id }) {
  if (auth_mode !== "none") return [user_id];
  const [recorded, tagged] = await Promise.all(
    [ADDRESS_LOG_PREFIX, LEGACY_TAG_LOG_PREFIX].map(async (prefix) =>
      (await store.listNames(prefix)).map((name) => name.slice(prefix.length)),
    ),
  );
  if (!recorded.includes(user_id)) void store.append(ADDRESS_LOG_PREFIX + user_id, {});
  return [...new Set([user_id, ...recorded, ...tagged.filter((id) => ADDRESS.test(id))])];
}
