import { formatDuration } from "../model/format.js";
import { describeProfile, describeSourceTime, PROFILE_PHASES } from "../model/profile.js";
import { createElement, createSourceLabel } from "./dom.js";

const MAX_BAR_COUNT = 5;

/** @param {Api.SourceProfile} profile */
function sumPhases(profile) {
  return PROFILE_PHASES.reduce((sum, { member }) => sum + profile[member], 0);
}

/**
 * @param {Api.SourceProfile} profile
 * @param {number} pageMilliseconds The width of the whole track.
 */
function createWaterfallCells(profile, pageMilliseconds) {
  /**
   * @param {number} milliseconds
   * @param {string} className
   */
  const createSegment = (milliseconds, className) => {
    const segment = createElement("span", { className });
    segment.style.width = `${(100 * milliseconds) / pageMilliseconds}%`;
    return segment;
  };
  const track = createElement(
    "span",
    { className: "waterfall-track", role: "img", ariaLabel: describeSourceTime(profile) },
    createSegment(profile.start_ms, ""),
    ...PROFILE_PHASES.map(({ member, severity }) => createSegment(profile[member], severity)),
  );
  const duration = createElement("span", { className: "muted" }, formatDuration(sumPhases(profile)));
  return [createSourceLabel(profile.source), track, duration];
}

/**
 * Returns the section that says where the time of screen went, with a bar for each of its slowest sources.
 * @param {import("../model/screen.js").Screen} screen
 */
export function createProfileSection({ profile, responseCount }) {
  if (!profile) return "";
  const slowest = profile.sources.toSorted((left, right) => sumPhases(right) - sumPhases(left)).slice(0, MAX_BAR_COUNT);
  const cells = slowest.flatMap((source) => createWaterfallCells(source, profile.duration_ms));
  const legend = PROFILE_PHASES.map(({ label, severity }) =>
    createElement("span", { className: `badge ${severity}` }, label),
  );
  return createElement(
    "section",
    { id: "profile", ariaLabel: "Timing" },
    createElement("h3", {}, "Timing"),
    createElement("p", {}, describeProfile(profile, responseCount)),
    createElement("div", { className: "waterfall" }, ...cells),
    cells.length > 0 && createElement("p", { className: "waterfall-legend" }, ...legend),
  );
}
