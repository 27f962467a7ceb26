package federation

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/sim/dataset"
	"github.com/fedsearch/fedsearch/internal/sim/link"
)

// CursorStyle is the encoding of a source's cursors.
type CursorStyle string

// The cursor styles. All but CursorOffset are opaque to the engine.
const (
	CursorOffset  CursorStyle = "offset"
	CursorDecimal CursorStyle = "decimal"
	CursorHex     CursorStyle = "hex"
	// CursorBase64 uses the standard alphabet with padding, and CursorBase64URL the URL alphabet without.
	CursorBase64    CursorStyle = "base64"
	CursorBase64URL CursorStyle = "base64url"
	// CursorRaw is text that no encoding packs, with characters such as '%', '+' and '='.
	CursorRaw CursorStyle = "raw"
)

// The pushdown levels, spelled as in the engine's configuration.
const (
	PushdownNone    = "none"
	PushdownInexact = "inexact"
	PushdownExact   = "exact"
)

// TimeRange says how an inexact source applies a bound on time. The zero value adds at most a few rows.
type TimeRange string

// The ways to apply a bound loosely.
const (
	// TimeRangeCoarse widens a bound to a whole UTC day.
	TimeRangeCoarse TimeRange = "coarse"
	// TimeRangeIgnored accepts a bound and does not apply it.
	TimeRangeIgnored TimeRange = "ignored"
)

// The shortest cursors that hold a position, an epoch and a nonce.
const (
	MinCursorBytes    = 8
	MinRawCursorBytes = 20
)

var (
	cursorStyles   = []CursorStyle{CursorOffset, CursorDecimal, CursorHex, CursorBase64, CursorBase64URL, CursorRaw}
	pushdownLevels = []string{PushdownNone, PushdownInexact, PushdownExact}
	fieldTypes     = []string{"keyword", "text", "number", "time"}
	encodings      = []string{"gzip", "zstd"}
)

// Source holds the settings of one simulated source.
type Source struct {
	Name string `yaml:"name"`
	// Dataset describes the generated rows. It is ignored if RecordsFile is set.
	Dataset dataset.Options `yaml:",inline"`
	// RecordsFile is a JSON Lines file to serve, and Fields maps its searchable members to field types.
	RecordsFile string            `yaml:"records_file"`
	Fields      map[string]string `yaml:"fields,omitempty"`

	// Pushdown applies to each field that FieldPushdown does not name.
	Pushdown      string            `yaml:"pushdown"`
	FieldPushdown map[string]string `yaml:"field_pushdown,omitempty"`
	TimeRange     TimeRange         `yaml:"time_range,omitempty"`
	Sortable      bool              `yaml:"sortable"`
	// OrderedByID and OrderedByTime declare the order "source" to the engine. Descending makes it newest first.
	OrderedByID   bool `yaml:"ordered_by_id"`
	OrderedByTime bool `yaml:"ordered_by_time,omitempty"`
	Descending    bool `yaml:"descending,omitempty"`
	// BackfillRows and ArrivalRows are the oldest and the newest rows of Dataset that are absent until a change adds them.
	BackfillRows int `yaml:"backfill_rows,omitempty"`
	ArrivalRows  int `yaml:"arrival_rows,omitempty"`

	MaxPageSize   int  `yaml:"max_page_size"`
	FixedPageSize bool `yaml:"fixed_page_size"`
	// ShortPageFraction and EmptyPageFraction are the fractions of replies that are short or empty although rows
	// remain. The first row decides which, so a repeated request gets the same reply.
	ShortPageFraction float64 `yaml:"short_page_fraction"`
	EmptyPageFraction float64 `yaml:"empty_page_fraction"`

	CursorStyle CursorStyle `yaml:"cursor_style"`
	// CursorBytes is the decoded size of an opaque cursor.
	CursorBytes int `yaml:"cursor_bytes"`
	// MintCursors returns a different opaque cursor for the same position in every reply.
	MintCursors bool `yaml:"mint_cursors"`
	// HidesOffset makes an opaque cursor hold an offset, which shifts when earlier rows arrive or leave.
	HidesOffset bool `yaml:"hides_offset,omitempty"`

	ServiceTime time.Duration `yaml:"service_time"`
	// TailFraction of the requests take TailTime longer.
	TailFraction float64       `yaml:"tail_fraction,omitempty"`
	TailTime     time.Duration `yaml:"tail_time,omitempty"`
	// All requests take LatencyStep longer in every second LatencyStepInterval after the source's start.
	LatencyStep         time.Duration `yaml:"latency_step,omitempty"`
	LatencyStepInterval time.Duration `yaml:"latency_step_interval,omitempty"`
	// RequestsPerSecond is the rate above which the source answers 429. Zero means no limit.
	RequestsPerSecond float64 `yaml:"requests_per_second"`
	// Encodings lists the content codings that the source applies on request, in order of preference.
	Encodings []string `yaml:"encodings"`
	// HTTP2 makes the engine use HTTP/2. The source always serves both versions.
	HTTP2 bool          `yaml:"http2"`
	Link  link.Settings `yaml:"link"`
	// SiteNumber is set by Federation.AssignSites, from 1 on. It is zero for a source that the nodes read directly.
	SiteNumber int `yaml:"-"`

	// Engine holds further keys for this source's entry in the engine's configuration.
	Engine map[string]any `yaml:"engine,omitempty"`
}

