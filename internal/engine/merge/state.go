// Package merge turns the streams of a walk's sources into pages. It is the specification of the row order.
//
// It is sequential and deterministic, and has no clock, goroutine or socket. Two kinds of decision are kept apart.
// The order (interleave.go, timeorder.go) depends only on the sources' rows, and a token format fixes it. The
// forecasts (forecast*.go) decide how many rows to ask for; they affect cursors and latency, never a row.
package merge

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Plan is what the merge needs of a walk's plan.
type Plan struct {
	Order   api.Order
	Sources []*Source
	// SlotBudget is the number of token bits that the sources' cursors share, or zero if all of them fit.
	SlotBudget int
	// HasFixedTurns is true if an unfiltered turn may exceed its window, as in token format 1.
	HasFixedTurns bool
	// HasWindow is true if every source needs a slot, and has no turn without one.
	HasWindow bool
}

// Source holds the parameters of one source.
type Source struct {
	// Window is the greatest number of rows that one turn scans.
	Window        int
	FixedPageSize bool
	// ExtraRowCost is the number of further rows that each scanned row counts as toward MaxScannedRows.
	ExtraRowCost int
	// IsFiltered is true if the stream can hold rows that do not match.
	IsFiltered bool
	// IsSparse and IsPrefiltered are guesses, for the first requests only, that few or nearly all of its rows match.
	IsSparse, IsPrefiltered bool
	// IsEmpty is true if the query is false for every row, as when it requires a field that the source lacks.
	IsEmpty bool
	// KeepsFilteredTurns keeps IsFiltered for a source behind a gateway that does not filter, as a converted walk needs.
	KeepsFilteredTurns bool
	// WaitsForSlot gives the source no turn without a slot, since its continuations may not fit without one.
	WaitsForSlot bool
	// CanExpire is true if a stored cursor may have to be sought again.
	CanExpire bool
	// HasRanges is true if a frontier can replace the continuation of the source by a key.
	HasRanges bool
	// HasTightQuota is true if the source declares so few requests a second that they matter more than round trips.
	HasTightQuota bool
	// IsRemote is true if a gateway serves a whole demand in one round trip.
	IsRemote bool
	// MaxLimit is source.Capabilities.MaxLimit.
	MaxLimit int
	// MaxReplies, if positive, is the number of the source's replies at which a page ends with scan_limit.
	MaxReplies int
	// SlotWidth is the share of Plan.SlotBudget that the source's cursor takes, or zero if it needs none.
	SlotWidth int
}

// Status says whether a source still takes part in a walk.
type Status uint8

// The states of a source.
const (
	Active Status = iota
	// Exhausted means that the merge tried to read past the source's last row. That happens at the same point of
	// the walk for every page size, whereas SourceState.AtEnd depends on the limit of a request.
	Exhausted
	// Dropped means that the walk continues without the source's remaining rows.
	Dropped
)

// State is the position of a walk between two pages. With the plan it is all that a token holds.
type State struct {
	// RowOffset counts the rows delivered.
	RowOffset int64
	// Turn is the index of the source that the merge reads next.
	Turn int
	// TurnMatches and TurnRows count the matches and all rows that the interleave consumed in the current turn.
	TurnMatches, TurnRows int
	// Watermark is the greatest key that a time order delivered.
	Watermark Head
	// FirstWatermark is the key of the Watermark after the first page, if HasFirstWatermark.
	FirstWatermark    iterator.Key
	HasFirstWatermark bool
	Navigation
	// Burstiness is how often a time order takes several rows of a page from one source, relative to sources
	// that are mixed at random, in units of 1/burstinessScale.
	Burstiness uint8
	// Pace is that of the last page of a time order.
	Pace Pace
	// LimitedScanRows is the number of rows that the last page scanned if the replies of one of several sources ended it, or zero.
	LimitedScanRows int
	// StallCost is the sum of Stall.ComputeCost over the last pages, if they consumed no row.
	StallCost int64
	// OtherRowCount counts the consumed rows that no SourceState.RowCount includes, because a token had no space for it.
	OtherRowCount int64
	// HasFrontier is true once a token has reduced the continuations of the seekable sources to keys. See frontier.go.
	HasFrontier bool
	// Horizon is a key up to which the sources held HorizonRowCount further rows when they were last read.
	Horizon         iterator.Key
	HorizonRowCount int
	// PageBounds lists the sources that may have a row up to Horizon, in order. Its elements never change.
	PageBounds []PageBound
	// HasFailures is true if a source was passed over on the way to this state. A token does not hold it.
	HasFailures bool
	// Sources is parallel to the plan's sources.
	Sources []SourceState
}

// MaxRowCount bounds the counts of rows that a token stores.
const MaxRowCount = 1<<40 - 1

