import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { readFile } from "node:fs/promises";
import { after, before } from "node:test";
import { chromium } from "playwright-core";
import { Demo, getProgramPath } from "./demo.js";
import { injectRandomDelays } from "./random-delays.js";

/** Bounds a wait for something that never happens. No test depends on how long a step takes. */
const TIMEOUT_MILLISECONDS = 60_000;
const RANDOM_DELAY_MILLISECONDS = Number(process.env.RANDOM_DELAY_MILLISECONDS ?? 0);
/**
 * GWP-ASan samples allocations at random, and can put an empty string at an odd address. Fontconfig reads such a pointer
 * as an offset, which crashes the browser. The switch replaces that of Playwright, so it repeats Playwright's two features.
 */
const FEATURES_SWITCH =
  "--enable-features=CDPScreenshotNewSurface,SkipListAccountsWithoutGaiaCookies,GwpAsanMalloc:ProcessSamplingProbability/0";

/** @param {import("playwright-core").LaunchOptions} [launchOptions] */
export function launchBrowser(launchOptions) {
  const args = [FEATURES_SWITCH, ...(launchOptions?.args ?? [])];
  return chromium.launch({ executablePath: getProgramPath("CHROMIUM"), ...launchOptions, args });
}

/**
 * Starts a browser whose storage outlasts it.
 * @param {string} profileDirectory
 */
export async function launchProfile(profileDirectory) {
  const options = { executablePath: getProgramPath("CHROMIUM"), args: [FEATURES_SWITCH] };
  const profile = await chromium.launchPersistentContext(profileDirectory, options);
  profile.setDefaultTimeout(TIMEOUT_MILLISECONDS);
  await profile.addInitScript(trackPendingSearches);
  await profile.addInitScript(trackPendingTransactions);
  return profile;
}

/** Runs in the page. It counts the transactions of IndexedDB that have not ended in window.pendingTransactionCount. */
function trackPendingTransactions() {
  const { transaction } = IDBDatabase.prototype;
  const addCount = (/** @type {number} */ count) =>
    Reflect.set(window, "pendingTransactionCount", (Reflect.get(window, "pendingTransactionCount") ?? 0) + count);
  IDBDatabase.prototype.transaction = function (/** @type {Parameters<typeof transaction>} */ ...parameters) {
    const started = transaction.apply(this, parameters);
    addCount(1);
    // The page starts its next queued transaction before this task runs.
    const removeCount = () => void scheduleTask(() => addCount(-1));
    for (const type of ["complete", "abort"]) started.addEventListener(type, removeCount);
    return started;
  };
  const scheduleTask = window.setTimeout.bind(window);
}

/** Runs in the page. It keeps the searches whose response the page has yet to read in window.pendingSearches. */
function trackPendingSearches() {
  const { fetch } = window;
  const pendingSearches = new Set();
  Reflect.set(window, "pendingSearches", pendingSearches);
  window.fetch = async (path, options) => {
    const request = fetch(path, options);
    if (!String(path).startsWith("/v1/search")) return request;
    const removeRequest = () => pendingSearches.delete(request);
    pendingSearches.add(request);
    request.catch(removeRequest);
    const response = await request;
    for (const name of /** @type {const} */ (["text", "json"])) {
      response[name] = () => Response.prototype[name].call(response).finally(removeRequest);
    }
    return response;
  };
}

/**
 * Starts a demo and a browser for the tests of one file.
 * @param {object} [federation]
 */
export function setUpSuite(federation) {
  const demo = new Demo();
  before(() => demo.start(federation));
  after(() => demo.close());
  return { demo, openPage: setUpBrowser(() => demo.url) };
}

/**
 * Starts a browser for the tests of one file, and returns the function that opens a page in it.
 * @param {() => string} getDefaultUrl
 * @param {import("playwright-core").LaunchOptions} [launchOptions]
 */
export function setUpBrowser(getDefaultUrl, launchOptions) {
  /** @type {import("playwright-core").Browser} */
  let browser;
  before(async () => (browser = await launchBrowser(launchOptions)));
  after(() => browser?.close());

  /**
   * Opens url in a new browser profile. An uncaught error or a policy violation fails the test.
   * @param {import("node:test").TestContext} context
   * @param {string} [url]
   */
  async function openPage(context, url = getDefaultUrl()) {
    const viewport = { width: 1360, height: 800 };
    const profile = await browser.newContext({ viewport, permissions: ["clipboard-read", "clipboard-write"] });
    if (RANDOM_DELAY_MILLISECONDS > 0) await profile.addInitScript(injectRandomDelays, RANDOM_DELAY_MILLISECONDS);
    await profile.addInitScript(trackPendingSearches);
    await profile.addInitScript(trackPendingTransactions);
    profile.setDefaultTimeout(TIMEOUT_MILLISECONDS);
    const page = await profile.newPage();
    /** @type {string[]} */
    const errors = [];
    profile.on("weberror", (error) => errors.push(String(error.error())));
    page.on("console", (message) => /Security Policy|Trusted/.test(message.text()) && errors.push(message.text()));
    context.after(async () => {
      await profile.close();
      assert.deepEqual(errors, []);
    });
    await page.goto(url);
    return new SearchPage(page);
  }
  return openPage;
}