// Field is one searchable member, as the engine's configuration declares it.
type Field struct {
	Type     string `yaml:"type"`
	Pushdown string `yaml:"pushdown"`
}

// ListFields returns the searchable members by name.
func (s *Source) ListFields() map[string]Field {
	types := s.Fields
	if s.RecordsFile == "" {
		types = map[string]string{}
		for _, field := range dataset.GetLayout(s.Dataset.Kind).Fields {
			types[field.Name] = field.Type
		}
	}
	fields := make(map[string]Field, len(types))
	for name, fieldType := range types {
		fields[name] = Field{Type: fieldType, Pushdown: s.getPushdown(name)}
	}
	return fields
}

// GetRequestLatency returns the least time in which the source answers a request on an open connection.
func (s *Source) GetRequestLatency() time.Duration { return s.Link.RoundTrip + s.ServiceTime }

// DrawServiceTime returns the service time of one request to a source that has been running for uptime.
func (s *Source) DrawServiceTime(uptime time.Duration) time.Duration {
	serviceTime := s.ServiceTime
	if s.TailFraction > 0 && rand.Float64() < s.TailFraction {
		serviceTime += s.TailTime
	}
	if s.LatencyStep > 0 && uptime/s.LatencyStepInterval%2 == 1 {
		serviceTime += s.LatencyStep
	}
	return serviceTime
}

// Validate reports every setting that is out of range.
func (s *Source) Validate() error {
	return errors.Join(
		s.Dataset.Validate(),
		s.Link.Validate(),
		s.validatePaging(),
		s.validateOrder(),
		s.validateTiming(),
		checkChoices("time_range", []TimeRange{TimeRangeCoarse, TimeRangeIgnored}, cmp.Or(s.TimeRange, TimeRangeCoarse)),
		checkChoices("cursor_style", cursorStyles, s.CursorStyle),
		checkChoices("pushdown", pushdownLevels, s.Pushdown),
		checkChoices("field_pushdown", pushdownLevels, slices.Collect(maps.Values(s.FieldPushdown))...),
		checkChoices("fields", fieldTypes, slices.Collect(maps.Values(s.Fields))...),
		checkChoices("encodings", encodings, s.Encodings...),
	)
}

func (s *Source) validateTiming() error {
	switch {
	case s.TailFraction < 0 || s.TailFraction > 1:
		return fmt.Errorf("tail_fraction %v is outside 0 to 1", s.TailFraction)
	case s.TailTime < 0 || s.LatencyStep < 0:
		return fmt.Errorf("tail_time %v and latency_step %v must not be negative", s.TailTime, s.LatencyStep)
	case s.LatencyStep > 0 && s.LatencyStepInterval <= 0:
		return fmt.Errorf("latency_step %v needs a positive latency_step_interval", s.LatencyStep)
	}
	return nil
}

func (s *Source) validatePaging() error {
	const maxEmptyPageFraction = 0.9
	minCursorBytes := MinCursorBytes
	if s.CursorStyle == CursorRaw {
		minCursorBytes = MinRawCursorBytes
	}
	switch {
	case s.MaxPageSize < 1:
		return fmt.Errorf("max_page_size %d is less than 1", s.MaxPageSize)
	case s.CursorBytes < minCursorBytes:
		return fmt.Errorf("cursor_bytes %d is less than %d for cursor_style %s", s.CursorBytes, minCursorBytes, s.CursorStyle)
	case s.ShortPageFraction < 0 || s.ShortPageFraction > 1:
		return fmt.Errorf("short_page_fraction %v is outside 0 to 1", s.ShortPageFraction)
	case s.EmptyPageFraction < 0 || s.EmptyPageFraction > maxEmptyPageFraction:
		return fmt.Errorf("empty_page_fraction %v is outside 0 to %v", s.EmptyPageFraction, maxEmptyPageFraction)
	case s.EmptyPageFraction > 0 && s.CursorStyle == CursorOffset:
		return errors.New("empty_page_fraction needs an opaque cursor_style, because an empty page cannot advance an offset")
	}
	return nil
}

func checkChoices[T ~string](key string, choices []T, values ...T) error {
	for _, value := range values {
		if !slices.Contains(choices, value) {
			return fmt.Errorf("%s: %q is not one of %v", key, value, choices)
		}
	}
	return nil
}
