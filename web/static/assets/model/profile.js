import { formatBytes, formatCount, formatDuration } from "./format.js";

/** @type {Record<string, (sourceName: string) => string>} */
const CAUSE_DESCRIPTIONS = {
  queue: (sourceName) => `waiting for the limits of ${sourceName} or for a free connection to it`,
  connect: (sourceName) => `opening a connection to ${sourceName}`,
  scan: (sourceName) => `scanning the rows of ${sourceName}`,
  source: (sourceName) => `waiting for ${sourceName} to answer`,
};

/** The parts of a source's time, in the order of its bar. */
export const PROFILE_PHASES = /** @type {const} */ ([
  { member: "queue_ms", label: "Queued", severity: "warning" },
  { member: "connect_ms", label: "Connecting", severity: "success" },
  { member: "wait_ms", label: "Waiting for replies", severity: "info" },
]);

/**
 * Says how long a page took, and why.
 * @param {Api.Profile} profile
 * @param {number} responseCount The number of responses of the screen, of which profile describes the slowest.
 */
export function describeProfile({ duration_ms, queue_ms, cause, slowest_source, sources }, responseCount) {
  const subject = responseCount > 1 ? `The slowest of this page's ${responseCount} requests` : "This page";
  const slowest = sources.find(({ source }) => source === slowest_source);
  let activity = (slowest && CAUSE_DESCRIPTIONS[cause]?.(slowest.source)) ?? "in the server itself";
  if (cause === "queue" && queue_ms >= (slowest?.queue_ms ?? 0)) activity = "waiting for the server's memory";
  return `${subject} took ${formatDuration(duration_ms)}, mostly ${activity}.`;
}

/** @param {Api.SourceProfile} profile */
export function describeSourceTime(profile) {
  const phases = PROFILE_PHASES.filter(({ member }) => profile[member] >= 1 || member === "wait_ms");
  return phases.map(({ member, label }) => `${formatDuration(profile[member])} ${label.toLowerCase()}`).join(", ");
}

/** @param {Api.SourceProfile} profile */
export function describeSourceTraffic({ requests, round_trips, rows, bytes, route }) {
  const requestText = `${formatCount(requests, "request")} in ${formatCount(round_trips, "round trip")}`;
  const routeText = route === "owner" ? ", through another server" : "";
  return `${requestText}, ${formatCount(rows, "row")}, ${formatBytes(bytes)}${routeText}`;
}
