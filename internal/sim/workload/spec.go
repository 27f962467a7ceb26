// Package workload drives a cluster with concurrent walks that a file describes, and checks every page.
package workload

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

// Spec is the content of a workload file. docs/internals/workloads.md has an example.
type Spec struct {
	// Name is the file's name without its extension.
	Name        string          `yaml:"-"`
	Description string          `yaml:"description"`
	Federation  federation.Spec `yaml:"federation"`
	Engines     EngineSpec      `yaml:"engines"`
	Seed        uint64          `yaml:"seed"`
	WarmUp      time.Duration   `yaml:"warm_up"`
	Duration    time.Duration   `yaml:"duration"`
	// AttemptTimeout and PageTimeout are those of apiclient.Timeouts.
	AttemptTimeout time.Duration `yaml:"attempt_timeout"`
	PageTimeout    time.Duration `yaml:"page_timeout"`
	Groups         []GroupSpec   `yaml:"groups"`
	Faults         []FaultSpec   `yaml:"faults"`
	Changes        []ChangeSpec  `yaml:"changes"`
}

// EngineSpec describes the engine nodes of a cluster that the workload starts.
type EngineSpec struct {
	Count int `yaml:"count"`
	// Cores is the GOMAXPROCS of each node. Zero means all cores.
	Cores    int  `yaml:"cores"`
	Balancer bool `yaml:"balancer"`
	// HasPeers makes the nodes each other's peers.
	HasPeers bool `yaml:"peers"`
}

// Mode says which requests a walk sends.
type Mode string

// The modes.
const (
	ModePages      Mode = "pages"
	ModeFirstPages Mode = "first_pages"
	ModeBookmarks  Mode = "bookmarks"
	ModeExport     Mode = "export"
)

// GroupSpec describes walks that behave alike and are reported together.
type GroupSpec struct {
	Name      string `yaml:"name"`
	WalkCount int    `yaml:"walks"`
	Mode      Mode   `yaml:"mode"`
	// ThinkTime is the pause between a page and the next request.
	ThinkTime Range[time.Duration] `yaml:"think_time"`
	// Rate, if positive, makes the group an open loop: so many requests a second arrive, whatever became of the earlier
	// ones, and each goes to an idle walk. They end RateDuration after the start of the warm-up, unless that is zero.
	Rate         float64       `yaml:"rate"`
	RateDuration time.Duration `yaml:"rate_duration"`
	// FinalRate, if positive, is the rate at the end of the measurement. The rate changes linearly from its start.
	FinalRate       float64   `yaml:"final_rate"`
	StartPage       int       `yaml:"start_page"`
	PageSize        int       `yaml:"page_size"`
	Order           api.Order `yaml:"order"`
	AllowIncomplete bool      `yaml:"allow_incomplete"`
	// ReplayFraction is the fraction of pages that are requested a second time, by their bookmark.
	ReplayFraction float64 `yaml:"replay_fraction"`
	// RestartsSources makes a walk answer a lost position with restart_sources.
	RestartsSources bool `yaml:"restart_sources"`
	// PageCount is the length after which a walk starts over. Zero means at its end.
	PageCount Range[int] `yaml:"page_count"`
	// MinEndCount extends each walk beyond the measurement until it has reached the end of a search this many times.
	MinEndCount uint `yaml:"min_ends"`
	// HasRandomSearches draws the queries, their sources and their page sizes from the seed.
	HasRandomSearches bool `yaml:"random_searches"`
	// Queries maps each query template to its weight.
	Queries map[string]float64 `yaml:"queries"`
	// VariantCount is the number of searches of each template. Their popularity follows Zipf's law.
	VariantCount int `yaml:"variants"`
	// SourceCount is the size of a search's subset of the sources. Zero means all.
	SourceCount Range[int] `yaml:"source_count"`
}

// Range is a closed interval from which values are drawn uniformly.
type Range[T int | time.Duration] struct {
	Min T `yaml:"min"`
	Max T `yaml:"max"`
}

func (r Range[T]) isValid() bool { return 0 <= r.Min && r.Min <= r.Max }

