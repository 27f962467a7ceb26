package ledger

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// passScenario is an element of testdata/passes.json. Added has indexes in Pass, and Missing indexes in Stored.
type passScenario struct {
	Name              string
	Stored, Pass      []api.Row
	Added, Missing    []int
	MovedRowCount     int64    `json:"moved_row_count"`
	UnsearchedSources []string `json:"unsearched_sources"`
	RescopedSources   []string `json:"rescoped_sources"`
}

// runPass returns the indexes of the rows of the pass that are added, and those of the stored rows that are missing.
func (s *passScenario) runPass(known *Ledger) (added, missing []int, _ PassResult) {
	known.BeginWalk()
	added, missing = []int{}, []int{}
	for index := range s.Pass {
		if status := known.ObserveInPass(known.IdentifyRow(&s.Pass[index])); status != StatusKnown && status != StatusRepeated {
			added = append(added, index)
		}
	}
	result := finishPass(known, slices.DeleteFunc([]string{"archive", "cases", "mail", "notes"}, func(name string) bool {
		return slices.Contains(s.UnsearchedSources, name)
	}))
	for index := range s.Stored {
		if known.GetOutcome(known.IdentifyRow(&s.Stored[index])).IsMissing {
			missing = append(missing, index)
		}
	}
	isKnownRow := func(index int) bool { return known.GetOutcome(known.IdentifyRow(&s.Pass[index])).IsKnownRow() }
	return slices.DeleteFunc(added, isKnownRow), missing, result
}

func finishPass(known *Ledger, searchedNames []string) PassResult {
	first := &FirstWalk{Summary: new(api.ExportSummary)}
	for _, name := range searchedNames {
		first.Summary.Sources = append(first.Summary.Sources, api.ExportedSource{SourceExplanation: api.SourceExplanation{Source: name, Searched: true}})
	}
	return known.FinishPass(first, first.NewSecondWalk())
}

func TestPassAddsAndMissesTheRightRows(t *testing.T) {
	content, err := os.ReadFile("testdata/passes.json") // The web page's tests read it too.
	require.NoError(t, err)
	var scenarios []passScenario
	require.NoError(t, json.Unmarshal(content, &scenarios))
	for _, scenario := range scenarios {
		t.Run(scenario.Name, func(t *testing.T) {
			known := New()
			for index := range scenario.Stored {
				known.Add(known.IdentifyRow(&scenario.Stored[index]))
			}
			for _, name := range scenario.RescopedSources {
				known.MarkRescoped(name)
			}
			added, missing, result := scenario.runPass(known)
			assert.Equal(t, scenario.Added, added)
			assert.Equal(t, scenario.Missing, missing)
			assert.Equal(t, scenario.MovedRowCount, result.MovedRowCount)

			added, missing, result = scenario.runPass(storeAndLoad(t, known))
			assert.Empty(t, added, "second pass")
			assert.Equal(t, scenario.Missing, missing, "second pass")
			assert.Zero(t, result.MovedRowCount, "second pass")
		})
	}
}

func storeAndLoad(t *testing.T, known *Ledger) *Ledger {
	t.Helper()
	var stored bytes.Buffer
	require.NoError(t, known.Write(&stored, nil))
	loaded, err := Read(&stored, new(any))
	require.NoError(t, err)
	return loaded
}

func newMail(sourceName string, id, messageID int) *api.Row {
	fields := fmt.Appendf(nil, `{"message_id":"%d@example.com","uid_validity":7}`, messageID)
	return &api.Row{Source: sourceName, ID: strconv.Itoa(id), Fields: fields}
}

func TestLedgerAgreesWithAMap(t *testing.T) {
	random, known, isKnown := rand.New(rand.NewPCG(1, 0)), New(), map[string]bool{}
	for range 100_000 {
		row := api.Row{Source: strconv.Itoa(random.IntN(3)), ID: strconv.Itoa(random.IntN(30_000))}
		name := row.Source + "/" + row.ID
		require.Equal(t, isKnown[name], known.Observe(known.IdentifyRow(&row)) == StatusRepeated, name)
		isKnown[name] = true
	}
}

func measureHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// The live heap after a collection depends on no timing.
func TestMillionRowsTakeAtMost32Megabytes(t *testing.T) {
	const rowCount = 1_000_000
	for _, sourceCount := range []int{1, 1000} {
		var names []string
		for index := range sourceCount {
			names = append(names, fmt.Sprint("mail-", index))
		}
		initialBytes, known := measureHeap(), New()
		for index := range rowCount {
			known.Add(known.IdentifyRow(newMail(names[index%sourceCount], index, index)))
		}
		assert.LessOrEqual(t, measureHeap()-initialBytes, int64(32_000_000), "%d sources", sourceCount)
		require.Equal(t, StatusHeld, known.ObserveInPass(known.IdentifyRow(newMail(names[0], rowCount, 0))))
		require.EqualValues(t, 1, finishPass(known, names).MovedRowCount)
		usedBytes := measureHeap() - initialBytes
		t.Logf("%d sources: %d bytes", sourceCount, usedBytes)
		assert.LessOrEqual(t, usedBytes, int64(32_000_000), "%d sources, after a pass", sourceCount)
		runtime.KeepAlive(known)
	}
}

