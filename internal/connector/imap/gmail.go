package imap

import (
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/query"
)

// gmailCapability is announced only by Gmail.
const gmailCapability = "X-GM-EXT-1"

// gmailFolderFlags are the special-use flags (RFC 6154) of All Mail, Trash and Spam, whose names follow the language of
// the account. Each message is in exactly one of them. Any other folder is a label, which shows messages of All Mail again.
var gmailFolderFlags = []string{`\all`, `\trash`, `\junk`}

func (s *session) isGmail() bool {
	host := strings.ToLower(s.owner.endpoint.host)
	return s.extensions[gmailCapability] || host == "imap.gmail.com" || host == "imap.googlemail.com"
}

// markLabels sets isLabel in covered, the folders that the source reads, if All Mail is among them.
func (s *session) markLabels(covered []listEntry) {
	if !s.isGmail() || !slices.ContainsFunc(covered, func(entry listEntry) bool { return entry.hasFlag(gmailFolderFlags[0]) }) {
		return
	}
	for index := range covered {
		covered[index].isLabel = !slices.ContainsFunc(gmailFolderFlags, covered[index].hasFlag)
	}
}

// selectsFolders reports whether the query of r can name a label, by its name or by an id in it.
func (r *request) selectsFolders() bool {
	fields := slices.Concat(r.Filter.ListFields(), r.Residual.ListFields())
	return slices.Contains(fields, fieldFolder) || slices.Contains(fields, query.IDField)
}

// skipsFolder reports whether a search passes over target. A label stays among the folders of the walk, so that the
// cursors, locators and ids that name it keep their meaning.
func (r *request) skipsFolder(target *folder) bool { return target.isLabel && !r.readsLabels }

// gmailSizeLimits lists the values that Google documents for the setting maxFolderSize ("Folder size limits"), which hides the older
// messages of every folder.
var gmailSizeLimits = []uint32{1000, 2000, 5000, 10_000}

// listCutFolders returns those of knownFolders that may show only a part of their messages. Such a folder is the largest, has exactly one of
// gmailSizeLimits, and has assigned more UIDs.
func (s *session) listCutFolders() (cut []folder) {
	if !s.isGmail() {
		return nil
	}
	var maxMessageCount uint32
	for index := range s.knownFolders {
		maxMessageCount = max(maxMessageCount, s.knownFolders[index].messageCount)
	}
	for _, known := range s.knownFolders {
		if known.messageCount == maxMessageCount && slices.Contains(gmailSizeLimits, maxMessageCount) && known.countRemovals() > 0 {
			known.withholdingCause = causeSizeLimit
			cut = append(cut, known)
		}
	}
	return cut
}

// listHiddenFolders returns those of All Mail, Trash and Spam that the source covers, and that listed lacks because the owner of the
// mailbox has turned off "Show in IMAP". They have their English names.
func (s *session) listHiddenFolders(listed []listEntry) (hidden []folder) {
	if !s.isGmail() {
		return nil
	}
	parentName := "[Gmail]"
	if slices.ContainsFunc(listed, func(entry listEntry) bool { return entry.isWithin("[Google Mail]") }) {
		parentName = "[Google Mail]"
	}
	for index, name := range []string{"All Mail", "Trash", "Spam"} {
		missing := listEntry{folder: folder{name: parentName + "/" + name, withholdingCause: causeHidden}, delimiter: "/", isSelectable: true}
		if s.owner.coversFolder(missing) && !slices.ContainsFunc(listed, func(entry listEntry) bool { return entry.hasFlag(gmailFolderFlags[index]) }) {
			hidden = append(hidden, missing.folder)
		}
	}
	return hidden
}
