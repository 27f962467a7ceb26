// The page's export, compared with that of "fedsearch export".

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtemp, readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { STREAM_IDLE_TIMEOUT_MILLISECONDS } from "../../static/assets/model/client.js";
import { getProgramPath } from "./demo.js";
import { setUpSuite } from "./search-page.js";

const FEDERATION = {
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
};
const { demo, openPage } = setUpSuite(FEDERATION);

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

/**
 * Truncates the next export stream after 95% of its bytes, and runs action before the page receives it.
 * @param {import("./search-page.js").SearchPage} user
 * @param {() => Promise<unknown>} [action]
 */
function truncateNextStream(user, action) {
  return user.page.route(
    "**/v1/export*",
    async (route) => {
      const body = await (await route.fetch()).text();
      await action?.();
      await route.fulfill({ body: body.slice(0, body.length * 0.95) });
    },
    { times: 1 },
  );
}

/**
 * Waits for the export to end, asserts that it has succeeded, and returns its manifest.
 * @param {import("./search-page.js").SearchPage} user
 */
async function saveManifest(user) {
  await user.waitForText(/^Export (ready|stopped)$/);
  assert.equal(await user.page.locator("#export-summary").textContent(), "Export ready");
  return JSON.parse((await user.saveFile("Save the manifest")).text);
}

test("an export resumes after its stream has been silent while the server is alive", async (context) => {
  const user = await openPage(context);
  await user.page.clock.install();
  const { interception } = await user.holdRequest("**/v1/export*");
  await user.submitRequest({ sources: ["tickets"] });
  await user.startExport("JSON Lines");
  await interception;
  await user.page.clock.fastForward(STREAM_IDLE_TIMEOUT_MILLISECONDS);
  assert.equal((await saveManifest(user)).row_count, 300);
});

test("an export keeps the drop of an unsortable source when it resumes, and retries source_changed", async (context) => {
  const request = /** @type {Api.SearchRequest} */ ({ query: "*", order: "oldest", allow_incomplete: true });
  const user = await openPage(context, `${demo.url}/#page_token=${(await demo.fetchRows(request, 50)).nextToken}`);
  await user.startExport("JSON Lines");
  await user.waitForText("The export has stopped");
  const json = { code: "source_failed", detail: "", sources: [{ source: "mail", code: "source_changed", detail: "" }] };
  await user.page.route("**/v1/export*", (route) => route.fulfill({ status: 502, json }), { times: 1 });
  await truncateNextStream(user);
  await user.clickButton("Drop it permanently");
  const { row_count, incomplete_reasons } = await saveManifest(user);
  assert.deepEqual([row_count, incomplete_reasons], [12_300, ["sources left out as dropped: unusual"]]);
});

test("the manifest is incomplete if a source is retired or added during the export", async (context) => {
  const sources = FEDERATION.sources.with(0, { ...FEDERATION.sources[0], name: "newcomer" });
  for (const selection of [["mail", "tickets"], undefined]) {
    const user = await openPage(context);
    await user.submitRequest({ sources: selection });
    await user.waitForText("Recount");
    await truncateNextStream(user, () => demo.start({ ...FEDERATION, sources }));
    await user.startExport("JSON Lines");
    await user.clickButton("Drop it permanently");
    const { incomplete_reasons, row_counts } = await saveManifest(user).finally(() => demo.start(FEDERATION));
    assert.deepEqual(
      incomplete_reasons.filter((/** @type {string} */ reason) => reason.startsWith("source")),
      [
        ...(selection ? [] : ["sources left out as added_since: newcomer"]),
        "sources left out as dropped: mail",
        `source mail is only partly exported: row count ${row_counts.mail}`,
      ],
    );
  }
});

test("a dropped source of which the token holds only a hash makes the manifest incomplete", async (context) => {
  const user = await openPage(context);
  await user.page.route("**/v1/export*", async (route) => {
    const lines = (await (await route.fetch()).text()).trimEnd().split("\n");
    const endLine = JSON.parse(lines.pop() ?? "");
    endLine.summary.sources[1] = { source: "#0a1b2c", searched: false, status: "dropped" };
    await route.fulfill({ body: `${[...lines, JSON.stringify(endLine)].join("\n")}\n` });
  });
  await user.submitRequest({ sources: ["tickets"] });
  await user.startExport("JSON Lines");
  assert.deepEqual((await saveManifest(user)).incomplete_reasons, [
    "sources left out as dropped: tickets",
    "source tickets is only partly exported: row count 300",
  ]);
});
