package fleet

import (
	"bytes"
	"encoding/gob"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/structcodec"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

// BenchmarkRequestCodec encodes and decodes the request for one range of a scan. A gob stream needs an encoder and a decoder for each
// link, whose requests must then be coded one at a time and in order, declined ones included.
func BenchmarkRequestCodec(b *testing.B) {
	filter := query.Filter{Kind: query.KindAnd, Children: []query.Filter{zebraFilter, zebraFilter}}
	sent := &request{
		Call:      scheduler.Call{Caller: "dana@example.com", Class: scheduler.ClassScan, ExpectedBytes: 500_000},
		Operation: operation{Page: source.PageRequest{Filter: filter, Residual: zebraFilter, Order: source.OrderOldest, Limit: 1000}},
	}
	var stream bytes.Buffer
	encoder := gob.NewEncoder(&stream)
	decoder := gob.NewDecoder(&stream)
	codeGob := func(encoder *gob.Encoder, decoder *gob.Decoder) error {
		if err := encoder.Encode(sent); err != nil {
			return err
		}
		return decoder.Decode(new(request))
	}
	for name, code := range map[string]func() error{
		"structcodec": func() error {
			_, err := structcodec.Decode(structcodec.Append(make([]byte, 0, typicalRequestBytes), sent), new(request))
			return err
		},
		"gob":        func() error { return codeGob(gob.NewEncoder(&stream), gob.NewDecoder(&stream)) },
		"gob stream": func() error { return codeGob(encoder, decoder) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := code(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkExcludedRow is the work of both nodes for a row that fails the filter, after the owner has parsed it.
func BenchmarkExcludedRow(b *testing.B) {
	var row source.Row
	_, err := row.Parse([]byte(formatRow(1)))
	require.NoError(b, err)
	encoder := rowEncoder{matcher: source.NewRowMatcher(b.Context(), match.Compile(zebraFilter)), positionFields: []string{source.TimeField}}
	decoder := newRowDecoder(encoder.positionFields)
	var chunk []byte
	for b.Loop() {
		chunk = encoder.appendRow(chunk[:0], &row)
		err = decoder.yieldRows(chunk, func(*source.Row) error { return nil })
	}
	require.NoError(b, err)
}
