// Package live describes which rows of a dataset a changing source holds.
//
// A dataset never changes. A source shows some ranges of its indexes, and reserves the indexes at both ends for rows
// that arrive later. An edit hides an index, and shows a newer one under the same id. An index that was hidden is never
// shown again, so a row that is present in two states was present and unchanged in every state between them.
package live

import (
	"fmt"
	"slices"
	"sort"

	"github.com/fedsearch/fedsearch/internal/sim/dataset"
)

// Segment is the dataset indexes from Start up to End. The row at index i has the id of index i - IDShift.
type Segment struct{ Start, End, IDShift int }

// State is the rows of a source at one moment. It is immutable.
type State struct {
	// Segments holds the present rows in ascending order.
	Segments    []Segment
	ExpiryCount int

	rows *dataset.Dataset
	// editObstacle names the setting that excludes an edit, if any.
	editObstacle string
	// added holds every row that was ever present. No index from usedStart up to usedEnd is free.
	added              []Segment
	usedStart, usedEnd int
}

// NewState returns the state in which all rows are present but the first backfillCount and the last arrivalCount.
// If editObstacle is not empty, an edit fails with an error that names it.
func NewState(rows *dataset.Dataset, backfillCount, arrivalCount int, editObstacle string) *State {
	initial := Segment{Start: backfillCount, End: rows.GetRowCount() - arrivalCount}
	return &State{
		Segments: []Segment{initial}, added: []Segment{initial},
		rows: rows, editObstacle: editObstacle, usedStart: initial.Start, usedEnd: initial.End,
	}
}

// Apply returns the state after change. A deletion or an edit affects only the rows that exist.
func (s *State) Apply(change Change) (_ *State, err error) {
	if err := change.Validate(); err != nil {
		return nil, err
	}
	next := *s
	next.Segments, next.added = slices.Clone(s.Segments), slices.Clip(s.added)
	switch change.Kind {
	case Arrival:
		err = next.appendRows(change.Count, 0)
	case Backfill:
		err = next.prependRows(change.Count)
	case Retention:
		next.removeRows(0, change.Count)
	case Deletion:
		next.removeRows(change.Offset, change.Count)
	case Edit:
		err = next.editRows(change.Offset, change.Count)
	case Expiry:
		next.ExpiryCount++
	}
	if err != nil {
		return nil, fmt.Errorf("change %s: %w", change.Kind, err)
	}
	return &next, nil
}

func (s *State) appendRows(rowCount, idShift int) error {
	if freeCount := s.rows.GetRowCount() - s.usedEnd; rowCount > freeCount {
		return fmt.Errorf("row count %d exceeds the %d that remain of arrival_rows", rowCount, freeCount)
	}
	segment := Segment{Start: s.usedEnd, End: s.usedEnd + rowCount, IDShift: idShift}
	s.Segments = append(s.Segments, segment)
	s.added = append(s.added, segment)
	s.usedEnd = segment.End
	return nil
}

func (s *State) prependRows(rowCount int) error {
	if rowCount > s.usedStart {
		return fmt.Errorf("row count %d exceeds the %d that remain of backfill_rows", rowCount, s.usedStart)
	}
	segment := Segment{Start: s.usedStart - rowCount, End: s.usedStart}
	s.Segments, s.added, s.usedStart = slices.Insert(s.Segments, 0, segment), append(s.added, segment), segment.Start
	return nil
}

func (s *State) removeRows(offset, rowCount int) (removed []Segment) {
	var kept []Segment
	for _, segment := range s.Segments {
		start := min(max(segment.Start+offset, segment.Start), segment.End)
		end := min(max(segment.Start+offset+rowCount, start), segment.End)
		offset -= segment.End - segment.Start
		kept = append(kept, Segment{segment.Start, start, segment.IDShift}, Segment{end, segment.End, segment.IDShift})
		removed = append(removed, Segment{start, end, segment.IDShift})
	}
	isEmpty := func(segment Segment) bool { return segment.Start == segment.End }
	s.Segments = slices.DeleteFunc(kept, isEmpty)
	return slices.DeleteFunc(removed, isEmpty)
}

func (s *State) editRows(offset, rowCount int) error {
	if s.editObstacle != "" {
		return fmt.Errorf("%s excludes an edit", s.editObstacle)
	}
	for _, segment := range s.removeRows(offset, rowCount) {
		// An old id must not tie with a newer one before it, because ties ascend by id.
		for s.usedEnd < s.rows.GetRowCount() && s.rows.GetTime(s.usedEnd).Equal(s.rows.GetTime(s.usedEnd-1)) {
			s.usedEnd++
		}
		if err := s.appendRows(segment.End-segment.Start, s.usedEnd-segment.Start+segment.IDShift); err != nil {
			return err
		}
	}
	return nil
}

// CountRows returns the number of present rows.
func (s *State) CountRows() (rowCount int) {
	for _, segment := range s.Segments {
		rowCount += segment.End - segment.Start
	}
	return rowCount
}

// FindPresent returns the first present index at or after index, or with isDescending the last at or before it.
func (s *State) FindPresent(index int, isDescending bool) (_ int, ok bool) {
	next := sort.Search(len(s.Segments), func(candidate int) bool { return s.Segments[candidate].End > index })
	switch {
	case next < len(s.Segments) && (!isDescending || s.Segments[next].Start <= index):
		return max(index, s.Segments[next].Start), true
	case isDescending && next > 0:
		return s.Segments[next-1].End - 1, true
	}
	return 0, false
}

// IsPresent reports whether the source holds the row at index.
func (s *State) IsPresent(index int) bool {
	found, ok := s.FindPresent(index, false)
	return ok && found == index
}

// AppendVersions appends every index that has been present under the id of idIndex.
func (s *State) AppendVersions(indexes []int, idIndex int) []int {
	for _, segment := range s.added {
		if index := idIndex + segment.IDShift; index >= segment.Start && index < segment.End {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// HasChangedSince reports whether the row at index was added or removed between earlier and s.
func (s *State) HasChangedSince(earlier *State, index int) bool {
	holdsIndex := func(segment Segment) bool { return segment.Start <= index && index < segment.End }
	return s.IsPresent(index) != earlier.IsPresent(index) || slices.ContainsFunc(s.added, holdsIndex) && !slices.ContainsFunc(earlier.added, holdsIndex)
}
