package rest

import (
	"context"
	"net/http"
	"slices"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/internal/source"
)

// noteMigratedAuthors lists the author as unsearchable in each Gitea issue that is older than its repository or its author's account.
// The API attributes a migrated issue and its comments to the importing user, and does not mark them.
func (c *connector) noteMigratedAuthors(ctx context.Context, memory source.MemoryAccount, drafts ...*rowDraft) error {
	if !c.isGitea() || len(drafts) == 0 {
		return nil
	}
	repository, err := c.fetchGiteaRepository(ctx, memory)
	if err != nil {
		return err
	}
	repositoryTime := repository.Get("created_at").Time()
	for _, draft := range drafts {
		issueTime := draft.item.Get("created_at").Time()
		if issueTime.Before(repositoryTime) || issueTime.Before(draft.item.Get("user.created").Time()) {
			draft.noteUnsearchable("authors before the migration")
		}
	}
	return nil
}

// fetchGiteaRepository returns the description of the repository, which is empty if the token can read only issues.
func (c *connector) fetchGiteaRepository(ctx context.Context, memory source.MemoryAccount) (gjson.Result, error) {
	received, err := c.fetchResource(ctx, resource{Path: giteaRepositoryPath}, c.bindVariables(), memory)
	switch {
	case err == nil:
		return received.body, nil
	case received != nil && slices.Contains([]int{http.StatusForbidden, http.StatusNotFound}, received.status):
		return gjson.Result{}, nil
	default:
		return gjson.Result{}, err
	}
}