func encodeSample(t testing.TB) []byte {
	known := New()
	for index := range 5 {
		known.Add(known.IdentifyRow(newMail("mail", index, index)))
	}
	var stored bytes.Buffer
	require.NoError(t, known.Write(&stored, "metadata"))
	return stored.Bytes()
}

func TestReadRefusesEveryChangedOrCutByte(t *testing.T) {
	sample := encodeSample(t)
	for index := range sample {
		expected, changed := ErrDamaged, slices.Clone(sample)
		if changed[index] ^= 1; index < len(formatLine) {
			expected = ErrFormat
		}
		for _, data := range [][]byte{changed, sample[:index]} {
			_, err := Read(bytes.NewReader(data), new(string))
			require.ErrorIs(t, err, expected, "byte %d", index)
		}
	}
	_, err := Read(bytes.NewReader(append(sample, 0)), new(string))
	require.ErrorIs(t, err, ErrDamaged)
}

// The metadata of an unfinished pass has the filter of each source.
func TestLedgerWithLongMetadataIsRead(t *testing.T) {
	expected := string(bytes.Repeat([]byte("a"), 5<<20))
	var stored bytes.Buffer
	require.NoError(t, New().Write(&stored, expected))
	var actual string
	_, err := Read(&stored, &actual)
	require.NoError(t, err)
	assert.Len(t, actual, len(expected))
}

func FuzzRead(f *testing.F) {
	f.Add(encodeSample(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		if loaded, err := Read(bytes.NewReader(data), new(any)); err == nil {
			assert.Equal(t, loaded.GetPassState(), storeAndLoad(t, loaded).GetPassState())
		}
	})
}

func TestPassesOverAnEditedRowDoNotGrowTheLedger(t *testing.T) {
	known := New()
	scenario := passScenario{Stored: []api.Row{{Source: "cases", ID: "1", Fields: []byte(`{"views":0}`)}}}
	known.Add(known.IdentifyRow(&scenario.Stored[0]))
	for viewCount := range 10 {
		scenario.Pass = []api.Row{{Source: "cases", ID: "1", Fields: fmt.Appendf(nil, `{"views":%d}`, viewCount)}}
		added, missing, _ := scenario.runPass(known)
		require.Empty(t, slices.Concat(added, missing))
		assert.Equal(t, StatusRepeated, known.ObserveInSecondWalk(known.IdentifyRow(&api.Row{Source: "cases", ID: "1", Fields: []byte(`{"views":99}`)})))
	}
	assert.Equal(t, 2, known.getTable("cases").entryCount)
}

func TestKnownMailIsNotAddedAfterAChangeOfItsSource(t *testing.T) {
	const mail = `"time":"2024-03-01T08:00:00Z","subject":"fee","folder":"INBOX"`
	for name, scenario := range map[string]struct {
		stored, present string
		isRescoped      bool
	}{
		"a new custodian":                  {`"message_id":"a","uid_validity":7`, `"message_id":"a","uid_validity":7,"custodian":"dana"`, false},
		"another custodian":                {`"uid_validity":7,"custodian":"d"`, `"uid_validity":7,"custodian":"dana"`, false},
		"a new scope and a stored release": {`"custodian":"dana"`, `"uid_validity":7,"custodian":"dana"`, true},
	} {
		newRows := func(members string) []api.Row {
			return []api.Row{{Source: "mail", ID: "1", Fields: []byte("{" + mail + "," + members + "}")}}
		}
		known, pass := New(), passScenario{Stored: newRows(scenario.stored), Pass: newRows(scenario.present)}
		known.Add(known.IdentifyRow(&pass.Stored[0]))
		if scenario.isRescoped {
			known.MarkRescoped("mail")
		}
		added, missing, result := pass.runPass(storeAndLoad(t, known))
		assert.Empty(t, slices.Concat(added, missing), name)
		assert.Zero(t, result.MovedRowCount, name)
	}
}

// runPassOverEarlierLedger returns the added and the missing rows of a ledger of version 0.7.0 that holds one mail.
func runPassOverEarlierLedger(t *testing.T, storedMembers, presentMembers string) (added, missing []int) {
	newRows := func(members string) []api.Row {
		return []api.Row{{Source: "mail", ID: "1", Fields: []byte(`{"uid_validity":7,` + members + "}")}}
	}
	known, pass := New(), passScenario{Stored: newRows(storedMembers), Pass: newRows(presentMembers)}
	known.hasMailboxInContent = false
	known.Add(known.IdentifyRow(&pass.Stored[0]))
	added, missing, _ = pass.runPass(storeAndLoad(t, known))
	return added, missing
}

func TestEarlierLedgerKnowsMailThatHasGainedACustodian(t *testing.T) {
	for _, members := range []string{`"message_id":"a"`, `"subject":"fee"`} {
		assert.Empty(t, slices.Concat(runPassOverEarlierLedger(t, members, members+`,"custodian":"dana"`)), members)
	}
	added, missing := runPassOverEarlierLedger(t, `"message_id":"a"`, `"message_id":"b","custodian":"dana"`)
	assert.Equal(t, []int{1, 1}, []int{len(added), len(missing)})
}

func TestEarlierLedgerKnowsMailWhoseCustodianHasChanged(t *testing.T) {
	knownbug.Run(t, "the known mail was added", func(t *testing.T) {
		added, _ := runPassOverEarlierLedger(t, `"message_id":"a","custodian":"d"`, `"message_id":"a","custodian":"dana"`)
		assert.Empty(t, added, "the known mail was added")
	})
}
