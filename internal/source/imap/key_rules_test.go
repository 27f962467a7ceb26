package imap

import (
	"fmt"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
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

func TestDigestSeparatesAllSetsOfWithheldDates(t *testing.T) {
	knownbug.Run(t, `Should not be`, func(t *testing.T) {
		assert.NotEqual(t, encodeUndatedDigest(1), encodeUndatedDigest(uint64(maxSpacing)))
	})
}
