package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
)

// streamedRowCount is a reply of many chunks.
const streamedRowCount = 5000

var zebraFilter = query.NewFilter(query.Predicate{Field: "text", Type: query.Text, Operator: query.OpMatch, Value: "zebra"})

func TestEveryNodeSendsToOneOwnerOverAnEncryptedLink(t *testing.T) {
	nodes := startFleet(t, 4, "")
	for _, n := range nodes {
		waitUntilServedBy(n, nodes[0], nodes)
		n.assertPage(streamedRowCount)
	}
	nodes[0].listener.mutex.Lock()
	defer nodes[0].listener.mutex.Unlock()
	assert.Greater(t, nodes[0].listener.written.Len(), streamedRowCount*200)
	assert.NotContains(t, nodes[0].listener.written.String(), "zebra")
}

func TestExcludedRowsKeepTheirLengthAndPosition(t *testing.T) {
	client := startFleet(t, 2, oneSlot)[1].source
	for _, residual := range []query.Filter{zebraFilter, {Kind: query.KindNot, Children: []query.Filter{zebraFilter}}} {
		matcher := match.Compile(residual)
		index := 0
		checkRow := func(row *source.Row) error {
			var whole source.Row
			_, _ = whole.Parse([]byte(formatRow(index)))
			index++
			require.Equal(t, matcher.Match(&whole.Record), row.IsMatch)
			require.NotEqual(t, row.IsMatch, row.Excluded)
			require.Equal(t, len(whole.JSON), row.GetByteCount())
			require.Equal(t, [][]byte{whole.ID, whole.ID, whole.GetValue("time"), whole.ID}, [][]byte{row.ID, row.Cursor, row.GetValue("time"), row.GetValue("serial")})
			if row.IsMatch {
				require.Equal(t, whole.Record, row.Record)
				require.Equal(t, "\xfe"+string(whole.ID), string(row.Locator))
			} else {
				require.Nil(t, row.GetValue("text"))
			}
			return nil
		}
		request := source.PageRequest{Limit: streamedRowCount, Residual: residual, Cursor: source.NewCursor("\x00"), Locators: []string{"\xfe"}}
		require.NoError(t, execute(t.Context(), client, func(ctx context.Context) error {
			next, err := client.FetchPage(ctx, request, checkRow)
			assert.Equal(t, source.NewCursor("\x00\xff"), next)
			return err
		}))
		assert.Equal(t, streamedRowCount, index)
	}
}

// TestHopCarriesEveryField fails when a field is added that rows.go or attempt.fetchRows must handle.
func TestHopCarriesEveryField(t *testing.T) {
	_, err := describeMessages()
	require.NoError(t, err)
	var names []string
	for field := range reflect.TypeFor[source.PageRequest]().Fields() {
		if kind := field.Type.Kind(); kind == reflect.Pointer || kind == reflect.Interface {
			names = append(names, field.Name)
		}
	}
	for field := range reflect.TypeFor[source.Row]().Fields() {
		names = append(names, field.Name)
	}
	assert.Equal(t, []string{
		"ReplyStreamFormat", "Memory", "IsUnverified", "Record", "Cursor", "Locator", "Excluded", "IsMatch", "OmittedBytes", "MayRepeat",
		"PrecedesCopy", "HasReversibleCursor", "ReleaseParser",
	}, names)
}

func TestOptionalInterfacesCrossTheHop(t *testing.T) {
	client := startFleet(t, 2, "limits: {max_concurrency: 2}")[1]
	require.NoError(t, execute(t.Context(), client.source, func(ctx context.Context) error {
		assertOptionalInterfaces(ctx, t, client.source)
		return nil
	}))
	assert.InDelta(t, 5, testutil.ToFloat64(client.metrics.requests), 0)
}

func assertOptionalInterfaces(ctx context.Context, t *testing.T, client *Source) {
	t.Helper()
	var isUnverified bool
	_, err := client.FetchPage(ctx, source.PageRequest{IsUnverified: &isUnverified}, nil)
	require.NoError(t, err)
	assert.True(t, isUnverified)

	hits, err := client.CountRows(ctx, query.Filter{Kind: query.KindOr, Children: []query.Filter{zebraFilter, zebraFilter}})
	require.NoError(t, err)
	assert.Equal(t, api.HitCount{Count: 2, Exact: true}, hits)

	errSeen := errors.New("the row was seen")
	require.ErrorIs(t, client.FetchRecord(ctx, "7", func(row *source.Row) error {
		assert.Equal(t, formatRow(7), string(row.JSON))
		return errSeen
	}), errSeen)
	require.ErrorIs(t, client.FetchRecord(ctx, "missing", nil), source.ErrRecordNotFound)

	content, err := client.OpenContent(ctx, "7")
	require.NoError(t, err)
	defer content.Body.Close()
	_, err = client.CountRows(ctx, zebraFilter)
	require.NoError(t, err, "a download that nobody reads does not block the link")
	body, err := io.ReadAll(content.Body)
	require.NoError(t, err)
	assert.Equal(t, "7.eml", content.FileName)
	assert.Equal(t, testContent, body)
}

