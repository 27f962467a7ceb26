package e2e

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
)

var (
	changeSeedCount = flag.Int("samples.seeds", 0, "the number of walks that TestGenerateChangeSamples draws")
	fillsTokens     = flag.Bool("samples.full", false, "each of those walks is as large as the release accepts")
	countsRows      = flag.Bool("samples.counts", false, "each of those walks is an interrupted count")
)

// changeSampler draws one sample from a node of the release.
type changeSampler struct {
	changeSample
	t      *testing.T
	model  *sourceModel
	random *rand.Rand
	walk   changedWalk
	// isDelivered holds the rows of the pages so far.
	isDelivered map[string]bool
	// previousPageSize is zero unless the token leads to a previous page.
	previousPageSize int
}

// drawSearch returns a search of a few sources, or now and then of so many that its tokens are full.
func (s *changeSampler) drawSearch() (search api.SearchRequest, sources []*modelSource) {
	search.Query, search.Order = "walk:"+s.WalkName, allOrders[s.random.IntN(len(allOrders))]
	sourceCount, needsRanges := 1+s.random.IntN(3), search.Order != api.OrderInterleave && s.random.IntN(3) == 0
	if s.random.IntN(25) == 0 {
		sourceCount = 60 + s.random.IntN(len(s.model.sources)-60)
	}
	if sourceCount > 3 || s.random.IntN(2) == 0 {
		search.Query += " tag:true"
	}
	for _, index := range s.random.Perm(len(s.model.sources)) {
		if drawn := s.model.sources[index]; len(sources) < sourceCount &&
			(!needsRanges || drawn.timePushdown != "none") {
			search.Sources, sources = append(search.Sources, drawn.name), append(sources, drawn)
		}
	}
	if needsRanges && s.random.IntN(3) == 0 {
		search.StartTime = modelStartTime.Add(time.Duration(s.random.IntN(4000)) * time.Second).Format(time.RFC3339)
	}
	return search, sources
}

// drawFullSearch returns a search with as many sources, and then as long a query, as the release accepts.
func (s *changeSampler) drawFullSearch() (search api.SearchRequest, sources []*modelSource) {
	search.Query, search.Order = "walk:"+s.WalkName+" tag:true", allOrders[s.random.IntN(len(allOrders))]
	needsRanges := s.random.IntN(2) == 0
	for _, index := range s.random.Perm(len(s.model.sources)) {
		if drawn := s.model.sources[index]; drawn.keepsContract() && (!needsRanges || drawn.timePushdown == "exact") {
			search.Sources, sources = append(search.Sources, drawn.name), append(sources, drawn)
		}
	}
	var terms []string
	for range 500 {
		terms = append(terms, fmt.Sprintf(" NOT tag:x%x", s.random.Uint32()))
	}
	resize := func(sourceCount, termCount int) api.SearchRequest {
		return api.SearchRequest{
			Query: search.Query + strings.Join(terms[:termCount], ""), Order: search.Order,
			Sources: search.Sources[:sourceCount], PageSize: new(1),
		}
	}
	isRefused := func(request api.SearchRequest) bool {
		return postJSON(s.t, s.walk.url+"/v1/search", request).status/100 == 4
	}
	termCount := s.random.IntN(2) * s.random.IntN(200)
	sourceCount := sort.Search(len(sources), func(count int) bool { return isRefused(resize(count+1, termCount)) })
	termCount += sort.Search(len(terms)-termCount,
		func(count int) bool { return isRefused(resize(sourceCount, termCount+count+1)) })
	return resize(sourceCount, termCount), sources[:sourceCount]
}

func (s *changeSampler) advanceEpoch() {
	s.Epoch = min(s.Epoch+1, modelEpochCount-1)
	s.walk.hasChanges = true
	s.model.epochByWalkName.Store(s.WalkName, s.Epoch)
}

// drawToken follows search for some pages, between which the sources may change. It stops early inside a replay.
func (s *changeSampler) drawToken(search api.SearchRequest) error {
	pageCount, isLive := 1+s.random.IntN(6), s.random.IntN(2) == 0
	changeIndex, pageScale := pageCount-s.random.IntN(3), 3+len(search.Sources)/3
	for pageIndex := range pageCount {
		if isLive && pageIndex > 0 && pageIndex == changeIndex {
			s.advanceEpoch()
		}
		search.PageSize = new(1 + s.random.IntN(2+s.random.IntN(12)*pageScale))
		page, err := s.walk.fetchPage(s.t, search)
		if err != nil {
			return err
		}
		isLast := pageIndex == pageCount-1 || page.NextPageToken == "" || page.StopReason == api.StopRecovering
		switch s.Kind, s.Token = "next", page.NextPageToken; {
		case isLast && page.PreviousPageToken != "" && s.random.IntN(2) == 0:
			s.Kind, s.Token, s.previousPageSize = "previous", page.PreviousPageToken, *search.PageSize
		case isLast && (s.Token == "" || s.random.IntN(4) == 0):
			s.Kind, s.Token = "bookmark", page.PageToken
			page.Rows = nil
		}
		for index := range page.Rows {
			s.isDelivered[formatModelRow(&page.Rows[index])] = true
		}
		if search = (api.SearchRequest{PageToken: s.Token}); isLast {
			break
		}
	}
	if isLive && (s.Epoch == 0 || s.random.IntN(2) == 0) {
		s.advanceEpoch()
	}
	return nil
}

