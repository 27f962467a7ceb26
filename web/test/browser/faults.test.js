// Unusual rows, failing sources, scans and sign-in, against the demo with a few purpose-built sources.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { setUpSuite } from "./search-page.js";

const SOURCES = [
  { name: "mail", kind: "mail", row_count: 120 },
  { name: "tickets", kind: "tickets", row_count: 120 },
  { name: "archive", kind: "documents", pushdown: "none", engine: { count: true } },
  {
    name: "unusual",
    records_file: join(import.meta.dirname, "unusual-rows.jsonl"),
    fields: { subject: "text", text: "text", from: "keyword" },
    sortable: false,
  },
];
const FEDERATION = { max_round_trip: "10ms", sources: SOURCES };
const { demo, openPage } = setUpSuite(FEDERATION);

test("markup in a row is shown as text, and large numbers keep their digits", async (context) => {
  const user = await openPage(context);
  await user.selectSources("unusual");
  await user.search("script OR *");
  await user.waitForText("End of results");
  assert.deepEqual(await user.rows.locator(".row-title").allTextContents(), [
    '<script>document.title = "executed"</script>',
    "שלום עולם",
    "Record 9007199254740993",
    "Record 4",
    `${"W".repeat(240)}`,
  ]);

  await user.rows.nth(0).click();
  await user.detail.locator("mark").first().waitFor();
  assert.match(
    (await user.detail.textContent()) ?? "",
    /<b>name<\/b>.*<img src=x onerror="document.title = 'executed'">/,
  );
  assert.equal(await user.page.locator("main :is(script, img, a, b, style)").count(), 0);
  assert.equal(await user.page.title(), "Rows 1 to 5 of 5 · fedsearch");
  await user.rows.nth(1).click();
  assert.equal(await user.detail.locator("h2 :dir(rtl)").count(), 1);
  await user.rows.nth(2).click();
  for (const text of ["18446744073709551617", "0.10", "-9007199254740995"])
    await user.detail.getByText(text, { exact: true }).waitFor();

  await user.rows.nth(4).click();
  await user.clickButton("Show all");
  assert.equal(await user.detail.getByRole("heading").textContent(), "W".repeat(400));
  for (const pane of ["#results", "#detail-content"]) {
    assert.ok(await user.page.locator(pane).evaluate((element) => element.scrollWidth === element.clientWidth), pane);
  }
});

test("a refused page names the source, and continuing without it loses no row", async (context) => {
  const user = await openPage(context);
  await demo.setFault("tickets", "malformed_body");
  context.after(() => demo.setFault("tickets", "none"));
  await user.selectSources("mail", "tickets");
  await user.search("*");
  await user.waitForText("tickets could not be searched");
  assert.equal(await user.rows.count(), 0);

  await user.clickButton("Continue without it");
  await user.waitForText("This page is incomplete");
  await user.waitForText("Rows 1 to 50");
  const sourceNames = await user.rows.locator(".source-label").allTextContents();
  /** @param {string} range */
  const readScreen = async (range) => {
    await user.waitForText(range);
    sourceNames.push(...(await user.rows.locator(".source-label").allTextContents()));
  };
  await user.clickButton("Next page");
  await readScreen("Rows 51 to 100");
  await user.clickButton("Next page");
  await user.waitForText("Only unavailable sources remain");
  await user.waitForText("Rows 101 to 120");

  await demo.setFault("tickets", "none");
  // The source's circuit breaker may still be open for the first attempts.
  while (await user.page.getByRole("button", { name: "Retry" }).isVisible()) {
    await user.clickButton("Retry");
    await user.page.locator("body:not(.loading)").waitFor();
  }
  await readScreen("Rows 101 to 150");
  for (const range of ["Rows 151 to 200", "Rows 201 to 240 of 240"]) {
    await user.clickButton("Next page");
    await readScreen(range);
  }
  await user.waitForText("End of results");
  assert.deepEqual(sourceNames, [...Array(120).fill("mail"), ...Array(120).fill("tickets")]);
});

test("a source that cannot serve a time order can be left out", async (context) => {
  const user = await openPage(context);
  await user.selectSources("mail", "unusual");
  await user.page.getByLabel("Order", { exact: true }).selectOption("Oldest first");
  await user.search("*");
  await user.waitForText("Cannot sort by time");
  await user.clickButton("Search without it");
  await user.assertRows(
    "Rows 1 to 50",
    (await demo.fetchRows({ query: "*", sources: ["mail"], order: "oldest" }, 50)).rows,
  );
});

