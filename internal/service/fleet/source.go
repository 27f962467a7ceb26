package fleet

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Source is the connector of one source in a fleet, and the scheduler.Router of its policy. It also serves the requests of
// other nodes for that source.
type Source struct {
	// ServeHealth answers FetchHealth on the source's owner. It is set before the Source is used.
	ServeHealth func(context.Context) api.SourceHealth

	fleet *Fleet
	name  string
	// digest is equal on the nodes that read the source identically, and nameDigest on all that have a source of this name.
	digest, nameDigest settingsDigest
	// placementKey is equal for sources that share a limit on connections, and so an owner.
	placementKey                                   string
	hasLimits, hasScarceConnections, hasCostlyRows bool

	inner source.Connector
	// claimer and connectionLimiter are nil unless inner is one.
	connectionLimiter source.ConnectionLimiter
	claimer           source.ConnectionClaimer
	policy            *scheduler.Policy
	share             *limitShare
	positionFields    []string
	declines          declineTable
	path              networkPath
	pool              sharedPool
	pageLoad          forwardedLoad
	nextReportTime    atomic.Pointer[time.Time]

	// usage is read-locked by each request of another node. hasServed is true after a read as the owner, until KeepWarm has seen it.
	usage                          sync.RWMutex
	hasServed                      atomic.Bool
	smallFootprint, largeFootprint replyFootprint
}

// NewSource wraps connector, and makes sourcePolicy route its reads. inputs identifies all that decides a reply besides settings;
// a node serves only the reads of nodes with equal settings and inputs.
func (f *Fleet) NewSource(settings *config.Source, inputs string, connector source.Connector, sourcePolicy *scheduler.Policy) (*Source, error) {
	layout, err := describeMessages()
	if err != nil {
		return nil, err
	}
	entryDigest := settings.ComputeDigest()
	s := &Source{
		fleet: f, name: settings.Name, placementKey: settings.Name, hasLimits: settings.Limits != config.Limits{},
		hasCostlyRows: connector.Capabilities().RowCost > 1,
		digest:        computeDigest(layout + " " + f.options.Version + " " + string(entryDigest[:]) + inputs),
		nameDigest:    computeDigest(layout + " " + settings.Name),
		inner:         connector, policy: sourcePolicy, positionFields: connector.Capabilities().OrderedBy.ListPositionFields(),
	}
	s.claimer, _ = source.As[source.ConnectionClaimer](connector)
	s.connectionLimiter, _ = source.As[source.ConnectionLimiter](connector)
	if holder, hasAccount := source.As[source.AccountHolder](connector); hasAccount && holder.GetAccountKey() != "" {
		s.placementKey = holder.GetAccountKey()
		s.hasScarceConnections = true
	}
	if previous := f.view.Load().sourceByDigest[s.nameDigest]; previous != nil {
		s.share = previous.share
	} else {
		s.share = newLimitShare(s)
	}
	sourcePolicy.Router = s
	if s.hasLimits {
		sourcePolicy.AcquirePermit = s.acquirePermit
	}
	return s, nil
}

func computeDigest(text string) settingsDigest {
	digest := sha256.Sum256([]byte(text))
	return settingsDigest(digest[:])
}

// isExclusive reports whether only the owner should read the source.
func (s *Source) isExclusive() bool { return s.hasLimits || s.hasScarceConnections }

// Unwrap lets source.As find the optional interfaces that perform no I/O.
func (s *Source) Unwrap() source.Connector { return s.inner }

func (s *Source) Capabilities() source.Capabilities { return s.inner.Capabilities() }

// Close waits for the requests of other nodes, and closes the inner connector.
func (s *Source) Close() error {
	s.usage.Lock()
	return s.inner.Close()
}

func (s *Source) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	var outcome result
	err := s.fetchRows(ctx, &operation{Kind: operationFetchPage, Page: request}, &outcome, yield)
	if outcome.StreamFormat != 0 && request.ReplyStreamFormat != nil {
		*request.ReplyStreamFormat = outcome.StreamFormat
	}
	if outcome.IsUnverified && request.IsUnverified != nil {
		*request.IsUnverified = true
	}
	return outcome.Next, err
}

func (s *Source) CountRows(ctx context.Context, filter query.Filter) (api.HitCount, error) {
	if _, canCount := source.As[source.Counter](s.inner); !canCount {
		return api.HitCount{}, errors.ErrUnsupported
	}
	var outcome result
	err := s.fetchRows(ctx, &operation{Kind: operationCountRows, Page: source.PageRequest{Filter: filter}}, &outcome, nil)
	return outcome.Hits, err
}

func (s *Source) FetchRecord(ctx context.Context, id string, yield func(*source.Row) error) error {
	if _, canRead := source.As[source.RecordReader](s.inner); !canRead {
		return errors.ErrUnsupported
	}
	return s.fetchRows(ctx, &operation{Kind: operationFetchRecord, RecordID: id}, new(result), yield)
}

// fetchRows runs one attempt of an operation whose reply is rows and a result, which it stores in outcome. asked and outcome are
// large, and a copy in each frame would double the stack of every waiting request.
func (s *Source) fetchRows(ctx context.Context, asked *operation, outcome *result, yield func(*source.Row) error) error {
	readHop := func(opened *hop) error {
		defer opened.close()
		err := opened.yieldRows(ctx, s.positionFields, asked.Page.Memory, yield)
		*outcome = opened.result
		return err
	}
	return s.runAttempt(ctx, asked, readHop, func() error { return s.callConnector(ctx, asked, outcome, yield) })
}

// callConnector requires that the inner connector has the interface of asked.
func (s *Source) callConnector(ctx context.Context, asked *operation, outcome *result, yield func(*source.Row) error) (err error) {
	switch asked.Kind {
	case operationCountRows:
		counter, _ := source.As[source.Counter](s.inner)
		outcome.Hits, err = counter.CountRows(ctx, asked.Page.Filter)
	case operationFetchRecord:
		reader, _ := source.As[source.RecordReader](s.inner)
		err = reader.FetchRecord(ctx, asked.RecordID, yield)
	default:
		outcome.Next, err = s.inner.FetchPage(ctx, asked.Page, yield)
	}
	return err
}

// FetchHealth returns the result of ServeHealth on the first candidate that is not down and has this node's settings. Unlike a read,
// it does not fail over at once: while a fleet starts, every node would then connect to every candidate, and probe the source.
func (s *Source) FetchHealth(ctx context.Context) (api.SourceHealth, error) {
	for _, candidate := range s.getCandidates() {
		if !candidate.IsSelf() && !candidate.IsDown() {
			poll := startHop(candidate, s.digest, &request{Operation: operation{Kind: operationFetchHealth}}, exclusiveSilenceTimeout)
			err := poll.receive(ctx)
			poll.close()
			if err == nil {
				s.policy.AdoptWindow(poll.result.WindowBytes)
			}
			if !errors.Is(err, errDeclined) && !candidate.IsSelf() {
				return poll.result.Health, err
			}
		}
		// The poll may be the dial that reveals this node's own address.
		if candidate.IsSelf() {
			break
		}
	}
	return s.ServeHealth(ctx), nil
}
