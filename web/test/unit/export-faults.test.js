// An export from the page that meets an exception or an extreme row.

import assert from "node:assert/strict";
import { test } from "node:test";
import { streamLines } from "../../static/assets/model/client.js";
import { CsvEncoder, formatTextCell } from "../../static/assets/model/export/csv.js";
import { ExportJob } from "../../static/assets/model/export/job.js";
import { parseLosslessJson, splitMembers } from "../../static/assets/model/json.js";
import { createRandom } from "./fakes.js";

/**
 * @param {import("node:test").TestContext} context
 * @param {string} text The text of the only row.
 */
async function runExport(context, text) {
  const sources = [{ source: "cases", searched: true, status: "exhausted" }];
  const lines = [{ row: { source: "cases", id: "1", fields: { text } } }, { end: true, summary: { sources } }];
  context.mock.method(
    globalThis,
    "fetch",
    async () => new Response(lines.map((line) => `${JSON.stringify(line)}\n`).join("")),
  );
  /** @type {any} */
  const client = {
    fetchSources: async () => [{ name: "cases" }],
    fetchSession: async () => ({}),
    fetchExplanation: async () => ({ sources }),
    streamLines,
  };
  const job = new ExportJob(
    { request: { query: "*" }, format: "csv", sources: [], operator: { server: "" } },
    client,
    () => {},
  );
  await job.start();
  return job;
}

for (const [prototype, methodName] of /** @type {[any, string][]} */ ([
  [CsvEncoder.prototype, "formatRow"],
  [Blob.prototype, "arrayBuffer"],
])) {
  test(`an export fails for good after one exception in ${methodName}`, async (context) => {
    context.mock.method(prototype, methodName, () => assert.fail("injected"), { times: 1 });
    const job = await runExport(context, "zebra");
    await job.resume();
    assert.deepEqual([job.status, job.problem?.code, job.result], ["failed", "export_failed", undefined]);
  });
}

test("a row with millions of escapes and blank lines is exported and parsed whole", async (context) => {
  const text = `a${"\n".repeat(6e6)}b`;
  const { output } = await runExport(context, text);
  assert.ok((await output.content.text()).includes(text));
  assert.ok(parseLosslessJson(JSON.stringify({ text })).text === text);
});

test("random texts keep their JSON members, and get an apostrophe before each inner formula", () => {
  const random = createRandom(1);
  const formulaStart = /([;|\t\r\n][\p{Z}\p{C}"]*)('*[=+\-@])|( "*)('*=[^ ;|\t\r\n])/gu;
  for (let round = 0; round < 5000; round++) {
    const text = `a${Array.from({ length: random(12) }, () => `"\\;\t\n '=-1{},:a`[random(15)]).join("")}`;
    const json = `{${JSON.stringify(text)}:[${JSON.stringify(text)}],"n":1.50}`;
    assert.deepEqual(splitMembers(json), [
      [text, JSON.stringify([text])],
      ["n", "1.50"],
    ]);
    assert.deepEqual(parseLosslessJson(json), { [text]: [text], n: "1.50" });
    assert.equal(formatTextCell(text), `"${text.replace(formulaStart, "$1$3'$2$4").replaceAll('"', '""')}"`);
  }
});
