const REQUEST_KEY = "fedsearch.sign_in_request";

/**
 * Carries the current request, a bookmark or a new query, across sign-in. It waits in session storage,
 * because a fragment on the sign-in URL would follow the redirect to the identity provider's page.
 */
export class SignIn {
  #window;
  #address;
  /** True from the return of a sign-in until the server accepts the session. */
  #isUnconfirmed = false;

  /**
   * @param {{location: Location, sessionStorage: Storage}} window
   * @param {import("./address.js").Address} address
   */
  constructor(window, address) {
    this.#window = window;
    this.#address = address;
  }

  /** Puts the request back into the address if this page load is the return from a sign-in. */
  restoreRequest() {
    const { sessionStorage } = this.#window;
    const stored = sessionStorage.getItem(REQUEST_KEY);
    sessionStorage.removeItem(REQUEST_KEY);
    this.#isUnconfirmed = stored !== null;
    const request = JSON.parse(stored ?? "null");
    if (request && !this.#address.readRequest()) this.#address.replaceRequest(request);
  }

  confirmSession() {
    this.#isUnconfirmed = false;
  }

  /**
   * Starts a sign-in if problem asks for one, unless the last one has just failed, which would loop.
   * @param {Api.Problem | undefined} problem
   */
  handleProblem(problem) {
    if (problem?.code === "unauthenticated" && !this.#isUnconfirmed) this.redirectToProvider();
  }

  redirectToProvider() {
    const { location, sessionStorage } = this.#window;
    sessionStorage.setItem(REQUEST_KEY, JSON.stringify(this.#address.readRequest() ?? null));
    location.assign("/auth/login");
  }
}