test("a scan without matches shows progress, stops and continues", async (context) => {
  const user = await openPage(context);
  const progress = user.page.locator("#notice-progress .notice-text");
  await user.selectSources("archive");
  await Promise.all([user.page.waitForRequest("**/v1/count"), user.search("unicorn")]);
  await user.waitForText("Scanning");
  const abortedCount = user.page.waitForEvent("requestfailed", (request) => request.url().endsWith("/v1/count"));
  await user.clickButton("Stop");
  assert.equal(await user.page.locator("#toggle-count").textContent(), "Count all rows");
  await abortedCount;
  await user.waitForText("Stopped");
  const stoppedText = (await progress.textContent()) ?? "";
  assert.match(stoppedText, /^[1-9][\d,]+ rows scanned/);
  await user.waitForText("0 of 1 source finished");
  await user.page.getByRole("progressbar", { name: "archive" }).waitFor();
  await user.waitForText(/^[\d,]+ of [\d,]+ rows$/);
  await user.clickButton("Continue");
  await user.waitForText("Scanning");
  await progress.filter({ hasNotText: stoppedText }).waitFor();
});

test("a search can be stopped before its first response", async (context) => {
  const user = await openPage(context);
  const { interception } = await user.holdRequest("**/v1/search*");
  await user.search("*");
  await interception;
  await user.clickButton("Stop");
  await user.clickButton("Continue");
  await user.waitForText("Rows 1 to 50");
});

test("a sparse scan fills the page as rows come, and its bookmark is exact", async (context) => {
  const query = "zebra custodian:alice";
  const { rows } = await demo.fetchRows({ query, sources: ["archive"] }, 50);
  const user = await openPage(context);
  await user.selectSources("archive");
  // The second request gets no response, so the scan is in progress for as long as the test needs.
  const { interception } = await user.holdRequest("**/v1/search*", 2);
  await user.search(query);
  await interception;
  await user.waitForText("Scanning");
  await user.clickButton("Stop");
  const partialCount = await user.rows.count();
  assert.ok(partialCount > 1 && partialCount < 50, `${partialCount} rows after one request`);
  await user.assertRows(`Rows 1 to ${partialCount}`, rows.slice(0, partialCount));
  await user.clickButton("Continue");
  await user.assertRows("Rows 1 to 50", rows);
  await (await openPage(context, user.page.url())).assertRows("Rows 1 to 50", rows);
});

test("an empty result and a damaged bookmark are explained", async (context) => {
  const user = await openPage(context, `${demo.url}/#page_token=damaged`);
  await user.waitForText("This bookmark cannot be opened");
  await user.selectSources("mail");
  await user.search("unicorn");
  await user.waitForText("No rows match");
});

test("a bookmark and a new query survive sign-in, and a failed sign-in does not loop", async (context) => {
  const { nextToken } = await demo.fetchRows({ query: "*", sources: ["mail"] }, 50);
  const user = await openPage(context, "about:blank");
  // The demo has no identity provider. These routes stand in for one whose first sign-in gives no session.
  let signInCount = 0;
  await user.page.route("**/v1/*", (route) =>
    signInCount < 2 ? route.fulfill({ status: 401, json: { code: "unauthenticated", detail: "" } }) : route.continue(),
  );
  await user.page.route("**/auth/login", (route) =>
    route.fulfill({ contentType: "text/html", body: '<a href="/">Return</a>' }),
  );
  const finishSignIn = async () => {
    await user.waitForText("Return");
    assert.equal(user.page.url(), `${demo.url}/auth/login`);
    signInCount++;
    await user.page.getByRole("link").click();
  };
  await user.page.goto(`${demo.url}/#page_token=${nextToken}`, { waitUntil: "commit" });
  await finishSignIn();
  await user.clickButton("Sign in");
  await finishSignIn();
  await user.waitForText("Rows 51 to 100");
  await user.waitForText("mail");

  signInCount = 1;
  await user.search("heron");
  await finishSignIn();
  await user.rows.first().waitFor();
  assert.equal(await user.queryBox.inputValue(), "heron");
});

test("a bookmark continues without a source that was retired", async (context) => {
  const { nextToken } = await demo.fetchRows({ query: "*", sources: ["mail", "tickets"] }, 100);
  await demo.start({ ...FEDERATION, sources: SOURCES.with(1, { ...SOURCES[1], name: "newcomer" }) });
  context.after(() => demo.start(FEDERATION));
  const user = await openPage(context, `${demo.url}/#page_token=${nextToken}`);
  await user.waitForText("Retired or reconfigured");
  await user.clickButton("Drop it permanently");
  await user.waitForText("Rows 101 to 150");
  await user.page.reload();
  await user.waitForText("This page is incomplete");
  await user.clickButton("Next page");
  await user.waitForText("End of results");
});
