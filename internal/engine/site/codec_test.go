package site

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"reflect"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/structcodec"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

func newTestRequest() *Request {
	start := iterator.Start{Continuation: iterator.Continuation{Position: "\x01\xff", Hint: "h"}}
	method := iterator.Method{Order: source.OrderNewest}
	return &Request{CallerHash: 7, Filters: []Filter{{}}, Streams: []Stream{
		{SourceName: "mail", Method: method, Start: start, Demand: iterator.Demand{MinRowCount: 51}},
		{SourceName: "tickets", Method: method, Locators: []string{"7"}},
	}}
}

// everyRow is a Resumer with a checkpoint after each row, whose Position is the number of the rows before it.
type everyRow struct{ firstIndex int }

func (r everyRow) GetContinuation(rowCount int) (iterator.Checkpoint, bool) {
	continuation := iterator.Continuation{Position: strconv.Itoa(r.firstIndex + rowCount)}
	return iterator.Checkpoint{RowCount: rowCount, Continuation: continuation}, rowCount > 0
}

// newTestBatch returns a batch of 100 rows with matches at matchIndexes.
func newTestBatch(matchIndexes ...int) *iterator.Batch {
	batch := &iterator.Batch{RowCount: 100, UnreadRows: []iterator.UnreadRow{{Index: 50, Reason: 1}}, Resumer: everyRow{}}
	for _, index := range matchIndexes {
		batch.Matches = append(batch.Matches, iterator.Match{Index: index, Fields: []byte(`{"text":"Zürich"}`)})
	}
	return batch
}

func encodeTestFrame(matchIndexes ...int) []byte {
	return AppendFrame(nil, newTestRequest().NewBatchFrame(0, newTestBatch(matchIndexes...)), true)
}

func readTestFrame(encoded []byte) (*Frame, error) {
	return (&FrameReader{Request: newTestRequest(), Body: bytes.NewReader(encoded)}).ReadFrame()
}

func TestRequestKeepsItsValuesAndRefusesAnotherVersion(t *testing.T) {
	body := AppendRequest(nil, newTestRequest())
	decoded, err := DecodeRequest(body)
	require.NoError(t, err)
	require.Equal(t, newTestRequest(), decoded)
	body[0]++
	_, err = DecodeRequest(body)
	require.ErrorIs(t, err, ErrVersion)
}

func TestVersionChangesWithTheLayout(t *testing.T) {
	layout, err := structcodec.Describe(reflect.TypeFor[struct {
		Request Request
		Frame   Frame
	}]())
	require.NoError(t, err)
	require.Equal(t, "5 cdb62f3922121385", fmt.Sprintf("%d %.8x", Version, sha256.Sum256([]byte(layout))),
		"if a release has this version, raise it; then store the new hash")
}

func TestBatchFromAGatewayResumesWithoutPassingOrRepeatingAMatch(t *testing.T) {
	matchIndexes := []int{0, 1, 9, 70}
	local := newTestBatch(matchIndexes...)
	frame, err := readTestFrame(encodeTestFrame(matchIndexes...))
	require.NoError(t, err)
	require.Equal(t, local.Matches, frame.Batch.Matches)
	require.Equal(t, local.UnreadRows, frame.Batch.UnreadRows)
	require.Len(t, frame.Checkpoints, 6)
	for rowCount := 1; rowCount <= local.RowCount; rowCount++ {
		actual, isFound := frame.Batch.Resumer.GetContinuation(rowCount)
		require.True(t, isFound)
		expected, _ := local.Resumer.GetContinuation(actual.RowCount)
		require.Equal(t, expected, actual)
		require.LessOrEqual(t, actual.RowCount, rowCount)
		for _, index := range matchIndexes {
			require.Equal(t, index < rowCount, index < actual.RowCount, "match %d after %d rows", index, rowCount)
		}
	}
}

func TestLargeFrameIsCompressed(t *testing.T) {
	for expectedFlag, textBytes := range map[uint32]int{s2Flag: 10, zstdFlag: 1000} {
		batch := newTestBatch()
		for index := range 100 {
			batch.Matches = append(batch.Matches, iterator.Match{Index: index, Fields: fmt.Appendf(nil, `{"text":"%*s"}`, textBytes, "Zürich")})
		}
		encoded := AppendFrame(nil, newTestRequest().NewBatchFrame(0, batch), true)
		require.Equal(t, expectedFlag, binary.BigEndian.Uint32(encoded)&(s2Flag|zstdFlag))
		require.Less(t, len(encoded), 100*len(`{"text":"Zürich"}`))
		frame, err := readTestFrame(encoded)
		require.NoError(t, err)
		require.Equal(t, batch.Matches, frame.Batch.Matches)
	}
}