// LoadSpec reads a workload file. Each of assignments, such as "engines.count=2", then replaces one value.
func LoadSpec(path string, assignments ...string) (*Spec, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	spec, err := ParseSpec(text, assignments...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	spec.Name = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	return spec, nil
}

// ParseSpec is LoadSpec for the content of a file.
func ParseSpec(text []byte, assignments ...string) (*Spec, error) {
	spec := &Spec{
		Engines: EngineSpec{Count: 3, HasPeers: true},
		WarmUp:  5 * time.Second, Duration: 15 * time.Second,
		AttemptTimeout: 15 * time.Second, PageTimeout: 30 * time.Second,
	}
	if err := spec.decode(text); err != nil {
		return nil, err
	}
	for _, assignment := range assignments {
		if err := spec.assign(assignment); err != nil {
			return nil, fmt.Errorf("assignment %q: %w", assignment, err)
		}
	}
	for index := range spec.Groups {
		spec.Groups[index].applyDefaults(index)
	}
	if spec.Federation.Preset == federation.PresetRandom {
		spec.Federation.Seed = cmp.Or(spec.Federation.Seed, spec.Seed)
	}
	return spec, spec.validate()
}

// ScaleWalks changes the total number of walks to about walkCount, and keeps the proportions of the groups.
func (s *Spec) ScaleWalks(walkCount int) {
	total := 0
	for _, group := range s.Groups {
		total += group.WalkCount
	}
	for index := range s.Groups {
		group := &s.Groups[index]
		group.WalkCount = max(1, int(math.Round(float64(group.WalkCount)*float64(walkCount)/float64(total))))
	}
}

// decode rejects unknown keys, and leaves the values that text does not name unchanged.
func (s *Spec) decode(text []byte) error {
	if len(bytes.TrimSpace(text)) == 0 {
		return errors.New("the file is empty")
	}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	return decoder.Decode(s)
}

// assign replaces one value in the YAML form of the spec, and decodes that form again.
func (s *Spec) assign(assignment string) error {
	path, valueText, ok := strings.Cut(assignment, "=")
	if !ok {
		return errors.New("expected KEY=VALUE")
	}
	var document map[string]any
	var value any
	text, err := yaml.Marshal(s)
	if err := errors.Join(err, yaml.Unmarshal(text, &document), yaml.Unmarshal([]byte(valueText), &value)); err != nil {
		return err
	}
	parent, keys := document, strings.Split(path, ".")
	for _, key := range keys[:len(keys)-1] {
		if parent[key] == nil {
			parent[key] = map[string]any{}
		}
		if parent, ok = parent[key].(map[string]any); !ok {
			return fmt.Errorf("%s is not a mapping", key)
		}
	}
	parent[keys[len(keys)-1]] = value
	if text, err = yaml.Marshal(document); err != nil {
		return err
	}
	return s.decode(text)
}

func (s *Spec) validate() error {
	switch {
	case len(s.Groups) == 0:
		return errors.New("groups is empty")
	case s.Engines.Count < 1 || s.Engines.Cores < 0:
		return fmt.Errorf("engines: count %d must be positive and cores %d must not be negative", s.Engines.Count, s.Engines.Cores)
	case s.Duration <= 0 || s.AttemptTimeout <= 0 || s.PageTimeout <= 0 || s.WarmUp < 0:
		return errors.New("duration, attempt_timeout and page_timeout must be positive, and warm_up must not be negative")
	}
	names := map[string]bool{}
	for _, group := range s.Groups {
		if names[group.Name] {
			return fmt.Errorf("group name %q is already in use", group.Name)
		}
		names[group.Name] = true
		if err := group.validate(); err != nil {
			return fmt.Errorf("group %q: %w", group.Name, err)
		}
	}
	for index, fault := range s.Faults {
		if err := fault.validate(); err != nil {
			return fmt.Errorf("fault %d: %w", index, err)
		}
	}
	for index, change := range s.Changes {
		if err := change.validate(); err != nil {
			return fmt.Errorf("change %d: %w", index, err)
		}
	}
	return nil
}

func (g *GroupSpec) applyDefaults(index int) {
	const defaultVariantCount = 20
	g.Name = cmp.Or(g.Name, fmt.Sprintf("group-%d", index))
	g.Mode = cmp.Or(g.Mode, ModePages)
	g.StartPage = cmp.Or(g.StartPage, 1)
	g.PageSize = cmp.Or(g.PageSize, api.DefaultPageSize)
	g.Order = cmp.Or(g.Order, api.OrderInterleave)
	g.VariantCount = cmp.Or(g.VariantCount, defaultVariantCount)
}

func (g *GroupSpec) validate() error {
	switch {
	case g.WalkCount < 1 || g.StartPage < 1 || g.VariantCount < 1:
		return fmt.Errorf("walks %d, start_page %d and variants %d must be positive", g.WalkCount, g.StartPage, g.VariantCount)
	case !slices.Contains([]Mode{ModePages, ModeFirstPages, ModeBookmarks, ModeExport}, g.Mode):
		return fmt.Errorf("mode %q is not pages, first_pages, bookmarks or export", g.Mode)
	case !slices.Contains([]api.Order{api.OrderInterleave, api.OrderNewest, api.OrderOldest}, g.Order):
		return fmt.Errorf("order %q is not interleave, newest or oldest", g.Order)
	case g.PageSize < 1 || g.PageSize > api.MaxPageSize:
		return fmt.Errorf("page_size %d is outside 1 to %d", g.PageSize, api.MaxPageSize)
	case !g.ThinkTime.isValid() || !g.SourceCount.isValid() || !g.PageCount.isValid():
		return errors.New("think_time, source_count and page_count need 0 <= min <= max")
	case !(g.Rate >= 0) || g.RateDuration < 0 || g.Rate == 0 && g.RateDuration > 0:
		return fmt.Errorf("rate %v and rate_duration %v must not be negative, and the latter needs a rate", g.Rate, g.RateDuration)
	case !(g.FinalRate >= 0) || g.Rate == 0 && g.FinalRate > 0:
		return fmt.Errorf("final_rate %v must not be negative, and needs a rate", g.FinalRate)
	case g.Rate > 0 && (g.ThinkTime.Max > 0 || g.MinEndCount > 0):
		return errors.New("rate excludes think_time and min_ends")
	case g.ReplayFraction < 0 || g.ReplayFraction > 1:
		return fmt.Errorf("replay_fraction %v is outside 0 to 1", g.ReplayFraction)
	}
	return g.validateSearches()
}

func (g *GroupSpec) validateSearches() error {
	switch {
	case g.Mode == ModeFirstPages && g.StartPage > 1:
		return errors.New("mode first_pages excludes start_page")
	case g.Mode == ModeExport && (g.AllowIncomplete || g.ReplayFraction > 0):
		return errors.New("mode export excludes allow_incomplete and replay_fraction")
	case g.Mode == ModeBookmarks && g.StartPage == 1:
		return errors.New("mode bookmarks needs a start_page above 1")
	case g.HasRandomSearches && (len(g.Queries) > 0 || g.StartPage > 1):
		return errors.New("random_searches excludes queries and start_page")
	case len(g.Queries) == 0 && !g.HasRandomSearches:
		return errors.New("queries is empty")
	}
	for query, weight := range g.Queries {
		if !(weight > 0) {
			return fmt.Errorf("query %q: weight %v is not positive", query, weight)
		}
	}
	return nil
}
