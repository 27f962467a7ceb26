package rowfit

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

type recordingMemory struct {
	usedBytes, peakBytes, callCount int
	onReserve                       func() error
}

func (m *recordingMemory) Reserve(byteCount int) error {
	m.callCount++
	if m.onReserve != nil {
		if err := m.onReserve(); err != nil {
			return err
		}
	}
	m.usedBytes += byteCount
	m.peakBytes = max(m.peakBytes, m.usedBytes)
	return nil
}

func (m *recordingMemory) Release(byteCount int) { m.usedBytes -= byteCount }

// evaluateGuarded builds the row of text, in which each escape is an alternative.
func evaluateGuarded(ctx context.Context, t *testing.T, memory match.Memory, text, queryText string) (match.Result, error) {
	filter := conformance.BindQuery(t, queryText, query.Schema{{Name: "text", Type: query.Text}})
	member := NewContent("text", reading.Text{Value: text})
	member.Guard = match.NewGuard(ctx, memory)
	var row record.Record
	err := Document{ID: "1", Members: []Member{member}}.BuildRow(&row, 64<<10, filter)
	return match.Compile(filter).Evaluate(&row), err
}

var denseText = strings.Repeat(`a\tb `, 60_000)

func TestADenseTextIsMatchedExactlyInSmallChargedWindows(t *testing.T) {
	t.Parallel()
	for queryText, expected := range map[string]match.Result{`"wire zürich"`: match.Possible, "zebra": match.No, "wire": match.Certain} {
		var memory recordingMemory
		result, err := evaluateGuarded(t.Context(), t, &memory, denseText+`wire Z\u00fcrich `+denseText, queryText)
		require.NoError(t, err)
		assert.Equal(t, expected, result, queryText)
		assert.Zero(t, memory.usedBytes)
		assert.Positive(t, memory.peakBytes)
		assert.Less(t, memory.peakBytes, 8<<20)
	}
}

func TestPressureFailsARowAtTheNextWindow(t *testing.T) {
	errNoMemory := errors.New("no memory")
	refusing := &recordingMemory{onReserve: func() error { return errNoMemory }}
	_, err := evaluateGuarded(t.Context(), t, refusing, denseText, "zebra")
	require.ErrorIs(t, err, errNoMemory)
	assert.Equal(t, 1, refusing.callCount)

	ctx, cancel := context.WithCancel(t.Context())
	canceling := &recordingMemory{onReserve: func() error {
		cancel()
		return nil
	}}
	_, err = evaluateGuarded(ctx, t, canceling, denseText, "zebra")
	require.ErrorIs(t, err, context.Canceled)
	assert.Equal(t, 1, canceling.callCount)

	_, err = evaluateGuarded(t.Context(), t, refusing, `An ordinary\ttext`, "zebra")
	require.NoError(t, err)
}

func TestCancelledRowIsNotEncoded(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	member := NewContent("text", reading.Text{Value: strings.Repeat("fee ", match.WindowBytes)})
	member.Guard = match.NewGuard(ctx, nil)
	filter := conformance.BindQuery(t, `regex("ze+bra")`, query.Schema{{Name: "text", Type: query.Text}})
	var row record.Record
	require.ErrorIs(t, Document{ID: "1", Members: []Member{member}}.BuildRow(&row, 64<<10, filter), context.Canceled)
	assert.Empty(t, row.ID)
}
