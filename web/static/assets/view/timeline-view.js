import { formatCount, formatTime } from "../model/format.js";
import { listPeriods } from "../model/timeline.js";
import { createElement, getElement, ignoreDoubleClick } from "./dom.js";

/** The total, the bars of the periods, and the date to go to. */
export class TimelineView {
  #section = getElement("timeline", HTMLElement);
  #bars = getElement("periods", HTMLElement);
  #toggle = getElement("toggle-count", HTMLElement);
  /** @type {import("../model/timeline.js").Period[]} Parallel to the children of #bars. */
  #periods = [];
  #onGoTo;

  /**
   * @param {object} handlers
   * @param {(days: import("../model/timeline.js").Days) => void} handlers.onGoTo
   * @param {() => void} handlers.onToggleCount
   */
  constructor({ onGoTo, onToggleCount }) {
    this.#onGoTo = onGoTo;
    this.#toggle.onclick = ignoreDoubleClick(onToggleCount);
    const dateInput = getElement("start-date", HTMLInputElement);
    getElement("go-to-date", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      onGoTo({ from: dateInput.value, to: dateInput.value });
    });
  }

  /**
   * @param {import("../model/screen.js").Screen | undefined} screen
   * @param {import("../model/search-count.js").SearchCount} count
   */
  render(screen, count) {
    // It is there before the rows, so that it does not move them.
    this.#section.hidden = !screen?.isSearch || (count.status === "idle" && screen.status === "refused");
    const { total, remark, action } = count.describe();
    getElement("total", HTMLElement).textContent = total;
    getElement("count-status", HTMLElement).textContent = remark;
    [this.#toggle.textContent, this.#toggle.hidden] = [action, !action];
    this.#renderBars(listPeriods((count.isCurrent && count.counts?.counts_by_month) || {}), count);
    const times = (screen?.rows ?? []).map(({ fields }) => formatTime(fields.time));
    this.#periods.forEach(({ key }, index) => {
      this.#bars.children[index].ariaCurrent = String(times.some((time) => time.startsWith(key)));
    });
  }

  /**
   * A bar keeps its element while its count grows, so that a click is not lost. The date input serves the keyboard.
   * @param {import("../model/timeline.js").Period[]} periods
   * @param {import("../model/search-count.js").SearchCount} count
   */
  #renderBars(periods, { status, isOutdated }) {
    const existing = new Map(
      this.#periods.map(({ key }, index) => [key, /** @type {HTMLElement} */ (this.#bars.children[index])]),
    );
    const maxCount = Math.max(...periods.map(({ count }) => count));
    const bars = periods.map((period) => {
      const bar =
        existing.get(period.key) ?? createElement("button", { tabIndex: -1, onclick: () => this.#onGoTo(period) });
      const amount = `${status === "done" ? "" : "at least "}${formatCount(period.count, "row")}`;
      bar.title = bar.ariaLabel = `${period.label}: ${amount}${isOutdated ? " when counted" : ""}`;
      bar.style.setProperty("--height", period.count > 0 ? `max(2px, ${(100 * period.count) / maxCount}%)` : "0px");
      return bar;
    });
    if (bars.length !== existing.size || bars.some((bar) => !bar.isConnected)) this.#bars.replaceChildren(...bars);
    this.#periods = periods;
    const [first, last] = getElement("axis", HTMLElement).children;
    [first.textContent, last.textContent] = [
      periods[0]?.label ?? "",
      periods.length > 1 ? periods[periods.length - 1].label : "",
    ];
  }
}
