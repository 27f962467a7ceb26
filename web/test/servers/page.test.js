// The page with sign-in, on rows of Dovecot and PostgreSQL. servers_test.go starts the servers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { defineLiveTests, INITIAL_ROW_COUNT } from "../browser/live-scenarios.js";
import { SearchPage, setUpBrowser } from "../browser/search-page.js";

const { NODE_URL = "", CONTROL_URL } = process.env;
const openPage = setUpBrowser(() => NODE_URL);

/**
 * @param {import("node:test").TestContext} context
 * @param {"investigator" | "colleague" | "reviewer" | "clerk" | "analyst"} userName
 * @param {string} [url]
 */
async function signIn(context, userName, url = NODE_URL) {
  await fetch(`${CONTROL_URL}/users/${userName}`);
  const user = await openPage(context, "about:blank");
  await user.page.goto(url, { waitUntil: "commit" });
  await user.page.locator("#user", { hasText: userName }).waitFor();
  return user;
}

/**
 * Removes the session cookie, as the browser does at the end of session_lifetime.
 * @param {SearchPage} user
 */
function expireSession(user) {
  return user.page.context().clearCookies();
}

/**
 * Copies the reference of the open row, and returns its link.
 * @param {SearchPage} user
 */
async function copyLink(user) {
  await user.clickButton("Copy reference");
  await user.waitForText("Reference copied.");
  const reference = await user.page.evaluate(() => navigator.clipboard.readText());
  assert.match(reference, /^Source: \w+\nID: \S+\nhttp/);
  return reference.split("\n")[2];
}

test("copies of a message are one entry, which can be cited and downloaded", async (context) => {
  const user = await signIn(context, "investigator");
  await user.search("kickback");
  await user.waitForText("Rows 1 to 2 of 2");
  await user.rows.locator("mark").waitFor();
  assert.match(
    (await user.rows.textContent()) ?? "",
    /^memosdana@north.exampleGrüße.*kickback today.2 copies2024-03-01 08:00$/,
  );
  await user.rows.click();
  const firstLink = await copyLink(user);
  await user.detail.getByRole("button", { pressed: false, name: /^memos/ }).click();
  const link = await copyLink(user);
  assert.notEqual(link, firstLink);

  const reader = await signIn(context, "investigator", `${link}.`);
  assert.equal(await reader.detail.getByRole("heading").textContent(), "Grüße");
  const original = await reader.saveFile(/^Download/);
  assert.match(original.name, /\.eml$/);
  assert.match(original.text, /^From: Dana Weiss.*=\?UTF-8\?Q\?.*kickback today\.\r\n$/s);

  const colleague = await signIn(context, "colleague", link);
  await colleague.waitForText("You do not have access");
  assert.equal(await colleague.rows.count(), 0);
});

test("a table's row is cited, and the sources without its field are counted as not searched", async (context) => {
  const user = await signIn(context, "investigator");
  await user.search("title:doc0017");
  await user.waitForText("1 of 3 sources searched");
  await user.rows.locator("mark", { hasText: "doc0017" }).click();
  assert.match((await user.saveFile(/^Download/)).text, /doc0017/);
  const link = await copyLink(user);
  await user.page.goto(link);
  await user.page.locator("#paging").waitFor({ state: "hidden" });
  await user.detail.getByRole("heading", { name: /^doc0017/ }).waitFor();
  await user.page.goto(link.replace("id=17", "id=99999"));
  await user.waitForText("This row cannot be opened");
});

test("a session that expires in mid-review returns to the same page, with its history", async (context) => {
  const user = await signIn(context, "investigator");
  const prefetch = user.page.waitForEvent("requestfinished", (request) => Boolean(request.postDataJSON()?.page_token));
  await user.search("*");
  await prefetch;
  const firstRows = await user.rows.allTextContents();
  await expireSession(user);
  const callback = user.page.waitForRequest(/auth\/callback/);
  await user.pressKeys("n");
  await user.waitForText("Rows 51 to 100");
  await user.pressKeys("n");
  await callback;
  await user.page.locator("#user", { hasText: "investigator" }).waitFor();
  await user.waitForText("Rows 101 to 150");
  await user.pressKeys("p", "p");
  await user.waitForText("Rows 1 to 50");
  assert.deepEqual(await user.rows.allTextContents(), firstRows);
  await user.waitUntilLoaded();
  assert.equal(await user.page.locator("#notices > *").count(), 0);
});

