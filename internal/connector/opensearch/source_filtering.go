package opensearch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"regexp"

	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
	"github.com/fedsearch/fedsearch/internal/source"
)

// filteringMode says whether a search filters _source. The cluster then rewrites each fraction as a double, 4711.10 as 4711.1.
type filteringMode int

const (
	filterNever filteringMode = iota
	// filterUntilFraction ends a reply with errRewrittenFraction before the first hit that has one.
	filterUntilFraction
	// filterNextHit accepts the fractions of one document that is too long to be read whole.
	filterNextHit
)

var errRewrittenFraction = errors.New("a filtered _source holds a fraction")

// readPage yields the hits of clause after lastKey. It resumes the search whenever the filteringMode has to change.
func (r *hitReader) readPage(ctx context.Context, request source.PageRequest, clause object) error {
	if r.connector.options.SourceFiltering {
		r.filtering = filterUntilFraction
	}
	r.remainingHitCount = keyset.CountRequestedRows(request)
	for {
		err := r.searchRemainingHits(ctx, request, clause)
		if !r.isResumable(err) {
			return err
		}
		r.filtering = filterNever
		if errors.Is(err, errOverlongDocument) {
			r.filtering = filterNextHit
		}
	}
}

// isResumable reports whether another filteringMode can read the hit at which a reply has ended with err.
func (r *hitReader) isResumable(err error) bool {
	return errors.Is(err, errRewrittenFraction) || errors.Is(err, errOverlongDocument) && r.filtering == filterNever && r.connector.options.SourceFiltering
}

func (r *hitReader) searchRemainingHits(ctx context.Context, request source.PageRequest, clause object) error {
	body, err := r.connector.buildSearch(r.mapping, request, clause, r.lastKey)
	if err != nil {
		return err
	}
	body["size"], r.isFirstReply = r.remainingHitCount, r.lastKey == nil
	r.connector.addProjection(body, r.mapping, request, r.filtering != filterNever)
	ctx = r.connector.replySizes.selectEncoding(ctx, r.remainingHitCount)
	defer r.recordHitSize()
	if r.check.isInline {
		return r.searchWithInlineCheck(ctx, body)
	}
	return r.searchWithoutCheck(ctx, body)
}

func (r *hitReader) searchWithoutCheck(ctx context.Context, search object) error {
	response, err := r.connector.sendLines(ctx, r.connector.getSearchURL(r.mapping, "_search", searchParameters), search)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return r.readReply(response.Body)
}

// checkFractions applies the filteringMode to the next hit.
func (r *hitReader) checkFractions(current *hit) error {
	if r.filtering == filterNever {
		return nil
	}
	for _, member := range r.members {
		if r.mapping.getDate(member) != nil || !hasFraction(joinValues(appendValuesAtPath(nil, current.Source, member.path))) {
			continue
		}
		if r.filtering == filterUntilFraction {
			return errRewrittenFraction
		}
		r.builder.AddUnsearchablePart(member.name, "its fractions may be rounded, because the document is too long to be read whole")
	}
	r.filtering = filterUntilFraction
	return nil
}

var stringPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// hasFraction reports whether the JSON text value holds a double, which the cluster writes with a point or as "Infinity".
func hasFraction(value []byte) bool {
	if len(value) > 0 && value[0] == '"' {
		return string(bytes.Trim(value, `"-`)) == "Infinity"
	}
	return bytes.Contains(value, []byte(`Infinity"`)) || bytes.ContainsRune(stringPattern.ReplaceAll(value, nil), '.')
}

// normalizeValues gives a row the same bytes in every filteringMode. Filtering changes white space, escapes and the order of members.
func normalizeValues(values []json.RawMessage) {
	for index, value := range values {
		var decoded any
		var encoded bytes.Buffer
		decoder, encoder := json.NewDecoder(bytes.NewReader(value)), json.NewEncoder(&encoded)
		decoder.UseNumber()
		encoder.SetEscapeHTML(false)
		if decoder.Decode(&decoded) == nil && encoder.Encode(decoded) == nil {
			values[index] = bytes.TrimSpace(encoded.Bytes())
		}
	}
}
