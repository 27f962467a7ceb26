package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net/http"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

// listLeaves appends the numbers, flags, texts and slices within value.
func listLeaves(leaves []reflect.Value, value reflect.Value) []reflect.Value {
	switch kind := value.Kind(); {
	case kind == reflect.Struct:
		for _, field := range value.Fields() {
			leaves = listLeaves(leaves, field)
		}
	case kind == reflect.Pointer && !value.IsNil():
		leaves = listLeaves(leaves, value.Elem())
	case kind == reflect.Slice && value.Len() > 0 && value.Type().Elem().Kind() == reflect.Struct:
		leaves = listLeaves(listLeaves(append(leaves, value), value.Index(0)), value.Index(value.Len()-1))
	case kind != reflect.Pointer && kind != reflect.Interface:
		leaves = append(leaves, value)
	}
	return leaves
}

// damageValue changes one random part of *target.
func damageValue(random *rand.Rand, target any) {
	leaves := listLeaves(nil, reflect.ValueOf(target))
	leaf := leaves[random.IntN(len(leaves))]
	number := []int64{0, 1, 3, -1, 999, 1 << 24, 1 << 40, math.MaxInt64, math.MinInt64, random.Int64()}[random.IntN(10)]
	switch {
	case leaf.CanInt():
		leaf.SetInt(number + leaf.Int()*random.Int64N(2))
	case leaf.CanUint():
		leaf.SetUint(uint64(number) + leaf.Uint()*random.Uint64N(2))
	case leaf.CanFloat():
		leaf.SetFloat([]float64{float64(number), 1e-300, 1e300, math.Inf(1), math.NaN()}[random.IntN(5)])
	case leaf.Kind() == reflect.Bool:
		leaf.SetBool(!leaf.Bool())
	case leaf.Kind() == reflect.String:
		text := append([]byte(leaf.String()), make([]byte, []int{1, 9, 5000}[random.IntN(3)])...)
		for range 1 + random.IntN(len(text)) {
			text[random.IntN(min(len(text), []int{12, len(text)}[random.IntN(2)]))] = byte(random.Uint32())
		}
		leaf.SetString(string(text[:[]int{len(text), random.IntN(len(text)), leaf.Len()}[random.IntN(3)]]))
	default:
		leaf.SetLen(random.IntN(leaf.Len() + 1))
	}
}

// fuzzSiteExchanges reads pages from sources of every class, and passes each site request through exchange. Whatever it does, a
// page must be served, or be refused with the name of a source.
func fuzzSiteExchanges(f *testing.F, exchange func(t *testing.T, random *rand.Rand, body []byte, serve func([]byte) []byte) []byte) {
	var entries []string
	for index, settings := range []federation.Settings{
		{"tie_rows": 5}, {"cursor_style": "offset", "missing_time_fraction": 0.1}, {"pushdown": "none", "ordered_by_id": true}, {"pushdown": "none"},
	} {
		settings["seed"], settings["row_count"], settings["max_page_size"] = index+1, 60, 20
		_, entry := serveSimulator(f, settings)
		entries = append(entries, entry)
	}
	remote := startSite(f, 1, entries...)
	for seed := range uint64(100) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random, node := rand.New(rand.NewPCG(seed, 0)), newEngine(t, remote.entries...)
		request := api.SearchRequest{
			Query: []string{"*", "otter", "custodian:bob"}[random.IntN(3)], Order: allOrders[random.IntN(len(allOrders))], PageSize: new(7),
		}
		damagedIndex := random.IntN(3)
		for pageIndex := 0; pageIndex < 4 && (pageIndex == 0 || request.PageToken != ""); pageIndex++ {
			remote.intercept.Store(nil)
			if pageIndex == damagedIndex {
				remote.intercept.Store(new(func(_ int, writer http.ResponseWriter, sent *http.Request, next http.Handler) {
					if remote.intercept.Swap(nil) == nil {
						next.ServeHTTP(writer, sent)
						return
					}
					writer.Header().Set("Content-Type", native.SiteMediaType)
					_, _ = writer.Write(exchange(t, rand.New(rand.NewPCG(seed, 1)), peekBody(sent), func(body []byte) []byte {
						return serveSiteRequest(sent.Context(), next, body)
					}))
				}))
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			page, err := node.Search(ctx, engine.Caller{}, &request)
			cancel()
			if problem, isProblem := errors.AsType[*api.Problem](err); isProblem && pageIndex >= damagedIndex {
				require.NotEmpty(t, problem.Sources, "%v", err)
				require.NotContains(t, err.Error(), "internal error")
				return
			}
			require.NoError(t, err)
			request = api.SearchRequest{PageToken: page.NextPageToken}
			page.Release()
		}
	})
}

func FuzzDamagedSiteReply(f *testing.F) {
	fuzzSiteExchanges(f, func(t *testing.T, random *rand.Rand, body []byte, serve func([]byte) []byte) (reply []byte) {
		frames := readFrames(t, string(body), bytes.NewReader(serve(body)))
		for range 1 + random.IntN(2) {
			damageValue(random, frames[random.IntN(len(frames))])
		}
		for _, frame := range frames {
			reply = site.AppendFrame(reply, frame, false)
		}
		return reply
	})
}

func FuzzDamagedSiteRequest(f *testing.F) {
	fuzzSiteExchanges(f, func(t *testing.T, random *rand.Rand, body []byte, serve func([]byte) []byte) []byte {
		request, err := site.DecodeRequest(body)
		require.NoError(t, err)
		request.AcceptsCompression = false
		for range 1 + random.IntN(8) {
			damageValue(random, request)
		}
		damaged := site.AppendRequest(nil, request)
		reply := serve(damaged)
		if _, err := site.DecodeRequest(damaged); err != nil {
			assert.Contains(t, string(reply), api.CodeInvalidRequest)
		} else {
			assert.NotContains(t, string(reply), "internal error")
			readFrames(t, string(damaged), bytes.NewReader(reply))
		}
		return serve(body)
	})
}
