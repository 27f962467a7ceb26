package rest

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/source"
)

// noteMigratedAuthors lists the author as unsearchable in each Gitea issue that is older than its repository or its author's account.
// The API attributes a migrated issue and its comments to the importing user, and does not mark them.
func (c *connector) noteMigratedAuthors(ctx context.Context, memory source.MemoryAccount, drafts ...*rowDraft) error {
	if c.Preset != "gitea" || len(drafts) == 0 {
		return nil
	}
	var repositoryTime time.Time // It stays zero if the token can read only issues.
	received, err := c.fetchResource(ctx, resource{Path: "/api/v1/repos/{owner}/{repository}"}, c.bindVariables(), memory)
	if err == nil {
		repositoryTime = received.body.Get("created_at").Time()
	} else if received == nil || !slices.Contains([]int{http.StatusForbidden, http.StatusNotFound}, received.status) {
		return err
	}
	for _, draft := range drafts {
		issueTime := draft.item.Get("created_at").Time()
		if issueTime.Before(repositoryTime) || issueTime.Before(draft.item.Get("user.created").Time()) {
			draft.noteUnsearchable("authors before the migration")
		}
	}
	return nil
}