test("a session that expires during an export is renewed in another tab", async (context) => {
  const user = await signIn(context, "investigator");
  await user.search("kickback");
  await user.waitForText("Rows 1 to 2 of 2");
  await expireSession(user);
  await user.startExport("JSON Lines");
  const [tab] = await Promise.all([user.page.context().waitForEvent("page"), user.clickButton("Sign in")]);
  await new SearchPage(tab).waitForText("Search 3 sources at once");
  await user.clickButton("Retry");
  const manifest = JSON.parse((await user.saveFile("Save the manifest")).text);
  assert.deepEqual([manifest.row_count, manifest.run_by[0].user], [2, "investigator"]);
  assert.equal(JSON.parse((await user.saveFile("Save the list of copies")).text).message_id, "memo@north.example");
});

test("Recount after the session has expired leads to the sign-in and back", async (context) => {
  const user = await signIn(context, "investigator");
  await user.search("kickback");
  await user.waitForText("2 rows in total");
  await expireSession(user);
  await Promise.all([user.page.waitForRequest(/auth\/callback/), user.clickButton("Recount")]);
  await user.waitForText("2 rows in total");
});

test("a page from the back/forward cache shows its rows only to the user who left it", async (context) => {
  const user = await signIn(context, "investigator");
  // Playwright disables that cache, so the test dispatches its events.
  const dispatchTransition = (/** @type {string} */ type) =>
    user.page.evaluate((name) => window.dispatchEvent(new PageTransitionEvent(name, { persisted: true })), type);
  await user.search("kickback");
  await user.waitForText("2 rows in total");
  await dispatchTransition("pagehide");
  assert.equal(await user.rows.isVisible(), false);
  await dispatchTransition("pageshow");
  await user.rows.waitFor();

  await dispatchTransition("pagehide");
  await expireSession(user);
  await fetch(`${CONTROL_URL}/users/colleague`);
  await dispatchTransition("pageshow");
  await user.waitForText("No access");
  assert.equal(await user.rows.count(), 0);
});

test("an export names the user who has signed in through another tab, and can drop a forbidden source", async (context) => {
  const user = await signIn(context, "investigator");
  await user.submitRequest({ query: "kickback OR doc0017", sources: ["memos", "postgres"] });
  await user.waitForText("3 rows in total");
  await fetch(`${CONTROL_URL}/users/colleague`);
  const tab = await user.page.context().newPage();
  await tab.goto(`${NODE_URL}/auth/login`);
  await tab.locator("#user", { hasText: "colleague" }).waitFor();
  await user.startExport("JSON Lines");
  await user.clickButton("Drop it permanently");
  const { complete, row_counts, run_by } = JSON.parse((await user.saveFile("Save the manifest")).text);
  assert.deepEqual([complete, row_counts, run_by.length, run_by[0].user], [false, { postgres: 1 }, 1, "colleague"]);
});

test("a colleague with fewer grants sees no row of a bookmark until the other sources are dropped", async (context) => {
  const user = await signIn(context, "investigator");
  await user.search("doc0*");
  await user.pressKeys("n");
  await user.waitForText("Rows 51 to 100");

  const colleague = await signIn(context, "colleague", user.page.url());
  await colleague.waitForText("No access");
  assert.equal(await colleague.rows.count(), 0);
  await colleague.clickButton("Drop them permanently");
  await colleague.waitForText("Rows 51 to 100");
  await colleague.waitForText("1 of 3 sources searched");
  await colleague.waitForText("This page has changed since it was read");
  await colleague.rows.locator("mark").first().waitFor();
  assert.deepEqual(new Set(await colleague.rows.locator(".source-label").allTextContents()), new Set(["postgres"]));
  assert.equal(await colleague.queryBox.inputValue(), "doc0*");
});

