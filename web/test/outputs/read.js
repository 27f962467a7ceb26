// Reads one search with the page's model, for the Go tests in e2e/outputs.
// usage: node read.js SERVER_URL KIND < request.json > output.json

import { json } from "node:stream/consumers";
import * as client from "../../static/assets/model/client.js";
import { ExportJob } from "../../static/assets/model/export/job.js";
import { Screen } from "../../static/assets/model/screen.js";
import { SearchCount } from "../../static/assets/model/search-count.js";
import { TermReport } from "../../static/assets/model/term-report.js";

const [serverUrl, kind] = process.argv.slice(2);
const { terms, ...request } = /** @type {Api.SearchRequest} */ (await json(process.stdin));
const fetchUrl = fetch;
globalThis.fetch = (/** @type {unknown} */ path, /** @type {RequestInit | undefined} */ options) =>
  fetchUrl(serverUrl + path, options);

/** @param {Api.Problem | undefined} problem */
function formatFailure(problem) {
  return problem && JSON.stringify(problem);
}

/**
 * @param {Api.SearchRequest} position
 * @returns {Promise<Screen>}
 */
function loadScreen(position) {
  return new Promise((resolve) =>
    new Screen(position, client.fetchPage, (screen) => screen.status === "loading" || resolve(screen)).load(),
  );
}

async function readPages() {
  const screens = [await loadScreen(request)];
  for (let page_token; (page_token = screens.at(-1)?.nextToken);) {
    screens.push(await loadScreen({ page_token, allow_incomplete: request.allow_incomplete }));
  }
  return {
    failure: formatFailure(screens.at(-1)?.problem),
    rows: screens.flatMap(({ rows }) => rows),
    pages: screens.flatMap((screen) =>
      screen.lastPage ? { ...screen.lastPage, unavailable_sources: screen.listUnavailableSources() } : [],
    ),
  };
}

async function readCount() {
  const screen = await loadScreen(request);
  if (screen.problem) return { failure: formatFailure(screen.problem) };
  const count = new SearchCount(client.streamLines, () => {});
  count.update(screen, request);
  count.pause(); // The automatic count would pause at its timeout.
  await count.toggle();
  return count.status === "done" ? { counts: count.counts } : { failure: formatFailure(count.problem) };
}

async function readTermReport() {
  const report = new TermReport(client.streamLines, () => {});
  await report.start({ ...request, terms });
  if (report.status !== "done") return { failure: formatFailure(report.problem) };
  return { counts: report.counts, termCSV: report.formatCsv("source") };
}

/** @param {"csv" | "jsonl"} format */
async function readExport(format) {
  const { query, sources, order } = request;
  const settings = { request: { query, sources, order }, format, operator: { server: serverUrl } };
  const job = new ExportJob({ ...settings, sources: await client.fetchSources() }, client, () => {});
  await job.start();
  // A user who accepts an incomplete export leaves out the sources that fail.
  if (request.allow_incomplete && job.problem?.sources?.length)
    await job.resume({ drop_sources: job.problem.sources.map(({ source }) => source) });
  if (!job.result) return { failure: formatFailure(job.problem) };
  return { manifest: job.result.manifest, content: await job.output.content.text() };
}

/** @type {Record<string, () => Promise<object>>} */
const readerByKind = {
  pages: readPages,
  count: readCount,
  "term report": readTermReport,
  "jsonl export": () => readExport("jsonl"),
  "csv export": () => readExport("csv"),
};
const output = await readerByKind[kind]().catch((error) => ({ failure: formatFailure(client.getProblem(error)) }));
process.stdout.write(JSON.stringify(output), () => process.exit());
