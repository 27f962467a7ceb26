package imap

import (
	"fmt"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestStoredWalkKeepsItsTimes(t *testing.T) {
	var replacements []string
	for index, date := range []string{"2024-03-05T08:00:00Z", "1 Mar 2024 20:00:00 -05:00"} {
		start := fmt.Sprintf(`UID %d INTERNALDATE "01-Mar-2024 08:00:00 +0000" BODYSTRUCTURE ("text" "plain" NIL NIL NIL "7bit" 5 1) `+
			`BODY[HEADER.FIELDS (Date)]<0> "`, index+1)
		replacements = append(replacements, start, start+"Date: "+date)
	}
	server := scriptedServer{uids: []uint32{1, 2}, editReply: strings.NewReplacer(replacements...).Replace}
	for _, route := range openRoutes(t, server.openFolder(t, "", "sortable: true")) {
		for rules, expected := range map[source.KeyRules]string{
			source.KeyRulesFormat1: "2024-03-01T08:00:00Z 2024-03-01T20:00:00Z",
			source.KeyRulesFormat3: "2024-03-01T20:00:00Z 2024-03-05T08:00:00Z",
			source.KeyRulesCurrent: "2024-03-02T01:00:00Z 2024-03-05T08:00:00Z",
		} {
			rows := conformance.ReadRows(t, route, source.PageRequest{Order: source.OrderOldest, Limit: 1, KeyRules: rules})
			assert.Equal(t, strings.Fields(expected), listMember(t, rows, "time"), rules)
		}
	}
}

func TestWithheldDateSkipsNoMessage(t *testing.T) {
	var isWithheld atomic.Bool
	withholdDate := replaceMessage6(`* 1 FETCH (UID 6 INTERNALDATE "20-Mar-2024 08:00:00 +0000")`)
	headerPattern := regexp.MustCompile(`(UID (\d) .*\(Date\)\]<0> )""`)
	server := scriptedServer{uids: []uint32{5, 6, 7, 8, 9}, editReply: func(reply string) string {
		if isWithheld.Load() {
			reply = withholdDate(reply)
		}
		return headerPattern.ReplaceAllString(reply, `$1"Date: $2 Mar 2024 08:00:00 +0000"`)
	}}
	direct := conformance.NewSubject(t, Open, server.startListening(t, "", "sortable: true"))
	for route, subject := range map[string]conformance.Subject{"direct": direct, "gateway": conformance.StartGateway(t, direct.OpenConnector(t))} {
		for order, isWithheldFirst := range map[api.Order]bool{api.OrderOldest: true, api.OrderNewest: false} {
			isWithheld.Store(isWithheldFirst)
			request := api.SearchRequest{Query: "*", Order: order, PageSize: new(2)}
			ids, err := conformance.WalkWithChange(t, subject, request, func() { isWithheld.Store(!isWithheldFirst) })
			assert.ErrorContains(t, err, "withholds", "%s in order %s gave %v", route, order, ids)
		}
	}
}

// TestDigestSeparatesAllSetsOfWithheldDates has more sets than 7 bits can separate.
func TestDigestSeparatesAllSetsOfWithheldDates(t *testing.T) {
	var arrivalMinute atomic.Int64
	server := scriptedServer{uids: []uint32{5, 6, 7}, editReply: func(reply string) string {
		minute := arrivalMinute.Load()
		return replaceMessage6(fmt.Sprintf(`* 1 FETCH (UID 6 INTERNALDATE "20-Mar-2024 %02d:%02d:00 +0000")`, minute/60, minute%60))(reply)
	}}
	for _, folderName := range []string{"", "*"} {
		arrivalMinute.Store(0)
		connector := server.openFolder(t, folderName, "")
		rows := conformance.ReadRows(t, connector, source.PageRequest{Order: source.OrderOldest, Limit: 1})
		require.Len(t, rows, 3)
		hashMinute := func(minute int) spacing {
			arrival := time.Date(2024, time.March, 20, 0, minute, 0, 0, time.UTC)
			return encodeUndatedDigest(xxh3.Hash(appendLittleEndian(nil, uint64(arrival.Unix()), timeBytes)))
		}
		for minute := 1; minute < 24*60; minute++ {
			if hashMinute(minute) != hashMinute(0) {
				continue
			}
			arrivalMinute.Store(int64(minute))
			for _, row := range rows {
				request := source.PageRequest{Order: source.OrderOldest, Cursor: source.NewCursor(row.Cursor)}
				following, _, err := conformance.FetchRows(t.Context(), connector, request)
				if err == nil && folderName == "*" {
					require.Contains(t, string(following[0].JSON), interruptionPart)
				} else {
					conformance.RequireFailure(t, connector, request, api.SourceChanged, "withholds")
				}
			}
		}
		require.Positive(t, arrivalMinute.Load(), "no arrival time has a colliding 7-bit digest")
	}
}

func TestStoredLocationAmongCopiesRepeatsNone(t *testing.T) {
	connector := scriptedServer{uids: []uint32{1, 2, 3, 4, 5}}.openFolder(t, "*", "")
	for _, order := range []source.Order{source.OrderOldest, source.OrderNewest} {
		rows := conformance.ReadRows(t, connector, source.PageRequest{Order: order, Limit: 1})
		require.Len(t, rows, 5)
		layout := cursorLayout{hasFolders: true}
		stored, _, err := layout.decodeTimeCursor(rows[4].Cursor)
		require.NoError(t, err)
		stored.location = layout.parseID(string(rows[0].ID))
		request := source.PageRequest{Order: order, Limit: 1, Cursor: source.NewCursor(string(layout.encodeTimeCursor(stored, 0)))}
		assert.Equal(t, conformance.ListIDs(rows[1:]), conformance.ListIDs(conformance.ReadRows(t, connector, request)))
	}
}

func TestCursorAmongCopiesInDifferentFoldersIsALocationBetweenThem(t *testing.T) {
	server, layout := newCopyServer(new(atomic.Bool)), cursorLayout{hasFolders: true}
	server.uids = []uint32{1}
	for order, direction := range map[source.Order]int{source.OrderOldest: 1, source.OrderNewest: -1} {
		rows := conformance.ReadRows(t, server.openFolder(t, "*", ""), source.PageRequest{Order: order, Limit: 1})
		require.Len(t, rows, 2)
		stored, _, err := layout.decodeTimeCursor(rows[0].Cursor)
		require.NoError(t, err)
		for index, expected := range []int{-direction, direction} {
			key := stored
			key.location = layout.parseID(string(rows[index].ID))
			assert.Equal(t, expected, key.compare(stored), order)
		}
	}
}
