import { findRecordUrl, formatReference } from "../model/citation.js";
import { fetchOriginal, getProblem } from "../model/client.js";
import { getReference } from "../model/row-marks.js";
import { createElement, saveFile } from "./dom.js";

/**
 * @typedef {object} RowActionOptions
 * @property {(sourceName: string) => boolean} hasOriginals False if the server can only give the row itself, as JSON.
 * @property {(problem: Api.Problem) => void} onProblem
 * @property {(thread: string) => void} onShowThread
 * @property {import("../model/tag-store.js").TagStore} tagStore
 */

/**
 * Copies the reference of row. Where the browser refuses, as on plain HTTP, status shows it selected instead.
 * @param {Api.Row} row
 * @param {HTMLElement} status
 */
async function copyReference(row, status) {
  const reference = formatReference(row, location.origin + location.pathname);
  try {
    await navigator.clipboard.writeText(reference);
    status.textContent = "Reference copied.";
  } catch {
    status.textContent = reference;
    getSelection()?.selectAllChildren(status);
  }
}

/**
 * The page fetches the file itself, because a plain link would save a refusal as a failed download.
 * @param {Api.Row} row
 * @param {HTMLElement} status
 * @param {RowActionOptions["onProblem"]} onProblem
 */
async function downloadOriginal(row, status, onProblem) {
  status.textContent = "Downloading…";
  const result = await fetchOriginal(getReference(row)).catch(getProblem);
  if ("code" in result) {
    status.textContent = `The original could not be downloaded: ${result.sources?.[0]?.detail ?? result.detail}`;
    return onProblem(result);
  }
  saveFile(result.content, result.fileName || `${row.source}-${row.id}`);
  status.textContent = "";
}

/**
 * Returns the controls that cite row.
 * @param {Api.Row} row
 * @param {RowActionOptions} options
 */
export function createRowActions(row, { hasOriginals, onProblem, onShowThread }) {
  const status = createElement("p", { className: "muted", role: "status" });
  const [url, { thread }] = [findRecordUrl(row), row.fields];
  /**
   * @param {string} label
   * @param {() => unknown} onclick
   */
  const createButton = (label, onclick) => createElement("button", { className: "button", onclick }, label);
  return createElement(
    "div",
    { className: "row-actions" },
    createButton("Copy reference", () => copyReference(row, status)),
    createButton(hasOriginals(row.source) ? "Download original" : "Download", () =>
      downloadOriginal(row, status, onProblem),
    ),
    typeof thread === "string" && thread !== "" && createButton("Show conversation", () => onShowThread(thread)),
    url &&
      createElement(
        "a",
        { className: "button", href: url.href, target: "_blank", rel: "noreferrer" },
        `Open at ${url.host}`,
      ),
    status,
  );
}
