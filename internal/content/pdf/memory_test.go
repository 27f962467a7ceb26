package pdf

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
)

// heapSink measures the live heap when it receives the metadata, which Read passes last.
type heapSink struct {
	recordingSink
	reservedBytes, liveBytes int
}

func (s *heapSink) Reserve(byteCount int) error {
	s.reservedBytes += byteCount
	return nil
}

func (s *heapSink) Release(byteCount int) { s.reservedBytes -= byteCount }

func (s *heapSink) AddMetadata([]byte) error {
	s.liveBytes = measureLiveHeap()
	return nil
}

func measureLiveHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties every sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestReservesTheMemoryOfParsedObjects(t *testing.T) {
	for name, object := range map[string]string{
		"table cell": "<< /Type /StructElem /S /TD /P 1 0 R /K [<< /Type /MCR /Pg 3 0 R /MCID 700 >>] /A [<< /O /Table /RowSpan 1 >> << /O /Table /ColSpan 1 >>] >>",
		"link":       "<< /A << /S /URI /Type /Action /URI (https://north.example/) >> /Border [0 0 0] /Rect [10.5 20.5 300.5 400.5] /Subtype /Link /Type /Annot >>",
		"name":       "/Name",
		"references": "[" + strings.Repeat("3 0 R ", 100) + "]",
	} {
		content := filesample.PDF{
			CatalogEntries: "/Metadata 5 0 R", Objects: append([]string{filesample.FormatStream("", "packet")}, slices.Repeat([]string{object}, 5000)...),
		}.Build()
		var sink heapSink
		baseBytes := measureLiveHeap()
		require.NoError(t, Read(t.Context(), content, &sink))
		runtime.KeepAlive(content)
		assert.GreaterOrEqual(t, sink.reservedBytes, sink.liveBytes-baseBytes, name)
		assert.Less(t, sink.reservedBytes, 2*(sink.liveBytes-baseBytes), name)
	}
}
