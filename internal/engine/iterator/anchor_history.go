package iterator

import "strings"

const (
	fingerprintWidth = 4
	// MaxHistoryLength is the number of fingerprints that a stream without any order keeps: two source pages of 1,000
	// rows.
	MaxHistoryLength = 2000
	// trendHistoryLength serves a stream whose ids show every repeat, and which needs its history only to find an
	// anchor.
	trendHistoryLength = 72
	// historyRunLength is the run of fingerprints that justifies a search: it is in a full history by chance 1 time in
	// 2 million. A run of minComparedRows is there 1 time in 500.
	historyRunLength, minComparedRows = 8, 5
)

// history holds a fingerprint of each recent row, oldest first. Any suffix of a history is a history, so a token keeps
// as much as it has space for.
type history string

func newHistory(rows []ScannedRow) history { return history("").addRows(rows, len(rows)) }

// truncate returns the newest maxLength fingerprints.
func (h history) truncate(maxLength int) history { return h[max(len(h)-maxLength, 0):] }

// addRows returns the newest maxLength fingerprints of h followed by rows.
func (h history) addRows(rows []ScannedRow, maxLength int) history {
	rows = rows[max(len(rows)-maxLength, 0):]
	kept := h.truncate(maxLength - len(rows))
	var builder strings.Builder
	builder.Grow(len(kept) + len(rows))
	builder.WriteString(string(kept))
	for index := range rows {
		builder.WriteByte(byte(rows[index].Hash>>32) & (1<<fingerprintWidth - 1))
	}
	return history(builder.String())
}

// contains reports whether run may be consecutive rows of h.
func (h history) contains(run history) bool { return strings.Contains(string(h), string(run)) }

// hasSameEnd reports whether the shorter of h and other ends the longer one.
func (h history) hasSameEnd(other history) bool {
	return h.truncate(len(other)) == other.truncate(len(h))
}

// countInsertions returns the least number of fingerprints of other without which it has the same end as h.
func (h history) countInsertions(other history) (insertionCount int64) {
	for ; h != "" && other != ""; other = other[:len(other)-1] {
		if h[len(h)-1] == other[len(other)-1] {
			h = h[:len(h)-1]
		} else {
			insertionCount++
		}
	}
	return insertionCount
}

// trends is a set of orders: the idOrders, timesRise and timesFall. A row that continues an order which all rows before
// it have kept is not one of them. Tokens store these values.
type trends uint8

const (
	idTrends = trends(allIDOrders)

	timesRise  trends = 1 << 4
	timesFall  trends = 1 << 5
	timeTrends        = timesRise | timesFall
	allTrends         = idTrends | timeTrends
)

func listTimeTrends(previous, next Key) trends {
	if !previous.HasValue() || !next.HasValue() {
		return 0
	}
	return [...]trends{timesRise, timeTrends, timesFall}[previous.Compare(next)+1]
}

// keepTrends returns those of kept that hold from each of rows to the next.
func keepTrends(kept trends, rows []ScannedRow) trends {
	for index := 1; index < len(rows) && kept != 0; index++ {
		found := listTimeTrends(rows[index-1].Key, rows[index].Key)
		if kept&idTrends != 0 {
			found |= trends(listIDOrders(rows[index-1].ID, rows[index].ID))
		}
		kept &= found
	}
	return kept
}
