# A refusal after the last page of a detail made every row match

- **Found:** An independent test of the changes to the REST connector. It showed with a paged detail without a total, and on Gitea with attachments disabled. Release 311a144 answers rightly.
- **Cause:** A 404, 400, 416 or 422 for the page after the last, or for the attachments of a review, counted as withheld content.
- **Fix:** The preceding request and the refused one are repeated. If the API answers both as before, 404 and 416 end a detail, and in the other cases the row lists it.
- **Cost:** Two more requests for each such refusal.
- **Test:** `TestRefusalAfterTheLastPageOfADetailMatchesNoQuery`, `TestGiteaWithAttachmentsDisabledListsReviewedPullRequests`. `TestTemporaryRefusalOfALaterPageDoesNotEndADetail` guards the opposite case.
