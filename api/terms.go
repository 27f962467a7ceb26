package api

import "slices"

// Limits of a term report.
const (
	MaxTermCount = 2000
	// MaxTermBytes bounds all terms together.
	MaxTermBytes = 256 << 10
	// MaxCustodianCount bounds the custodians by which a report is divided.
	MaxCustodianCount = 20_000
)

// TermCounts is the part of a count that SearchRequest.Terms adds. Only the last line has the members after CountsByTerm.
type TermCounts struct {
	// CountsByTerm is parallel to SearchRequest.Terms.
	CountsByTerm []TermCount `json:"counts_by_term,omitempty"`
	// CountsByTermAndSource and CountsByTermAndCustodian are in the order of the terms, and omit the counts of zero.
	CountsByTermAndSource    []TermCount `json:"counts_by_term_and_source,omitempty"`
	CountsByTermAndCustodian []TermCount `json:"counts_by_term_and_custodian,omitempty"`
	// CountsByCustodian counts the rows that match any term. A row counts for each of its custodians, or for "" if it has none.
	CountsByCustodian map[string]int64 `json:"counts_by_custodian,omitempty"`
	// HasTooManyCustodians is true if the counts by custodian are left out because of their number.
	HasTooManyCustodians bool `json:"too_many_custodians,omitempty"`
}

// TermCount counts the rows in scope that match one term.
type TermCount struct {
	Term   string `json:"term"`
	Source string `json:"source,omitempty"`
	// Custodian is set in CountsByTermAndCustodian.
	Custodian *string `json:"custodian,omitempty"`
	Count     int64   `json:"count"`
	// UniqueCount counts those that match no other term.
	UniqueCount int64 `json:"unique_count"`
	// WithheldCount is the part of Count that Counts.WithheldCountsBySource describes.
	WithheldCount int64 `json:"withheld_count,omitempty"`
}

// HasWithheldRows reports whether any of counts has a WithheldCount.
func HasWithheldRows(counts []TermCount) bool {
	return slices.ContainsFunc(counts, func(each TermCount) bool { return each.WithheldCount > 0 })
}

// GetGroup returns the Source or the Custodian.
func (c TermCount) GetGroup() string {
	if c.Custodian != nil {
		return *c.Custodian
	}
	return c.Source
}

// InvalidTerm is an element of SearchRequest.Terms that is no valid query.
type InvalidTerm struct {
	// Index counts from 0, and Position as in Problem.
	Index    int    `json:"index"`
	Term     string `json:"term"`
	Detail   string `json:"detail"`
	Position int    `json:"position,omitempty"`
}

// Person is an entry of the node's people_file.
type Person struct {
	Name        string   `json:"name"`
	Identifiers []string `json:"identifiers"`
}

// PersonList is the response of GET /v1/people.
type PersonList struct {
	People []Person `json:"people"`
}
