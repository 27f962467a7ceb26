// Rows that change behind the position, and the page's open bugs.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setUpSuite } from "./search-page.js";

const { demo, openPage } = setUpSuite({
  max_round_trip: "10ms",
  sources: [
    { name: "mail", kind: "mail", row_count: 300 },
    { name: "tickets", kind: "tickets", row_count: 100 },
    { name: "replaced", kind: "mail", row_count: 130, arrival_rows: 10 },
  ],
});

/**
 * Marks the assertion in checkBehavior as expected to fail with message. It fails the test once that assertion holds.
 * @param {string} message
 * @param {(message: string) => Promise<void>} checkBehavior
 */
function expectKnownBug(message, checkBehavior) {
  const expectedError = { code: "ERR_ASSERTION", message };
  return assert.rejects(checkBehavior(message), expectedError, "the known bug is fixed; remove expectKnownBug");
}

test("an unread page marks the rows that a recovery has displaced from an earlier page", async (context) => {
  const request = /** @type {Api.SearchRequest} */ ({ query: "*", sources: ["mail", "tickets"], order: "newest" });
  const { rows } = await demo.fetchRows(request, 100);
  const readIds = (await demo.fetchRows({ ...request, sources: ["mail"] }, 50)).rows.map(({ id }) => id);
  const expectedMarks = rows.slice(50).map(({ source, id }) => source === "mail" && readIds.includes(id));
  assert.ok(expectedMarks.includes(true) && expectedMarks.includes(false));
  await demo.startOutage(context, "tickets");
  const user = await openPage(context);
  const listMarks = async () => (await user.rows.allTextContents()).map((text) => text.includes("May repeat"));
  await user.submitRequest(request);
  await user.clickButton("Continue without it");
  await user.waitForText("Rows 1 to 50");
  await demo.setFault("tickets", "none");
  await user.page.reload();
  await user.assertRows("Rows 1 to 50", rows.slice(0, 50));
  assert.ok(!(await listMarks()).includes(true));
  await user.movePages(1);
  assert.deepEqual(await listMarks(), expectedMarks);
  await user.page.reload();
  await user.assertRows("Rows 51 to 100", rows.slice(50));
  assert.deepEqual(await listMarks(), expectedMarks);
});

test("known bug: arrivals are reported although as many rows were deleted", async (context) => {
  const user = await openPage(context);
  await user.submitRequest({ sources: ["replaced"], order: "newest" });
  await user.movePages(2);
  await demo.applyChange("replaced", "deletion", "--offset", "100", "--count", "10");
  await demo.applyChange("replaced", "arrival", "--count", "10");
  await user.page.reload();
  await user.waitForText("Rows 101 to 120 of 120");
  await user.waitForText("120 rows in total");
  assert.ok(await user.page.locator("#arrival-reminder").isVisible());
  await expectKnownBug("no notice reports the arrivals", async (message) =>
    assert.ok((await user.listNoticeTitles()).length > 0, message),
  );
});

test("known bug: a first page that Previous has reached can continue without a source", async (context) => {
  const { nextToken } = await demo.fetchRows({ query: "*", sources: ["mail", "tickets"], order: "oldest" }, 50);
  const user = await openPage(context, `${demo.url}/#page_token=${nextToken}`);
  await user.movePages(-1);
  await user.waitForText("Rows 1 to 50");
  await demo.startOutage(context, "tickets");
  await user.page.reload();
  await user.waitForText("tickets could not be searched");
  await expectKnownBug("the page does not offer to continue", async (message) =>
    assert.ok(await user.page.getByRole("button", { name: "Continue without it" }).isVisible(), message),
  );
});
