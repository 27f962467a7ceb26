/**
 * Returns what the user must know to keep the tags and notes of store, or "".
 * @param {import("./tag-store.js").TagStore} store
 */
export function describeTagStorage({ isStored, isEvictable, hasUnsavedChanges }) {
  if (!isStored)
    return "The browser cannot store the tags. Save the review under “Tagged rows” before you close this tab.";
  return isEvictable && hasUnsavedChanges
    ? "The browser may delete its copy when space is short. Save the review under “Tagged rows”."
    : "";
}

/**
 * @param {import("./tag-store.js").TagStore} store
 * @returns {import("./notices.js").Notice[]}
 */
export function describeUnstoredTags(store) {
  if (store.isStored) return [];
  return [{ id: "tags", severity: "error", title: "Tags are not saved", text: describeTagStorage(store), actions: [] }];
}
