// Seeded sequences of a user's steps and of outages. After each step, the rows and the numbers on screen are compared with the API.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setUpSuite } from "./search-page.js";

/**
 * @typedef {import("./search-page.js").SearchPage} SearchPage
 * @typedef {Awaited<ReturnType<typeof readSnapshot>>} Snapshot
 */

const SEED_COUNT = Number(process.env.RANDOM_STEPS_SEED_COUNT ?? 6);
/** Seed 43 opens a changed page that an outage ends early, and seed 44 a backward bookmark with a short response. */
const SEEDS = new Set([...Array.from({ length: SEED_COUNT }, (_, index) => index + 1), 43, 44]);
const STEP_COUNT = 45;
const FAILING_NAME = "tickets";
const HALF_YEAR = { start_day: 0, day_count: 180 };
const { demo, openPage } = setUpSuite({
  max_round_trip: "2ms",
  sources: [
    { name: "mail", kind: "mail", row_count: 130, ...HALF_YEAR, max_page_size: 40 },
    { name: FAILING_NAME, kind: "tickets", row_count: 70, ...HALF_YEAR, time_unit: "24h" },
    { name: "wiki", kind: "documents", row_count: 45, ...HALF_YEAR },
  ],
});
const MONTH_FORMAT = new Intl.DateTimeFormat("en-US", { month: "short", year: "numeric", timeZone: "UTC" });

/** @param {Api.Row} row */
function formatRow({ source, fields }) {
  return [source, fields.subject ?? fields.title, String(fields.time).slice(0, 16).replace("T", " ")].join("|");
}

/** @param {Api.Row} row */
function formatMonth({ fields }) {
  return MONTH_FORMAT.format(new Date(String(fields.time)));
}

/**
 * Reads everything that the page states, at one instant.
 * @param {SearchPage} user
 */
function readSnapshot(user) {
  return user.page.evaluate(() => {
    const selectAll = (/** @type {string} */ selector) => [...document.querySelectorAll(selector)];
    const getText = (/** @type {string} */ selector) => selectAll(selector)[0]?.textContent ?? "";
    return {
      rows: selectAll("#rows > li").map((row) =>
        [row.querySelector(".source-label"), row.querySelector(".row-title"), row.querySelector(".row-time")?.lastChild]
          .map((part) => part?.textContent)
          .join("|"),
      ),
      range: getText("#row-range"),
      total: getText("#total"),
      coverage: getText("#coverage"),
      bars: selectAll("#periods > button").map((bar) => bar.ariaLabel ?? ""),
      unavailableNames: selectAll("#notice-incomplete li strong").map((name) => name.textContent),
      // checkEnd checks this notice, which is due at the end of a walk from the bookmark of another profile.
      noticeIds: selectAll("#notices > :not(#notice-unread)").map(({ id }) => id.replace("notice-", "")),
      reviewRow: Number(/Review from row (-?\d+)/.exec(getText("#notice-changed"))?.[1] ?? Infinity),
      isEnd: selectAll("#end:not([hidden]), #empty:not([hidden])").length > 0,
      fragment: location.hash.slice(1),
    };
  });
}

/**
 * Requests the page of an address from the API, in one response.
 * @param {string} fragment
 * @returns {Promise<Api.Page>}
 */
async function fetchAddressedPage(fragment) {
  const parameters = new URLSearchParams(fragment);
  const body = JSON.stringify({
    page_token: parameters.get("page_token")?.replace("back.", ""),
    page_size: 50,
    allow_incomplete: true,
    drop_sources: parameters.getAll("drop"),
  });
  const response = await fetch(`${demo.url}/v1/search`, { method: "POST", body });
  assert.equal(response.status, 200);
  return response.json();
}

/** One user's random steps, and what the user has seen so far. The sources' rows never change. */
class RandomReview {
  isSourceFailing = false;
  hasHadOutage = false;
  /** The most rows that one response has. */
  responseRowLimit = 50;
  /** The index in allRows of the row with the offset 0. */
  startIndex = 0;
  /** @type {Api.Row[]} */
  allRows = [];
  /** @type {Map<number, string>} The row that this tab has last shown at each offset. */
  rowsByOffset = new Map();
  /** @type {Set<string>} */
  seenRows = new Set();
  /** @type {Set<string>} The rows that the present browser profile has shown, in any walk. */
  profileRows = new Set();
  hasPassedOver = false;

  /**
   * @param {import("node:test").TestContext} context
   * @param {SearchPage} user
   * @param {number} seed
   */
  constructor(context, user, seed) {
    this.context = context;
    this.user = user;
    this.randomState = 7919 * seed;
    /** @type {Api.Order} */
    this.order = /** @type {const} */ (["interleave", "newest", "oldest"])[seed % 3];
  }

  /**
   * @template Item
   * @param {readonly Item[]} items
   */
  drawItem(items) {
    this.randomState = (this.randomState * 48271) % 2147483647;
    return items[this.randomState % items.length];
  }

