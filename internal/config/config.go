// Package config reads and validates the configuration file.
package config

import (
	"time"

	"github.com/fedsearch/fedsearch/internal/query"
)

// Config is a validated configuration, with defaults applied and paths made absolute.
type Config struct {
	Listen       string
	TokenKeyFile string
	// MemoryLimit bounds the whole process, in bytes.
	MemoryLimit int64
	// SourceTimeout bounds one source request, retries included.
	SourceTimeout time.Duration
	// FleetSize divides each source's Limits.
	FleetSize int
	// Sources is sorted by name.
	Sources []Source
}

// Source holds the settings that all source types share. A zero size means the default of the type.
type Source struct {
	Name string
	Type string
	// Fields is sorted by name.
	Fields         query.Schema
	Sortable       bool
	MaxPageSize    int
	MaxCursorBytes int
	// MaxRowBytes is always set.
	MaxRowBytes int
	Limits      Limits
	Hedging     Hedging
	// LoopGuard is LoopGuardDefault or LoopGuardRunAhead.
	LoopGuard string
}

// The values of loop_guard.
const (
	LoopGuardDefault  = "default"
	LoopGuardRunAhead = "run_ahead"
)

// Limits bounds the load that the whole fleet puts on one source. Zero means no limit.
type Limits struct {
	MaxConcurrency    int
	RequestsPerSecond float64
}

// Hedging says when a request may be sent a second time before the first has failed.
type Hedging string

// The values of hedging.
const (
	HedgingOff Hedging = "off"
	// HedgingLate, the default, duplicates a request that is overdue.
	HedgingLate Hedging = "late"
	// HedgingEarly also duplicates a request at once where waiting would delay the page.
	HedgingEarly Hedging = "early"
)
