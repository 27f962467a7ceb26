package check

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/cli/terminal"
)

// Severity says whether a finding fails the check.
type Severity string

// The severities.
const (
	// SeverityFault marks something that makes pages fail or lose rows.
	SeverityFault Severity = "fault"
	// SeverityAdvice marks something that costs time or that a sample cannot prove.
	SeverityAdvice Severity = "advice"
)

// Report is the result of a check.
type Report struct {
	Sources []SourceReport `json:"sources"`
	// Tokens is empty for a gateway.
	Tokens   []TokenReport `json:"tokens"`
	Findings Findings      `json:"findings"`
}

// SourceReport holds the measurements of one source. Sizes are the greatest in the sample.
type SourceReport struct {
	Name string `json:"name"`
	Type string `json:"type"`
	// Status is "ok", "fault", or the code with which the first request failed.
	Status string `json:"status"`
	// RoundTripMilliseconds is the fastest reply, and PageMilliseconds the slowest one of max_page_size rows.
	RoundTripMilliseconds float64 `json:"round_trip_ms"`
	PageMilliseconds      float64 `json:"page_ms"`
	SampleRowCount        int     `json:"sample_row_count"`
	PageSize              int     `json:"page_size"`
	MaxPageSize           int     `json:"max_page_size"`
	// CursorBytes and IDBytes are decoded sizes, as max_cursor_bytes and max_id_bytes count them.
	CursorBytes int `json:"cursor_bytes"`
	// MaxCursorBytes is zero for offsets and page numbers, which a token does not store, and for a source behind a gateway.
	MaxCursorBytes int  `json:"max_cursor_bytes"`
	IDBytes        int  `json:"id_bytes"`
	IDsIncrease    bool `json:"ids_increase"`
	// PositionClass is "seekable", "ordered" or "unordered" in the order "interleave".
	PositionClass string `json:"position_class"`
	// Sortable is true if the source declares the time orders and served both.
	Sortable bool `json:"sortable"`
	// ScopeID is the value of scope_id that keeps the positions of a REST source when its address changes.
	ScopeID string `json:"scope_id,omitempty"`
}

// TokenReport says how much of a token the query "*" needs over all the sources that serve one order.
type TokenReport struct {
	Order       api.Order `json:"order"`
	SourceCount int       `json:"source_count"`
	// NeededBytes holds every source's position at once.
	NeededBytes         int  `json:"needed_bytes"`
	CapacityBytes       int  `json:"capacity_bytes"`
	DeferredSourceCount int  `json:"deferred_source_count"`
	IsRefused           bool `json:"refused"`
}

// Finding is one fault or one piece of advice.
type Finding struct {
	Severity Severity `json:"severity"`
	// Source is empty for a finding about the whole file.
	Source  string `json:"source,omitempty"`
	Message string `json:"message"`
	// Change names the setting to change, with its value where the probe has found one. It is empty if Message does.
	Change string `json:"change,omitempty"`
}

// Findings is in the order of discovery.
type Findings []Finding

func (f *Findings) addFault(sourceName, change, format string, arguments ...any) {
	*f = append(*f, Finding{Severity: SeverityFault, Source: sourceName, Message: fmt.Sprintf(format, arguments...), Change: change})
}

func (f *Findings) addAdvice(sourceName, change, format string, arguments ...any) {
	*f = append(*f, Finding{Severity: SeverityAdvice, Source: sourceName, Message: fmt.Sprintf(format, arguments...), Change: change})
}

// CountFaults returns the number of findings that fail the check.
func (f *Findings) CountFaults() (faultCount int) {
	for _, finding := range *f {
		if finding.Severity == SeverityFault {
			faultCount++
		}
	}
	return faultCount
}

func newReport() *Report {
	return &Report{Sources: []SourceReport{}, Tokens: []TokenReport{}, Findings: Findings{}}
}

func (r *Report) addSource(p *prober) {
	if p.report.Status == statusOK && p.findings.CountFaults() > 0 {
		p.report.Status = string(SeverityFault)
	}
	r.Sources = append(r.Sources, p.report)
	r.Findings = append(r.Findings, p.findings...)
}

// WriteText writes the report as tables, followed by the findings.
func (r *Report) WriteText(output io.Writer) error {
	var text strings.Builder
	writeTable(&text, "SOURCE\tTYPE\tSTATUS\tROUND TRIP\tFULL PAGE\tPAGE ROWS\tCURSOR BYTES\tID BYTES\tSORTABLE\tPOSITION", r.Sources, (*SourceReport).formatRow)
	scoped := slices.DeleteFunc(slices.Clone(r.Sources), func(s SourceReport) bool { return s.ScopeID == "" })
	writeTable(&text, "SOURCE\tBEFORE ITS ADDRESS CHANGES, ADD", scoped, func(s *SourceReport) string {
		return fmt.Sprintf("%s\tscope_id: %q", s.Name, s.ScopeID)
	})
	writeTable(&text, "ORDER\tSOURCES\tTOKEN BYTES\tRESULT", r.Tokens, (*TokenReport).formatRow)
	for _, finding := range r.Findings {
		label := strings.TrimSuffix(string(finding.Severity)+": "+finding.Source, ": ")
		fmt.Fprintf(&text, "%s: %s\n", label, terminal.Sanitize(finding.Message))
		if finding.Change != "" {
			fmt.Fprintf(&text, "  change %s\n", terminal.Sanitize(finding.Change))
		}
	}
	faultCount := r.Findings.CountFaults()
	fmt.Fprintf(&text, "sources: %d, faults: %d, advice: %d\n", len(r.Sources), faultCount, len(r.Findings)-faultCount)
	_, err := io.WriteString(output, text.String())
	return err
}

func writeTable[Row any](text *strings.Builder, header string, rows []Row, formatRow func(*Row) string) {
	if len(rows) == 0 {
		return
	}
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header)
	for index := range rows {
		fmt.Fprintln(table, formatRow(&rows[index]))
	}
	_ = table.Flush() // A write to a builder cannot fail.
	text.WriteByte('\n')
}

func (s *SourceReport) formatRow() string {
	identity := s.Name + "\t" + terminal.Sanitize(s.Type) + "\t" + s.Status
	if s.RoundTripMilliseconds == 0 {
		return identity + strings.Repeat("\t-", 7)
	}
	cursorBytes, idBytes, sortable := "-", strconv.Itoa(s.IDBytes), "no"
	if s.MaxCursorBytes > 0 {
		cursorBytes = fmt.Sprintf("%d of %d", s.CursorBytes, s.MaxCursorBytes)
	}
	if s.IDsIncrease {
		idBytes += ", increasing"
	}
	if s.Sortable {
		sortable = "yes"
	}
	return fmt.Sprintf("%s\t%.1f ms\t%.1f ms\t%d of %d\t%s\t%s\t%s\t%s",
		identity, s.RoundTripMilliseconds, s.PageMilliseconds, s.PageSize, s.MaxPageSize, cursorBytes, idBytes, sortable, s.PositionClass)
}

func (t *TokenReport) formatRow() string {
	result := "fits"
	if t.IsRefused {
		result = "refused"
	} else if t.DeferredSourceCount > 0 {
		result = fmt.Sprintf("%d deferred", t.DeferredSourceCount)
	}
	return fmt.Sprintf("%s\t%d\t%d of %d (%d%%)\t%s", t.Order, t.SourceCount, t.NeededBytes, t.CapacityBytes, 100*t.NeededBytes/t.CapacityBytes, result)
}
