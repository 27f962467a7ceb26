package imap

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

const interruptionPart = "folder: " + causeInterrupted

// newFolderRefusingServer has the folders A to E with one message each, and refuses those whose names are in refusedNames.
// The messages are copies of each other unless hasMessageIDs.
func newFolderRefusingServer(refusedNames *atomic.Value, hasMessageIDs bool) scriptedServer {
	server := newFolderServer("", func() []string { return []string{`() "/" A`, `() "/" B`, `() "/" C`, `() "/" D`, `() "/" E`} })
	server.getStatus = func(command string) string {
		if words := strings.Split(command, `"`); len(words) == 3 && strings.Contains(refusedNames.Load().(string), words[1]) {
			return "BAD denied"
		}
		return ""
	}
	if hasMessageIDs {
		server.uids = []uint32{3, 4, 5}
		server.editReply = func(reply string) string {
			lines := strings.SplitAfter(reply, "zebra)\r\n")
			for index, line := range lines {
				_, uid, _ := strings.Cut(line, "UID ")
				lines[index] = strings.Replace(line, `(Date)]<0> ""`, fmt.Sprintf(`(Date)]<0> "Message-ID: <%.1s@example.com>"`, uid), 1)
			}
			return strings.Join(lines, "")
		}
	}
	return server
}

// walkAfterChange reads pageCount pages of request, calls change, and returns the rows before and after that.
func walkAfterChange(t *testing.T, node *engine.Engine, request api.SearchRequest, pageCount int, change func()) (before, after []api.Row) {
	for pageIndex := 0; pageIndex == 0 || request.PageToken != ""; pageIndex++ {
		require.Less(t, pageIndex, 100, "the walk does not end")
		if pageIndex == pageCount {
			change()
			before, after = after, nil
		}
		page, err := node.Search(t.Context(), engine.Caller{}, &request)
		require.NoError(t, err)
		for _, row := range page.Rows {
			row.ID, row.Fields = strings.Clone(row.ID), slices.Clone(row.Fields)
			after = append(after, row)
		}
		request = api.SearchRequest{PageToken: page.NextPageToken}
		page.Release()
	}
	return before, after
}

func TestTimeOrderThatHasMetARefusalContinuesAfterItChanges(t *testing.T) {
	for variant := range 16 {
		hasMessageIDs, hasGateway, isNewest, hasStartTime := variant&1 != 0, variant&2 != 0, variant&4 != 0, variant&8 != 0
		var refusedNames atomic.Value
		refusedNames.Store("")
		subject := conformance.NewSubject(t, Open, newFolderRefusingServer(&refusedNames, hasMessageIDs).startListening(t, "*", "sortable: true"))
		if hasGateway {
			subject = conformance.StartGateway(t, subject.OpenConnector(t))
		}
		node := conformance.NewEngine(t, subject)
		request := api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(1)}
		if isNewest {
			request.Order = api.OrderNewest
		}
		if hasStartTime {
			request.StartTime = map[bool]string{false: "2020-01-01", true: "2030-01-01"}[isNewest]
		}
		refusedNames.Store("ABC")
		_, unaffected := walkAfterChange(t, node, request, -1, nil)
		for _, laterNames := range []string{"", "A", "BC"} {
			for pageCount := 1; pageCount <= 2; pageCount++ {
				refusedNames.Store("AB")
				before, after := walkAfterChange(t, node, request, pageCount, func() { refusedNames.Store(laterNames) })
				description := fmt.Sprintf("variant %d, %d pages, then %q", variant, pageCount, laterNames)
				isDelivered, interruptionCount := map[string]bool{}, 0
				for _, row := range slices.Concat(before, after) {
					assert.True(t, row.MayRepeat || !isDelivered[row.ID] || row.ID == "0.0", "row %s repeats, %s", row.ID, description)
					isDelivered[row.ID] = true
					interruptionCount += strings.Count(string(row.Fields), interruptionPart)
				}
				assert.Equal(t, 1, interruptionCount, description)
				for _, row := range unaffected {
					assert.True(t, isDelivered[row.ID] || row.ID == "0.0", "row %s is lost, %s", row.ID, description)
				}
			}
		}
	}
}

func TestCompleteTimeOrderWaitsForTheEndOfARefusal(t *testing.T) {
	var refusedNames atomic.Value
	for _, order := range []source.Order{source.OrderOldest, source.OrderNewest} {
		refusedNames.Store("")
		connector := newFolderRefusingServer(&refusedNames, true).openFolder(t, "*", "")
		rows := conformance.ReadRows(t, connector, source.PageRequest{Order: order})
		for index, row := range rows[:len(rows)-1] {
			request := source.PageRequest{Order: order, Cursor: source.NewCursor(row.Cursor)}
			refusedNames.Store("B")
			conformance.RequireFailure(t, connector, request, api.SourceChanged, "refuses other folders")
			refusedNames.Store("")
			assert.Equal(t, conformance.ListIDs(rows[index+1:]), conformance.ListIDs(conformance.ReadRows(t, connector, request)))
		}
	}
}

