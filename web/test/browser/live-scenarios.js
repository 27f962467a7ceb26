// Tests on rows that arrive and are deleted. They run on a simulated source, on IMAP and on PostgreSQL.

import assert from "node:assert/strict";
import { test } from "node:test";

/**
 * @typedef {import("./search-page.js").SearchPage} SearchPage
 *
 * @typedef {object} LiveSource
 * @property {string} name
 * @property {(count: number) => Promise<unknown>} addRows The rows are newer than all others.
 * @property {(count: number) => Promise<unknown>} deleteOldestRows
 */

export const INITIAL_ROW_COUNT = 184;
export const SCENARIO_COUNT = 9;

/**
 * Presses Next until the page shows the last of ranges.
 * @param {SearchPage} user
 * @param {string[]} ranges
 */
async function readScreens(user, ...ranges) {
  for (const range of ranges) {
    await user.clickButton("Next page");
    await user.waitForText(range);
  }
}

/**
 * @param {string} label
 * @param {(context: import("node:test").TestContext, url?: string) => Promise<SearchPage>} openPage
 * @param {() => Promise<LiveSource>} createSource The source has INITIAL_ROW_COUNT rows.
 */
export function defineLiveTests(label, openPage, createSource) {
  /**
   * Searches a new source, and reads to the third screen.
   * @param {import("node:test").TestContext} context
   * @param {Api.Order} order
   */
  async function startReview(context, order) {
    const source = await createSource();
    const user = await openPage(context);
    await user.selectSources(source.name);
    await user.page.getByLabel("Order", { exact: true }).selectOption(order);
    await user.search("*");
    await user.waitForText("184 rows in total");
    await readScreens(user, "Rows 51 to 100", "Rows 101 to 150");
    return { source, user };
  }

  test(`${label}: a repeated search has the new rows and the new total`, async (context) => {
    const { source, user } = await startReview(context, "oldest");
    await readScreens(user, "Rows 151 to 184 of 184");
    await source.addRows(39);
    await user.search("*");
    await user.waitForText("223 rows in total");
    await readScreens(user, "Rows 51 to 100", "Rows 101 to 150", "Rows 151 to 200", "Rows 201 to 223 of 223");

    await source.addRows(2);
    await user.pressKeys("p", "n");
    await user.waitForText("Rows 201 to 225 of 225");
    await user.waitForText("223 rows when counted");
    await user.clickButton("Recount");
    await user.waitForText("225 rows in total");
  });

  test(`${label}: a bookmark that is opened in the same tab is read again`, async (context) => {
    const { source, user } = await startReview(context, "oldest");
    await readScreens(user, "Rows 151 to 184 of 184");
    const url = user.page.url();
    await user.pressKeys("b");
    await user.page.keyboard.type("End\n");
    await source.addRows(1);
    await user.page.getByRole("link", { name: "End" }).click();
    await user.waitForText("Rows 151 to 185 of 185");
    await user.waitForText("185 rows in total");
    await source.addRows(1);
    await user.page.goto(user.page.url());
    await user.waitForText("Rows 151 to 186 of 186");
    await source.addRows(1);
    await user.page.goto(url);
    await user.waitForText("Rows 151 to 187 of 187");
    await user.waitForText("187 rows in total");
  });

  for (const order of /** @type {const} */ (["oldest", "interleave"])) {
    test(`${label}: after retention in ${order}, no unread row moves before the row to review from`, async (context) => {
      const { source, user } = await startReview(context, order);
      await user.waitUntilRecorded();
      await source.deleteOldestRows(130);
      await user.page.evaluate(() => sessionStorage.clear());
      await user.page.reload();
      await user.waitForText(/^Review from row 101 on/);
      await user.waitForText("Rows 101 to 150");
      await user.waitUntilRecorded();
      const remainingRows = await user.rows.allTextContents();
      const url = user.page.url();
      await user.clickButton("Previous page");
      await user.page.waitForURL((current) => current.href !== url);
      // No row precedes the bookmark. The mixed order can only read its stored token again, which renumbers the rows.
      const firstRow = order === "oldest" ? 101 : 51;
      await user.waitForText(`Rows ${firstRow} to ${firstRow + 49}`);
      await user.waitForText(new RegExp(`^Review from row ${firstRow} on`));
      assert.deepEqual(await user.rows.allTextContents(), remainingRows);
      await readScreens(user, `Rows ${firstRow + 50} to ${firstRow + 53} of ${firstRow + 53}`);
    });
  }

  test(`${label}: rows that arrived behind the position are mentioned and can be reached`, async (context) => {
    const { source, user } = await startReview(context, "newest");
    await user.waitUntilRecorded();
    await source.addRows(20);
    await user.page.reload();
    await user.waitForText(/Rows that have arrived since this search began may lie before this page/);
    await readScreens(user, "Rows 151 to 184 of 184");
    await user.waitForText("The count has 20 more rows than these pages");
    await user.pressKeys("p", "p", "p");
    await user.waitForText("Rows 1 to 50");
    assert.equal(await user.rows.getByText("New", { exact: true }).count(), 0);
    await user.pressKeys("p");
    await user.waitForText("Rows -20 to -1");
    await user.rows.getByText("New", { exact: true }).nth(19).waitFor();
    await readScreens(user, "Rows 1 to 50");
  });

  test(`${label}: Previous, the count and a month of a bookmark agree with the pages that were read`, async (context) => {
    const { user } = await startReview(context, "oldest");
    await user.movePages(-2);
    const expectedTexts = [];
    for (const step of [0, 1, 1, 1]) {
      await user.movePages(step);
      expectedTexts.push(...(await user.rows.allTextContents()));
    }
    const colleague = await openPage(context, user.page.url());
    await colleague.waitForText("184 rows in total");
    for (const rowOffset of [100, 50, 0]) {
      await colleague.movePages(-1);
      await colleague.waitForText(`Rows ${rowOffset + 1} to ${rowOffset + 50}`);
      assert.deepEqual(await colleague.rows.allTextContents(), expectedTexts.slice(rowOffset, rowOffset + 50));
    }
    const getMonth = (text = "") => text.slice(-"2024-01-01 08:00".length).slice(0, 7);
    const lastMonth = getMonth(expectedTexts.at(-1));
    const monthTexts = expectedTexts.filter((text) => getMonth(text) === lastMonth);
    const bar = colleague.page.locator("#periods > button").last();
    assert.match((await bar.getAttribute("title")) ?? "", new RegExp(`: ${monthTexts.length} rows?$`));
    await bar.click();
    await colleague.waitForText(new RegExp(`^Rows? 1 .*from ${lastMonth}-01$`));
    assert.deepEqual(await colleague.rows.allTextContents(), monthTexts);
    await colleague.movePages(-1);
    assert.deepEqual(await colleague.rows.allTextContents(), expectedTexts.slice(0, -monthTexts.length).slice(-50));
    assert.deepEqual(await colleague.listNoticeTitles(), []);
  });

  test(`${label}: Next does not leave a prefetched row on screen that was deleted`, async (context) => {
    const source = await createSource();
    const user = await openPage(context);
    const prefetch = user.page.waitForEvent(
      "requestfinished",
      (request) => request.url().includes("/v1/search") && Boolean(request.postDataJSON().page_token),
    );
    await user.submitRequest({ sources: [source.name], order: "oldest" });
    await prefetch;
    await user.waitUntilPrefetched();
    await source.deleteOldestRows(60);
    await user.movePages(1);
    const actualTexts = await user.rows.allTextContents();
    await user.search("*");
    await user.waitForText("124 rows in total");
    assert.deepEqual(actualTexts, await user.rows.allTextContents());
  });

  test(`${label}: row numbers that exceed the count after retention are explained`, async (context) => {
    const { source, user } = await startReview(context, "oldest");
    await source.deleteOldestRows(30);
    await user.page.reload();
    await readScreens(user, "Rows 151 to 184 of 184");
    await user.waitForText("154 rows in total");
    assert.deepEqual(await user.listNoticeTitles(), ["These pages have 30 more rows than the count"]);
  });

  test(`${label}: a month that has fewer rows than were counted marks the total as outdated`, async (context) => {
    const { source, user } = await startReview(context, "oldest");
    await source.deleteOldestRows(150);
    await user.page.locator("#periods > button").first().click();
    await user.waitForText("End of results");
    assert.equal(await user.rows.count(), 34);
    assert.equal(await user.page.locator("#total").textContent(), "184 rows when counted");
    assert.deepEqual(await user.listNoticeTitles(), ["The count has 150 more rows than these pages"]);
  });
}
