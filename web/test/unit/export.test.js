import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { ExportJob } from "../../static/assets/model/export/job.js";

const FINAL_SCOPE = "all folders of the account dana on a.example";

/** @type {{earlier: string, later: string, is_complete: boolean}[]} The command's tests read the same file. */
const SCOPE_CHANGES = JSON.parse(
  readFileSync(new URL("../../../internal/cli/export/testdata/scope_changes.json", import.meta.url), "utf8"),
);

for (const { earlier: earlierScope, later, is_complete: isComplete } of [
  { earlier: "all folders, except Trash, of the account dana on a.example", later: FINAL_SCOPE, is_complete: false },
  { earlier: "all folders of the account dana on b.example", later: FINAL_SCOPE, is_complete: true },
  ...SCOPE_CHANGES,
  { earlier: "a (scope 0a1b2c3d)", later: "b (scope 0a1b2c3d)", is_complete: true },
  { earlier: "a (scope 0a1b2c3d)", later: "a (scope 1a1b2c3d)", is_complete: false },
]) {
  test(`an export whose scope changes from "${earlierScope}" to "${later}" has complete: ${isComplete}`, async () => {
    const sources = [{ source: "mail", searched: true, status: "exhausted", type: "imap", scope: later }];
    /** @type {any} */
    const client = {
      fetchSources: async () => [{ name: "mail", scope: earlierScope }],
      fetchSession: async () => ({}),
      fetchExplanation: async () => ({ sources }),
      streamLines: async (/** @type {any[]} */ ...parameters) =>
        parameters.at(-1)(JSON.stringify({ end: true, summary: { sources } })),
    };
    const job = new ExportJob(
      { request: { query: "*" }, format: "jsonl", sources: [], operator: { server: "" } },
      client,
      () => {},
    );
    await job.start();
    assert.equal(job.result?.manifest.complete, isComplete);
    assert.deepEqual(job.result?.manifest.sources_searched[0]?.earlier_scopes, [earlierScope]);
  });
}

for (const hasCheckpoint of [true, false]) {
  test(`an export that reads a changed scope from its start is complete, with hasCheckpoint: ${hasCheckpoint}`, async () => {
    const sources = [{ source: "mail", searched: true, status: "exhausted", type: "imap", scope: FINAL_SCOPE }];
    let scope = "the folder INBOX";
    /** @type {object[]} */
    let lines = [...(hasCheckpoint ? [{ page_token: "a" }] : []), { error: { code: "source_failed", detail: "" } }];
    /** @type {any} */
    const client = {
      fetchSources: async () => [{ name: "mail", scope }],
      fetchSession: async () => ({}),
      fetchExplanation: async () => ({ sources }),
      streamLines: async (/** @type {any[]} */ ...parameters) => {
        for (const line of lines) parameters.at(-1)(JSON.stringify(line));
      },
    };
    const job = new ExportJob(
      { request: { query: "*" }, format: "jsonl", sources: [], operator: { server: "" } },
      client,
      () => {},
    );
    await job.start();
    assert.equal(job.status, "failed");
    [scope, lines] = [FINAL_SCOPE, [{ end: true, summary: { sources } }]];
    await job.resume({ restart_sources: ["mail"] });
    assert.equal(job.result?.manifest.complete, true);
    const expected = hasCheckpoint ? ["the folder INBOX"] : undefined;
    assert.deepEqual(job.result?.manifest.sources_searched[0]?.scopes_before_restart, expected);
  });
}

test("an export is incomplete if a scope changed and changed back within its stream", async () => {
  const sources = [{ source: "mail", searched: true, status: "exhausted", type: "imap", scope: FINAL_SCOPE }];
  const lines = [
    ...["the folder INBOX", FINAL_SCOPE].map((mail) => ({ page_token: "t", scopes: { mail } })),
    { end: true, summary: { sources } },
  ];
  /** @type {any} */
  const client = {
    fetchSources: async () => [{ name: "mail", scope: FINAL_SCOPE }],
    fetchSession: async () => ({}),
    fetchExplanation: async () => ({ sources }),
    streamLines: async (/** @type {any[]} */ ...parameters) => {
      for (const line of lines) parameters.at(-1)(JSON.stringify(line));
    },
  };
  const job = new ExportJob(
    { request: { query: "*" }, format: "jsonl", sources: [], operator: { server: "" } },
    client,
    () => {},
  );
  await job.start();
  assert.equal(job.result?.manifest.complete, false);
  assert.deepEqual(job.result?.manifest.sources_searched[0]?.earlier_scopes, ["the folder INBOX"]);
});

for (const isFinalScopeStale of [false, true]) {
  test(`the stale scope of an unreachable gateway is no change (stale at the end: ${isFinalScopeStale})`, async () => {
    const stale = { scope: "outdated", scope_stale: true };
    const final = isFinalScopeStale ? stale : { scope: FINAL_SCOPE };
    const sources = [{ source: "mail", searched: true, status: "exhausted", type: "gateway", ...final }];
    const lines = [
      { page_token: "t", scopes: { mail: FINAL_SCOPE } },
      { end: true, summary: { sources } },
    ];
    /** @type {any} */
    const client = {
      fetchSources: async () => [{ name: "mail", ...stale }],
      fetchSession: async () => ({}),
      fetchExplanation: async () => ({ sources }),
      streamLines: async (/** @type {any[]} */ ...parameters) => {
        for (const line of lines) parameters.at(-1)(JSON.stringify(line));
      },
    };
    const job = new ExportJob(
      { request: { query: "*" }, format: "jsonl", sources: [], operator: { server: "" } },
      client,
      () => {},
    );
    await job.start();
    assert.equal(job.result?.manifest.complete, true);
    assert.equal(job.result?.manifest.sources_searched[0]?.scope, FINAL_SCOPE);
  });
}