func TestStoredTimeOrderNamesAFolderThatGmailHides(t *testing.T) {
	server := newFolderServer(gmailCapability, func() []string { return []string{`(\All) "/" "[Gmail]/Alle"`, `(\Trash) "/" "[Gmail]/Papierkorb"`} })
	// Its cursors equal those of a release that does not know of hidden folders.
	earlier, current := server.openFolder(t, "*", "exclude_folders: ['[Gmail]/Spam']"), server.openFolder(t, "*", "")
	for _, order := range []source.Order{source.OrderOldest, source.OrderNewest} {
		rows := conformance.ReadRows(t, earlier, source.PageRequest{Order: order})
		for _, row := range rows {
			request := source.PageRequest{Order: order, Limit: 1, Cursor: source.NewCursor(row.Cursor), RuleRevision: source.RuleRevisionFormat6}
			remainder := conformance.ReadRows(t, current, request)
			assert.Contains(t, strings.Join(describeFolderRows(remainder), ""), "folder: "+causeHidden, order)
			assert.NotContains(t, conformance.ListIDs(selectUnmarked(remainder)), string(row.ID))
			if row.Cursor == rows[0].Cursor {
				assert.Contains(t, conformance.ListIDs(remainder), string(rows[1].ID))
			}
		}
	}
}

func TestGmailFolderAtItsSizeLimitGetsAWithheldRow(t *testing.T) {
	for _, test := range []struct {
		allCount, trashCount, lastUID int
		isLimited                     bool
	}{
		{1000, 1, 1001, true},
		{10_000, 1000, 50_000, true},
		{1000, 1, 1000, false},
		{1001, 1, 50_000, false},
		{1000, 1001, 50_000, false},
	} {
		server := newFolderServer(gmailCapability, func() []string { return []string{`(\All) "/" All`, `(\Trash) "/" Trash`, `(\Junk) "/" Spam`} })
		getReply := server.getReply
		server.getReply = func(words []string) string {
			count := map[string]int{`"All"`: test.allCount, `"Trash"`: test.trashCount}[append(words, "")[1]]
			if count == 0 {
				return getReply(words)
			}
			return strings.NewReplacer("MESSAGES 1", fmt.Sprint("MESSAGES ", count), "* 1 EXISTS", fmt.Sprintf("* %d EXISTS", count),
				"UIDNEXT 6", fmt.Sprint("UIDNEXT ", test.lastUID+1)).Replace(getReply(words))
		}
		for _, folderName := range []string{"*", "All"} {
			for _, keys := range []string{"", "time_source: arrival"} {
				connector := server.openFolder(t, folderName, keys)
				for _, order := range []source.Order{source.OrderSource, source.OrderOldest, source.OrderNewest} {
					descriptions := describeFolderRows(conformance.ReadRows(t, connector, source.PageRequest{Order: order, Limit: 1}))
					messageCount := len(slices.DeleteFunc(slices.Clone(descriptions), func(text string) bool { return text == "All[folder: "+causeSizeLimit+"]" }))
					expectedCount := map[bool]int{true: 1}[test.isLimited || folderName == "All" && test.trashCount == 1001]
					assert.Equal(t, map[string]int{"*": 3, "All": 1}[folderName], messageCount, "%v in %v: %v", test, order, descriptions)
					assert.Equal(t, expectedCount, len(descriptions)-messageCount, "%v in %v: %v", test, order, descriptions)
				}
			}
		}
	}
}

func TestTimeOrderThatHasMetARefusalWaitsForTheEndOfAFurtherOne(t *testing.T) {
	var refusedNames atomic.Value
	for variant := range 4 {
		order := []source.Order{source.OrderOldest, source.OrderNewest}[variant&1]
		refusedNames.Store("A")
		connector := newFolderRefusingServer(&refusedNames, true).openFolder(t, "*", []string{"", "time_source: arrival"}[variant>>1])
		rows := conformance.ReadRows(t, connector, source.PageRequest{Order: order})
		for index, row := range rows[:len(rows)-1] {
			request := source.PageRequest{Order: order, Cursor: source.NewCursor(row.Cursor)}
			precedesCopy := path.Ext(string(row.ID)) == path.Ext(string(rows[index+1].ID)) // Copies have the same UID.
			for _, laterNames := range []string{"AB", "AE", "ABDE"} {
				refusedNames.Store(laterNames)
				following, _, err := conformance.FetchRows(t.Context(), connector, request)
				// A cursor among copies has one digest for the refusals and the delivered copies, of which the server now withholds some.
				if precedesCopy && err == nil {
					require.Contains(t, string(following[0].JSON), interruptionPart)
					continue
				}
				conformance.RequireFailure(t, connector, request, api.SourceChanged, "refuses other folders")
			}
			refusedNames.Store("A")
			assert.Equal(t, conformance.ListIDs(rows[index+1:]), conformance.ListIDs(conformance.ReadRows(t, connector, request)))
		}
	}
}
