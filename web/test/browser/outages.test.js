// Outages that outlast a page, lost positions, and servers that hang or are being upgraded.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, request as sendRequest } from "node:http";
import { test } from "node:test";
import { gzipSync } from "node:zlib";
import { setUpSuite } from "./search-page.js";

const WITHOUT_KEY = { kind: "mail", row_count: 5000, max_page_size: 100, sortable: false, shuffled_ids: true };
const { demo, openPage } = setUpSuite({
  max_round_trip: "10ms",
  sources: [
    { name: "mail", kind: "mail", row_count: 5000 },
    { name: "tickets", kind: "tickets", row_count: 5000 },
    { name: "unordered", ...WITHOUT_KEY, cursor_style: "offset" },
    { name: "expiring", ...WITHOUT_KEY },
  ],
});

test("a page that changes after a source has recovered says from where to review", async (context) => {
  const user = await openPage(context);
  await demo.setFault("tickets", "malformed_body");
  context.after(() => demo.setFault("tickets", "none"));
  await user.selectSources("mail", "tickets");
  await user.search("*");
  await user.clickButton("Continue without it");
  for (let rowOffset = 0; rowOffset < 400; rowOffset += 50) {
    if (rowOffset > 0) await user.clickButton("Next page");
    await user.waitForText(`Rows ${rowOffset + 1} to ${rowOffset + 50}`);
    await user.waitForText("This page is incomplete");
  }
  await user.pressKeys("b");
  await user.page.keyboard.type("Outage\n");
  await user.page.goto(demo.url);
  await user.clickButton("Bookmarks");
  await user.page.getByRole("link", { name: "Outage" }).click();
  await user.waitForText("Rows 351 to 400");
  assert.equal(await user.page.locator("#notice-changed").count(), 0);

  await demo.setFault("tickets", "none");
  // The source's circuit breaker may still be open for the first attempts.
  while (!(await user.rows.locator(".source-label").allTextContents()).includes("tickets")) {
    await user.page.reload();
    await user.waitForText("Rows 351 to 400");
  }
  await user.page.getByRole("alert").getByText("Review from row 351 on.").waitFor();
  assert.equal(await user.page.locator("#notice-incomplete").count(), 0);
});

test("a token that is too new for one node is sent again", async (context) => {
  const user = await openPage(context);
  const refusal = { status: 503, json: { code: "token_too_new", detail: "" } };
  await user.page.route("**/v1/search*", (route) => route.fulfill(refusal), { times: 2 });
  await user.search("*");
  await user.waitForText("Rows 1 to 50");
});

test("a server that hangs is not reported as a slow source", async (context) => {
  const user = await openPage(context);
  await user.waitForText("Search 4 sources at once");
  await user.page.route(/v1\/search|healthz/, () => {});
  await user.search("*");
  await user.waitForText("Waiting for the server.");
  await user.waitForText("The server cannot be reached");
  await user.page.unrouteAll();
  await user.clickButton("Retry");
  await user.waitForText("Rows 1 to 50");
});

test("a lost position offers a restart, whose rows are marked", async (context) => {
  const { nextToken } = await demo.fetchRows({ query: "*", sources: ["unordered"] }, 1000);
  await demo.applyChange("unordered", "retention", "--count", "3000");
  const user = await openPage(context, `${demo.url}/#page_token=${nextToken}`);
  await user.waitForText("Data changed");
  await user.clickButton("Read it again from the start");
  await user.assertRows("Rows 1,001 to 1,050", (await demo.fetchRows({ query: "*", sources: ["unordered"] }, 50)).rows);
  assert.equal(await user.rows.getByText("May repeat").count(), 50);
  assert.equal(await user.page.locator("#notices > *").count(), 0);
  await user.page.reload();
  await user.rows.getByText("May repeat").nth(49).waitFor();
  await user.clickButton("Source details");
  await user.waitForText(/^The position in this source could not be verified/);
});

test("a recovery shows how far each source is, and ends with the same rows", async (context) => {
  const request = { query: "*", sources: ["expiring"] };
  const { nextToken } = await demo.fetchRows(request, 4000);
  const { rows } = await demo.fetchRows({ page_token: nextToken }, 50);
  await demo.applyChange("expiring", "expiry");
  const user = await openPage(context, "about:blank");
  // The third request gets no response, so the recovery is in progress for as long as the test needs.
  const { interception } = await user.holdRequest("**/v1/search*", 3);
  await user.page.goto(`${demo.url}/#page_token=${nextToken}`);
  await user.waitForText("Finding your position again");
  await user.waitForText(/^recovering, [1-9][\d,]+ of 4,000 rows$/);
  const share = await user.page
    .getByRole("progressbar", { name: "expiring" })
    .evaluate((bar) => Reflect.get(bar, "position"));
  assert.ok(share > 0 && share < 1, `the bar is at ${share}`);
  await interception;
  await user.clickButton("Stop");
  await user.clickButton("Continue");
  await user.assertRows("Rows 4,001 to 4,050", rows);
});

test("a search asks for heartbeats, and a refusal that follows one is not the end of the results", async (context) => {
  const user = await openPage(context);
  const error = { code: "source_failed", detail: "", sources: [{ source: "mail", code: "timeout", detail: "" }] };
  const body = `  ${JSON.stringify({ error })}`;
  await user.page.route(/search\?heartbeat=true$/, (route) => route.fulfill({ body }), { times: 1 });
  await user.search("*");
  await user.waitUntilLoaded();
  assert.deepEqual(await user.listNoticeTitles(), ["mail could not be searched"]);
  await user.clickButton("Retry");
  await user.waitForText("Rows 1 to 50");
});

test("an original whose truncation a proxy has hidden is not saved", async (context) => {
  const expectedText = "0123456789".repeat(20_000);
  const compressed = gzipSync(expectedText, { level: 0 });
  const byteCounts = [100_000];
  const proxy = createServer((request, response) => {
    const { url = "", method, headers } = request;
    if (url.startsWith("/v1/records/content")) {
      response.writeHead(200, { "Content-Encoding": "gzip" }).end(compressed.subarray(0, byteCounts.pop()));
      return;
    }
    const forwarded = sendRequest(demo.url + url, { method, headers }, (upstream) =>
      upstream.pipe(response.writeHead(upstream.statusCode ?? 502, upstream.headers)),
    );
    request.pipe(forwarded.on("error", () => response.destroy()));
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  context.after(() => proxy.close().closeAllConnections());
  const { port } = /** @type {import("node:net").AddressInfo} */ (proxy.address());
  const user = await openPage(context, `http://127.0.0.1:${port}`);
  await user.search("*");
  await user.rows.first().click();
  const outcome = Promise.race([
    user.page.waitForEvent("download").then(() => "saved"),
    user.waitForText(/The transfer was truncated/).then(() => "refused"),
  ]);
  await user.clickButton(/^Download/);
  assert.equal(await outcome, "refused");
  assert.equal((await user.saveFile(/^Download/)).text, expectedText);
});
