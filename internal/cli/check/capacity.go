package check

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/catalog"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/token"
)

const peersChange = "peers: the addresses of all nodes, so that a few of them hold each source's connections and quota"

// defaultConnectionLimits holds what Dovecot allows a user, and PostgreSQL all users, unless configured otherwise.
var defaultConnectionLimits = map[string]int{"imap": 10, "mysql": 151, "postgres": 100}

// checkLimits reports limits of which a node's share is less than one request.
func (p *prober) checkLimits(fleetSize int) {
	limits, connectionLimit := p.settings.Limits, defaultConnectionLimits[p.settings.Type]
	switch {
	case limits.MaxConcurrency > 0 && limits.MaxConcurrency < fleetSize:
		p.addAdvice(peersChange, "limits.max_concurrency %d is less than fleet_size %d, so the nodes keep it on average only",
			limits.MaxConcurrency, fleetSize)
	case limits.MaxConcurrency == 0 && connectionLimit > 0 && fleetSize > connectionLimit:
		p.addAdvice(peersChange, "each of %d nodes needs a connection, and such a server allows %d by default", fleetSize, connectionLimit)
	}
	if share := limits.RequestsPerSecond / float64(fleetSize); share > 0 && share < 1 && fleetSize > 1 {
		p.addAdvice(peersChange, "limits.requests_per_second %v divided by fleet_size %d allows a node one request in %.1f s",
			limits.RequestsPerSecond, fleetSize, 1/share)
	}
}

func (p *prober) getPageDuration() time.Duration {
	return time.Duration(p.report.PageMilliseconds * float64(time.Millisecond)).Round(time.Microsecond)
}

func (p *prober) checkLatency(timeout time.Duration) {
	if duration := p.getPageDuration(); duration > timeout/2 {
		p.addAdvice("max_page_size or source_timeout", "a full page took %v, which leaves no time for a retry within source_timeout %v", duration, timeout)
	}
}

// maxScanDuration is about the time for which a user waits for a page.
const maxScanDuration = 32 * time.Second

// checkScanDuration reports a source whose scan without a match delays a page for over maxScanDuration.
func (p *prober) checkScanDuration(settings *config.Gateway) {
	duration := p.getPageDuration()
	if rate := p.settings.Limits.RequestsPerSecond; rate > 0 {
		duration = max(duration, time.Duration(float64(time.Second)/rate))
	}
	duration *= merge.MaxMatchlessReplies
	scanDuration := duration * time.Duration(settings.MaxScanRequests)
	if scanDuration <= maxScanDuration {
		return
	}
	change := fmt.Sprintf("max_scan_requests: %d, and max_page_size to fewer rows", config.MinScanRequests)
	if requestCount := int(maxScanDuration / duration); requestCount >= config.MinScanRequests {
		change = fmt.Sprintf("max_scan_requests: %d", requestCount)
	}
	p.addAdvice(change, "with max_scan_requests %d, a page that finds no match can take about %v",
		settings.MaxScanRequests, scanDuration.Round(time.Second))
}

// checkToken plans the query "*" in each order, over the sources that serve it.
func (r *Report) checkToken(probers []*prober, directory *token.Directory) {
	for _, order := range []api.Order{api.OrderInterleave, api.OrderNewest, api.OrderOldest} {
		var inputs []plan.Input
		for _, p := range probers {
			if p.connector != nil && (order == api.OrderInterleave || p.capabilities.Sortable) {
				inputs = append(inputs, plan.Input{Name: p.settings.Name, Connector: p.connector})
			}
		}
		if len(inputs) == 0 {
			continue
		}
		slices.SortFunc(inputs, func(left, right plan.Input) int { return strings.Compare(left.Name, right.Name) })
		walkPlan, err := plan.Build("*", order, inputs)
		if err != nil {
			r.Findings.addFault("", "", "planning a search of all sources failed: %v", err)
			return
		}
		bestClasses := countByClass(walkPlan)
		measured := measureToken(walkPlan, directory)
		if lostCount := countByClass(walkPlan)[iterator.ClassUnordered] - bestClasses[iterator.ClassUnordered]; lostCount > 0 && !measured.IsRefused {
			r.Findings.addAdvice("", suggestTokenChange(walkPlan, probers), "a search of all %d sources in the order %q has no space for the keys of %d, and lists them in unverified_sources",
				len(inputs), order, lostCount)
		}
		r.Tokens = append(r.Tokens, measured)
		change := suggestTokenChange(walkPlan, probers)
		if measured.IsRefused && !walkPlan.UsesCatalog {
			change += "; or run `" + catalog.Command + "`"
		}
		r.addTokenFinding(&measured, change)
	}
}

