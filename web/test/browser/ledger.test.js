// The ledger of a review: the check for new rows, what the browser stores, and the repeats that pages drop.

import assert from "node:assert/strict";
import { mkdtemp } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import axe from "axe-core";
import { launchProfile, SearchPage, setUpSuite } from "./search-page.js";

const LIVE = { kind: "mail", row_count: 130, arrival_rows: 10 };
const WITHOUT_KEY = { kind: "mail", row_count: 400, sortable: false, shuffled_ids: true, cursor_style: "offset" };
const { demo, openPage } = setUpSuite({
  max_round_trip: "10ms",
  sources: [
    ...["stable", "arriving", "reopened", "restarted", "failing", "edited"].map((name) => ({ name, ...LIVE })),
    { name: "large", kind: "tickets", row_count: 2300 },
    { name: "paged", ...WITHOUT_KEY },
    { name: "bookmarked", ...WITHOUT_KEY },
  ],
});

/**
 * Reads the first pages of a search.
 * @param {SearchPage} user
 * @param {Api.SearchRequest} request
 * @param {number} pageCount
 */
async function readPages(user, request, pageCount = 3) {
  await user.submitRequest(request);
  await user.movePages(pageCount - 1);
  await user.waitUntilRecorded();
  await user.waitUntilChecked();
  return (await demo.fetchRows({ query: "*", ...request }, Infinity)).rows;
}

/**
 * Asserts that the list of new rows has exactly expectedRows, which fit on one page, in any order.
 * @param {SearchPage} user
 * @param {Api.Row[]} expectedRows
 */
async function assertNewRows(user, expectedRows) {
  await user.waitForText(`New rows 1 to ${expectedRows.length} of ${expectedRows.length}`);
  assert.deepEqual(await listNewTitles(user), expectedRows.map(({ fields }) => fields.subject).sort());
}

/** @param {SearchPage} user */
async function listNewTitles({ rows, page }) {
  return (
    await rows
      .filter({ has: page.getByText("New", { exact: true }) })
      .locator(".row-title")
      .allTextContents()
  ).sort();
}

/**
 * Runs a check that must find no row, and returns the text of its result.
 * @param {SearchPage} user
 */
async function checkWithoutNewRows(user) {
  await user.clickButton("Check for new rows");
  await user.waitForText("No new rows");
  return user.page.locator("#notice-unread .notice-text").innerText();
}

/**
 * Changes the rows of every search response.
 * @param {SearchPage} user
 * @param {(rows: Api.Row[]) => Api.Row[]} changeRows
 */
function routeRows(user, changeRows) {
  return user.page.route("**/v1/search*", async (route) => {
    const page = await (await route.fetch()).json();
    await route.fulfill({ json: { ...page, rows: changeRows(page.rows) } });
  });
}

test("the check lists exactly the rows that were not shown, once, and reports those that have gone", async (context) => {
  const user = await openPage(context);
  const request = /** @type {Api.SearchRequest} */ ({ query: "*", sources: ["arriving"], order: "newest" });
  const initialRows = await readPages(user, request, 2);
  await demo.applyChange("arriving", "deletion", "--offset", "100", "--count", "4");
  await demo.applyChange("arriving", "arrival", "--count", "7");
  const { rows } = await demo.fetchRows(request, 7);
  await user.pressKeys("c");
  await assertNewRows(user, [...rows, ...initialRows.slice(100)]);
  await user.waitForText(/now gone or no longer matching: 4 of arriving\./);
  await user.page.evaluate(axe.source);
  assert.deepEqual(await user.page.evaluate("axe.run().then((result) => result.violations.map(({ id }) => id))"), []);
  await user.pressKeys("j", "o");
  await user.detail.waitFor();
  await user.pressKeys("Escape");
  await user.clickButton("Back to the results");
  await user.assertRows("Rows 51 to 100", initialRows.slice(50, 100));
  // The list does not take rows from the pages that follow.
  await user.movePages(1);
  await user.assertRows("Rows 101 to 120 of 120", initialRows.slice(100));
  assert.match(await checkWithoutNewRows(user), /4 of arriving/);
});

