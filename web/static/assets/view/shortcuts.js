/** While one of these has the focus, every key belongs to it. A select keeps only the keys that are not shortcuts. */
const KEY_OWNERS = "input, textarea, dialog[open], :popover-open";

/**
 * @param {Element} target
 * @param {string} key
 */
function lacksNativeAction(target, key) {
  if (!target.matches("#detail-content")) return target.matches("body, #results, #rows");
  if (key === "ArrowLeft" || key === "ArrowRight") return target.scrollWidth <= target.clientWidth;
  return (key === "ArrowUp" || key === "ArrowDown") && target.scrollHeight <= target.clientHeight;
}

/**
 * Binds single keys to actions.
 * @param {Record<string, (event: KeyboardEvent) => unknown>} pageShortcuts Active anywhere outside KEY_OWNERS.
 * @param {Record<string, (event: KeyboardEvent) => unknown>} listShortcuts Active where the key has no native meaning to preserve:
 *   in the list, with nothing focused, or in an open row that the key cannot scroll.
 */
export function bindShortcuts(pageShortcuts, listShortcuts) {
  document.addEventListener("keydown", (event) => {
    const { target, key } = event;
    if (event.ctrlKey || event.metaKey || event.altKey || !(target instanceof Element)) return;
    if (target.closest(KEY_OWNERS) || (key === "Escape" && document.querySelector(":popover-open"))) return;
    const action = pageShortcuts[key] ?? (lacksNativeAction(target, key) ? listShortcuts[key] : undefined);
    if (!action) return;
    event.preventDefault();
    action(event);
  });
}