func countByClass(walkPlan *plan.Plan) map[iterator.Class]int {
	counts := map[iterator.Class]int{}
	for index := range walkPlan.Sources {
		counts[walkPlan.Sources[index].Method.Class]++
	}
	return counts
}

func measureToken(walkPlan *plan.Plan, directory *token.Directory) TokenReport {
	measured := TokenReport{Order: walkPlan.Order, SourceCount: len(walkPlan.Sources)}
	created, err := token.New(walkPlan, api.DefaultPageSize, directory)
	var usage token.Usage
	if refusal, isRefused := errors.AsType[*token.BudgetError](err); isRefused {
		usage = refusal.Usage
		measured.IsRefused = true
	} else if err == nil {
		state := created.State
		usage = created.GetUsage()
		for index := 0; index < len(state.Sources) && !walkPlan.HasWindow(); index++ { // It is deferred after its opening rows.
			state.Sources[index].RowCount = math.MaxInt32
		}
		measured.DeferredSourceCount = len(merge.ListDeferred(walkPlan.GetMergePlan(), state))
	}
	measured.NeededBytes = usage.FixedBytes + usage.PositionBytes
	measured.CapacityBytes = usage.CapacityBytes
	return measured
}

func (r *Report) addTokenFinding(measured *TokenReport, change string) {
	const refusalFormat = "a search of all %d sources in the order %q is refused with token_budget_exceeded"
	switch {
	case measured.IsRefused && measured.Order == api.OrderInterleave:
		r.Findings.addFault("", change, refusalFormat, measured.SourceCount, measured.Order)
	case measured.IsRefused:
		r.Findings.addAdvice("", change, refusalFormat, measured.SourceCount, measured.Order)
	case measured.DeferredSourceCount > 0:
		r.Findings.addAdvice("", change, "a search of all %d sources defers %d of them until others are exhausted",
			measured.SourceCount, measured.DeferredSourceCount)
	}
}

// suggestTokenChange names the source that reserves the most bytes beyond its sampled cursors, or else the one with the
// longest cursors.
func suggestTokenChange(walkPlan *plan.Plan, probers []*prober) string {
	countUnusedBytes := func(p *prober) int {
		if p.report.CursorBytes == 0 {
			return 0
		}
		return p.report.MaxCursorBytes - p.report.CursorBytes
	}
	loosest := slices.MaxFunc(probers, func(left, right *prober) int { return countUnusedBytes(left) - countUnusedBytes(right) })
	if countUnusedBytes(loosest) > loosest.report.CursorBytes {
		return fmt.Sprintf("max_cursor_bytes where it is far above the real size, first of %s (%d of %d bytes used)",
			loosest.settings.Name, loosest.report.CursorBytes, loosest.report.MaxCursorBytes)
	}
	longest := slices.MaxFunc(walkPlan.Sources, func(left, right plan.Source) int { return left.MaxCursorBytes - right.MaxCursorBytes })
	if longest.MaxCursorBytes == 0 {
		return "sources to fewer entries, or search a part of them at a time"
	}
	return fmt.Sprintf("the sources with the longest cursors to offsets or shorter cursors, first %s (%d bytes)", longest.Name, longest.MaxCursorBytes)
}
