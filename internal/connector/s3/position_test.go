package s3

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/connector/common/objectstore"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

// generateKeys returns the keys of a tree with up to depth directories, each of whose names has up to maxNameBytes.
func generateKeys(random *rand.Rand, count, depth, maxNameBytes int) []string {
	pieces := []string{"a", "b", "A", "é", "田", "😀", " x", "+", "%2F", "-", ".x", "&<", "0"}
	var names []string
	for range 6 {
		name := ""
		for length := 1 + random.IntN(maxNameBytes-8); len(name) < length; {
			name += pieces[random.IntN(len(pieces))]
		}
		names = append(names, name)
	}
	keys := map[string]bool{}
	for len(keys) < count {
		key := ""
		for range random.IntN(depth + 1) {
			key += names[random.IntN(3)] + "/"
		}
		keys[fmt.Sprintf("%s%s%d.txt", key, names[random.IntN(len(names))], random.IntN(count))] = true
	}
	return slices.Sorted(maps.Keys(keys))
}

// walkWithChanges calls change after each reply, and returns the keys that came with and without the mark MayRepeat.
func walkWithChanges(t *testing.T, connector source.Connector, limit int, change func(lastKey string)) (unmarked, marked []string) {
	request := source.PageRequest{Order: source.OrderSource, Limit: limit}
	for replyCount, lastKey := 0, ""; ; replyCount++ {
		var err error
		request.Cursor, err = connector.FetchPage(t.Context(), request, func(row *source.Row) error {
			assert.LessOrEqual(t, len(row.Cursor), connector.Capabilities().MaxCursorBytes)
			if lastKey = string(row.ID); row.MayRepeat {
				marked = append(marked, lastKey)
			} else {
				unmarked = append(unmarked, lastKey)
			}
			return nil
		})
		require.NoError(t, err)
		require.Less(t, replyCount, 10_000)
		if !request.Cursor.Valid {
			return unmarked, marked
		}
		change(lastKey)
	}
}

func startEmptyObjects(t testing.TB, keys []string) *s3mock.Bucket {
	bucket := s3mock.Start(t)
	for _, key := range keys {
		bucket.Put(key, nil)
	}
	return bucket
}

func TestLongKeysComeOnceWhileTheBucketChanges(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		shape := [][2]int{{3, 250}, {8, 100}, {40, 20}}[seed%3]
		keys := generateKeys(random, 300, shape[0], shape[1])
		random.Shuffle(len(keys), func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
		stable, additions := slices.Sorted(slices.Values(keys[:200])), keys[200:]
		bucket := startEmptyObjects(t, stable)
		connector := newSubject(t, bucket, fmt.Sprint("max_cursor_bytes: ", []int{objectstore.MinCursorBytes, objectstore.DefaultMaxCursorBytes}[seed%2])).OpenConnector(t)

		unmarked, marked := walkWithChanges(t, connector, 7, func(string) {})
		require.Equal(t, stable, unmarked, "seed %d", seed)
		require.Empty(t, marked)
		readWithoutLocators := func(limit int) []conformance.Row {
			rows := conformance.ReadRows(t, connector, source.PageRequest{Limit: limit})
			for index := range rows {
				rows[index].Locator = ""
			}
			return rows
		}
		require.Equal(t, readWithoutLocators(objectstore.MaxListedCount), readWithoutLocators(11), "a cursor does not depend on the limit")

		unmarked, marked = walkWithChanges(t, connector, 3, func(lastKey string) {
			// Retention removes the last row, often with its directory.
			removedPrefix := []string{lastKey, lastKey[:strings.LastIndex(lastKey, "/")+1], "\xff"}[random.IntN(3)]
			stable = slices.DeleteFunc(stable, func(key string) bool {
				isRemoved := len(removedPrefix) > 60 && strings.HasPrefix(key, removedPrefix)
				if isRemoved {
					bucket.Delete(key)
				}
				return isRemoved
			})
			if len(additions) > 0 {
				bucket.Put(additions[0], nil)
				additions = additions[1:]
			}
		})
		require.Subset(t, slices.Concat(unmarked, marked), stable, "seed %d", seed)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(unmarked))), len(unmarked), "seed %d: an unmarked repeat", seed)
		if shape[0] <= 3 && connector.Capabilities().MaxCursorBytes == objectstore.DefaultMaxCursorBytes {
			require.Empty(t, marked, "seed %d", seed)
		}
	}
}