func TestFailedOwnerIsReplacedByTheNext(t *testing.T) {
	for name, fail := range map[string]func(*testNode) (repair func()){
		"killed": func(n *testNode) func() { n.kill(); return nil },
		"paused": func(n *testNode) func() { n.listener.gate.Lock(); return n.listener.gate.Unlock },
		"reloaded": func(n *testNode) func() {
			n.setSource("max_page_size: 7")
			return func() { n.setSource("") }
		},
		"draining":  func(n *testNode) func() { n.StartDrain(); return nil },
		"other key": func(n *testNode) func() { n.setKeys(token.GenerateKey()); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := startFleet(t, 4, "")
			waitUntilServedBy(nodes[0], nodes[0], nodes)
			waitUntilServedBy(nodes[3], nodes[0], nodes)
			repair := fail(nodes[0])
			waitUntilServedBy(nodes[3], nodes[1], nodes)
			if repair != nil {
				repair()
				waitUntilServedBy(nodes[3], nodes[0], nodes)
			}
		})
	}
}

func TestNodeWithoutAnyPeerServesItself(t *testing.T) {
	nodes := startFleet(t, 3, "")
	for _, n := range nodes {
		n.kill()
	}
	waitUntilServedBy(nodes[1], nodes[1], nodes)
}

func TestInterruptedReplyIsRepeatedWhole(t *testing.T) {
	for name, interrupt := range map[string]func(context.Context, *testNode) error{
		"the owner dies": func(ctx context.Context, n *testNode) error { n.kill(); <-ctx.Done(); return ctx.Err() },
		"the body is cut": func(context.Context, *testNode) error {
			return &source.Error{Code: api.SourceInvalidResponse, Transient: true}
		},
	} {
		for _, failingIndex := range []int{1, streamedRowCount / 2} {
			t.Run(fmt.Sprint(name, failingIndex), func(t *testing.T) {
				nodes := startFleet(t, 3, "")
				waitUntilServedBy(nodes[2], nodes[0], nodes)
				var hasFailed atomic.Bool
				nodes[0].setHook(func(ctx context.Context, index int) error {
					if index == failingIndex && !hasFailed.Swap(true) {
						return interrupt(ctx, nodes[0])
					}
					return nil
				})
				nodes[2].assertPage(streamedRowCount)
				assert.True(t, hasFailed.Load())
			})
		}
	}
}

func TestFailureOfTheSourceIsReportedUnchanged(t *testing.T) {
	for _, expected := range []*source.Error{source.Errorf(api.SourceUnreachable, "connection refused"), source.Errorf(api.SourceCursorExpired, "410")} {
		nodes := startFleet(t, 3, "")
		for _, n := range nodes {
			n.setHook(func(context.Context, int) error { return expected })
		}
		_, err := nodes[2].fetchRows(t.Context(), source.PageRequest{Limit: 1})
		assert.Equal(t, expected, err)
	}
}

func TestOwnerWithoutMemoryRefusesAsOverloaded(t *testing.T) {
	nodes := startFleet(t, 2, "limits: {max_concurrency: 1}")
	for _, n := range nodes {
		n.memory.usedBytes.Store(n.memory.capacity)
	}
	_, err := nodes[1].fetchRows(t.Context(), source.PageRequest{Limit: 1})
	require.ErrorIs(t, err, limiter.ErrOverloaded)
}

func TestOwnerWithoutMemoryLeavesASourceWithoutLimitsToItsClient(t *testing.T) {
	nodes := startFleet(t, 3, "")
	nodes[0].memory.usedBytes.Store(nodes[0].memory.capacity)
	waitUntilServedBy(nodes[2], nodes[2], nodes)
}

func TestCancellationReachesTheSource(t *testing.T) {
	for _, extraKeys := range []string{"", "limits: {max_concurrency: 1}"} {
		nodes := startFleet(t, 2, extraKeys)
		waitUntilServedBy(nodes[1], nodes[0], nodes)
		clientContext, cancel := context.WithCancel(t.Context())
		cause := make(chan error, 1)
		nodes[0].setHook(func(ctx context.Context, _ int) error {
			cancel()
			<-ctx.Done()
			cause <- ctx.Err()
			return ctx.Err()
		})
		_, err := nodes[1].fetchRows(clientContext, source.PageRequest{Limit: 1})
		require.ErrorIs(t, err, context.Canceled)
		require.ErrorIs(t, <-cause, context.Canceled)
		waitUntil(t, func() bool { return nodes[0].memory.usedBytes.Load() == 0 })
	}
}

func TestLinksSurviveEachStepOfAKeyRotation(t *testing.T) {
	nodes, oldKey, newKey := startFleet(t, 2, ""), token.GenerateKey(), token.GenerateKey()
	for _, n := range nodes {
		n.setKeys(oldKey)
	}
	for _, keys := range [][]string{{oldKey, newKey}, {newKey, oldKey}, {newKey}} {
		for _, n := range nodes {
			n.setKeys(keys...)
			waitUntilServedBy(nodes[1], nodes[0], nodes)
		}
	}
}

func TestOnlyTheOwnerAndItsStandbysKeepWholePools(t *testing.T) {
	for extraKeys, expected := range map[string][]bool{"": {true, true, true, false}, "limits: {max_concurrency: 5}": {true, false, false, false}} {
		nodes := startFleet(t, maxWholePoolCount+1, extraKeys)[:len(expected)]
		for _, n := range nodes {
			go n.source.KeepWarm(t.Context())
		}
		waitUntil(t, func() bool {
			return slices.EqualFunc(expected, nodes, func(isWarm bool, n *testNode) bool {
				return n.connector.isWarm.Load() == isWarm && n.connector.isMinimallyWarm.Load() == (extraKeys == "")
			})
		})
	}
}
