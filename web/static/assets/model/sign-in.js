const FRAGMENT_KEY = "fedsearch.sign_in_fragment";

/**
 * Carries the URL fragment across sign-in. It waits in session storage, because a fragment on the
 * sign-in URL would follow the redirect to the identity provider's page.
 */
export class SignIn {
  #window;
  /** True from the return of a sign-in until the server accepts the session. */
  #isUnconfirmed = false;

  /** @param {{history: History, location: Location, sessionStorage: Storage}} window */
  constructor(window) {
    this.#window = window;
  }

  /** Restores the fragment if this page load is the return from a sign-in. */
  restoreFragment() {
    const { history, location, sessionStorage } = this.#window;
    const fragment = sessionStorage.getItem(FRAGMENT_KEY);
    sessionStorage.removeItem(FRAGMENT_KEY);
    this.#isUnconfirmed = fragment !== null;
    if (fragment && !location.hash) history.replaceState(null, "", fragment);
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
    sessionStorage.setItem(FRAGMENT_KEY, location.hash);
    location.assign("/auth/login");
  }
}
