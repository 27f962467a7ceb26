import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

/**
 * Returns an environment variable that scripts/test-web sets.
 * @param {"FEDSEARCH" | "CHROMIUM"} name
 */
export function getProgramPath(name) {
  const path = process.env[name];
  if (!path) throw new Error(`environment variable ${name} must hold the path of the program; run scripts/test-web`);
  return path;
}

/** A running "fedsearch demo". Its token key and its address survive a restart. */
export class Demo {
  url = "";
  directory = "";
  /** @type {{name: string, pid: number, address: string, adminAddress: string}[]} */
  #processes = [];
  /** @type {import("node:child_process").ChildProcess | undefined} */
  #child;

  /**
   * Starts the demo, and stops it first if it is running.
   * @param {object} [federation] The content of a federation file. The default is the demo's own 60 sources.
   */
  async start(federation) {
    await this.#stop();
    this.directory ||= await mkdtemp(join(tmpdir(), "fedsearch-web-"));
    const address = this.url ? new URL(this.url).host : "127.0.0.1:0";
    const commandArguments = ["demo", "--listen", address, "--directory", this.directory];
    if (federation) {
      const path = join(this.directory, "federation.json");
      await writeFile(path, JSON.stringify(federation));
      commandArguments.push("--federation", path);
    }
    const child = spawn(getProgramPath("FEDSEARCH"), commandArguments, { stdio: ["ignore", "pipe", "inherit"] });
    this.#child = child;
    for await (const line of createInterface(child.stdout)) {
      if (line.startsWith("Ready")) return this.#readProcessTable();
    }
    throw new Error("fedsearch demo exited before it was ready");
  }

  async close() {
    await this.#stop();
    await rm(this.directory, { recursive: true, force: true });
  }

  /**
   * Waits until every engine reports the source as failing.
   * @param {string} sourceName
   */
  async waitUntilFailing(sourceName) {
    const signal = AbortSignal.timeout(60_000);
    for (const { address } of this.#processes.filter(({ name }) => name.startsWith("engine-"))) {
      for (let isFailing = false; !isFailing; await setTimeout(100)) {
        /** @type {{sources: Api.SourceHealth[]}} */
        const { sources } = await (await fetch(`http://${address}/v1/sources/health`, { signal })).json();
        isFailing = sources.some(({ source, status }) => source === sourceName && status === "failing");
      }
    }
  }

  killEngines() {
    for (const { name, pid } of this.#processes) if (name.startsWith("engine-")) process.kill(pid, "SIGKILL");
  }

  /**
   * @param {string} sourceName
   * @param {string} kind A kind of "fedsearch sim fault", or "none".
   */
  async setFault(sourceName, kind) {
    await this.#controlSource(sourceName, "fault", [kind]);
  }

  /**
   * Makes a source fail until the test ends or the fault is cleared.
   * @param {import("node:test").TestContext} context
   * @param {string} sourceName
   */
  async startOutage(context, sourceName) {
    await this.setFault(sourceName, "malformed_body");
    context.after(() => this.setFault(sourceName, "none"));
  }

  /**
   * @param {string} sourceName
   * @param {string[]} change The kind and the flags of "fedsearch sim change".
   */
  async applyChange(sourceName, ...change) {
    await this.#controlSource(sourceName, "change", change);
  }

  /**
   * @param {string} sourceName
   * @param {string} command
   * @param {string[]} commandArguments
   */
  async #controlSource(sourceName, command, commandArguments) {
    const adminAddress = this.#processes.find(({ name }) => name === sourceName)?.adminAddress ?? "";
    await promisify(execFile)(getProgramPath("FEDSEARCH"), [
      "sim",
      command,
      "--admin",
      adminAddress,
      ...commandArguments,
    ]);
  }

  /**
   * Walks through the API, without the page, until it has rowCount rows or the walk ends.
   * @param {Api.SearchRequest} request
   * @param {number} rowCount
   */
  async fetchRows(request, rowCount) {
    /** @type {Api.Row[]} */
    const rows = [];
    /** @type {Api.SearchRequest | undefined} */
    let nextRequest = request;
    while (nextRequest && rows.length < rowCount) {
      const body = JSON.stringify({ ...nextRequest, page_size: Math.min(1000, rowCount - rows.length) });
      const headers = { "Content-Type": "application/json" };
      const response = await fetch(`${this.url}/v1/search`, { method: "POST", headers, body });
      if (!response.ok) throw new Error(await response.text());
      /** @type {Api.Page} */
      const page = await response.json();
      rows.push(...page.rows);
      nextRequest = page.next_page_token ? { page_token: page.next_page_token } : undefined;
    }
    return { rows, nextToken: nextRequest?.page_token };
  }

  async #readProcessTable() {
    const lines = (await readFile(join(this.directory, "processes.tsv"), "utf8")).trimEnd().split("\n").slice(1);
    this.#processes = lines.map((line) => {
      const [name, pid, address, adminAddress] = line.split("\t");
      return { name, pid: Number(pid), address, adminAddress };
    });
    this.url = `http://${this.#processes.find(({ name }) => name === "balancer")?.address}`;
  }

  async #stop() {
    if (this.#child?.kill("SIGTERM")) await once(this.#child, "exit");
  }
}
