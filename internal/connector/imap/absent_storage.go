package imap

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A server whose mail storage is not mounted creates an empty INBOX. To a walk, every other folder then seems to have been deleted.

// errStorageAbsent is the failure of a cursor that was made in mailboxes with messages, which now have never had one.
var errStorageAbsent = &source.Error{Code: api.SourceChanged, Transient: true, Detail: "the mailbox has lost every folder that had mail, or all but INBOX, " +
	"as when the server's storage is not mounted; try again, and if the folders were deleted restart this source"}

// hasAssignedUIDs reports whether the mailbox with folders, which are those of the last listing, may ever have had a message.
func (s *session) hasAssignedUIDs(folders []folder) bool {
	return len(s.refusedFolders) > 0 || slices.ContainsFunc(folders, func(listed folder) bool { return listed.lastUID > 0 })
}

// hasNewStorage reports whether folders look like a storage that was created during the walk, and has received some mail: no message has left any
// of them, and the folders that the walk has finished had more than twice their UIDs.
func (p progress) hasNewStorage(folders []folder) bool {
	return p.countFinishedUIDs(folders) > 2*sumLastUIDs(folders) && !slices.ContainsFunc(folders, func(listed folder) bool { return listed.countRemovals() > 0 })
}

// hasOnlyInboxLeft reports whether the walk has finished a folder with mail, and only INBOX, which a server can keep on another volume, has UIDs.
// It requires that the growth of folders does not explain sums.
func (p progress) hasOnlyInboxLeft(folders []folder) bool {
	return p.countFinishedUIDs(folders) > 0 && !slices.ContainsFunc(folders, func(listed folder) bool { return listed.lastUID > 0 && listed.name != "INBOX" })
}

func (p progress) countFinishedUIDs(folders []folder) uint64 {
	return p.sums.detectPointMapping(folders).removeOffset(p.sums)[0]
}
