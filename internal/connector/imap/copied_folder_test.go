package imap

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// openRoutes returns connector, and one that reads it through a gateway.
func openRoutes(t *testing.T, connector source.Connector) []source.Connector {
	return []source.Connector{connector, conformance.StartGateway(t, connector).OpenConnector(t)}
}

// readRemainder returns the rows from the cursor of request up to the end or the first error.
func readRemainder(t *testing.T, connector source.Connector, request source.PageRequest) (remainder []conformance.Row, err error) {
	for err == nil && request.Cursor.Valid {
		var rows []conformance.Row
		rows, request.Cursor, err = conformance.FetchRows(t.Context(), connector, request)
		remainder = append(remainder, rows...)
	}
	return remainder, err
}

// selectUnmarked returns those of rows that lack MayRepeat.
func selectUnmarked(rows []conformance.Row) []conformance.Row {
	return slices.DeleteFunc(slices.Clone(rows), func(row conformance.Row) bool { return row.MayRepeat })
}

// newCopyServer serves Archive and Sent, and while hasCopy is true also Restored, which has the UIDVALIDITY of Archive.
func newCopyServer(hasCopy *atomic.Bool) scriptedServer {
	return scriptedServer{uids: []uint32{1, 2}, getReply: func(words []string) string {
		uidValidity := 7
		if strings.Contains(strings.Join(words, " "), "Sent") {
			uidValidity = 8
		}
		switch {
		case words[0] == "LIST" && hasCopy.Load():
			return "* LIST () NIL Archive\r\n* LIST () NIL Sent\r\n* LIST () NIL Restored\r\n"
		case words[0] == "LIST":
			return "* LIST () NIL Archive\r\n* LIST () NIL Sent\r\n"
		case strings.Contains(words[len(words)-1], "BODY.PEEK[]"):
			return fmt.Sprintf("* 1 FETCH (UID %s BODY[]<0> \"zebra\")\r\n", words[2])
		case words[0] == "STATUS":
			return fmt.Sprintf("* STATUS %s (MESSAGES 2 UIDNEXT 3 UIDVALIDITY %d)\r\n", words[1], uidValidity)
		case words[0] == "EXAMINE":
			return fmt.Sprintf("* 2 EXISTS\r\n* OK [UIDNEXT 3] next\r\n* OK [UIDVALIDITY %d] valid\r\n", uidValidity)
		}
		return ""
	}}
}

func TestCopiedFolderDoesNotEndAWalk(t *testing.T) {
	// A copy changes the ids of the original, but not its name or its UIDs.
	listLocations := func(rows []conformance.Row) []string {
		locations := listMember(t, rows, fieldFolder)
		for index, id := range conformance.ListIDs(rows) {
			locations[index] += id[strings.LastIndexByte(id, '.'):]
		}
		return locations
	}
	var hasCopy atomic.Bool
	for _, route := range openRoutes(t, newCopyServer(&hasCopy).openFolder(t, "*", "")) {
		hasCopy.Store(false)
		rows := conformance.ReadRows(t, route, source.PageRequest{})
		for index, row := range rows[:3] {
			request := source.PageRequest{Limit: 1, Cursor: source.NewCursor(row.Cursor)}
			hasCopy.Store(true)
			remainder := conformance.ReadRows(t, route, request)
			assert.Subset(t, listLocations(remainder), []string{"Restored.1", "Restored.2"})
			marked := listLocations(slices.DeleteFunc(slices.Clone(remainder), func(row conformance.Row) bool { return !row.MayRepeat }))
			assert.Subset(t, strings.Fields("Archive.1 Archive.2 Restored.1 Restored.2"), marked)
			assert.ElementsMatch(t, slices.Compact(slices.Sorted(slices.Values(marked))), marked)
			locations := listLocations(selectUnmarked(remainder))
			assert.ElementsMatch(t, slices.Compact(slices.Sorted(slices.Values(locations))), locations)
			locations = slices.DeleteFunc(locations, func(text string) bool { return strings.HasPrefix(text, "Restored") })
			assert.ElementsMatch(t, listLocations(rows[index+1:]), locations)
			hasCopy.Store(false)
			assert.Equal(t, conformance.ListIDs(rows[index+1:]), conformance.ListIDs(conformance.ReadRows(t, route, request)))
		}
	}
}

// TestCopiedFolderRepeatsNoRow uses cursors without a trailer, as tokens up to format 3 hold them.
func TestCopiedFolderRepeatsNoRow(t *testing.T) {
	var hasCopy atomic.Bool
	server := newCopyServer(&hasCopy)
	for _, route := range openRoutes(t, server.openFolder(t, "*", "max_cursor_bytes: 22")) {
		rows := conformance.ReadRows(t, route, source.PageRequest{})
		require.Equal(t, strings.Fields("7.1 7.2 8.1 8.2"), conformance.ListIDs(rows))
		for index, row := range rows[:3] {
			request := source.PageRequest{Limit: 1, Cursor: source.NewCursor(row.Cursor)}
			hasCopy.Store(true)
			remainder, err := readRemainder(t, route, request)
			require.ErrorContains(t, err, "UIDVALIDITY of another")
			assert.Subset(t, conformance.ListIDs(rows[index+1:]), conformance.ListIDs(remainder))
			require.NoError(t, route.(source.RecordReader).FetchRecord(t.Context(), "7.1", func(row *source.Row) error {
				assert.Equal(t, "7.1", string(row.ID))
				assert.JSONEq(t, `["Archive", "Restored"]`, string(row.GetValue(fieldFolder)))
				return nil
			}))
			hasCopy.Store(false)
			assert.Equal(t, conformance.ListIDs(rows[index+1:]), conformance.ListIDs(conformance.ReadRows(t, route, request)))
		}
	}
}
