package check

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/registry"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	statusOK = "ok"

	// The sample consists of one row and then samplePageCount full pages, unless empty replies use up maxSampleReplies.
	samplePageCount  = 2
	maxSampleReplies = 12
	// A reply is abandoned at maxReplyRows rows, which is the greatest max_page_size, or at maxReplyBytes.
	maxReplyRows  = 10_000
	maxReplyBytes = 32 << 20
	// maxRetainedBytes bounds the rows of one reply whose fields are examined.
	maxRetainedBytes = 512 << 10
)

var errReplyAbandoned = errors.New("reply exceeds the size of a sample")

// changeByCode names what to look at when a request fails and the probe knows no more.
var changeByCode = map[api.SourceCode]string{
	api.SourceUnreachable:  "the source's address, credentials or tls, unless it is down",
	api.SourceTimeout:      "max_page_size or source_timeout, unless the source is down",
	api.SourceRateLimited:  "limits.requests_per_second",
	api.SourceOverlongPage: "the limit that is named, or max_page_size",
}

// prober examines one source.
type prober struct {
	settings *config.Source
	// connector is nil if the settings are invalid.
	connector    source.Connector
	capabilities source.Capabilities
	policy       *scheduler.Policy

	report   SourceReport
	findings Findings
}

// page is one reply, as the source sent it.
type page struct {
	cursor, next source.Cursor
	limit        int
	ids          []string
	// records holds the leading rows.
	records                                   []record.Record
	byteCount, maxRowBytes, maxRowCursorBytes int
	// isAbandoned is true if more rows followed, in which case next is unknown.
	isAbandoned bool
	duration    time.Duration
}

func newProber(settings *config.Source) *prober {
	return &prober{settings: settings, report: SourceReport{Name: settings.Name, Type: settings.Type, Status: statusOK}}
}

func (p *prober) addFault(change, format string, arguments ...any) {
	p.findings.addFault(p.settings.Name, change, format, arguments...)
}

func (p *prober) addAdvice(change, format string, arguments ...any) {
	p.findings.addAdvice(p.settings.Name, change, format, arguments...)
}

// addFailure reports that activity failed with err. A failure that a retry could repair overrides change.
func (p *prober) addFailure(activity, change string, err error) {
	failure, isFailure := errors.AsType[*source.Error](err)
	if !isFailure { // The text of an unknown error may hold row content.
		p.addFault("", "%s failed with an error of type %T", activity, err)
		return
	}
	if known, ok := changeByCode[failure.Code]; ok && (change == "" || failure.Code == api.SourceTimeout || failure.Code == api.SourceRateLimited) {
		change = known
	}
	p.addFault(change, "%s failed: %v", activity, failure)
}

// open sets the connector, unless the settings are invalid.
func (p *prober) open(environment source.Environment) {
	connector, err := registry.Open(p.settings, environment)
	if err != nil {
		p.addFault("", "%v", err)
		return
	}
	p.connector, p.capabilities = connector, connector.Capabilities()
	p.report.PositionClass = plan.ListMethods(connector, source.OrderSource)[0].Class.String()
	if rest, isREST := source.As[restContract](connector); isREST {
		p.report.ScopeID = rest.GetScopeID()
	}
	p.settings.Hedging = config.HedgingOff
	p.policy = scheduler.New(p.settings, environment, scheduler.NewMetrics(prometheus.NewRegistry()))
}

// probe first reads the replies as they are, to find the right settings. If the settings are right, it then reads as
// the engine does. others holds the connectors of the other sources.
func (p *prober) probe(ctx context.Context, others []source.Connector) {
	p.runDiagnosis(ctx, others)
	pages, err := p.readSample(ctx)
	if err != nil {
		p.addFailure("reading the first rows", "", err)
		if failure, ok := errors.AsType[*source.Error](err); ok && len(pages) == 0 {
			p.report.Status = string(failure.Code)
		}
	}
	if len(pages) == 0 {
		return
	}
	records := p.checkSample(pages)
	for _, step := range []func(){
		func() { p.checkStability(ctx, pages) },
		func() { p.checkContract(ctx) },
		func() { p.checkRanges(ctx) },
		func() { p.checkOrders(ctx) },
		func() { p.checkPushdown(ctx, records) },
	} {
		if p.findings.CountFaults() == 0 {
			step()
		}
	}
}

