import { fetchSourceHealth, getProblem } from "../model/client.js";
import { formatDuration } from "../model/format.js";
import { getFailureLabel } from "../model/source-failures.js";

const HEALTH_INTERVAL_MILLISECONDS = 30_000;

/**
 * Shows health in badge. A source without a recent observation has no badge.
 * @param {HTMLElement} badge
 * @param {Api.SourceHealth | undefined} health
 */
export function renderHealthBadge(badge, health) {
  badge.hidden = !health || health.status === "unknown";
  if (!health) return;
  const isFailing = health.status === "failing";
  badge.className = isFailing ? "badge error" : "badge success";
  badge.textContent = isFailing ? getFailureLabel(health) : "OK";
  badge.title = health.detail ?? `It answered in ${formatDuration(health.latency_ms)}.`;
}

/**
 * Calls onHealth periodically while the page is visible. After a failed request it passes an empty list, so that no
 * old state stays on the page.
 * @param {(healthList: Api.SourceHealth[]) => void} onHealth
 * @returns {() => Promise<void>} Polls at once.
 */
export function startHealthPolling(onHealth) {
  const pollHealth = async () => {
    if (document.hidden) return;
    const result = await fetchSourceHealth().catch(getProblem);
    onHealth(Array.isArray(result) ? result : []);
  };
  setInterval(pollHealth, HEALTH_INTERVAL_MILLISECONDS);
  document.addEventListener("visibilitychange", pollHealth);
  return pollHealth;
}
