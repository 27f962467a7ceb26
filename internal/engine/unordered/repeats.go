package unordered

import (
	"cmp"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A row is new if it continues an order that the stream has kept so far. A row that the stream has just read is a loop. A broken
// order or a run of known fingerprints makes a row a duplicate candidate, which a replay of the consumed rows checks.

const (
	// MaxKnownRows bounds RepeatCheck.Known.
	MaxKnownRows = 1024
	// minComparedRows is the shortest run of rows that is rarely in a full history by chance: 1 time in 500.
	minComparedRows = 5
	// comparedRows is the run that justifies a replay: it is there by chance 1 time in 2 million.
	comparedRows = 8
	// minAnchorBits is the shortest signature that is looked for among new rows.
	minAnchorBits = 24
)

// GetMinNewRows returns the number of rows that a request after current asks for at least. Fewer would often be in the history by
// chance.
func GetMinNewRows(current *position.Position) int64 {
	if !current.HasIDTrend() && len(current.Detectors.History) >= comparedRows {
		return minComparedRows
	}
	return 1
}

// CountLookaheadRows returns how many of the last rows of a gateway's reply only serve to check the others. A gateway joins
// replies of its source, so the rows can start to repeat anywhere, and the history recognizes no shorter run.
func CountLookaheadRows(current *position.Position) int {
	if len(current.Detectors.History) >= comparedRows {
		return minComparedRows - 1
	}
	return 0
}

// IsNextRowChecked reports whether a RepeatCheck that has accepted the second of rows has shown it to be new.
// The first is the anchor of current.
func IsNextRowChecked(current *position.Position, rows position.Rows) bool {
	candidate := current.Detectors.Candidate
	keepsTimeTrend := rows.Keys != nil && rows.Keys[0] != rows.Keys[1] && listTimeTrends(rows.Keys[0], rows.Keys[1])&^current.BrokenTrends != 0
	return current.HasIDTrend() || keepsTimeTrend || int64(len(current.Detectors.History)) >= max(current.TieCount, comparedRows) ||
		candidate.Result != position.CheckNone && candidate.Hash == uint32(rows.Hashes[1])
}

// RepeatCheck looks for consumed rows among those that follow a position.
type RepeatCheck struct {
	// Rows follows the position, and Known holds the hashes of rows directly before it.
	Rows  position.Rows
	Known []uint64
	// IsTimeOrder is true if the times of the rows are declared to follow the position's key.
	IsTimeOrder bool
	// IsFiltered is true if the stream can hold rows that do not match.
	IsFiltered bool
	// HasLookahead is true if CountLookaheadRows applies.
	HasLookahead bool
	// ReadMore returns the hashes of up to rowCount rows after Rows.
	ReadMore func(rowCount int) ([]uint64, error)
	// FindRecurrence reports whether the row with hash comes again after Rows, and whether enough rows were read to tell.
	FindRecurrence func(hash uint64) (isFound, isDecided bool, err error)

	// current follows the rows that were checked, in its key, tie count, last id, trends and rank.
	current position.Position
	// seen holds the hashes of Known and of the checked rows. It is nil until a row needs it.
	seen map[uint64]struct{}
	// unprovenCount is the number of rows up to the last one that neither an order nor seen could prove new.
	unprovenCount int
	// hasMovedRow is true if a consumed row has come again outside a cycle.
	hasMovedRow bool
}

// CountNewRows returns how many of the first rowCount rows precede any duplicate candidate, and records in start the trends that
// they break. It returns a cursor_loop error for a certain repeat.
func (c *RepeatCheck) CountNewRows(start *position.Position, rowCount int) (newCount int, err error) {
	c.current = *start
	clearedCount := 0
	if candidate := start.Detectors.Candidate; candidate.Result != position.CheckNone && candidate.Hash == uint32(c.Rows.Hashes[0]) {
		if candidate.Result == position.CheckRepeat {
			return 0, c.newCycleError()
		}
		clearedCount = 1
		// The candidate may lead a run of edited rows, each of which would raise the question again.
		start.Detectors.History = start.Detectors.History.Truncate(comparedRows - 1)
	}
	for ; newCount < rowCount; newCount++ {
		isCandidate, err := c.addRow(newCount, newCount < clearedCount)
		if err != nil {
			return 0, err
		}
		if isCandidate {
			break
		}
	}
	if c.unprovenCount > clearedCount {
		newCount, err = c.findKnownRun(start, clearedCount, newCount)
	}
	if newCount > 0 {
		setBrokenTrends(start, c.current.BrokenTrends)
	}
	if newCount > 0 && c.hasMovedRow { // Batch.ConsumeRows sets AnchorDigest, since a page may end before that row.
		start.Repeats.RowCount = position.MaxCount
	}
	renewUnboundedMarks(start)
	return newCount, err
}

// GetPlaceholder returns the entry of RepeatCheck.Known for the row with hash, which is known to have moved ahead. No row has that hash.
func GetPlaceholder(hash uint64) uint64 { return ^hash }

// IsMovedRow reports whether Known has a placeholder for the row with hash.
func (c *RepeatCheck) IsMovedRow(hash uint64) bool {
	return slices.Contains(c.Known, GetPlaceholder(hash))
}

// addRow checks the row at index. It changes nothing if that row is a duplicate candidate.
func (c *RepeatCheck) addRow(index int, isCleared bool) (isCandidate bool, err error) {
	current, hash := &c.current, c.Rows.Hashes[index]
	if current.TieCount > 0 {
		tested, kept := c.compareTrends(index)
		isProven := kept&position.IDTrends != 0 || kept&position.TimeTrends != 0 && c.Rows.Keys[index] != current.Key
		if !isProven && c.hasSeen(index) {
			return false, c.newCycleError()
		}
		if !isProven && int64(len(c.Known)+index) < current.TieCount {
			if tested != kept && !isCleared && !c.IsMovedRow(hash) {
				return true, nil
			}
			c.unprovenCount = index + 1
		}
		current.BrokenTrends = position.AllTrends &^ kept
		repeatsRank := !current.HasIDTrend() && current.Detectors.AddRank(current.TieCount, hash)
		if repeatsRank && !isProven && !c.hasBoundedMark(index) { // Marks that never end cannot stand in for this guard.
			if err := c.addRecurringRow(hash); err != nil {
				return false, err
			}
		}
	}
	if c.seen != nil {
		c.seen[hash] = struct{}{}
	}
	current.TieCount++
	c.Rows.SetAnchor(&current.Proof, index)
	return false, nil
}

func (c *RepeatCheck) hasBoundedMark(index int) bool {
	repeats := &c.current.Repeats
	return repeats.RowCount < position.MinUnboundedMarks && int64(index) < repeats.CountMarkedRows(c.Rows.Hashes)
}

// addRecurringRow records that the consumed row with hash has moved, or returns a cursor_loop error. A cycle that is too long to be read
// ahead brings that row a third time.
func (c *RepeatCheck) addRecurringRow(hash uint64) error {
	isFound, isDecided, err := c.FindRecurrence(hash)
	if err != nil || isFound || !isDecided && c.current.Repeats.IsEarlierAnchor(hash) {
		return cmp.Or(err, c.newCycleError())
	}
	c.hasMovedRow = true
	c.current.Repeats = position.Repeats{RowCount: position.MaxCount, AnchorDigest: position.AddToDigest(0, hash)} // Others may have moved with it.
	return nil
}

// compareTrends returns the trends that held before the row at index and can be tested on it, and those that it keeps.
func (c *RepeatCheck) compareTrends(index int) (tested, kept position.Trends) {
	current := &c.current
	tested = position.AllTrends &^ current.BrokenTrends
	if current.LastID == "" {
		tested &^= position.IDTrends
	} else if tested&position.IDTrends != 0 {
		kept = verify.ListIDTrends(current.LastID, c.Rows.IDs[index])
	}
	switch {
	case c.Rows.Keys == nil:
		tested &^= position.TimeTrends
	case index > 0 || len(c.Known) > 0:
		kept |= listTimeTrends(current.Key, c.Rows.Keys[index])
	case c.IsTimeOrder && c.Rows.Keys[index].Compare(current.Key) < 0:
		tested |= position.TimesRise // The row precedes the time that the walk has reached. It repeats, or was inserted since.
	default:
		tested &^= position.TimeTrends
	}
	return tested, kept & tested
}

func listTimeTrends(previous, next position.Key) position.Trends {
	if !previous.HasValue() || !next.HasValue() {
		return 0
	}
	return [...]position.Trends{position.TimesRise, position.TimeTrends, position.TimesFall}[previous.Compare(next)+1]
}

func (c *RepeatCheck) hasSeen(index int) bool {
	if c.seen == nil {
		c.seen = make(map[uint64]struct{}, len(c.Known)+index)
		for _, hash := range slices.Concat(c.Known, c.Rows.Hashes[:index]) {
			c.seen[hash] = struct{}{}
		}
	}
	_, isSeen := c.seen[c.Rows.Hashes[index]]
	return isSeen
}

// findKnownRun returns the index of the first of the rows from first to end that the history of start may hold, or end. It
// compares the first and the last of them.
func (c *RepeatCheck) findKnownRun(start *position.Position, first, end int) (int, error) {
	isAnchorUnread := len(c.Known) == 0 && first == 0
	if isAnchorUnread && start.Anchor.CountBits() >= minAnchorBits && start.Anchor.FindID(c.Rows.Hashes[:end]) >= 0 {
		return 0, nil
	}
	history, tailLength, rowCount := start.Detectors.History, comparedRows, c.Rows.CountRows()
	if c.HasLookahead {
		tailLength = minComparedRows
	}
	if len(history) < comparedRows {
		return end, nil
	}
	for _, index := range slices.Compact([]int{first, max(rowCount-tailLength, first)}) {
		isKnown, err := c.isKnownRun(start, index)
		if err != nil {
			return 0, err
		}
		if isKnown {
			for index > first && history.Contains(position.NewHistory(c.Rows.Hashes[index-1:min(index-1+comparedRows, rowCount)])) {
				index--
			}
			return min(index, end), nil
		}
	}
	return end, nil
}

// isKnownRun reports whether the rows from index on are a run of the history of start, or lead to its anchor. It reads
// beyond Rows if they may be.
func (c *RepeatCheck) isKnownRun(start *position.Position, index int) (bool, error) {
	run, history := c.Rows.Hashes[index:min(index+comparedRows, c.Rows.CountRows())], start.Detectors.History
	if len(run) < comparedRows && start.Anchor.FindID(run) < 0 && history.Contains(position.NewHistory(run)) {
		following, err := c.ReadMore(comparedRows - len(run))
		if err != nil {
			return false, err
		}
		run = slices.Concat(run, following)
	}
	if anchorIndex := start.Anchor.FindID(run); anchorIndex >= 0 {
		return haveSameEnd(history, position.NewHistory(run[:anchorIndex+1])), nil
	}
	for length, hash := range run {
		if slices.Contains(run[:length], hash) { // The history holds only one lap of a cycle.
			return history.Contains(position.NewHistory(run[:length])), nil
		}
	}
	return len(run) == comparedRows && history.Contains(position.NewHistory(run)), nil
}

// newCycleError reports a cycle, which may have gone unnoticed for a while if it is long and its rows have no order.
func (c *RepeatCheck) newCycleError() error {
	current := &c.current
	if current.HasIDTrend() || current.TieCount <= 1 {
		return source.Errorf(api.SourceCursorLoop, "a cursor leads back to rows that were consumed; none was delivered again")
	}
	var rowOffset int64
	if !c.IsFiltered { // Only then is each source row a row of the walk.
		rowOffset = position.CountRowsBeforeAnyRepeat(min(current.TieCount, current.RowCount))
	}
	if current.Repeats.RowCount >= position.MinUnboundedMarks { // addRecurringRow may have accepted the first alarm, an epoch earlier.
		rowOffset /= 2
	}
	return source.Errorf(api.SourceCursorLoop, "the source repeats its rows in a cycle; they may have repeated from row_offset %d", rowOffset)
}