func TestAResumeTakesFewListingsAtAnyDepth(t *testing.T) {
	for name, test := range map[string]struct {
		formatKey       func(index int) string
		maxListingCount int64
	}{
		"short":         {func(index int) string { return fmt.Sprintf("mail/2024/%06d-quarterly-report.pdf", index) }, 1},
		"shared prefix": {func(index int) string { return fmt.Sprintf("%s%06d", strings.Repeat("x", 1018), index) }, 2},
		"long names":    {func(index int) string { return fmt.Sprintf("%06d%s", index, strings.Repeat("x", 1018)) }, 2},
		"directories": {func(index int) string {
			return fmt.Sprintf("%s/%d%[1]s/%[3]d%[1]s", strings.Repeat("x", 300), 100+index/100, 100+index%100)
		}, 4},
	} {
		keys := make([]string, 5000)
		for index := range keys {
			keys[index] = test.formatKey(index)
		}
		bucket := startEmptyObjects(t, keys)
		connector := newSubject(t, bucket, "").OpenConnector(t)
		rows := conformance.ReadRows(t, connector, source.PageRequest{})
		require.Equal(t, keys, conformance.ListIDs(rows))
		bucket.ListingCount.Store(0)
		resumed, _, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{Cursor: source.NewCursor(rows[4321].Cursor), Limit: 1})
		require.NoError(t, err)
		assert.Equal(t, keys[4322:4323], conformance.ListIDs(resumed))
		assert.LessOrEqual(t, bucket.ListingCount.Load(), test.maxListingCount, name)
	}
}

func TestEachKeyMayBeAPrefixOfTheNext(t *testing.T) {
	var keys []string
	for length := range maxKeyBytes {
		keys = append(keys, strings.Repeat("a", length+1))
	}
	unmarked, _ := walkWithChanges(t, newSubject(t, startEmptyObjects(t, keys), "").OpenConnector(t), 37, func(string) {})
	require.Equal(t, keys, unmarked)
}

func TestMarksRowsWhenThePositionIsInDoubt(t *testing.T) {
	first, second := "d/m"+strings.Repeat("x", 200), "d/n"
	bucket := startEmptyObjects(t, []string{first, second, "e"})
	isChanged := false
	unmarked, marked := walkWithChanges(t, newSubject(t, bucket, "max_page_size: 1").OpenConnector(t), 1, func(string) {
		if !isChanged {
			for index := range objectstore.MaxSearchCount * objectstore.MaxListedCount {
				bucket.Put(fmt.Sprintf("d/a%05d/", index), nil)
			}
		}
		isChanged = true
	})
	assert.Equal(t, []string{first, "e"}, unmarked)
	assert.Equal(t, []string{first, second}, marked)
}

func FuzzCursor(f *testing.F) {
	opened := newSubject(f, startEmptyObjects(f, []string{strings.Repeat("a", 200), "b"}), "").OpenConnector(f)
	shortening := newSubject(f, startEmptyObjects(f, []string{strings.Repeat("a", 200)}), "max_cursor_bytes: 48")
	f.Add(conformance.ReadRows(f, shortening.OpenConnector(f), source.PageRequest{})[0].Cursor)
	f.Add("\x00\xff\xff\x03")
	f.Fuzz(func(t *testing.T, cursor string) {
		if _, _, err := conformance.FetchRows(t.Context(), opened, source.PageRequest{Cursor: source.NewCursor(cursor)}); err != nil {
			require.ErrorAs(t, err, new(*source.Error))
		}
	})
}
