package site

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"reflect"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/structcodec"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

func newTestRequest() *Request {
	start := iterator.Start{Continuation: iterator.Continuation{Position: "\x01\xff", Hint: "h"}}
	return &Request{CallerID: "dana", Filters: []string{"null"}, Streams: []Stream{
		{SourceName: "mail", Order: source.OrderNewest, Start: start, Demands: []iterator.Demand{{MinRowCount: 51}}},
		{SourceName: "tickets", Locators: []string{"7"}},
	}}
}

// newTestBatch returns a batch of 100 rows with matches at matchIndexes.
func newTestBatch(t testing.TB, matchIndexes ...int) *iterator.Batch {
	reply := &iterator.Reply{NextCursor: source.NewCursor("end"), UnreadRows: []iterator.UnreadRow{{Index: 50, Reason: 1}}}
	for index := range 100 {
		reply.Rows = append(reply.Rows, iterator.ScannedRow{Key: NewKey(int64(index)), Cursor: strconv.Itoa(index)})
	}
	for _, index := range matchIndexes {
		reply.Matches = append(reply.Matches, iterator.Match{Index: index, Key: reply.Rows[index].Key, Fields: []byte(`{"text":"Zürich"}`)})
	}
	opened, err := iterator.NewKeysetIterator(iterator.Start{}, 100)
	require.NoError(t, err)
	opened.PlanReads(iterator.Demand{MinRowCount: 100})
	batch, err := opened.AcceptReply(reply)
	require.NoError(t, err)
	return batch
}

func readTestFrame(encoded []byte) (*Frame, error) {
	return ReadFrame(bufio.NewReader(bytes.NewReader(encoded)), 2, 1<<20)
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
	require.Equal(t, "1 c77ba1f103a3d435", fmt.Sprintf("%d %.8x", Version, sha256.Sum256([]byte(layout))),
		"if a release has this version, raise it; then store the new hash")
}

func TestBatchFromAGatewayResumesWithoutPassingOrRepeatingAMatch(t *testing.T) {
	matchIndexes := []int{0, 1, 9, 70}
	local := newTestBatch(t, matchIndexes...)
	frame, err := readTestFrame(AppendFrame(nil, NewBatchFrame(1, local)))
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

func TestReadFrameRejectsWhatTheMergeCannotUse(t *testing.T) {
	for name, damage := range map[string]func(*Frame){
		"unknown stream":     func(frame *Frame) { frame.StreamIndex = 2 },
		"match out of range": func(frame *Frame) { frame.Batch.RowCount = 9 },
		"keys out of order":  func(frame *Frame) { frame.Batch.Matches[1].Key = iterator.Key{} },
		"no checkpoint":      func(frame *Frame) { frame.Checkpoints = frame.Checkpoints[1:] },
	} {
		frame := NewBatchFrame(0, newTestBatch(t, 3, 9))
		damage(frame)
		_, err := readTestFrame(AppendFrame(nil, frame))
		require.Error(t, err, name)
	}
	encoded := AppendFrame(nil, NewBatchFrame(0, newTestBatch(t, 3)))
	for length := 1; length < len(encoded); length++ {
		_, err := readTestFrame(encoded[:length])
		require.Error(t, err)
		require.NotErrorIs(t, err, io.EOF, "a reply that is cut after %d bytes must not seem to end there", length)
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
	f.Add(AppendFrame(nil, NewBatchFrame(0, newTestBatch(f, 3, 40))))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if frame, err := readTestFrame(encoded); err == nil && frame.Batch != nil {
			for _, match := range frame.Batch.Matches {
				checkpoint, _ := frame.Batch.Resumer.GetContinuation(match.Index + 1)
				require.Equal(t, match.Index+1, checkpoint.RowCount)
			}
		}
	})
}
