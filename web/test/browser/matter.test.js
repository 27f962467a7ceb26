// Term reports, people, tags and conversations.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { promisify } from "node:util";
import axe from "axe-core";
import { getProgramPath } from "./demo.js";
import { setUpSuite } from "./search-page.js";

const LETTERS = [
  { id: "1", custodian: "dweiss", subject: "Fee", text: "a kickback to DE89 3704", thread: "a@x", time: "2024-03-01" },
  { id: "2", custodian: "U0417", subject: "Re: Fee", text: "agreed", thread: "a@x", time: "2024-03-02" },
  { id: "3", custodian: "bob", subject: "Lunch", text: "dana agreed, no kickback", thread: "b@x", time: "2024-03-03" },
];
const directory = mkdtempSync(join(tmpdir(), "fedsearch-web-"));
writeFileSync(join(directory, "letters.jsonl"), LETTERS.map((row) => `${JSON.stringify(row)}\n`).join(""));
writeFileSync(join(directory, "people.yaml"), "- {name: Dana Weiss, identifiers: [dweiss, U0417]}");
after(() => rmSync(directory, { recursive: true }));

const fields = { custodian: "keyword", thread: "keyword", subject: "text", text: "text", time: "time" };
const { demo, openPage } = setUpSuite({
  max_round_trip: "10ms",
  engine: { people_file: join(directory, "people.yaml") },
  sources: [{ name: "letters", records_file: join(directory, "letters.jsonl"), fields }],
});

/** @param {string[]} commandArguments */
async function runCommand(...commandArguments) {
  const options = { cwd: directory };
  return (await promisify(execFile)(getProgramPath("FEDSEARCH"), [...commandArguments, "--server", demo.url], options))
    .stdout;
}

/** @param {import("playwright-core").Page} page */
async function assertAccessible(page) {
  await page.evaluate(axe.source);
  assert.deepEqual(await page.evaluate("axe.run().then((result) => result.violations.map(({ id }) => id))"), []);
}

test("the term report names every invalid line, and saves the table of the command", async (context) => {
  const user = await openPage(context);
  await user.clickButton("Term report");
  const terms = user.page.getByLabel("Terms, one on each line");
  await terms.fill("a AND\n\nagreed\nperson:dona");
  await user.clickButton("Count the terms");
  await user.waitForText(/^Line 1, a AND: missing term after AND/);
  await user.waitForText(/^Line 4, person:dona: unknown person/);

  await terms.fill("kickback\n-agreed");
  await user.clickButton("Count the terms");
  await user.waitForText("2 rows with any term in *.");
  assert.deepEqual(await user.page.locator("#term-table td").allTextContents(), [
    "kickback",
    "2",
    "1",
    "-agreed",
    "1",
    "0",
  ]);
  await assertAccessible(user.page);
  await user.page.getByLabel("Divide by").selectOption("custodian");
  writeFileSync(join(directory, "terms.txt"), await terms.inputValue());
  const expected = await runCommand("count", "--terms", "terms.txt", "--by", "custodian", "--csv", "*");
  // The two counts may run in different seconds.
  const replaceTime = (/** @type {string} */ table) => table.replace(/"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\dZ"\r/, "TIME\r");
  assert.equal(replaceTime((await user.saveFile("Save the table")).text), replaceTime(expected));
  await user.page.getByRole("row", { name: "kickback bob" }).getByRole("button").click();
  await user.waitForText("1 row in total");
});

test("a person is completed, offered for a bare word, and restored from a link", async (context) => {
  const user = await openPage(context);
  await user.search("dana");
  await user.clickButton('Search person:"Dana Weiss"');
  await user.waitForText("2 rows in total");
  await user.page.reload();
  await user.waitForText("2 rows in total");
  await user.page.locator(".row mark").first().waitFor();
  assert.equal(await user.queryBox.inputValue(), 'person:"Dana Weiss"');

  await user.queryBox.fill("fee person:u04");
  await user.page.getByRole("option", { name: "dweiss, U0417" }).click();
  assert.equal(await user.queryBox.inputValue(), 'fee person:"Dana Weiss"');
});

test("tags survive a reload, merge with a colleague's, and select an export", async (context) => {
  const [user, colleague] = [await openPage(context), await openPage(context)];
  await user.search('regex("de\\d\\d \\d{4}")');
  await user.page.locator("mark", { hasText: "DE89 3704" }).click();
  await user.clickButton("responsive");
  await user.page.getByLabel("Note").fill("j <b>see</b> 1");
  await assertAccessible(user.page);
  await user.clickButton("Show conversation");
  await user.rows.nth(1).waitFor();
  await user.pressKeys("j", "j", "4");
  await user.waitUntilRecorded();
  await user.page.reload();
  await user.page.locator(".row-tags", { hasText: "hot" }).waitFor();
  assert.deepEqual(await user.page.locator(".row-tags").allTextContents(), ["responsive, note", "hot"]);

  await colleague.search("lunch");
  await colleague.rows.first().click();
  await colleague.page.getByLabel("New tag").fill("Responsive");
  await colleague.pressKeys("Enter");
  await colleague.clickButton("Tagged rows");
  writeFileSync(join(directory, "colleague.jsonl"), (await colleague.saveFile("Save the review")).text);

  await user.clickButton("Tagged rows");
  await user.page.locator("#review-file").setInputFiles(join(directory, "colleague.jsonl"));
  await user.waitForText("colleague.jsonl has changed 1 row.");
  await assertAccessible(user.page);
  const { name, text } = await user.saveFile("Save the review");
  assert.equal(JSON.parse(text.split("\n")[0]).note, "j <b>see</b> 1");
  writeFileSync(join(directory, name), text);
  await runCommand("export", "--review", name, "--tag", "responsive", "--output", "responsive.jsonl");
  const lines = readFileSync(join(directory, "responsive.jsonl"), "utf8").trim().split("\n");
  assert.deepEqual(lines.map((line) => JSON.parse(line).id).sort(), ["1", "3"]);

  await user.page.getByText("responsive: 2 rows").click();
  await user.page.getByRole("link", { name: "letters · 3" }).click();
  await user.detail.getByRole("heading", { name: "Lunch" }).waitFor();
});