test("a check tells a moved message from a copy, and another user of the browser has another ledger", async (context) => {
  const user = await signIn(context, "clerk");
  await user.search("*");
  await user.waitForText("Rows 1 to 2 of 2");
  await user.waitUntilRecorded();
  await fetch(`${CONTROL_URL}/filed`, { method: "POST" });
  await user.clickButton("Check for new rows");
  await user.waitForText(/No row is gone\. 1 mail moved within a mailbox\./);
  assert.deepEqual(await user.rows.locator(".row-title").allTextContents(), ["copied"]);
  await user.rows.click();
  const link = await copyLink(user);
  await user.page.goto(link.replace(/uid_validity=\d+/, "uid_validity=1"));
  await user.waitForText("This row cannot be opened");

  await fetch(`${CONTROL_URL}/users/deputy`);
  await expireSession(user);
  await user.page.goto(NODE_URL, { waitUntil: "commit" });
  await user.page.locator("#user", { hasText: "deputy" }).waitFor();
  await user.page.route("**/v1/search*", () => {});
  await user.search("*");
  await user.clickButton("Ledger");
  await user.waitForText("This review has shown 0 rows.");
});

for (const name of ["live-mail", "live-table"]) {
  /** @param {string} parameters */
  const changeRows = (parameters) => fetch(`${CONTROL_URL}/${name}?${parameters}`, { method: "POST" });
  defineLiveTests(
    name,
    (context, url) => signIn(context, "reviewer", url),
    async () => {
      await changeRows(`delete=${Number.MAX_SAFE_INTEGER}&add=${INITIAL_ROW_COUNT}`);
      return {
        name,
        addRows: (count) => changeRows(`add=${count}`),
        deleteOldestRows: (count) => changeRows(`delete=${count}`),
      };
    },
  );
}

test("a conversation is read from every mailbox, and its tags belong to the user who is signed in", async (context) => {
  const user = await signIn(context, "investigator");
  await user.submitRequest({ query: "kickback", sources: ["memos"] });
  await user.rows.click();
  await user.clickButton("hot");
  await user.clickButton("Show conversation");
  await user.waitForText("2 of 3 sources searched");
  await user.waitForText("hot (1 of 2)");
  assert.equal(await user.page.locator("#source-summary").textContent(), "All sources");
  await user.waitUntilRecorded();

  for (const [userName, summary] of [
    ["colleague", "Tags or notes on 0 rows."],
    ["investigator", "Tags or notes on 1 row."],
  ]) {
    await fetch(`${CONTROL_URL}/users/${userName}`);
    const tab = await user.openTab(`${NODE_URL}/auth/login`);
    await tab.page.locator("#user", { hasText: userName }).waitFor();
    // Playwright keeps every tab focused.
    await user.page.evaluate(() => window.dispatchEvent(new Event("focus")));
    await user.page.locator("#user", { hasText: userName }).waitFor();
    await user.waitUntilRecorded();
    await user.clickButton("Tagged rows");
    await user.waitForText(summary);
    await user.pressKeys("Escape");
  }
});

test("the outage of a database names it, and its rows follow once it is back", async (context) => {
  const user = await signIn(context, "analyst");
  await fetch(`${CONTROL_URL}/archive?available=false`, { method: "POST" });
  await user.search("kickback");
  await user.waitForText("archive could not be searched");
  assert.equal(await user.rows.count(), 0);
  await user.clickButton("Continue without it");
  await user.waitForText("Only unavailable sources remain");
  assert.deepEqual(await user.rows.locator(".source-label").allTextContents(), ["memos"]);

  await fetch(`${CONTROL_URL}/archive?available=true`, { method: "POST" });
  // The source's circuit breaker may still be open for the first attempts.
  while (await user.page.getByRole("button", { name: "Retry" }).isVisible()) {
    await user.clickButton("Retry");
    await user.page.locator("body:not(.loading)").waitFor();
  }
  await user.waitForText("End of results");
  const titles = await user.rows.locator(".row-title").allTextContents();
  assert.deepEqual(titles.toSorted(), ["Grüße", "kickback 1", "kickback 2", "kickback 3"]);
});
