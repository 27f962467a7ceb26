import { fetchExplanation, fetchSession, fetchSources, streamLines } from "../model/client.js";
import { ExportJob } from "../model/export/job.js";
import { ManifestStore } from "../model/export/manifest-store.js";
import { describeExport, describeUnsavedManifest } from "../model/export/notice.js";
import { createElement, getElement, saveFile } from "./dom.js";
import { NoticeList } from "./notice-list.js";

/** @typedef {import("../model/export/output-file.js").OutputFile} OutputFile */

const SAVE_LABELS = ["Save the rows", "Save the manifest", "Save the list of copies"];

/** @param {Api.SearchRequest} request */
function describeSearch({ query = "", sources, order = "interleave" } = {}) {
  const scope = [sources?.toSorted().join(", "), order !== "interleave" && `${order} first`].filter(Boolean).join("; ");
  return scope ? `${query} (${scope})` : query;
}

/** The popover that starts an export, shows its progress and saves its files. Paging continues meanwhile. */
export class ExportMenu {
  #form = getElement("export-form", HTMLFormElement);
  #formatSelect = getElement("export-format", HTMLSelectElement);
  #query = getElement("export-query", HTMLElement);
  #progress = getElement("export-progress", HTMLProgressElement);
  #files = getElement("export-files", HTMLElement);
  #discardButton = getElement("discard-export", HTMLElement);
  #noticeList = new NoticeList("export-notice", (action) => this.#runAction(action));
  /** @type {ExportJob | undefined} */
  #job;
  /** @type {WeakSet<OutputFile>} */
  #savedFiles = new WeakSet();
  #manifestStore;
  /** The unsaved manifest of an export from before the page was loaded. */
  #restoredManifest;
  #getSettings;
  #onSignIn;

  /**
   * @param {() => Omit<import("../model/export/job.js").ExportSettings, "format"> | undefined} getSettings
   *   Describes the current search, if there is one.
   * @param {() => void} onSignIn
   * @param {Storage | undefined} storage
   */
  constructor(getSettings, onSignIn, storage) {
    this.#manifestStore = new ManifestStore(storage);
    this.#restoredManifest = this.#manifestStore.loadManifest();
    this.#getSettings = getSettings;
    this.#onSignIn = onSignIn;
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      this.#startJob();
    });
    this.#discardButton.addEventListener("click", () => {
      this.#job?.cancel();
      this.#setJob(undefined);
      this.#formatSelect.focus();
    });
    window.addEventListener("beforeunload", (event) => this.hasUnsavedWork && event.preventDefault());
  }

  get hasUnsavedWork() {
    return this.#job !== undefined && !this.#isSaved;
  }

  get #isSaved() {
    return this.#job?.result?.files.every((file) => this.#savedFiles.has(file)) === true;
  }

  /** @returns {void} */
  render() {
    if (this.#restoredManifest) return this.#renderRestoredManifest(this.#restoredManifest);
    const settings = this.#getSettings();
    if (this.#isSaved && this.#isOutdated(settings)) return this.#setJob(undefined);
    const job = this.#job;
    this.#renderForm(job, settings);
    this.#discardButton.hidden = !job;
    this.#discardButton.textContent = this.#isSaved ? "New export" : "Discard the export";
    this.#noticeList.render(job ? [describeExport(job)] : []);
    this.#progress.hidden = job?.status !== "running";
    if (job) this.#renderJob(job);
  }

  /**
   * Reports whether the job exports another search than the one on screen.
   * @param {{request: Api.SearchRequest} | undefined} settings
   */
  #isOutdated(settings) {
    return (
      Boolean(this.#job && settings) &&
      describeSearch(settings?.request) !== describeSearch(this.#job?.settings.request)
    );
  }

  /**
   * @param {ExportJob | undefined} job
   * @param {{request: Api.SearchRequest} | undefined} settings
   */
  #renderForm(job, settings) {
    const isOutdated = this.#isOutdated(settings);
    const labels = { running: "Exporting…", failed: "Export stopped", done: isOutdated ? "Export" : "Export ready" };
    getElement("open-export", HTMLElement).hidden = !job && !settings;
    getElement("export-summary", HTMLElement).textContent = job ? labels[job.status] : "Export";
    this.#query.textContent = describeSearch((settings ?? job?.settings)?.request);
    this.#form.hidden = job !== undefined && !isOutdated;
    getElement("start-export", HTMLElement).textContent = isOutdated
      ? "Replace the earlier export"
      : "Start the export";
    getElement("earlier-export", HTMLElement).hidden = !isOutdated;
    getElement("earlier-export-query", HTMLElement).textContent = describeSearch(job?.settings.request);
  }

  /** @param {ExportJob} job */
  #renderJob({ totalCount, statistics, result }) {
    if (totalCount) this.#progress.value = statistics.counts.row_count / totalCount;
    else this.#progress.removeAttribute("value");
    if (!result || this.#files.hasChildNodes()) return;
    const buttons = result.files.map((file, index) =>
      createElement(
        "button",
        { className: index === 0 ? "button primary" : "button", onclick: () => this.#saveJobFile(file, result) },
        SAVE_LABELS[index],
      ),
    );
    this.#files.append(...buttons);
  }

  /**
   * @param {OutputFile} file
   * @param {NonNullable<ExportJob["result"]>} result
   */
  #saveJobFile(file, { files: [, manifestFile], manifestText }) {
    saveFile(file.content, file.name);
    this.#savedFiles.add(file);
    if (this.#savedFiles.has(manifestFile)) this.#manifestStore.deleteManifest();
    else this.#manifestStore.saveManifest(manifestFile.name, manifestText);
    this.render();
  }

  /** @param {OutputFile} file */
  #renderRestoredManifest(file) {
    getElement("open-export", HTMLElement).hidden = false;
    getElement("export-summary", HTMLElement).textContent = "Manifest not saved";
    this.#form.hidden = true;
    this.#discardButton.hidden = false;
    this.#noticeList.render([describeUnsavedManifest(file.name)]);
    if (this.#files.hasChildNodes()) return;
    const onclick = () => {
      saveFile(file.content, file.name);
      this.#setJob(undefined);
    };
    this.#files.append(createElement("button", { className: "button primary", onclick }, SAVE_LABELS[1]));
  }

  #startJob() {
    const settings = this.#getSettings();
    if (!settings) return;
    const format = this.#formatSelect.value === "csv" ? "csv" : "jsonl";
    const job = new ExportJob(
      { ...settings, format },
      { streamLines, fetchExplanation, fetchSession, fetchSources },
      () => this.render(),
    );
    this.#setJob(job);
    getElement("export", HTMLElement).focus();
    void job.start();
  }

  /** @param {ExportJob | undefined} job */
  #setJob(job) {
    this.#job = job;
    this.#restoredManifest = undefined;
    this.#manifestStore.deleteManifest();
    this.#files.replaceChildren();
    this.render();
  }

  /** @param {import("../model/notices.js").Action} action */
  #runAction({ kind, sourceNames }) {
    if (kind === "sign_in") return this.#onSignIn();
    void this.#job?.resume({
      drop_sources: kind === "drop" ? sourceNames : [],
      restart_sources: kind === "restart" ? sourceNames : [],
    });
  }
}
