package imap

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// newFolderServer returns a server with one message in each folder. getListing gives the replies to LIST, without "* LIST".
func newFolderServer(capabilities string, getListing func() []string) scriptedServer {
	return scriptedServer{uids: []uint32{5}, getReply: func(words []string) string {
		name, uidValidity := "", 0
		if _, quoted, isQuoted := strings.Cut(strings.Join(words, " "), `"`); isQuoted {
			name, _, _ = strings.Cut(quoted, `"`)
		}
		for _, character := range name {
			uidValidity += int(character)
		}
		switch words[0] {
		case "LIST":
			return "* LIST " + strings.Join(getListing(), "\r\n* LIST ") + "\r\n"
		case "STATUS":
			return fmt.Sprintf("* STATUS %q (MESSAGES 1 UIDVALIDITY %d UIDNEXT 6)\r\n", name, uidValidity)
		case "EXAMINE":
			return fmt.Sprintf("* 1 EXISTS\r\n* OK [UIDVALIDITY %d]\r\n* OK [UIDNEXT 6]\r\n", uidValidity)
		}
		return ""
	}, editReply: strings.NewReplacer("IMAP4rev1", "IMAP4rev1 "+capabilities).Replace}
}

// describeFolderRows returns the folder of each message, and the folders and the parts of each withheld row.
func describeFolderRows(rows []conformance.Row) (descriptions []string) {
	for _, row := range rows {
		description := string(row.GetValue(fieldFolder)) + string(row.GetValue(query.UnsearchablePartsField))
		descriptions = append(descriptions, strings.ReplaceAll(description, `"`, ""))
	}
	return descriptions
}

func TestFolderThatGmailHidesBecomesARow(t *testing.T) {
	var hidesAllMail atomic.Bool
	server := newFolderServer(gmailCapability, func() []string {
		entries := []string{`() "/" INBOX`, `(\Noselect) "/" "[Gmail]"`, `(\Trash) "/" "[Gmail]/Papierkorb"`}
		if hidesAllMail.Load() {
			return entries
		}
		return append(entries, `(\All) "/" "[Gmail]/Alle"`)
	})
	connector := server.openFolder(t, "*", "exclude_folders: ['[Gmail]/Spam']")
	firstRowByOrder := map[source.Order]conformance.Row{}
	for _, order := range []source.Order{source.OrderSource, source.OrderNewest} {
		rows := conformance.ReadRows(t, connector, source.PageRequest{Order: order})
		require.ElementsMatch(t, []string{"[Gmail]/Alle", "[Gmail]/Papierkorb"}, describeFolderRows(rows))
		firstRowByOrder[order] = rows[0]
	}
	withSpam := server.openFolder(t, "*", "")
	assert.Contains(t, describeFolderRows(conformance.ReadRows(t, withSpam, source.PageRequest{})), `[Gmail]/Spam[folder: hidden from IMAP]`)

	hidesAllMail.Store(true)
	const withheld = `[Gmail]/All Mail[folder: hidden from IMAP]`
	for order, firstRow := range firstRowByOrder {
		rows := conformance.ReadRows(t, connector, source.PageRequest{Order: order, Limit: 1})
		assert.ElementsMatch(t, []string{"INBOX", "[Gmail]/Papierkorb", withheld}, describeFolderRows(rows))
		rows = conformance.ReadRows(t, connector, source.PageRequest{Order: order, Cursor: source.NewCursor(firstRow.Cursor)})
		assert.Contains(t, describeFolderRows(rows), withheld, order)
	}
	assert.Equal(t, []string{"INBOX"}, describeFolderRows(conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, "folder:INBOX"))))
}

func TestFolderThatAnExclusionNearlyNamesIsWithheld(t *testing.T) {
	server := newFolderServer("", func() []string {
		return []string{`() "." INBOX`, `() "." INBOX.Private`, `() "." INBOX.Private.Bank`, `() "." June`, `() "." Archive2024`, `() "." Privet`}
	})
	others := []string{"INBOX", "June", "Archive2024", "Privet"}
	const withheld = "[INBOX.Private,INBOX.Private.Bank][folder: nearly named in exclude_folders]"
	for _, excluded := range []string{"INBOX.Privat", "INBOX.private", "INBOX/Private", "INBOX.Pirvate", "INBOX.Private.", "INBOX.Private/*", "Private", "Privatte"} {
		connector := server.openFolder(t, "*", "exclude_folders: ['"+excluded+"']")
		expected := append([]string{withheld}, others...)
		for _, order := range []source.Order{source.OrderSource, source.OrderOldest} {
			assert.ElementsMatch(t, expected, describeFolderRows(conformance.ReadRows(t, connector, source.PageRequest{Order: order})), excluded)
		}
	}
	connector := server.openFolder(t, "*", "exclude_folders: [INBOX.Private, INBOX.Privat, Junk, Archive2023, Archive202]")
	assert.ElementsMatch(t, others, describeFolderRows(conformance.ReadRows(t, connector, source.PageRequest{})))
}
