package e2e

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
)

// These tests continue walks that a release began over sources which change, expire their cursors, or sort their rows
// without a time anywhere. TestGenerateChangeSamples writes the samples.

var changeSamplesPattern = flag.String("samples.changes", "testdata/changes/*.yaml",
	"the files with the samples of changing sources")

type changeSampleFile struct {
	TokenKey string `yaml:"token_key"`
	// HasFullTokens is true if each search is as large as the release accepts.
	HasFullTokens bool           `yaml:"has_full_tokens,omitempty"`
	Samples       []changeSample `yaml:"samples"`
}

// changeSample is a token, and the rows with which the release has continued it in Epoch.
type changeSample struct {
	WalkName    string    `yaml:"walk"`
	Kind        string    `yaml:"kind"`
	Order       api.Order `yaml:"order"`
	UsesGateway bool      `yaml:"uses_gateway,omitempty"`
	Epoch       int       `yaml:"epoch"`
	// HasExactOrder is true if no row has changed since the first page, and the sources keep their contracts.
	HasExactOrder bool   `yaml:"has_exact_order,omitempty"`
	Token         string `yaml:"token"`
	// Rows holds the result of formatModelRow for the unchanged rows that had yet to be delivered, or for the
	// checkpoint of a count that of formatCounts.
	Rows string `yaml:"rows"`
	// The first PreviousRowCount of them form a previous page, which starts later if it repeats other rows. OmittedRows
	// holds the rows without a time that the release has left out of a walk with a start time.
	PreviousRowCount int    `yaml:"previous_row_count,omitempty"`
	OmittedRows      string `yaml:"omitted_rows,omitempty"`
}

// formatModelRow returns the index of the row's source and its id.
func formatModelRow(row *api.Row) string {
	return strings.TrimLeft(row.Source, "s0") + "." + row.ID
}

// isUnchanged reports whether row is the same from epoch zero to epoch.
func (m *sourceModel) isUnchanged(row *api.Row, epoch int) bool {
	index, _ := strconv.Atoi(row.Source[1:])
	return slices.ContainsFunc(m.sources[index].rows, func(version modelRow) bool {
		return strconv.Itoa(version.id) == row.ID && version.firstEpoch == 0 && version.endEpoch > epoch
	})
}

// changedWalk follows a walk as a user would, who restarts a source that has changed beyond recognition.
type changedWalk struct {
	url string
	// getSequentialURL, if not nil, returns a node on which every source has read_mode: sequential.
	getSequentialURL func() string
	hasChanges       bool
}

// fetchPage returns the page of request, after the remedy that a refusal names.
func (w *changedWalk) fetchPage(t *testing.T, request api.SearchRequest) (*api.Page, error) {
	for range largeModel.sourceCount {
		reply := postJSON(t, w.url+"/v1/search", request)
		if reply.status == http.StatusOK {
			return new(reply.decodePage(t)), nil
		}
		var problem api.Problem
		_ = json.Unmarshal(reply.body, &problem) // Any other body has no remedy.
		switch {
		case w.hasChanges && len(problem.Sources) > 0 && problem.Sources[0].Code == api.SourceChanged &&
			request.PageToken != "":
			request.RestartSources = append(request.RestartSources, problem.Sources[0].Source)
		case w.getSequentialURL != nil && strings.Contains(problem.Detail, "read_mode: sequential"):
			w.url, w.getSequentialURL = w.getSequentialURL(), nil
		default:
			return nil, fmt.Errorf("status %d: %s", reply.status, reply.body)
		}
	}
	return nil, fmt.Errorf("the restart of %v has no effect", request.RestartSources)
}

// readRows returns all rows from token on.
func (w *changedWalk) readRows(t *testing.T, token string, pageSize int) (rows []api.Row, _ error) {
	request := api.SearchRequest{PageToken: token}
	for range 10 * maxEmptyPageCount {
		page, err := w.fetchPage(t, request)
		if err != nil {
			return nil, fmt.Errorf("after %d rows: %w", len(rows), err)
		}
		if rows, request.PageToken = append(rows, page.Rows...), page.NextPageToken; page.NextPageToken == "" {
			return rows, nil
		}
		if len(rows) > 0 { // A previous page must keep its size.
			request.PageSize = &pageSize
		}
	}
	return nil, fmt.Errorf("the walk does not end, after %d rows", len(rows))
}

