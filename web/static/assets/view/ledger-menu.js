import { formatCount } from "../model/format.js";
import { LedgerFileError } from "../model/ledger/ledger-file.js";
import { getElement, ignoreDoubleClick, saveFile } from "./dom.js";

const RESET_LABEL = "Start a new review";

/** The button that checks for new rows, and the popover that saves, loads and resets the review's ledger. */
export class LedgerMenu {
  #summary = getElement("ledger-summary", HTMLElement);
  #status = getElement("ledger-status", HTMLElement);
  #resetButton = getElement("reset-ledger", HTMLElement);
  #fileInput = getElement("ledger-file", HTMLInputElement);
  #session;
  #checks;

  /**
   * @param {import("../model/ledger/review-session.js").ReviewSession} session
   * @param {import("../model/ledger/check-session.js").CheckSession} checks
   */
  constructor(session, checks) {
    this.#session = session;
    this.#checks = checks;
    getElement("save-ledger", HTMLElement).onclick = () => void this.#saveLedger();
    getElement("load-ledger", HTMLElement).onclick = () => this.#fileInput.click();
    this.#fileInput.onchange = () => void this.#loadLedger();
    this.#resetButton.onclick = ignoreDoubleClick(() => void this.#resetLedger());
    getElement("ledger", HTMLElement).addEventListener("beforetoggle", () => {
      this.#showStatus("");
      void session.review?.synchronize().then(() => this.#renderSummary());
    });
  }

  /** @param {boolean} isSearch The buttons are there before the review is, so that the toolbar does not shift. */
  render(isSearch) {
    for (const id of ["check-rows", "open-ledger"]) {
      const button = getElement(id, HTMLButtonElement);
      [button.hidden, button.disabled] = [!isSearch, !this.#session.review];
    }
    this.#renderSummary();
  }

  #renderSummary() {
    const { review } = this.#session;
    const warning =
      review?.isStored === false ? " The browser cannot store it. Save it before you close this tab." : "";
    this.#summary.textContent = `This review has shown ${formatCount(review?.countRows() ?? 0, "row")}.${warning}`;
  }

  /** @param {string} text */
  #showStatus(text) {
    this.#status.textContent = text;
    this.#resetButton.textContent = RESET_LABEL;
    this.#renderSummary();
  }

  async #saveLedger() {
    const text = await this.#session.review?.formatFile();
    if (text) saveFile(new Blob([text]), `review-${new Date().toISOString().replace(/[-:]|\.\d+/g, "")}.ledger.json`);
  }

  async #loadLedger() {
    const [file, { review }] = [this.#fileInput.files?.[0], this.#session];
    if (!file || !review) return;
    try {
      const addedCount = await review.loadFile(file);
      // A pass would take the added rows as seen.
      this.#checks.discard();
      this.#showStatus(`${file.name} has added ${formatCount(addedCount, "row")}.`);
    } catch (error) {
      if (!(error instanceof LedgerFileError)) throw error;
      this.#showStatus(`${error.message} Nothing was loaded.`);
    }
    this.#fileInput.value = "";
  }

  async #resetLedger() {
    if (this.#resetButton.textContent === RESET_LABEL) {
      this.#status.textContent = "This forgets which rows you have seen for this query, and cannot be undone.";
      this.#resetButton.textContent = "Forget the rows";
      return;
    }
    this.#checks.discard();
    await this.#session.resetReview();
    this.#showStatus("A new review has started with this page.");
  }
}