test("the pages that Previous reaches from a bookmark mark the rows that have arrived", async (context) => {
  const user = await openPage(context);
  const request = /** @type {Api.SearchRequest} */ ({ query: "*", sources: ["reopened"], order: "newest" });
  await readPages(user, request);
  await demo.applyChange("reopened", "arrival", "--count", "6");
  const tab = await user.openTab(user.page.url());
  const titles = [];
  for (let index = 0; index < 3; index++) {
    await tab.movePages(-1);
    await tab.waitUntilRecorded();
    titles.push(...(await listNewTitles(tab)));
  }
  assert.deepEqual(titles.sort(), (await demo.fetchRows(request, 6)).rows.map(({ fields }) => fields.subject).sort());
});

test("the ledger outlasts a restart of the browser, and a bookmark finds it", async (context) => {
  const profileDirectory = await mkdtemp(join(demo.directory, "profile-"));
  /** @param {string} url */
  const startBrowser = async (url) => {
    const profile = await launchProfile(profileDirectory);
    context.after(() => profile.close());
    const page = await profile.newPage();
    await page.goto(url);
    return new SearchPage(page);
  };
  const request = /** @type {Api.SearchRequest} */ ({ query: "*", sources: ["restarted"], order: "newest" });
  const user = await startBrowser(demo.url);
  await readPages(user, request);
  const url = user.page.url();
  await user.page.context().close();
  await demo.applyChange("restarted", "arrival", "--count", "3");
  const returningUser = await startBrowser(url);
  await returningUser.clickButton("Check for new rows");
  await assertNewRows(returningUser, (await demo.fetchRows(request, 3)).rows);
});

test("two tabs share a review in any order, and another user or query has its own", async (context) => {
  const user = await openPage(context);
  const rows = await readPages(user, { sources: ["stable"], order: "newest" }, 1);
  const tab = await user.openTab(demo.url);
  await readPages(tab, { sources: ["stable"], order: "oldest" }, 1);
  await user.clickButton("Check for new rows");
  await assertNewRows(user, rows.slice(50, 70));
  await user.clickButton("Back to the results");
  await user.waitUntilRecorded();
  await checkWithoutNewRows(tab);

  await tab.page.route("**/v1/session", (route) => route.fulfill({ json: { auth_mode: "oidc", user_id: "other" } }));
  await tab.clickButton("Check for new rows");
  await tab.waitForText(/Another user has signed in/);
  await tab.search("*");
  await user.search("time>=2000-01-01");
  for (const reader of [tab, user]) {
    await reader.waitForText("Rows 1 to 50");
    await reader.clickButton("Check for new rows");
    await reader.waitForText("New rows 1 to 50 of 70");
  }
});

test("a saved ledger continues the review in another browser, and a foreign or damaged one is refused", async (context) => {
  const user = await openPage(context);
  const rows = await readPages(user, { sources: ["stable"], order: "newest" }, 2);
  await user.clickButton("Ledger");
  await user.waitForText("This review has shown 100 rows.");
  const { text } = await user.saveFile("Save the ledger");
  const other = await openPage(context, user.page.url());
  /** @param {string} content */
  const loadLedger = async (content) => {
    const [chooser] = await Promise.all([other.page.waitForEvent("filechooser"), other.clickButton("Load a ledger")]);
    await chooser.setFiles({ name: "week.json", mimeType: "application/json", buffer: Buffer.from(content) });
  };
  await other.waitForText("Rows 51 to 100");
  await other.clickButton("Ledger");
  await loadLedger(text.slice(0, 900));
  await other.waitForText("week.json is damaged: it is truncated or malformed. Nothing was loaded.");
  await loadLedger(text);
  await other.waitForText("week.json has added 50 rows.");
  await other.clickButton("Check for new rows");
  await assertNewRows(other, rows.slice(100));
  await other.search("zebra");
  await other.clickButton("Ledger");
  await loadLedger(text);
  await other.waitForText("week.json is the ledger of another query. Nothing was loaded.");

  await user.clickButton("Start a new review");
  await user.clickButton("Forget the rows");
  await user.waitForText("This review has shown 50 rows.");
});

