package history

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
)

// CheckResult says how much evidence a history holds for each promise, and which replies break one.
type CheckResult struct {
	// ReplayCount counts the complete pages that repeat an earlier token and page size.
	ReplayCount int
	// RowCount and EndCount count the rows and the ends of walks. OrderComparisonCount counts the offsets that a
	// second walk of the same search reached.
	RowCount, EndCount, OrderComparisonCount int
	// ResumeCount counts the pages that were served from a token, and RetriedCount those whose first node failed.
	ResumeCount, RetriedCount int
	// NamedFailureCount counts the refused and incomplete pages that name a source.
	NamedFailureCount int
	// OverloadedCount counts the refusals with overloaded.
	OverloadedCount int
	// FailedSources lists, for each code, the sources that were named with it.
	FailedSources map[api.SourceCode][]string
	// ChangeCount counts the changes of sources, and ResumeAfterChangeCount the pages of walks that outlasted one.
	ChangeCount, ResumeAfterChangeCount int
	// RestartCount counts the pages that restarted a source, and MayRepeatCount the rows that are marked may_repeat.
	RestartCount, MayRepeatCount int

	ViolationCounts map[oracle.Promise]int
	Violations      []string
}

func (r *CheckResult) countEvidence(line *entry, next oracle.State) {
	page := line.Reply.Page
	if len(line.Reply.ListFailures()) > 0 {
		r.NamedFailureCount++
	}
	for _, failure := range line.Reply.ListFailures() {
		if !slices.Contains(r.FailedSources[failure.Code], failure.Source) {
			r.FailedSources[failure.Code] = append(r.FailedSources[failure.Code], failure.Source)
		}
	}
	if problem := line.Reply.Problem; problem != nil && problem.Code == api.CodeOverloaded {
		r.OverloadedCount++
	}
	if page == nil {
		return
	}
	r.RowCount += len(page.Rows)
	r.RestartCount += min(len(line.Request.RestartSources), 1)
	for _, row := range page.Rows {
		if row.MayRepeat {
			r.MayRepeatCount++
		}
	}
	if page.NextPageToken == "" {
		r.EndCount++
	}
	if line.Request.PageToken != "" {
		r.ResumeCount++
		r.ResumeAfterChangeCount += min(max(line.Reply.FirstVersion-next.StartVersion, 0), 1)
		r.RetriedCount += min(line.Reply.RetryCount, 1)
	}
}

// Write prints one line for each promise, the sources that failed, and the first violations.
func (r *CheckResult) Write(writer io.Writer) error {
	evidence := map[oracle.Promise]string{
		oracle.PromiseSamePage: fmt.Sprintf("same token, same page: %d repeated pages compared", r.ReplayCount),
		oracle.PromiseExactlyOnce: fmt.Sprintf("every row once, in one order: %d rows, %d marked may_repeat, %d ends, %d order comparisons",
			r.RowCount, r.MayRepeatCount, r.EndCount, r.OrderComparisonCount),
		oracle.PromiseKeptPosition: fmt.Sprintf("no position lost: %d resumed pages, %d after a node failed, %d after some of %d changes",
			r.ResumeCount, r.RetriedCount, r.ResumeAfterChangeCount, r.ChangeCount),
		oracle.PromiseNamedFailure: fmt.Sprintf("failed sources named: %d refused or incomplete pages, %d restarts", r.NamedFailureCount, r.RestartCount),
	}
	var text strings.Builder
	for promise := oracle.PromiseSamePage; promise <= oracle.PromiseNamedFailure; promise++ {
		fmt.Fprintf(&text, "promise %d, %s: %d violations\n", promise, evidence[promise], r.ViolationCounts[promise])
	}
	for _, code := range slices.Sorted(maps.Keys(r.FailedSources)) {
		fmt.Fprintf(&text, "named with %s: %s\n", code, strings.Join(slices.Sorted(slices.Values(r.FailedSources[code])), " "))
	}
	for _, violation := range r.Violations {
		fmt.Fprintln(&text, violation)
	}
	_, err := io.WriteString(writer, text.String())
	return err
}