  /** @param {string} url */
  async openAddress(url) {
    await this.user.page.route("**/v1/search*", (route) => {
      const body = route.request().postDataJSON();
      return route.continue({ postData: { ...body, page_size: Math.min(body.page_size, this.responseRowLimit) } });
    });
    await this.user.page.goto(url);
  }

  /** @param {boolean} isFailing */
  async setOutage(isFailing) {
    if (isFailing !== this.isSourceFailing) await demo.setFault(FAILING_NAME, isFailing ? "malformed_body" : "none");
    this.isSourceFailing = isFailing;
    this.hasHadOutage ||= isFailing;
  }

  /** @param {string} label */
  async clickIfOffered(label) {
    const button = this.user.page.locator("#notice-problem").getByRole("button", { name: label });
    const isOffered = await button.isVisible();
    if (isOffered) await button.press("Enter");
    return isOffered;
  }

  async recount() {
    const button = this.user.page.locator("#toggle-count", { hasText: /^(Recount|Count)/ });
    await button.press("Enter");
    await button.waitFor();
  }

  async openBookmark() {
    const { page } = this.user;
    const { rows } = await readSnapshot(this.user);
    this.user = await openPage(this.context, "about:blank");
    await this.openAddress(page.url());
    this.rowsByOffset = new Map([...this.rowsByOffset].slice(rows.length > 0 ? -rows.length : Infinity));
    this.profileRows.clear();
    await page.close();
  }

  async clickMonth() {
    await this.setOutage(false);
    await this.recount();
    const bars = (await readSnapshot(this.user)).bars.filter((label) => !label.endsWith(": 0 rows"));
    const bar = this.drawItem(bars);
    await this.user.clickButton(bar);
    this.order = this.order === "newest" ? "newest" : "oldest";
    this.allRows = (await demo.fetchRows({ query: "*", order: this.order }, Infinity)).rows;
    this.startIndex = this.allRows.findIndex((row) => bar.startsWith(formatMonth(row)));
    this.rowsByOffset.clear();
    this.seenRows.clear();
    this.hasPassedOver = false;
  }

  /**
   * Performs a step, and reports whether it has made the page read its rows from the sources as they are.
   * @param {string} step
   */
  async performStep(step) {
    const url = this.user.page.url();
    this.responseRowLimit = this.drawItem([50, 50, 49, 31, 13]);
    if (step === "outage" || step === "recovery") {
      await this.user.waitUntilPrefetched();
      await this.setOutage(step === "outage");
    }
    if (step === "recount") await this.recount();
    if (step === "next" || step === "previous") await this.user.movePages(step === "next" ? 1 : -1);
    if (step === "reload") await this.user.page.reload();
    if (step === "bookmark") await this.openBookmark();
    if (step === "month") await this.clickMonth();
    if (step === "drop") await this.clickIfOffered("Drop it permanently");
    await this.resolveRefusal();
    return step === "reload" || step === "bookmark" || this.user.page.url() !== url;
  }

  async resolveRefusal() {
    const { page } = this.user;
    await this.user.waitUntilLoaded();
    if (await this.clickIfOffered("Go back")) await page.getByText("Go back").waitFor({ state: "hidden" });
    await this.user.waitUntilLoaded();
    await this.clickIfOffered("Continue without it");
    await this.user.waitUntilLoaded();
    if (await page.getByText("This bookmark reads backward").isVisible()) {
      await this.setOutage(false);
      await this.clickIfOffered("Retry");
      await this.user.waitUntilLoaded();
    }
  }

  /**
   * @param {Snapshot} snapshot
   * @param {number} rowOffset
   */
  checkRows({ rows, reviewRow, unavailableNames, noticeIds }, rowOffset) {
    this.hasPassedOver ||= unavailableNames.length > 0;
    if (!this.hasPassedOver) {
      const start = this.startIndex + rowOffset;
      const end = this.startIndex + 50 * (Math.floor(rowOffset / 50) + 1);
      assert.deepEqual(rows, this.allRows.slice(start, end).map(formatRow));
    }
    const hasOtherRows = rows.some((row, index) => (this.rowsByOffset.get(rowOffset + index) ?? row) !== row);
    if (hasOtherRows) assert.ok(reviewRow <= rowOffset + 1, "rows that were read have changed without a notice");
    const allowedIds = this.hasPassedOver ? ["changed", "incomplete", "problem", "count"] : [];
    if (this.hasHadOutage) allowedIds.push("check");
    for (const id of noticeIds) assert.ok([...allowedIds, "previous", "stale"].includes(id), `unexpected notice ${id}`);
    rows.forEach((row, index) => {
      // The entries of the current screen come last.
      this.rowsByOffset.delete(rowOffset + index);
      this.rowsByOffset.set(rowOffset + index, row);
      this.seenRows.add(row);
      this.profileRows.add(row);
    });
  }

