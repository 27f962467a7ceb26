// Package federation describes a set of simulated sources, and derives the engine's configuration for them.
package federation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

const (
	defaultSourceCount  = 60
	maxSourceCount      = 1000
	defaultMinRoundTrip = 80 * time.Millisecond
	defaultMaxRoundTrip = 300 * time.Millisecond
)

// Settings holds YAML keys of Source, such as {"max_page_size": 100, "link": {"loss_percent": 1}}.
type Settings = map[string]any

// Spec is the content of a federation file. Each source starts from Preset, and then takes Defaults, the matching
// Overrides and its entry of Sources. The zero value is 60 uniform sources at 80 to 300 ms.
type Spec struct {
	Preset Preset `yaml:"preset,omitempty"`
	// SourceCount defaults to the length of Sources, or else to 60 or to the count that PresetRandom draws.
	SourceCount int    `yaml:"source_count,omitempty"`
	Seed        uint64 `yaml:"seed,omitempty"`
	// The round trips are evenly spaced from MinRoundTrip to MaxRoundTrip, and shuffled over the sources.
	MinRoundTrip time.Duration `yaml:"min_round_trip,omitempty"`
	MaxRoundTrip time.Duration `yaml:"max_round_trip,omitempty"`

	Defaults  Settings   `yaml:"defaults,omitempty"`
	Overrides []Override `yaml:"overrides,omitempty"`
	Sources   []Settings `yaml:"sources,omitempty"`
	// Engine holds top-level keys of the engine's configuration, such as memory_limit.
	Engine map[string]any `yaml:"engine,omitempty"`
	Sites  Sites          `yaml:"sites,omitempty"`
}

// Override changes the sources whose index is in Indexes or is a multiple of Every.
type Override struct {
	Indexes []int    `yaml:"indexes,omitempty"`
	Every   int      `yaml:"every,omitempty"`
	Set     Settings `yaml:"set"`
}

// Federation is a Spec with every setting resolved. Its YAML form is a valid federation file.
type Federation struct {
	Sources []Source       `yaml:"sources"`
	Engine  map[string]any `yaml:"engine,omitempty"`
	Sites   Sites          `yaml:"sites,omitempty"`
}

// Load reads and resolves a federation file. A records_file is relative to that file.
func Load(path string) (*Federation, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var spec Spec
	if err := decodeStrictly(text, &spec); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	federation, err := spec.Resolve()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for index := range federation.Sources {
		if file := &federation.Sources[index].RecordsFile; *file != "" && !filepath.IsAbs(*file) {
			*file, err = filepath.Abs(filepath.Join(filepath.Dir(path), *file))
			if err != nil {
				return nil, err
			}
		}
	}
	return federation, nil
}

// Save writes the federation as a file that Load reads.
func (f *Federation) Save(path string) error {
	text, err := yaml.Marshal(f)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}

// Resolve returns the validated settings of every source.
func (s *Spec) Resolve() (*Federation, error) {
	sourceCount := defaultSourceCount
	if s.Preset == PresetRandom {
		sourceCount = drawSourceCount(s.Seed)
	}
	sourceCount = cmp.Or(s.SourceCount, len(s.Sources), sourceCount)
	if err := s.validate(sourceCount); err != nil {
		return nil, err
	}
	federation := &Federation{Sources: s.buildPresetSources(sourceCount), Engine: maps.Clone(s.Engine)}
	names := map[string]bool{}
	for index := range federation.Sources {
		source := &federation.Sources[index]
		if err := s.applySettings(source, index); err != nil {
			return nil, fmt.Errorf("source %d: %w", index, err)
		}
		if names[source.Name] {
			return nil, fmt.Errorf("source %d: name %q is already in use", index, source.Name)
		}
		names[source.Name] = true
	}
	return federation, federation.AssignSites(s.Sites)
}

func (s *Spec) validate(sourceCount int) error {
	if minCount := max(len(s.Sources), 1); sourceCount < minCount || sourceCount > maxSourceCount {
		return fmt.Errorf("source_count %d is outside %d to %d", sourceCount, minCount, maxSourceCount)
	}
	if s.MaxRoundTrip != 0 && s.MinRoundTrip > s.MaxRoundTrip {
		return fmt.Errorf("min_round_trip %v exceeds max_round_trip %v", s.MinRoundTrip, s.MaxRoundTrip)
	}
	for _, override := range s.Overrides {
		for _, index := range override.Indexes {
			if index < 0 || index >= sourceCount {
				return fmt.Errorf("overrides: index %d is outside 0 to %d", index, sourceCount-1)
			}
		}
	}
	return checkChoices("preset", Presets, cmp.Or(s.Preset, PresetUniform))
}

func (s *Spec) applySettings(source *Source, index int) error {
	if err := applyLayer(source, s.Defaults); err != nil {
		return fmt.Errorf("defaults: %w", err)
	}
	for _, override := range s.Overrides {
		if slices.Contains(override.Indexes, index) || override.Every > 0 && index%override.Every == 0 {
			if err := applyLayer(source, override.Set); err != nil {
				return fmt.Errorf("overrides: %w", err)
			}
		}
	}
	if index < len(s.Sources) {
		if err := applyLayer(source, s.Sources[index]); err != nil {
			return fmt.Errorf("sources: %w", err)
		}
	}
	source.Name = cmp.Or(source.Name, fmt.Sprintf("%s-%02d", source.Dataset.Kind, index))
	return source.Validate()
}

func applyLayer(source *Source, layer Settings) error {
	text, err := yaml.Marshal(layer)
	if err != nil {
		return err
	}
	err = decodeStrictly(text, source)
	if typeError, ok := errors.AsType[*yaml.TypeError](err); ok {
		// The line number refers to text, not to the user's file.
		_, message, _ := strings.Cut(typeError.Errors[0], ": ")
		return errors.New(message)
	}
	return err
}

// decodeStrictly rejects unknown keys, and leaves the fields of target that text does not name unchanged.
func decodeStrictly(text []byte, target any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(target); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}
