// Pasted text and double clicks.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { getProgramPath } from "./demo.js";
import { setUpSuite } from "./search-page.js";

const { demo, openPage } = setUpSuite({
  max_round_trip: "10ms",
  sources: [{ name: "mail", kind: "mail", row_count: 900 }],
});

test("pasted addresses match what a list with commas does, in the page, the CLI and the API", async (context) => {
  const { rows: allRows } = await demo.fetchRows({ query: "*" }, Infinity);
  const listRecipients = (/** @type {Api.Row} */ row) => [row.fields.to].flat().map(String);
  const [first, second] = new Set(allRows.flatMap(listRecipients));
  const expectedRows = allRows.filter((row) => listRecipients(row).some((to) => to === first || to === second));
  for (const text of [
    `${first}\r\n${second}\r\n`,
    `Weiss, Dana <${first}>; Bob Lee (Legal) <${second}>`,
    `"Weiss, Dana" <${first}>\nBob Lee <${second}>`,
  ]) {
    const user = await openPage(context);
    await user.page.evaluate((pasted) => navigator.clipboard.writeText(pasted), text);
    await user.queryBox.fill("to:");
    await user.pressKeys("Control+v", "Enter");
    await user.waitForText(`${expectedRows.length} rows in total`);
    await user.page.waitForFunction(
      (expected) => document.querySelector("input")?.value.trim() === expected,
      `to:${first}, ${second}`,
    );

    const query = `to:${text}`;
    assert.deepEqual((await demo.fetchRows({ query }, Infinity)).rows, expectedRows);
    const { nextToken = "" } = await demo.fetchRows({ query }, 1);
    const options = ["--server", demo.url, "--json", "--page-token", nextToken];
    const { stdout } = await promisify(execFile)(getProgramPath("FEDSEARCH"), ["search", ...options, query]);
    assert.equal(JSON.parse(stdout).rows[0].id, expectedRows[1].id);
  }
});

/**
 * Pastes each of texts into the query box and searches. Returns the total, or the text that an error marks.
 * @param {import("node:test").TestContext} context
 * @param {string[]} texts
 */
async function searchPastedTexts(context, ...texts) {
  const user = await openPage(context);
  for (const text of texts) {
    await user.page.evaluate((pasted) => navigator.clipboard.writeText(pasted), text);
    await user.queryBox.press("Control+v");
  }
  await user.pressKeys("Enter");
  return user.page.locator("#query-error mark, #total:has-text('in total')").textContent();
}

test("an address that is pasted after a line break extends the list", async (context) => {
  const { rows } = await demo.fetchRows({ query: "to:alice@example.com, bob@example.com" }, Infinity);
  const actual = await searchPastedTexts(context, "to:alice@example.com", "\r\nbob@example.com");
  assert.equal(actual, `${rows.length} rows in total`);
});

test("a pasted column with other text gives the rows of its addresses, or marks that text", async (context) => {
  const { rows } = await demo.fetchRows({ query: "alice@example.com, bob@example.com" }, Infinity);
  assert.ok(rows.length > 0);
  for (const [text, otherText] of [
    ["Email\r\nalice@example.com\r\nbob@example.com\r\n", "Email"],
    ["alice@example.com\r\nbob@example.com\r\nn/a\r\n", "n/a"],
  ]) {
    const actual = await searchPastedTexts(context, text);
    assert.ok(actual === otherText || actual === `${rows.length} rows in total`, `the page shows ${actual}`);
  }
});

test("the error of a pasted column has the number of the line at fault", async (context) => {
  const user = await openPage(context);
  await user.page.evaluate(() => navigator.clipboard.writeText("alice@example.com\r\n\r\nbob@example.com\r\nn/a\r\n"));
  await user.queryBox.press("Control+v");
  await user.pressKeys("Enter");
  assert.match((await user.page.locator("#query-error p").textContent()) ?? "", /^"n\/a" in line or cell 4 /);
});

test("a double click opens the row that was clicked first", async (context) => {
  const user = await openPage(context);
  await user.search("*");
  await user.waitForText("900 rows in total");
  const titles = await user.rows.locator(".row-title").allTextContents();
  for (const index of [1, 3, 6, 9, 12]) {
    await user.rows.nth(index).dblclick({ position: { x: 300, y: 10 } });
    assert.equal(await user.detail.getByRole("heading").textContent(), titles[index]);
    await user.pressKeys("Escape");
  }
});
