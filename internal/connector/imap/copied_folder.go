package imap

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/source"
)

// findFolderCopies returns, ordered by name, the folders that target can denote after a copy has changed the key of its folder.
// The server does not say which is the original, so it returns errFolderCopied unless all hold the same message at the UID.
func (r *request) findFolderCopies(ctx context.Context, owner mailbox, target location) ([]folder, error) {
	copies, err := runOperation(ctx, r, owner, func(o *operation) ([]folder, error) { return o.listFolders() })
	if err != nil {
		return nil, err
	}
	copies = slices.DeleteFunc(copies, func(f folder) bool { return f.alternateKey != target.folderKey || f.lastUID < target.uid })
	slices.SortFunc(copies, func(a, b folder) int { return strings.Compare(a.name, b.name) })
	var hashes []xxh3.Uint128
	for _, copied := range copies {
		hasher := xxh3.New()
		_, err := io.Copy(hasher, &contentReader{ctx: ctx, request: r, owner: owner, target: location{owner.key, copied.key, target.uid}})
		switch {
		case err == nil:
			hashes = append(hashes, hasher.Sum128())
		case !errors.Is(err, source.ErrRecordNotFound):
			return nil, err
		}
	}
	switch {
	case len(hashes) == 0:
		return nil, source.ErrRecordNotFound
	case len(hashes) < len(copies) || len(slices.Compact(hashes)) > 1:
		return nil, errFolderCopied
	}
	return copies, nil
}
