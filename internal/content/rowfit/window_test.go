package rowfit

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestRowOfALongTextMatchesAsTheWholeTextDoes(t *testing.T) {
	filler := strings.Repeat("filler ", match.WindowBytes/4)
	for _, text := range []string{`"wire transfer"`, "trans", "transfer -last", "wire NEAR/40000 last", "wire NEAR/1000 last", "送金"} {
		filter := conformance.BindQuery(t, text, query.Schema{{Name: "text", Type: query.Text}})
		// The terms move across the end of the first window.
		for offset := match.WindowBytes - 20; offset <= match.WindowBytes; offset += 4 {
			document := Document{ID: "1", Members: []Member{NewText("text", filler[:offset]+" wire transfer 海外送金 "+filler+"last")}}
			var whole, row record.Record
			require.NoError(t, document.Encode(&whole))
			require.NoError(t, document.reduceMembers(4096, filter).Encode(&row))
			assert.Equal(t, match.Compile(filter).Match(&whole), match.Compile(filter).Match(&row), "%s at offset %d", text, offset)
		}
	}
}

func TestLongTextIsNotCopiedWhole(t *testing.T) {
	document := Document{ID: "1", Members: []Member{NewText("text", "first "+strings.Repeat("filler\n", 1<<20))}}
	filter := conformance.BindQuery(t, "first", query.Schema{{Name: "text", Type: query.Text}})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, document.BuildRow(new(record.Record), 4096, filter))
	runtime.ReadMemStats(&after)
	assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(document.Members[0].Values[0])/2))
}