func TestReadFrameRejectsWhatTheMergeCannotUse(t *testing.T) {
	for name, damage := range map[string]func(*Frame){
		"unknown stream":     func(frame *Frame) { frame.StreamIndex = 2 },
		"match out of range": func(frame *Frame) { frame.Batch.RowCount = 9 },
		"no checkpoint":      func(frame *Frame) { frame.Checkpoints = frame.Checkpoints[1:] },
		"unknown reason":     func(frame *Frame) { frame.Batch.UnreadRows[0].Reason = 200 },
		"text after fields":  func(frame *Frame) { frame.Batch.Matches[0].Fields = []byte(`{},"source":"other"`) },
		"no fields":          func(frame *Frame) { frame.Batch.Matches[0].Fields = nil },
		"keys out of order": func(frame *Frame) {
			frame.Batch.Matches[0].Key, frame.Batch.LowerBound = iterator.NewKey(2), iterator.NewKey(2)
		},
		"bound before a key": func(frame *Frame) { frame.Batch.Matches[1].Key = iterator.NewKey(2) },
		"key out of range":   func(frame *Frame) { frame.Checkpoints[0].Continuation.Key.Minor = 1000 },
		"withheld unasked":   func(frame *Frame) { frame.Batch.Matches[0].IsWithheld = true },
		"no spacing":         func(frame *Frame) { frame.Batch.Spacing = math.NaN() },
		"negative count":     func(frame *Frame) { frame.HitCount = &api.HitCount{Count: -1} },
		"too many rows":      func(frame *Frame) { frame.Batch.RowCount = math.MaxInt },
		"unknown failure":    func(frame *Frame) { frame.End = &StreamEnd{Failure: &Failure{Code: "forbidden"}} },
	} {
		frame := newTestRequest().NewBatchFrame(0, newTestBatch(3, 9))
		damage(frame)
		_, err := readTestFrame(AppendFrame(nil, frame, false))
		require.ErrorIs(t, err, ErrMalformed, name)
	}
	encoded := encodeTestFrame(3)
	for length := 1; length < len(encoded); length++ {
		_, err := readTestFrame(encoded[:length])
		require.ErrorIs(t, err, io.ErrUnexpectedEOF, "a reply that is cut after %d bytes must not seem to end there", length)
	}
}

func TestReadFrameRejectsAFrameThatContradictsAnEarlierOne(t *testing.T) {
	for detail, editFirst := range map[string]func(*Frame){
		"":                              func(*Frame) {},
		"is out of order":               func(frame *Frame) { frame.Batch.LowerBound = iterator.NewKey(2) },
		"follows the end":               func(frame *Frame) { frame.Batch.IsLast = true },
		"follows the end of its stream": func(frame *Frame) { frame.End = &StreamEnd{} },
	} {
		var block BlockWriter
		first := newTestRequest().NewBatchFrame(0, newTestBatch(3))
		editFirst(first)
		block.AddFrame(first)
		block.AddFrame(newTestRequest().NewBatchFrame(0, newTestBatch(9)))
		reader := &FrameReader{Request: newTestRequest(), Body: bytes.NewReader(block.TakeBlock(true))}
		_, err := reader.ReadFrame()
		require.NoError(t, err)
		second, err := reader.ReadFrame()
		if detail != "" {
			require.ErrorIs(t, err, ErrMalformed)
			require.ErrorContains(t, err, detail)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, 9, second.Batch.Matches[0].Index)
		_, err = reader.ReadFrame()
		require.ErrorIs(t, err, io.EOF)
	}
}

func FuzzDecodeRequest(f *testing.F) {
	f.Add(AppendRequest(nil, newTestRequest()))
	f.Fuzz(func(t *testing.T, body []byte) {
		if request, err := DecodeRequest(body); err == nil {
			again, err := DecodeRequest(AppendRequest(nil, request))
			require.NoError(t, err)
			require.Equal(t, request, again)
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	f.Add(encodeTestFrame(3, 40))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if frame, err := readTestFrame(encoded); err == nil && frame.Batch != nil && frame.StreamIndex == 0 {
			for _, match := range frame.Batch.Matches {
				checkpoint, _ := frame.Batch.Resumer.GetContinuation(match.Index + 1)
				require.Equal(t, match.Index+1, checkpoint.RowCount)
			}
		}
	})
}

func TestBlockWriterThatSavesCPUUsesS2AsFarAsTheReaderAcceptsIt(t *testing.T) {
	for fieldBytes, expectedFlag := range map[int]uint32{maxS2BlockBytes / 2: s2Flag, maxS2BlockBytes: zstdFlag} {
		batch, writer := newTestBatch(3), BlockWriter{SavesCPU: true}
		batch.Matches[0].Fields = fmt.Appendf(nil, `{"text":"%s"}`, bytes.Repeat([]byte("a"), fieldBytes))
		writer.AddFrame(newTestRequest().NewBatchFrame(0, batch))
		encoded := writer.TakeBlock(true)
		require.Equal(t, expectedFlag, binary.BigEndian.Uint32(encoded)&(s2Flag|zstdFlag))
		frame, err := readTestFrame(encoded)
		require.NoError(t, err)
		require.Equal(t, batch.Matches, frame.Batch.Matches)
	}
}
