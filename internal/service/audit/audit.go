// Package audit records who searched what. A query can hold the same words as a row, so this log is the only
// output of a node that holds query text. It holds no row content, no ids and no tokens.
package audit

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
)

// OutcomeServed is the Outcome of an answered request. A refused request has the code of its problem.
const OutcomeServed = "served"

// Event is one line of the log: a page, a batch of an export, a count, an explanation, a record, a lookup of people or a refusal.
type Event struct {
	Time          time.Time `json:"time"`
	RequestID     string    `json:"request_id"`
	Action        string    `json:"action"`
	Outcome       string    `json:"outcome"`
	User          string    `json:"user"`
	UserName      string    `json:"user_name,omitempty"`
	ClientAddress string    `json:"client_address"`
	// Query is empty if the request was refused and held only a token. For a lookup of people, it is the prefix.
	Query string    `json:"query,omitempty"`
	Order api.Order `json:"order,omitempty"`
	// Terms holds the terms of a term report, whose scope is Query.
	Terms []string `json:"terms,omitempty"`
	// Sources names the sources that were searched, or those that caused a refusal.
	Sources          []string       `json:"sources,omitempty"`
	RowOffset        int64          `json:"row_offset"`
	RowCount         int            `json:"row_count"`
	RowCountBySource map[string]int `json:"row_count_by_source,omitempty"`
	// SkippedSources and UnavailableSources name the members of Sources that a page did not search.
	SkippedSources     []string `json:"skipped_sources,omitempty"`
	UnavailableSources []string `json:"unavailable_sources,omitempty"`
	UnverifiedSources  []string `json:"unverified_sources,omitempty"`
	// RestartSources repeats the member of the request. MayRepeatCount counts the rows that are marked may_repeat.
	RestartSources []string `json:"restart_sources,omitempty"`
	MayRepeatCount int      `json:"may_repeat_count,omitempty"`
	// CountsBySource is the result of a count.
	CountsBySource map[string]int64 `json:"counts_by_source,omitempty"`
	// RecordIDDigest is HashRecordID of the id that a request for one record named.
	RecordIDDigest string `json:"record_id_sha256,omitempty"`
	// RefusalCount is the number of anonymous requests that the line records. RequestID and ClientAddress are those of the first.
	RefusalCount int `json:"refusal_count,omitempty"`
}

// HashQueryIDs returns queryText with sha256: and HashRecordID in place of each id. Clients look up tagged rows by such queries.
func HashQueryIDs(queryText string) string {
	return query.ReplaceIDValues(queryText, func(id string) string { return "sha256:" + HashRecordID(id) })
}

// HashRecordID returns the SHA-256 of id in hexadecimal. An id can be a file's path or a person's address.
func HashRecordID(id string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(id))) }
