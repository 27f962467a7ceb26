package gateway_test

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
)

// These tests follow the bookmarks that each release issued for REST sources. TestGenerateRESTSamples writes them.

const (
	samplesDirectory = "testdata/releases"
	// urlPlaceholder stands for the URL of an API or of a gateway in a stored entry.
	urlPlaceholder = "http://server.invalid"
)

// restSample is one search of a release.
type restSample struct {
	Name    string          `yaml:"name"`
	Sources []sampledSource `yaml:"sources"`
	// Rows holds the result of formatRows, separated by spaces. IsCut is true if the release refused the page after them.
	Rows            string            `yaml:"rows"`
	IsCut           bool              `yaml:"is_cut,omitempty"`
	Bookmarks       []sampledBookmark `yaml:"bookmarks"`
	ResumedPageSize int               `yaml:"resumed_page_size"`
}

type sampledBookmark struct {
	RowIndex int    `yaml:"row_index"`
	Token    string `yaml:"token"`
}

// sampledSource is an API with its entry. GatewayEntry is what the release printed for a gateway in front of it, if any.
type sampledSource struct {
	// Model is nil for the API of serveCases.
	Model        *sampledModel `yaml:"model,omitempty,flow"`
	Entry        string        `yaml:"entry"`
	GatewayEntry string        `yaml:"gateway_entry,omitempty"`
	// CopyCount is the number of sources with this entry, or zero for one.
	CopyCount int `yaml:"copy_count,omitempty"`
}

// sampledModel holds what the replies of an unchanging restModel depend on.
type sampledModel struct {
	Paging            string `yaml:"paging"`
	HidesOffset       bool   `yaml:"hides_offset"`
	SendsShortReplies bool   `yaml:"sends_short_replies"`
	// Rows holds "id,second,rank,isMatch" for each row, separated by spaces.
	Rows string `yaml:"rows"`
}

func getEntryURL(t *testing.T, entry string) string {
	var settings struct{ URL string }
	require.NoError(t, yaml.Unmarshal([]byte(entry), &settings))
	return settings.URL
}

// serve starts the API of s, and returns its entry.
func (s *sampledSource) serve(t *testing.T) string {
	if s.Model == nil {
		return strings.ReplaceAll(s.Entry, urlPlaceholder, getEntryURL(t, serveCases(t)))
	}
	model := &restModel{restTraits: restTraits{
		paging: s.Model.Paging, hidesOffset: s.Model.HidesOffset, sendsShortReplies: s.Model.SendsShortReplies,
	}}
	for text := range strings.FieldsSeq(s.Model.Rows) {
		var row restRow
		_, err := fmt.Sscanf(text, "%d,%d,%d,%t", &row.id, &row.second, &row.rank, &row.isMatch)
		require.NoError(t, err)
		model.rows = append(model.rows, row)
	}
	return strings.ReplaceAll(s.Entry, urlPlaceholder, getEntryURL(t, model.serve(t)))
}

// startSources returns a node's entries after an upgrade: as the release printed them, and as they are printed now.
func (s *restSample) startSources(t *testing.T) (keptEntries, reprintedEntries []string) {
	for _, sampled := range s.Sources {
		kept := sampled.serve(t)
		reprinted := kept
		if sampled.GatewayEntry != "" {
			upgraded := startGateway(t, "source_timeout: 1m", nameLinePattern.ReplaceAllString(kept, "name: a"))
			kept, reprinted = strings.ReplaceAll(sampled.GatewayEntry, urlPlaceholder, upgraded.url), upgraded.entry
		}
		for range cmp.Or(sampled.CopyCount, 1) {
			keptEntries, reprintedEntries = append(keptEntries, kept), append(reprintedEntries, reprinted)
		}
	}
	return keptEntries, reprintedEntries
}

// readSampledRows returns the rows from token on, and their order.
func readSampledRows(t *testing.T, node *engine.Engine, token string, pageSize int) (rows []string, order api.Order) {
	for token != "" {
		page, err := node.Search(t.Context(), engine.Caller{}, &api.SearchRequest{PageToken: token, PageSize: &pageSize})
		require.NoError(t, err)
		page.Release()
		rows, token, order = append(rows, formatRows(page.Rows)...), page.NextPageToken, page.Order
	}
	return rows, order
}

// requireRows requires that bookmark leads through the remaining rows of s. The turns of a gateway count other rows than
// they did, so an interleave through one has a new order, which no page size changes.
func (s *restSample) requireRows(t *testing.T, node *engine.Engine, bookmark sampledBookmark) {
	actual, order := readSampledRows(t, node, bookmark.Token, s.ResumedPageSize)
	expected := strings.Fields(s.Rows)[bookmark.RowIndex:]
	hasGateway := slices.ContainsFunc(s.Sources, func(sampled sampledSource) bool { return sampled.GatewayEntry != "" })
	if hasGateway && order == api.OrderInterleave {
		other, _ := readSampledRows(t, node, bookmark.Token, api.MaxPageSize)
		require.Equal(t, actual, other, "from row %d", bookmark.RowIndex)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(actual))), len(actual), "from row %d", bookmark.RowIndex)
		if s.IsCut {
			actual = slices.DeleteFunc(actual, func(row string) bool { return !slices.Contains(strings.Fields(s.Rows), row) })
		}
		slices.Sort(actual)
		slices.Sort(expected)
	} else if s.IsCut {
		actual = actual[:min(len(actual), len(expected))]
	}
	require.Equal(t, strings.Join(expected, " "), strings.Join(actual, " "), "from row %d of %s", bookmark.RowIndex, order)
}

func TestRESTSamplesOfEveryReleaseKeepTheirRowsAndOrder(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(samplesDirectory, "*.yaml"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		var samples []restSample
		require.NoError(t, yaml.Unmarshal(text, &samples))
		if testing.Short() { // The searches of 60 sources take nearly all the time.
			samples = slices.DeleteFunc(samples, func(sample restSample) bool { return sample.Sources[0].CopyCount > 0 })
		}
		for _, sample := range samples {
			t.Run(strings.TrimSuffix(filepath.Base(path), ".yaml")+","+sample.Name, func(t *testing.T) {
				t.Parallel()
				kept, reprinted := sample.startSources(t)
				for _, node := range []*engine.Engine{newEngine(t, kept...), newEngine(t, reprinted...)} {
					for _, bookmark := range sample.Bookmarks {
						sample.requireRows(t, node, bookmark)
					}
				}
			})
		}
	}
}