  /** @param {Snapshot} snapshot */
  async checkEnd({ unavailableNames, noticeIds }) {
    const dueRows = this.allRows.slice(this.startIndex).filter(({ source }) => !unavailableNames.includes(source));
    assert.deepEqual(
      dueRows.map(formatRow).filter((row) => !this.seenRows.has(row)),
      [],
      "rows were never shown",
    );
    if (unavailableNames.length === 0) assert.ok(!noticeIds.includes("count"), "the count differs from the pages");
    await this.user.waitUntilChecked();
    const continueButton = this.user.page.getByRole("button", { name: "Continue the check" });
    if (!this.isSourceFailing && (await continueButton.isVisible())) {
      assert.ok(this.hasHadOutage, "the check for arrivals was interrupted without an outage");
      await continueButton.press("Enter");
      await continueButton.waitFor({ state: "detached" });
    }
    const [text = "0"] = await this.user.page.locator("#notice-unread .notice-text").allTextContents();
    const unseenRows = this.allRows.filter((row) => !this.profileRows.has(formatRow(row)));
    assert.ok(Number(/\d+/.exec(text)) <= unseenRows.length, "rows that were shown count as unread");
  }

  /** @param {Snapshot} snapshot */
  checkCount({ total, bars }) {
    if (!total || total === "No row counted yet") return;
    const isLowerBound = total.startsWith("At least");
    const isPartial = total.includes("without");
    const countedRows = this.allRows.filter(({ source }) => !isPartial || source !== FAILING_NAME);
    if (isLowerBound) assert.ok(Number(/\d+/.exec(total)) <= countedRows.length, total);
    else assert.equal(total, `${countedRows.length} rows ${isPartial ? `without ${FAILING_NAME}` : "in total"}`);
    for (const bar of bars) {
      const [month, text] = bar.split(":");
      const actualCount = Number(/\d+/.exec(text));
      const expectedCount = countedRows.filter((row) => formatMonth(row) === month).length;
      assert.ok(isLowerBound ? actualCount <= expectedCount : actualCount === expectedCount, bar);
    }
  }

  /** @param {Snapshot} snapshot */
  async checkAddress({ rows, range, isEnd, fragment, unavailableNames }) {
    const page = await fetchAddressedPage(fragment);
    assert.deepEqual(rows, page.rows.map(formatRow));
    assert.equal(isEnd, !page.next_page_token);
    for (const { source } of page.unavailable_sources)
      assert.ok(unavailableNames.includes(source), `${source} is not named`);
    if (page.complete && this.order !== "interleave" && page.rows.some(({ late }) => !late)) {
      await this.user.waitForText("3 sources searched");
    }
    if (rows.length === 0) return;
    const endOffset = page.row_offset + rows.length;
    const [first, last] = [page.row_offset, endOffset - 1].map((offset) => (offset < 0 ? offset : offset + 1));
    const endSuffix = isEnd ? ` of ${endOffset}` : "";
    const suffix = page.start_time ? ` from ${page.start_time.slice(0, 10)}` : endSuffix;
    assert.equal(range, (first === last ? `Row ${first}` : `Rows ${first} to ${last}`) + suffix);
  }

  /** @param {boolean} isFresh True if the sources have not changed since the page read its rows. */
  async checkPage(isFresh) {
    await this.user.waitUntilRecorded();
    const snapshot = await readSnapshot(this.user);
    const firstNumber = Number(/-?\d+/.exec(snapshot.range));
    if (snapshot.rows.length > 0) this.checkRows(snapshot, firstNumber < 0 ? firstNumber : firstNumber - 1);
    if (snapshot.isEnd) await this.checkEnd(snapshot);
    this.checkCount(snapshot);
    assert.equal(snapshot.coverage, `${snapshot.unavailableNames.length > 0 ? "2 of " : ""}3 sources searched`);
    if (!isFresh) return;
    if (snapshot.noticeIds.includes("stale")) assert.ok(this.isSourceFailing, "a page is stale without an outage");
    else await this.checkAddress(snapshot);
  }
}

const STEP_WEIGHTS = { next: 9, previous: 6, reload: 2, bookmark: 1, month: 1, outage: 3, recovery: 2, recount: 1 };
const STEPS = Object.entries(STEP_WEIGHTS).flatMap(([step, weight]) => Array(weight).fill(step));

for (const seed of SEEDS) {
  test(`random steps with seed ${seed} show the rows and the numbers of the API`, async (context) => {
    const review = new RandomReview(context, await openPage(context, "about:blank"), seed);
    context.after(() => review.setOutage(false));
    review.allRows = (await demo.fetchRows({ query: "*", order: review.order }, Infinity)).rows;
    await review.openAddress(demo.url);
    await review.user.submitRequest({ order: review.order });
    await review.user.waitUntilLoaded();
    await review.checkPage(true);
    const steps = [];
    try {
      while (steps.length < STEP_COUNT) {
        const isBlocked = await review.user.page.getByText("Drop it permanently").isVisible();
        steps.push(isBlocked && review.drawItem([true, false]) ? "drop" : review.drawItem(STEPS));
        await review.checkPage(await review.performStep(steps.at(-1)));
      }
    } catch (error) {
      context.diagnostic(`steps: ${steps.join(" ")}`);
      throw error;
    }
  });
}