test("a check can be stopped, and continues after a reload without losing a row that it had found", async (context) => {
  const user = await openPage(context);
  await readPages(user, { sources: ["stable"], order: "newest" }, 2);
  let isHeld = true;
  /** @type {Api.SearchRequest[]} */
  const requests = [];
  await user.page.route("**/v1/search*", (route) => {
    const body = route.request().postDataJSON();
    if (body.page_size !== 1000) return route.continue();
    requests.push(body);
    return (isHeld && requests.length > 2) || route.continue({ postData: { ...body, page_size: 10 } });
  });
  const stopAndReload = async () => {
    await user.clickButton("Pause the check");
    await user.waitUntilRecorded();
    await user.page.reload();
    await user.waitForText("The check for new rows has not finished");
  };
  // The source's own order is oldest first, so the first two responses have the 20 rows that were not shown.
  await user.clickButton("Check for new rows");
  await user.waitForText("It has read 20 rows of the search again.");
  await stopAndReload();
  requests.length = 0;
  await user.clickButton("Continue the check");
  await user.waitForText("It has read 20 rows of the search again.");
  await user.clickButton("Show the new rows");
  await user.waitForText("New rows 1 to 20 of at least 20");
  await user.clickButton("Back to the results");
  await user.clickButton("Pause the check");
  requests.length = 0;
  await user.clickButton("Continue the check");
  await user.waitForText("It has read 40 rows of the search again.");
  await stopAndReload();
  [isHeld, requests.length] = [false, 0];
  await user.clickButton("Continue the check");
  await user.waitForText(/^No row is gone\./);
  assert.deepEqual([requests.findIndex(({ query }) => query), requests[8].read_mode], [8, "sequential"]);
});

test("a check with an unavailable source calls none of its rows gone", async (context) => {
  const user = await openPage(context);
  await readPages(user, { sources: ["failing", "stable"], order: "newest" }, 5);
  await demo.startOutage(context, "failing");
  await user.clickButton("Check for new rows");
  await user.clickButton("Check without it");
  await user.waitForText("No new rows in the sources that were checked");
  assert.match(
    await user.page.locator("#notice-unread .notice-text").innerText(),
    /^Not read whole, so not checked: failing\./,
  );
});

test("a check of many unseen rows holds only some, and goes on as they are read", async (context) => {
  const user = await openPage(context);
  await readPages(user, { sources: ["large"], order: "newest" }, 1);
  await user.clickButton("Check for new rows");
  await user.waitForText("New rows 1 to 50 of at least 1,000");
  for (let offset = 50; offset < 2250; offset += 50) {
    await user.clickButton("Next page");
    await user.waitForText(new RegExp(`^New rows ${(offset + 1).toLocaleString("en-US")} to`));
  }
  await user.waitForText("New rows 2,201 to 2,250 of 2,250");
  await checkWithoutNewRows(user);
});

for (const order of /** @type {const} */ (["interleave", "oldest"])) {
  test(`a check of the order ${order} also reads without ranges`, async (context) => {
    const user = await openPage(context);
    await user.page.route("**/v1/search*", async (route) => {
      const page = await (await route.fetch()).json();
      const { query, read_mode } = route.request().postDataJSON();
      // Every walk by ranges skips the first row.
      await route.fulfill({ json: { ...page, rows: page.rows.slice(query && !read_mode ? 1 : 0) } });
    });
    const rows = await readPages(user, { sources: ["stable"], order });
    await user.clickButton("Check for new rows");
    await assertNewRows(user, rows.slice(0, 1));
  });
}

test("a moved mail is neither new nor gone, but a copy is new, and links carry the UIDVALIDITY", async (context) => {
  const user = await openPage(context);
  const { rows } = await demo.fetchRows({ query: "*", sources: ["stable"] }, 2);
  let hasMoved = false;
  await routeRows(user, (pageRows) =>
    pageRows.flatMap((row) => {
      const mail = { ...row, fields: { ...row.fields, uid_validity: 77 } };
      const index = hasMoved ? rows.findIndex(({ id }) => id === row.id) : -1;
      return index < 0 ? mail : [{ ...mail, id: `archive.${row.id}` }, mail].slice(0, index + 1);
    }),
  );
  await readPages(user, { sources: ["stable"], order: "newest" });
  hasMoved = true;
  await user.clickButton("Check for new rows");
  await assertNewRows(user, [rows[1]]);
  await user.waitForText(/No row is gone\. 1 mail moved within a mailbox\./);
  await user.rows.click();
  await user.clickButton("Copy reference");
  await user.waitForText("Reference copied.");
  const link = (await user.page.evaluate(() => navigator.clipboard.readText())).split("\n")[2];
  const waitForRequest = (/** @type {string} */ path) =>
    user.page.waitForRequest((request) =>
      request.url().includes(`${path}?source=stable&id=archive.${rows[1].id}&uid_validity=77`),
    );
  await Promise.all([waitForRequest("/v1/records/content"), user.clickButton(/^Download/)]);
  assert.match(await checkWithoutNewRows(user), /^No row is gone\. Checked/);
  await Promise.all([waitForRequest("/v1/records"), user.page.goto(link)]);
});

