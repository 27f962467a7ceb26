# The page hid different rows as copies

- **Found by:** an independent test of the web page and the clients.
- **Symptom:** Two rows with one `message_id` but another `sender`, `title` or `body` were one entry with the badge "2 copies".
- **Cause:** Only `from`, `subject` and `text` were compared, and rows that lack all three agreed.
- **Fix:** The title, the author and every body field that the list knows are compared. A row without a body field is compared whole.
- **Cost:** Copies that have no body field and differ in another field are separate entries.
- **Test:** web/test/browser/consistency.test.js: "rows with one message_id are copies only if their content agrees, whatever its field
  names".