// runDiagnosis reports the connector's own findings. Its requests keep to the source's limits, but have no timeout.
func (p *prober) runDiagnosis(ctx context.Context, others []source.Connector) {
	diagnoser, canDiagnose := source.As[source.Diagnoser](p.connector)
	if !canDiagnose {
		return
	}
	findings, err := scheduler.Execute(ctx, p.policy, scheduler.Call{}, func(ctx context.Context) ([]source.Finding, error) {
		defer source.GetMonitor(ctx).SuspendTimeout()()
		return diagnoser.Diagnose(ctx, others), nil
	})
	if err != nil {
		p.addFailure("the checks of the source's type", "", err)
	}
	for _, finding := range findings {
		if finding.IsFault {
			p.addFault(finding.Change, "%s", finding.Message)
		} else {
			p.addAdvice(finding.Change, "%s", finding.Message)
		}
	}
}

// readSample returns the replies that it received, also with an error.
func (p *prober) readSample(ctx context.Context) (pages []*page, err error) {
	var cursor source.Cursor
	for filledCount := 0; filledCount <= samplePageCount && len(pages) < maxSampleReplies; {
		limit := p.capabilities.MaxPageSize
		if filledCount == 0 {
			limit = p.getSmallestLimit()
		}
		received, err := p.fetchPage(ctx, cursor, limit)
		if err != nil {
			return pages, err
		}
		pages = append(pages, received)
		filledCount += min(len(received.ids), 1)
		cursor = received.next
		if !cursor.Valid || cursor == received.cursor {
			break
		}
	}
	return pages, nil
}

func (p *prober) getSmallestLimit() int {
	if p.capabilities.FixedPageSize {
		return p.capabilities.MaxPageSize
	}
	return 1
}

func (p *prober) fetchPage(ctx context.Context, cursor source.Cursor, limit int) (*page, error) {
	received, err := scheduler.Execute(ctx, p.policy, scheduler.Call{}, func(ctx context.Context) (_ *page, err error) {
		defer stream.RecoverPanic(&err)
		received, start := &page{cursor: cursor, limit: limit}, time.Now()
		received.next, err = p.connector.FetchPage(ctx, source.PageRequest{Order: source.OrderSource, Cursor: cursor, Limit: limit}, received.addRow)
		received.duration = time.Since(start)
		if errors.Is(err, errReplyAbandoned) {
			received.isAbandoned = true
			err = nil
		}
		return received, err
	})
	if err == nil {
		p.recordDuration(received)
	}
	return received, err
}

func (p *prober) recordDuration(received *page) {
	milliseconds := float64(received.duration) / float64(time.Millisecond)
	if p.report.RoundTripMilliseconds == 0 || milliseconds < p.report.RoundTripMilliseconds {
		p.report.RoundTripMilliseconds = milliseconds
	}
	if received.limit == p.capabilities.MaxPageSize {
		p.report.PageMilliseconds = max(p.report.PageMilliseconds, milliseconds)
	}
}

func (p *page) addRow(row *source.Row) error {
	if len(p.ids) > maxReplyRows || p.byteCount > maxReplyBytes {
		return errReplyAbandoned
	}
	if p.byteCount < maxRetainedBytes {
		var retained record.Record
		if _, err := retained.Parse(bytes.Clone(row.JSON)); err != nil {
			return err
		}
		p.records = append(p.records, retained)
	}
	p.ids = append(p.ids, string(row.ID))
	p.byteCount += len(row.JSON)
	p.maxRowBytes, p.maxRowCursorBytes = max(p.maxRowBytes, len(row.JSON)), max(p.maxRowCursorBytes, measurePackedBytes(string(row.Cursor)))
	return nil
}
