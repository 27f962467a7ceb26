package engine

import (
	"context"
	"errors"
	"strings"
	"time"
	"unicode"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/suggest"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// recordLeaseBytes is what a request for one record holds before its row arrives: the buffers of a transfer.
	recordLeaseBytes = 256 << 10
	// maxLookupDuration bounds the scan for one id in a source that cannot fetch by id.
	maxLookupDuration = 30 * time.Second
)

// describe adds to info what the connector says about the records of its source.
func (b *boundSource) describe(info *api.SourceInfo) {
	if describer, canDescribe := source.As[source.ScopeDescriber](b.Connector); canDescribe {
		info.Scope = describer.DescribeScope()
	}
	info.HasContent = b.capabilities.HasContent
}

// FetchRecord calls emit with the row that reference names. The row is valid during the call.
func (e *Engine) FetchRecord(ctx context.Context, caller Caller, reference api.RecordReference, emit func(*api.Row) error) error {
	emit = requireUIDValidity(reference, emit)
	err := e.useRecordReader(ctx, caller, reference, limiter.Cheap, func(lookup *recordLookup) error {
		row, err := lookup.fetchRow(ctx)
		if err != nil {
			return err
		}
		return emit(row)
	})
	if errors.Is(err, errors.ErrUnsupported) {
		return e.searchRecord(ctx, caller, reference, emit)
	}
	return err
}

// recordLookup is an authorized and admitted request for one record of a source that can fetch by id.
type recordLookup struct {
	api.RecordReference
	bound  *boundSource
	reader source.RecordReader
	call   scheduler.Call
	lease  *limiter.Lease
}

// useRecordReader authorizes caller and calls use. It returns errors.ErrUnsupported if the source cannot serve the
// request, and converts every other failure of the source to a problem.
func (e *Engine) useRecordReader(ctx context.Context, caller Caller, reference api.RecordReference, leaseClass limiter.Class, use func(*recordLookup) error) error {
	bound := e.sourcesByName[reference.Source]
	switch {
	case bound == nil:
		return api.NewProblem(api.CodeNotFound, "source %.64q is not configured%s", reference.Source, suggest.FormatHint(reference.Source, e.listReadableNames(caller)))
	case !caller.canRead(bound.Name):
		return newProblemWithSources(api.CodeForbidden, []api.SourceFailure{newForbiddenFailure(bound.Name)}, "ask an administrator for the grant")
	}
	reader, canRead := source.GetRecordReader(bound.Connector)
	if !canRead {
		return errors.ErrUnsupported
	}
	lease, err := e.limiter.Admit(ctx, caller.ID, leaseClass, recordLeaseBytes)
	if err == nil {
		defer lease.Release()
		err = use(&recordLookup{RecordReference: reference, bound: bound, reader: reader, call: scheduler.Call{Caller: caller.ID}, lease: lease})
	}
	switch failure, isFailure := errors.AsType[*source.Error](err); {
	case isFailure:
		return newProblemWithSources(api.CodeSourceFailed, []api.SourceFailure{newSourceFailure(bound.Name, failure)}, "the record was not read")
	case errors.Is(err, source.ErrRecordNotFound):
		return newRecordNotFoundProblem(reference)
	case errors.Is(err, limiter.ErrOverloaded):
		return newOverloadedProblem()
	}
	return err
}

func newRecordNotFoundProblem(reference api.RecordReference) *api.Problem {
	return api.NewProblem(api.CodeNotFound, "source %q has no row with this id; it may have been deleted or moved", reference.Source)
}

func (l *recordLookup) fetchRow(ctx context.Context) (*api.Row, error) {
	return scheduler.Execute(ctx, l.bound.Policy, l.call, func(ctx context.Context) (found *api.Row, err error) {
		err = l.reader.FetchRecord(ctx, l.ID, func(row *source.Row) error {
			if maxRowBytes := l.bound.capabilities.MaxRowBytes; len(row.JSON) > maxRowBytes {
				return source.Errorf(api.SourceOverlongPage, "a row of %d bytes exceeds max_row_bytes %d", len(row.JSON), maxRowBytes)
			}
			if !l.lease.Grow(2*int64(len(row.JSON)), true) { // The copy below, and the response.
				return limiter.ErrOverloaded
			}
			found = &api.Row{Source: l.Source, ID: string(row.ID), Fields: row.AppendFields(nil)}
			return nil
		})
		if err == nil && (found == nil || found.ID != l.ID) {
			return nil, source.ErrRecordNotFound
		}
		return found, err
	})
}

// formatIDQuery returns a query that the row with id matches. A query cannot hold a control character, so such an id becomes a
// pattern of its ASCII words, which normalization leaves unchanged.
func formatIDQuery(id string) string {
	if !strings.ContainsFunc(id, func(character rune) bool { return unicode.IsControl(character) && !unicode.IsSpace(character) }) {
		return "id:" + query.QuoteValue(id)
	}
	pattern := []byte("*")
	for word := range strings.FieldsFuncSeq(id, func(character rune) bool { return character <= unicode.MaxASCII && !query.IsWordCharacter(character) }) {
		isASCII := !strings.ContainsFunc(word, func(character rune) bool { return character > unicode.MaxASCII })
		if isASCII && len(pattern)+len(word) < query.MaxPatternBytes {
			pattern = append(pattern, word+"*"...)
		}
	}
	return "id:" + string(pattern)
}

// searchRecord walks the query id:VALUE. It compares the ids itself, because a keyword matches in any letter case.
func (e *Engine) searchRecord(ctx context.Context, caller Caller, reference api.RecordReference, emit func(*api.Row) error) error {
	request := &api.SearchRequest{Query: formatIDQuery(reference.ID), Sources: []string{reference.Source}, PageSize: new(1)}
	for deadline := time.Now().Add(maxLookupDuration); time.Now().Before(deadline); {
		page, err := e.Search(ctx, caller, request)
		if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Code == api.CodeInvalidQuery {
			return api.NewProblem(api.CodeInvalidRequest, "source %q cannot be searched for this id: %s", reference.Source, problem.Detail)
		}
		if err != nil {
			return replaceAdvice(err, "the record was not read")
		}
		if len(page.Rows) > 0 && page.Rows[0].ID == reference.ID {
			defer page.Release()
			return emit(&page.Rows[0])
		}
		page.Release()
		if page.NextPageToken == "" {
			return newRecordNotFoundProblem(reference)
		}
		request = &api.SearchRequest{PageToken: page.NextPageToken}
	}
	failure := source.Errorf(api.SourceLookupLimit, "it cannot fetch a row by id, and a scan of %v did not reach the row", maxLookupDuration)
	return newProblemWithSources(api.CodeSourceFailed, []api.SourceFailure{newSourceFailure(reference.Source, failure)}, "search for id:VALUE together with a date range")
}
