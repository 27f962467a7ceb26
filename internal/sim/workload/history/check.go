package history

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
)

// maxListedViolations bounds CheckResult.Violations.
const maxListedViolations = 20

// pageKey and offsetKey hold a version, because the promises compare only what unchanged sources gave.
type pageKey struct {
	version  int
	token    string
	pageSize int
}

type offsetKey struct {
	version   int
	search    *oracle.Search
	rowOffset int64
}

type checker struct {
	CheckResult
	sources      []federation.Source
	oracle       *oracle.Oracle
	searches     map[string]*oracle.Search
	states       map[string]oracle.State
	bodyDigests  map[pageKey]uint64
	orderDigests map[offsetKey]uint64
}

// Check checks the histories of one run, one for each shard, against each other and against the oracle.
func Check(paths ...string) (*CheckResult, error) {
	c := &checker{
		CheckResult:  CheckResult{ViolationCounts: map[oracle.Promise]int{}, FailedSources: map[api.SourceCode][]string{}},
		searches:     map[string]*oracle.Search{},
		states:       map[string]oracle.State{},
		bodyDigests:  map[pageKey]uint64{},
		orderDigests: map[offsetKey]uint64{},
	}
	for _, path := range paths {
		if err := c.checkFile(path); err != nil {
			return nil, err
		}
	}
	return &c.CheckResult, nil
}

func (c *checker) checkFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	if err := c.readHeader(decoder); err != nil {
		return fmt.Errorf("%s:1: %w", path, err)
	}
	for lineNumber := 2; decoder.More(); lineNumber++ {
		violation, err := c.checkEntry(decoder)
		if err != nil {
			return fmt.Errorf("%s:%d: %w", path, lineNumber, err)
		}
		if violation == nil {
			continue
		}
		c.ViolationCounts[violation.Promise]++
		if len(c.Violations) < maxListedViolations {
			c.Violations = append(c.Violations, fmt.Sprintf("%s:%d: %v", path, lineNumber, violation))
		}
	}
	return nil
}

func (c *checker) readHeader(decoder *json.Decoder) (err error) {
	var first header
	switch err := decoder.Decode(&first); {
	case err != nil || len(first.Sources) == 0:
		return errors.New("not a history: the line does not list sources")
	case c.sources != nil && !reflect.DeepEqual(c.sources, first.Sources):
		return errors.New("the sources differ from those of the first history")
	case c.sources != nil:
		return nil
	}
	c.sources = first.Sources
	c.oracle, err = oracle.New(c.sources)
	return err
}

func (c *checker) checkEntry(decoder *json.Decoder) (*oracle.Violation, error) {
	var line entry
	if err := decoder.Decode(&line); err != nil {
		return nil, err
	}
	if line.Change != nil {
		c.ChangeCount++
		return nil, c.oracle.ApplyChange(line.Change.SourceIndex, line.Change.Change)
	}
	search, err := c.compileSearch(line.Search)
	if err != nil {
		return nil, err
	}
	state, isKnown := search.NewState(), true
	sourceCount := len(state.Positions)
	if line.Start != nil {
		state = *line.Start
	} else if line.Request.PageToken != "" {
		state, isKnown = c.states[line.Request.PageToken]
	}
	switch {
	case !isKnown || len(state.Positions) != sourceCount || !c.isVersion(state.StartVersion):
		return nil, errors.New("the request's token has no valid earlier entry for this search")
	case line.Start != nil:
		return c.bindToken(line.Request.PageToken, state), nil
	case line.Reply == nil || line.Request.PageSize == nil:
		return nil, errors.New("reply or page_size is missing")
	case !c.isVersion(line.Reply.FirstVersion) || !c.isVersion(line.Reply.LastVersion):
		return nil, fmt.Errorf("the reply's versions are outside 0 to %d", c.ChangeCount)
	}
	return c.checkReply(search, state, &line), nil
}

func (c *checker) isVersion(version int) bool { return version >= 0 && version <= c.ChangeCount }

func (c *checker) compileSearch(definition oracle.Definition) (search *oracle.Search, err error) {
	key := definition.FormatKey()
	if c.searches[key] == nil {
		c.searches[key], err = c.oracle.Compile(definition)
	}
	return c.searches[key], err
}

func (c *checker) checkReply(search *oracle.Search, state oracle.State, line *entry) *oracle.Violation {
	next, violation := search.CheckReply(state, &line.Request, line.Reply)
	if violation != nil {
		return violation
	}
	c.countEvidence(line, next)
	page := line.Reply.Page
	if page == nil {
		return nil
	}
	// Both tokens are bound before any violation is returned, because later entries use them.
	violations := []*oracle.Violation{
		c.bindToken(page.PageToken, oracle.StartPage(state, &line.Request, line.Reply)), c.bindToken(page.NextPageToken, next),
	}
	version := line.Reply.LastVersion
	if page.Complete && !page.Exported && line.Reply.FirstVersion == version {
		tokens := []string{page.PageToken}
		if line.Request.PageToken != page.PageToken && len(line.Request.RestartSources) == 0 {
			tokens = append(tokens, line.Request.PageToken)
		}
		for _, token := range tokens {
			violations = append(violations, c.compareBody(pageKey{version, token, *line.Request.PageSize}, page.BodyDigest))
		}
	}
	if !next.Reordered && next.RowOffset > state.RowOffset && next.StartVersion == version {
		violations = append(violations, c.compareOrder(search, next))
	}
	return cmp.Or(violations...)
}

// bindToken remembers the state of token. Several walks may reach one token. Until a source changes their states must
// agree, and afterwards the token owes only the rows that it owes to all of them.
func (c *checker) bindToken(token string, state oracle.State) *oracle.Violation {
	earlier, isKnown := c.states[token]
	if token != "" && (!isKnown || state.StartVersion < earlier.StartVersion) {
		c.states[token] = state
	}
	if isKnown && c.ChangeCount == 0 && !slices.Equal(earlier.Positions, state.Positions) {
		return oracle.NewViolation(oracle.PromiseSamePage, "one token stands for two positions, at row offsets %d and %d", earlier.RowOffset, state.RowOffset)
	}
	return nil
}

func (c *checker) compareBody(key pageKey, digest uint64) *oracle.Violation {
	if key.token != "" && differsFromEarlier(c.bodyDigests, key, digest, &c.ReplayCount) {
		return oracle.NewViolation(oracle.PromiseSamePage, "the body differs from an earlier one for the same token and page_size %d", key.pageSize)
	}
	return nil
}

func (c *checker) compareOrder(search *oracle.Search, state oracle.State) *oracle.Violation {
	if differsFromEarlier(c.orderDigests, offsetKey{state.StartVersion, search, state.RowOffset}, state.OrderDigest, &c.OrderComparisonCount) {
		return oracle.NewViolation(oracle.PromiseExactlyOnce, "two walks of query %q differ in the order of their first %d rows", search.Query, state.RowOffset)
	}
	return nil
}

// differsFromEarlier stores the first digest of each key, and compares later ones with it.
func differsFromEarlier[K comparable](digests map[K]uint64, key K, digest uint64, comparisonCount *int) bool {
	earlier, isKnown := digests[key]
	if !isKnown {
		digests[key] = digest
		return false
	}
	*comparisonCount++
	return earlier != digest
}