// recordRows sets the rows of the sample, unless the release itself loses or repeats one of search.
func (s *changeSampler) recordRows(search api.SearchRequest, sources []*modelSource) error {
	rows, err := s.walk.readRows(s.t, s.Token, api.MaxPageSize)
	if err != nil {
		return err
	}
	var pending []string
	s.HasExactOrder = s.Epoch == 0 &&
		!slices.ContainsFunc(sources, func(served *modelSource) bool { return !served.keepsContract() })
	for index := range rows {
		row, name := &rows[index], formatModelRow(&rows[index])
		isRepeat := slices.Contains(pending, name) || s.isDelivered[name] && (s.Kind != "previous" || row.MayRepeat)
		switch s.HasExactOrder = s.HasExactOrder && !row.MayRepeat; {
		case !s.model.isUnchanged(row, s.Epoch):
		case isRepeat && !row.MayRepeat:
			return fmt.Errorf("it repeats row %s", name)
		case !isRepeat:
			if index < s.previousPageSize {
				s.PreviousRowCount++
			}
			pending, s.isDelivered[name] = append(pending, name), true
		}
	}
	s.Rows = strings.Join(pending, " ")
	return s.findLostRow(search, sources)
}

func (s *changeSampler) findLostRow(search api.SearchRequest, sources []*modelSource) error {
	for _, served := range sources {
		for _, version := range served.rows {
			row := &api.Row{Source: served.name, ID: strconv.Itoa(version.id)}
			isMatch := version.isMatch || !strings.Contains(search.Query, "tag:")
			switch name := formatModelRow(row); {
			case !isMatch || !s.model.isUnchanged(row, s.Epoch) || s.isDelivered[name]:
			case search.StartTime == "":
				return errors.New("it loses row " + name)
			case version.lacksTime:
				s.OmittedRows = strings.TrimSpace(s.OmittedRows + " " + name)
			}
		}
	}
	return nil
}

// drawCheckpoint interrupts a count over the sources that keep their contract.
func (s *changeSampler) drawCheckpoint(search api.SearchRequest, sources []*modelSource) error {
	search.StartTime, search.Sources = "", nil
	for _, served := range sources {
		if served.keepsContract() {
			search.Sources = append(search.Sources, served.name)
		}
	}
	if search.Sources == nil {
		return errors.New("no source keeps its contract")
	}
	s.model.interruptedWalkNames.Store(s.WalkName, true)
	checkpoint := readCount(s.t, s.walk.url, search)
	s.model.interruptedWalkNames.Delete(s.WalkName)
	if checkpoint.End || checkpoint.PageToken == "" || checkpoint.Count == 0 {
		return errors.New("the count has no checkpoint with a tally")
	}
	s.Kind, s.Token, s.Rows = "count", checkpoint.PageToken, formatCounts(readCount(s.t, s.walk.url, search))
	return nil
}

// drawSample returns an error if the release refuses its search, or fails its own token.
func (s *changeSampler) drawSample() error {
	draw := s.drawSearch
	if *fillsTokens {
		draw = s.drawFullSearch
	}
	search, sources := draw()
	if s.Order = search.Order; *countsRows {
		return s.drawCheckpoint(search, sources)
	}
	if err := s.drawToken(search); err != nil {
		return err
	}
	return s.recordRows(search, sources)
}

func TestGenerateChangeSamples(t *testing.T) {
	if *sampledBinary == "" || *changeSeedCount == 0 {
		t.Skip("-samples.binary and -samples.seeds are not set")
	}
	require.NoFileExists(t, *changeSamplesPattern, "stored samples never change")
	key, err := exec.CommandContext(t.Context(), *sampledBinary, "keygen").Output()
	require.NoError(t, err)
	model, file := startSourceModel(t, *fillsTokens),
		changeSampleFile{TokenKey: strings.TrimSpace(string(key)), HasFullTokens: *fillsTokens}
	config, nodes := model.formatConfig(t, nil), &sampleFile{TokenKey: file.TokenKey}
	gatewayConfig, _ := startGatewayOf(t, *sampledBinary, config)
	urls := []string{nodes.startEngine(t, *sampledBinary, string(config)),
		nodes.startEngine(t, *sampledBinary, string(gatewayConfig))}
	var mutex sync.Mutex
	t.Run("seeds", func(t *testing.T) {
		for seed := range *changeSeedCount {
			t.Run(strconv.Itoa(seed), func(t *testing.T) {
				t.Parallel()
				drawn := &changeSampler{t: t, model: model, random: rand.New(rand.NewPCG(uint64(seed), 0)),
					isDelivered: map[string]bool{}}
				drawn.WalkName, drawn.UsesGateway, drawn.walk.url = fmt.Sprintf("w%05d", seed), seed%2 == 1,
					urls[seed%2]
				if err := drawn.drawSample(); err != nil {
					t.Skipf("the release gives no sample: %v", err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				file.Samples = append(file.Samples, drawn.changeSample)
			})
		}
	})
	slices.SortFunc(file.Samples,
		func(left, right changeSample) int { return cmp.Compare(left.WalkName, right.WalkName) })
	text, err := yaml.Marshal(file)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(*changeSamplesPattern, text, 0o600))
}
