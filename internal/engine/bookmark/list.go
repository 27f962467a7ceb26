// Package bookmark lists the rows of a page in its page_token, and fetches them again without a merge.
//
// The next page needs a forecast of how far to read each source. A page that was shown does not: its list says which reads
// return exactly its rows, and all of them are sent at once.
//
// Invariant: a list is only a hint. Fetch returns the rows that the list's digest covers, or an error, after which the caller
// discards the whole list and merges the page from the start that the token also holds.
package bookmark

import (
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/token"
)

// List is all that the reply for a page holds besides the content of its rows, and the way to that content.
type List struct {
	StopReason       api.StopReason
	NoPreviousReason api.NoPreviousReason
	// UnverifiedIndexes is merge.Page.UnverifiedIndexes.
	UnverifiedIndexes []int
	// End is the state after the page. HasEndToken is true if the reply holds its token.
	End         token.Payload
	HasEndToken bool
	// Reverse is the token of the opposite direction, if the reply holds one.
	Reverse Patch
	// StreamStart is the state from which the streams are read, or nil if that is the start of the page.
	StreamStart token.Payload

	// rows lacks the matches.
	rows []merge.Row
	// sources is parallel to the sources of the plan.
	sources      []sourceReads
	digest       uint64
	meanRowBytes int
}

// sourceReads says how the matchCount rows of one source are fetched: by locators, by selections, or else from its stream.
type sourceReads struct {
	matchCount int
	locators   []string
	selections []selection
	// hasEnded is true if the source ended on the page. Its stream is then read to the end, so that rows that arrived are noticed.
	hasEnded bool
	// streamRowCount is the demand on the stream, and streamBatchCount the number of batches that the page needed of it.
	streamRowCount, streamBatchCount int
}

func (s *sourceReads) isSelected() bool { return s.locators != nil || s.selections != nil }

// countStreamMatches returns the number of the page's rows that come from the stream.
func (s *sourceReads) countStreamMatches() int {
	if s.isSelected() {
		return 0
	}
	return s.matchCount
}

func (s *sourceReads) usesStream() bool { return s.hasEnded || s.countStreamMatches() > 0 }

// HasRows reports whether rows are the listed ones, with the same content.
func (l *List) HasRows(rows []merge.Row) bool { return hashRows(rows) == l.digest }

func hashRows(rows []merge.Row) (digest uint64) {
	for _, row := range rows {
		// A seed makes xxh3 derive a new secret for each long input, so the fields are hashed without one.
		digest = xxh3.HashStringSeed(row.ID, digest^xxh3.Hash(row.Fields))
	}
	return digest
}
