# Edited Gitea reviews, their files and dismissals were not searched

- **Found:** An independent test of the presets, on Gitea 1.25.5.
- **Cause:** The list of reviews keeps the first text and has no files.
- **Fix:** The preset also reads the timeline of a pull request, and the files of each review through `attachment_lists`.
- **Cost:** One request for each pull request, and one for each review. `comment_text` can hold the text of a review twice.
- **Test:** `TestGiteaReviews`, on a real server.
