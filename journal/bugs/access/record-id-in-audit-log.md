# The audit log held record ids

- **Found by:** a comparison of the documents.
- **Symptom:** docs/guides/guarantees.md says that no id reaches a file, but `record_id` held ids, which can be paths and addresses.
- **Cause:** The audit event copied the request's id.
- **Fix:** The member `record_id_sha256` replaces it. The hash has no key, so an auditor can look up a known id, also after a key
  rotation. For the same reason a short id can be guessed.
- **Cost:** A program that reads `record_id` must compare hashes.
- **Test:** `TestRecordIsServedAndAudited`.
