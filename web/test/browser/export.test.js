// The page's export, compared with that of "fedsearch export".

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtemp, readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { getProgramPath } from "./demo.js";
import { setUpSuite } from "./search-page.js";

const { demo, openPage } = setUpSuite({
  max_round_trip: "10ms",
  sources: [
    { name: "mail", kind: "mail", row_count: 12_000 },
    { name: "tickets", kind: "tickets", row_count: 300 },
    {
      name: "unusual",
      records_file: join(import.meta.dirname, "export-rows.jsonl"),
      fields: { subject: "text", text: "text" },
      sortable: false,
    },
  ],
});

/**
 * Returns the members of a manifest that depend on neither the time nor the client.
 * @param {string} text
 */
function parseComparableMembers(text) {
  const { started_at, finished_at, run_by, client_version, items, copies, ...members } = JSON.parse(text);
  return { ...members, copies: copies?.row_count ? copies : undefined };
}

for (const [format, query, sourceNames, order] of /** @type {const} */ ([
  ["CSV", "*", ["tickets", "unusual"], "interleave"],
  ["JSON Lines", "*", ["mail", "unusual"], "interleave"],
  ["CSV", "status:open", ["mail", "tickets"], "newest"],
  ["CSV", "unicorn", ["tickets"], "interleave"],
])) {
  test(`the ${format} export of ${query} equals that of the command line`, async (context) => {
    const user = await openPage(context);
    await user.selectSources(...sourceNames);
    await user.page.getByLabel("Order", { exact: true }).selectOption(order);
    await user.search(query);
    await user.startExport(format);
    const [rows, manifest] = [await user.saveFile("Save the rows"), await user.saveFile("Save the manifest")];

    const path = join(await mkdtemp(join(demo.directory, "export-")), rows.name);
    const options = ["--server", demo.url, "--output", path, "--sources", sourceNames.join(), "--order", order];
    await promisify(execFile)(getProgramPath("FEDSEARCH"), ["export", ...options, "--list-copies", query]);
    assert.equal(rows.text, await readFile(path, "utf8"));
    assert.equal(manifest.name, `${rows.name}.manifest.json`);
    const expectedManifest = await readFile(`${path}.manifest.json`, "utf8");
    assert.deepEqual(parseComparableMembers(manifest.text), parseComparableMembers(expectedManifest));
  });
}

test("an export resumes after a cut stream with no row missing or repeated", async (context) => {
  const user = await openPage(context);
  await user.page.route(
    "**/v1/export*",
    async (route) => {
      const body = await (await route.fetch()).text();
      await route.fulfill({ body: body.slice(0, body.length * 0.95) });
    },
    { times: 1 },
  );
  await user.selectSources("mail");
  await user.search("*");
  await user.startExport("JSON Lines");
  const lines = (await user.saveFile("Save the rows")).text.trimEnd().split("\n");
  const { rows } = await demo.fetchRows({ query: "*", sources: ["mail"] }, 20_000);
  assert.deepEqual(
    lines.map((line) => JSON.parse(line).id),
    rows.map(({ id }) => id),
  );
});

test("the manifest marks a source that was unverified at one checkpoint only", async (context) => {
  const user = await openPage(context);
  await user.page.route("**/v1/export*", async (route) => {
    const body = await (await route.fetch()).text();
    await route.fulfill({ body: body.replace(/^{"page_token"/m, '{"unverified_sources":["mail"],"page_token"') });
  });
  await user.selectSources("mail");
  await user.search("*");
  await user.startExport("JSON Lines");
  const manifest = JSON.parse((await user.saveFile("Save the manifest")).text);
  assert.equal(manifest.sources_searched[0].unverified, true);
});

test("an export stops at a failing source, and says that it is incomplete without it", async (context) => {
  const user = await openPage(context);
  await user.selectSources("mail", "tickets");
  await user.search("*");
  await user.waitForText("Rows 1 to 50");
  await demo.setFault("tickets", "malformed_body");
  context.after(() => demo.setFault("tickets", "none"));
  await user.startExport("CSV");
  await user.clickButton("Drop it permanently");
  await user.waitForText("The export is ready, but incomplete");
  const manifest = JSON.parse((await user.saveFile("Save the manifest")).text);
  assert.deepEqual(
    [manifest.row_counts.mail, manifest.incomplete_reasons],
    [12_000, ["sources left out as dropped: tickets"]],
  );
});

test("the manifest says that a dropped source is partly exported, and survives a reload", async (context) => {
  const user = await openPage(context);
  await user.selectSources("mail", "tickets");
  await user.search("*");
  await user.waitForText("12,300 rows in total");
  context.after(() => demo.setFault("mail", "none"));
  await user.page.route(
    "**/v1/export*",
    async (route) => {
      const body = await (await route.fetch()).text();
      await demo.setFault("mail", "malformed_body");
      await route.fulfill({ body: body.slice(0, body.length * 0.95) });
    },
    { times: 1 },
  );
  await user.startExport("JSON Lines");
  await user.clickButton("Drop it permanently");
  await user.waitForText(/It has only the first [\d,]+ rows of mail/);
  const rows = await user.saveFile("Save the rows");
  const rowCount = rows.text.split("\n").filter((line) => line && JSON.parse(line).source === "mail").length;

  const confirmation = user.page.waitForEvent("dialog").then((dialog) => dialog.accept());
  await user.page.reload();
  await confirmation;
  await user.clickButton("Manifest not saved");
  const manifest = JSON.parse((await user.saveFile("Save the manifest")).text);
  assert.equal(manifest.file, rows.name);
  const { source, partly_exported, row_count } = manifest.sources_left_out[0];
  assert.deepEqual([source, partly_exported, row_count], ["mail", true, rowCount]);
  assert.equal(manifest.incomplete_reasons[1], `source mail is only partly exported: row count ${rowCount}`);
});