for (const name of ["paged", "bookmarked"]) {
  test(`a restart of a source that was ${name} repeats no row, except on a page that is revisited`, async (context) => {
    let user = await openPage(context);
    const rows = await readPages(user, { sources: [name] }, 3);
    if (name === "bookmarked") user = await user.openTab(user.page.url());
    await user.waitUntilPrefetched();
    await user.waitUntilRecorded();
    const failure = { source: name, code: "source_changed", detail: "the position is lost" };
    let isRestarted = false;
    await user.page.route("**/v1/search*", (route) => {
      isRestarted ||= Boolean(route.request().postDataJSON().restart_sources);
      const json = { code: "source_failed", detail: "", sources: [failure] };
      return isRestarted ? route.continue() : route.fulfill({ status: 502, json });
    });
    // The first of these screens has been prefetched.
    await user.movePages(2);
    const shownCount = 200;
    await user.clickButton("Read it again from the start");
    await user.assertRows("Rows 401 to 450", rows.slice(shownCount, shownCount + 50));
    await user.waitForText(/sent 200 rows again/);
    await user.page.reload();
    await user.waitUntilRecorded();
    await user.assertRows("Rows 401 to 450", rows.slice(shownCount, shownCount + 50));
    await user.movePages(-1);
    await user.assertRows("Rows 351 to 400", rows.slice(shownCount - 50, shownCount));
  });
}

test("a row whose edit has moved it ahead is shown again with a mark, and without one if the search is run again", async (context) => {
  const user = await openPage(context);
  const request = /** @type {Api.SearchRequest} */ ({ query: "*", sources: ["edited"], order: "oldest" });
  await readPages(user, request, 1);
  await demo.applyChange("edited", "edit", "--offset", "3", "--count", "2");
  const { rows } = await demo.fetchRows(request, Infinity);
  await user.movePages(2);
  await user.assertRows("Rows 101 to 122 of 122", rows.slice(98));
  const markedTitles = user.rows.filter({ hasText: "May repeat" }).locator(".row-title");
  assert.deepEqual(
    await markedTitles.allTextContents(),
    rows.slice(118).map(({ fields }) => fields.subject),
  );
  await user.search("*");
  await user.waitUntilRecorded();
  await user.movePages(2);
  await user.assertRows("Rows 101 to 120 of 120", rows.slice(100));
  assert.equal(await markedTitles.count(), 0);
});

test("an unmarked repeat of an unchanged row is left out, unless it is asked for", async (context) => {
  const user = await openPage(context);
  const { rows } = await demo.fetchRows({ query: "*", sources: ["stable"] }, Infinity);
  await routeRows(user, (pageRows) => pageRows.map((row) => (row.id === rows[99].id ? rows[3] : row)));
  await readPages(user, { sources: ["stable"] }, 1);
  await user.movePages(1);
  await user.assertRows("Rows 51 to 100", rows.slice(50, 99));
  await user.clickButton("Show those of this page");
  await user.assertRows("Rows 51 to 100", [...rows.slice(50, 99), rows[3]]);
});

test("a row that repeats an id with other fields is shown, marked and opened as itself", async (context) => {
  const user = await openPage(context);
  await routeRows(user, (rows) => rows.map((row) => ({ ...row, id: "1" })));
  const rows = await readPages(user, { sources: ["stable"] }, 1);
  await user.movePages(1);
  await user.assertRows("Rows 51 to 100", rows.slice(50, 100));
  assert.equal(await user.page.getByText("May repeat", { exact: true }).count(), 50);
  await user.rows.nth(1).click();
  assert.equal(await user.detail.getByRole("heading").textContent(), rows[51].fields.subject);
  await user.pressKeys("j");
  assert.equal(await user.detail.getByRole("heading").textContent(), rows[52].fields.subject);
});