// checkRows asserts that rows has every row of s, and marks each other unchanged one.
func (s *changeSample) checkRows(t *testing.T, model *sourceModel, rows []api.Row, hasExactOrder bool) {
	expected, isPending := strings.Fields(s.Rows), map[string]bool{}
	for name := range strings.FieldsSeq(s.Rows + " " + s.OmittedRows) {
		isPending[name] = true
	}
	var actual, repeated []string
	for index := range rows {
		row, name := &rows[index], formatModelRow(&rows[index])
		if !model.isUnchanged(row, s.Epoch) {
			continue
		}
		if !isPending[name] && !row.MayRepeat {
			repeated = append(repeated, name)
		}
		if delete(isPending, name); row.MayRepeat {
			name += " (marked)"
		}
		actual = append(actual, name)
	}
	lost := slices.DeleteFunc(slices.Clone(expected[s.PreviousRowCount:]),
		func(name string) bool { return !isPending[name] })
	assert.Empty(t, lost, "lost rows")
	assert.Empty(t, repeated, "unmarked repeats")
	if hasExactOrder { // A previous page can also end at its scan limit.
		expected = expected[min(max(len(expected)-len(actual), 0), s.PreviousRowCount):]
		assert.Equal(t, strings.Join(expected, " "), strings.Join(actual, " "))
	}
}

// editByName holds what an operator may add to every entry after the upgrade.
var editByName = map[string]func(*modelSource, map[string]any){
	"kept": nil,
	"null_keys": func(served *modelSource, entry map[string]any) {
		if slices.Contains([]string{"none", "first", "last"}, served.untimedRows) {
			entry["null_keys"] = served.untimedRows
		}
	},
	"read_mode": func(_ *modelSource, entry map[string]any) { entry["read_mode"] = "sequential" },
}

// startNodes returns the URL of a node for each name in editByName.
func (f *changeSampleFile) startNodes(t *testing.T, model *sourceModel, usesGateway bool) map[string]string {
	urlByName := map[string]string{}
	for name, edit := range editByName {
		config := model.formatConfig(t, edit)
		if usesGateway {
			config = startGateway(t, config)
		}
		urlByName[name] = (&sampleFile{TokenKey: f.TokenKey}).startEngine(t, binaryPath, string(config))
	}
	return urlByName
}

// readCount returns the last line of a count that is not an error.
func readCount(t *testing.T, url string, request api.SearchRequest) (last api.CountLine) {
	for line := range bytes.Lines(postJSON(t, url+"/v1/count", request).body) {
		var decoded api.CountLine
		if require.NoError(t, json.Unmarshal(line, &decoded), "%s", line); decoded.Error == nil {
			last = decoded
		}
	}
	return last
}

func formatCounts(line api.CountLine) string {
	if !line.End {
		return "unfinished"
	}
	return fmt.Sprint(line.Count, line.CountWithoutTime, line.CountsBySource, line.CountsByMonth)
}

func (s *changeSample) check(t *testing.T, model *sourceModel, urlByName map[string]string) {
	model.epochByWalkName.Store(s.WalkName, s.Epoch)
	for index, name := range []string{"kept", "null_keys", "read_mode"} {
		t.Run(name, func(t *testing.T) {
			if s.Kind == "count" {
				assert.Equal(t, s.Rows,
					formatCounts(readCount(t, urlByName[name], api.SearchRequest{PageToken: s.Token})))
				return
			}
			walk := &changedWalk{url: urlByName[name], hasChanges: s.Epoch > 0}
			if !s.HasExactOrder {
				walk.getSequentialURL = func() string { return urlByName["read_mode"] }
			}
			rows, err := walk.readRows(t, s.Token, []int{api.MaxPageSize, 20, 100}[index])
			require.NoError(t, err)
			s.checkRows(t, model, rows, s.HasExactOrder && (!s.UsesGateway || s.Order != api.OrderInterleave))
		})
	}
}

func TestSamplesOfChangingSourcesLoseNoRowAndMarkRepeats(t *testing.T) {
	checkChangeSamples(t, *changeSamplesPattern)
}

func TestAddedNullKeysKeepTheOrderOfAFullTokenThroughAGateway(t *testing.T) {
	checkChangeSamples(t, "testdata/changes/reordered/*.yaml")
}

func checkChangeSamples(t *testing.T, pattern string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".yaml"), func(t *testing.T) {
			t.Parallel()
			var file changeSampleFile
			require.NoError(t, yaml.Unmarshal([]byte(readText(t, path)), &file))
			if file.HasFullTokens && testing.Short() {
				t.Skip("the searches have hundreds of sources")
			}
			model := startSourceModel(t, file.HasFullTokens)
			urlsByRoute := map[bool]map[string]string{false: file.startNodes(t, model, false),
				true: file.startNodes(t, model, true)}
			for _, sample := range file.Samples {
				t.Run(fmt.Sprintf("%s,%s,%s,gateway=%t", sample.WalkName, sample.Kind, sample.Order,
					sample.UsesGateway), func(t *testing.T) {
					t.Parallel()
					sample.check(t, model, urlsByRoute[sample.UsesGateway])
				})
			}
		})
	}
}
