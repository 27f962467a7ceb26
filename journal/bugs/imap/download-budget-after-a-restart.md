# The download budget starts at zero after a restart

- **Found by:** a review of the known bugs.
- **How it shows:** After a restart or a change of owner, an account can send a whole budget again within a day, so Google can still suspend it. The replicas of a gateway divide the budget, or give it to one owner.
- **Cause:** The count is in the memory of one process, and neither IMAP nor the token holds the downloads of other searches.
- **Tried:** A new process assumed that the last day's budget was spent evenly, and so had only the share of its uptime. It then refused the first page of an unused account, and five tests failed.
  A process after a day of scans and one after none start in the same state, so any lower start refuses a healthy set-up.
- **Open:** A fix needs stored state. Handing the count to the next owner would cover only an orderly change, and was not built.
- **Tests:** `TestDownloadBudgetSurvivesARestart` is expected to fail. `TestNewProcessHasADownloadBudget` rules out the attempt.
