# `thread` was the address of a sender

- **Found by:** an independent test of a whole matter.
- **How it showed:** A reply from MH or exmh left its conversation, and joined other replies to that person.
- **Cause:** The first angle brackets of `In-Reply-To` were taken for the Message-ID.
- **Fix:** The phrase that names the sender is skipped.
- **Test:** `TestThreadIsTheOldestNamedMessage`
