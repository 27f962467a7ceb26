package export

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCatchUpRestatesAQueryThatANewSearchMayNotHave(t *testing.T) {
	const typed = "-draft\nkickback\nbribe"
	f := newChangedExport(t, "rows.jsonl", func(f *fixture) { f.Request.Query = typed })
	exportRequestCount := len(f.handler.ListRequests())
	assert.Equal(t, typed, f.handler.ListRequests()[0].Query)
	f.runExport()
	assert.Equal(t, "-draft\nAND kickback\nbribe", f.handler.ListRequests()[exportRequestCount].Query)
}