/** The actions of a user on the search page. */
export class SearchPage {
  /** @param {import("playwright-core").Page} page */
  constructor(page) {
    this.page = page;
    this.queryBox = page.getByRole("combobox", { name: "Query" });
    this.rows = page.locator("#rows > li");
    this.detail = page.getByRole("region", { name: "Selected row" });
  }

  /** @param {string} query */
  async search(query) {
    await this.queryBox.fill(query);
    await this.queryBox.press("Enter");
  }

  /**
   * Clicks a button that saves a file, and returns the file.
   * @param {string | RegExp} name
   */
  async saveFile(name) {
    const [download] = await Promise.all([this.page.waitForEvent("download"), this.clickButton(name)]);
    return { name: download.suggestedFilename(), text: await readFile(await download.path(), "utf8") };
  }

  /** @param {"CSV" | "JSON Lines"} format */
  async startExport(format) {
    await this.clickButton("Export");
    await this.page.getByLabel("Format").selectOption(format);
    await this.clickButton("Start the export");
  }

  /**
   * Leaves one request without a response. A test must await interception before it makes the page abort that request,
   * or the route would hold a later one.
   * @param {string} urlPattern
   * @param {number} requestNumber 1 for the next request that matches urlPattern.
   */
  async holdRequest(urlPattern, requestNumber = 1) {
    const events = new EventEmitter();
    const interception = once(events, "intercept", { signal: AbortSignal.timeout(TIMEOUT_MILLISECONDS) });
    let requestCount = 0;
    await this.page.route(urlPattern, (route) =>
      ++requestCount === requestNumber ? events.emit("intercept") : route.continue(),
    );
    return { interception };
  }

  /** @param {string[]} keys */
  async pressKeys(...keys) {
    for (const key of keys) await this.page.keyboard.press(key);
  }

  /** @param {string | RegExp} name */
  clickButton(name) {
    return this.page.getByRole("button", { name, exact: true }).click();
  }

  /** @param {string | RegExp} text A string must be the whole text of an element. */
  waitForText(text) {
    return this.page.getByText(text, { exact: true }).filter({ visible: true }).first().waitFor();
  }

  /** Waits until the current page has no request in flight and no pending move. */
  waitUntilLoaded() {
    return this.page.locator("body:not(.loading)").waitFor();
  }

  /** Waits until the page has read its prefetch too. Next does not repeat a request that is still in flight. */
  async waitUntilPrefetched() {
    await this.waitUntilLoaded();
    await this.page.waitForFunction(() => Reflect.get(window, "pendingSearches").size === 0);
  }

  /** Waits until IndexedDB has the rows that were shown. */
  async waitUntilRecorded() {
    await this.waitUntilLoaded();
    await this.page.locator("#check-rows:enabled").waitFor();
    await this.page.waitForFunction(() => !Reflect.get(window, "pendingTransactionCount"));
  }

  /**
   * Opens url in another tab of the same browser profile.
   * @param {string} url
   */
  async openTab(url) {
    const page = await this.page.context().newPage();
    await page.goto(url);
    return new SearchPage(page);
  }

  /** Waits until neither a count nor the check for arrivals that follows it is running. */
  waitUntilChecked() {
    return this.page.locator("body:not(.checking-arrivals)", { hasNotText: "Pause the count" }).waitFor();
  }

  /**
   * Presses Next (or Previous, if pageCount is negative) once for each page, and lets each page load.
   * @param {number} pageCount
   */
  async movePages(pageCount) {
    for (let index = 0; index < Math.abs(pageCount); index++) {
      await this.waitUntilLoaded();
      await this.pressKeys(pageCount > 0 ? "n" : "p");
    }
    await this.waitUntilLoaded();
  }

  /** Waits for the page first, because it shows cached rows with a notice until it has read them again. */
  async listNoticeTitles() {
    await this.waitUntilLoaded();
    return this.page.locator("#notices > * > p > strong").allTextContents();
  }

  /** @param {Api.SearchRequest} request */
  async submitRequest({ query = "*", sources, order = "interleave" }) {
    if (sources) await this.selectSources(...sources);
    await this.page.getByLabel("Order", { exact: true }).selectOption(order);
    await this.search(query);
  }

  /** @param {string[]} sourceNames */
  async selectSources(...sourceNames) {
    await this.clickButton("All sources");
    await this.page.getByRole("checkbox").first().waitFor();
    await this.clickButton("Clear");
    for (const name of sourceNames) await this.page.getByRole("checkbox", { name }).check();
    await this.clickButton(/^Use \d+ source/);
  }

  /**
   * Waits for the row range, and then asserts that the list shows the expected rows of a generated source.
   * @param {string} range
   * @param {Api.Row[]} expectedRows
   */
  async assertRows(range, expectedRows) {
    await this.waitForText(range);
    const actual = await this.rows.evaluateAll((rows) =>
      rows.map((row) =>
        [
          row.querySelector(".source-label"),
          row.querySelector(".row-title"),
          row.querySelector(".row-time")?.lastChild,
        ].map((part) => part?.textContent),
      ),
    );
    const expected = expectedRows.map(({ source, fields }) => [
      source,
      fields.subject ?? fields.title,
      String(fields.time).slice(0, 16).replace("T", " "),
    ]);
    assert.deepEqual(actual, expected);
  }
}