// SourceState is the position of one source.
type SourceState struct {
	// RowCount counts the rows consumed, whether or not they matched. Changes in the source never alter it.
	RowCount int64
	// Continuation precedes the last RescanCount consumed rows, none of which matched. Only a batch from a gateway lacks
	// a checkpoint after every row.
	Continuation iterator.Continuation
	RescanCount  int
	// Spacing is the last iterator.Batch.Spacing. It is only an estimate.
	Spacing float64
	// Bound does not come after the time of the source's next row, in a time order.
	Bound iterator.Key
	// MaxBound, unless it precedes Bound, does not precede the key of the next row.
	MaxBound iterator.Key
	// SeekKey, if HasSeekKey, follows the key of every delivered row. It may precede that of Continuation.
	SeekKey iterator.Key

	// The remaining fields are short, and need no padding in this order.

	// StreamFormat is that of the replies that led to Continuation. The merge's caller sets it.
	StreamFormat source.StreamFormat
	// RowsPerMatch estimates the rows scanned for each match of a filtered source.
	RowsPerMatch RowsPerEvent
	// RowsPerDelivery estimates the rows that a time order delivers for each row of this source.
	RowsPerDelivery RowsPerEvent
	Status          Status
	// AtEnd is true if no row follows.
	AtEnd bool
	// IsStalled is iterator.Batch.IsStalled for Continuation.
	IsStalled bool
	// HasTimedOut is true if the source's last request in this walk timed out.
	HasTimedOut bool
	// HasFailed is true if the source was passed over on the way to this state. A token does not hold it.
	HasFailed bool
	// IsRecovering is true while the position is being sought again.
	IsRecovering bool
	// IsRestarted is true if the source is being read a second time.
	IsRestarted bool
	// HasHead is true if the row at Bound was seen and matches.
	HasHead bool
	// IsBursty is true if the source has lately had far more rows in a span of time than RowsPerDelivery allows.
	IsBursty   bool
	HasSeekKey bool
	// MayRescan is true if an earlier page may have consumed the rows before the next match. No row from the key of
	// Continuation on was then delivered.
	MayRescan bool
	Density   Density
}

// NewState returns the position before the first row of a walk.
func NewState(walkPlan *Plan) *State {
	state := &State{
		Burstiness: burstinessScale,
		Sources:    make([]SourceState, len(walkPlan.Sources)),
	}
	for index := range state.Sources {
		state.Sources[index].RowsPerDelivery = GuessRowsPerDelivery(len(state.Sources))
		if walkPlan.Sources[index].IsEmpty {
			state.Sources[index].Status = Exhausted
		}
	}
	return state
}

// GuessRowsPerDelivery returns the SourceState.RowsPerDelivery of sourceCount equal sources.
func GuessRowsPerDelivery(sourceCount int) RowsPerEvent {
	return newRowsPerEvent(int64(sourceCount) * estimateScale)
}

// Clone returns a copy that shares nothing mutable with s.
func (s *State) Clone() *State {
	clone := *s
	clone.Sources = slices.Clone(s.Sources)
	return &clone
}

// Restart makes the walk read the source at index again from its start.
func (s *State) Restart(index int) {
	s.StallCost, s.HorizonRowCount = 0, 0
	current := &s.Sources[index]
	*current = SourceState{
		RowCount: current.RowCount, IsRestarted: true,
		RowsPerMatch: current.RowsPerMatch, RowsPerDelivery: GuessRowsPerDelivery(len(s.Sources)),
	}
}

// Drop removes the remaining rows of the source at index from the walk.
func (s *State) Drop(index int) {
	s.StallCost, s.HorizonRowCount = 0, 0
	s.Sources[index] = SourceState{Status: Dropped, RowCount: s.Sources[index].RowCount}
}

// HasRemainingRows reports whether the source may have rows that the walk has yet to deliver.
func (s *SourceState) HasRemainingRows() bool { return s.Status == Active && !s.AtEnd }

// GetStart returns the start of the source's stream.
func (s *SourceState) GetStart() iterator.Start {
	return iterator.Start{Continuation: s.Continuation, RowCount: s.RowCount - int64(s.RescanCount), Spacing: s.Spacing, Bound: s.Bound}
}

// ConsumeBatch moves s, whose RescanCount is zero, past all rows of batch.
func (s *SourceState) ConsumeBatch(batch *iterator.Batch) {
	s.RowCount += int64(batch.RowCount)
	consumed := input{batch: batch, offset: batch.RowCount}
	consumed.storeContinuation(s)
}

// HasTimedHead reports whether the source's next row was seen, matches and has a time.
func (s *SourceState) HasTimedHead() bool { return s.HasHead && s.Bound.HasValue() }

// IsAtEnd reports whether no source has remaining rows.
func (s *State) IsAtEnd() bool {
	for index := range s.Sources {
		if s.Sources[index].HasRemainingRows() {
			return false
		}
	}
	return true
}

// CountRowsScanned returns the number of source rows consumed, whether or not they matched.
func (s *State) CountRowsScanned() int64 {
	rowCount := s.OtherRowCount
	for index := range s.Sources {
		rowCount += s.Sources[index].RowCount
	}
	return rowCount
}
