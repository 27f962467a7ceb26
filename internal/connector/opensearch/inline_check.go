package opensearch

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// The inline check obtains the UUIDs of the indexes in the round trip of a search. The second search of one _msearch
// is invalid, and the error of each index names its UUID. Only a reply with every expected UUID replaces verifyIndexes
// (journal/decisions/connector-round-trips.md).

const (
	multiSearchEndpoint = "_msearch"
	// multiSearchParameters makes the cluster start each search after the previous one has ended.
	multiSearchParameters = "max_concurrent_searches=1"
	// maxInlineIndexCount bounds the shard requests and the bytes that the check adds to a search.
	maxInlineIndexCount = 64
)

// The values of connector.inlineCheckSupport.
const (
	supportUnknown = iota
	supportConfirmed
	supportRefused
)

var (
	// searchHeader is searchParameters in the form that _msearch takes.
	searchHeader = object{
		"allow_no_indices": false, "expand_wildcards": "all", "ignore_throttled": false, "preference": "fedsearch",
		"allow_partial_search_results": false,
	}
	// identityHeader selects one shard of each index.
	identityHeader = object{
		"expand_wildcards": "all", "ignore_throttled": false, "preference": "_shards:0", "request_cache": false,
	}
	// identitySearch names an analyzer that does not exist, so it fails before it reads a document.
	identitySearch = object{"size": 0, "query": object{"match": object{
		"_id": object{"query": "uuid", "analyzer": "fedsearch_index_identity_check"},
	}}}
)

// identityReply is the response to identitySearch.
type identityReply struct {
	Error struct {
		FailedShards []struct {
			Reason indexIdentity `json:"reason"`
		} `json:"failed_shards"`
	} `json:"error"`
}

type indexIdentity struct {
	Name string `json:"index"`
	UUID string `json:"index_uuid"`
}

// countUnchangedIndexes returns how many of m.indexNames have their UUID in response, which answers identitySearch.
// It returns 0 if an unreadable index of m has answered.
func (m *mapping) countUnchangedIndexes(response json.RawMessage) (count int) {
	var reply identityReply
	if json.Unmarshal(response, &reply) != nil {
		return 0
	}
	isListed := map[indexIdentity]bool{}
	for _, shard := range reply.Error.FailedShards {
		if m.unreadable.causeByName[shard.Reason.Name] != "" {
			return 0
		}
		isListed[shard.Reason] = true
	}
	for _, name := range m.indexNames {
		if isListed[indexIdentity{name, m.uuidByIndex[name]}] {
			count++
		}
	}
	return count
}

// allowsInlineCheck is false if a search names the indexes of an alias, since it would not show a new one.
func (m *mapping) allowsInlineCheck() bool {
	lacksUUID := func(name string) bool { return m.uuidByIndex[name] == "" }
	return len(m.indexNames) > 0 && len(m.indexNames) <= maxInlineIndexCount && len(m.unreadable.membersByAlias) == 0 &&
		!slices.ContainsFunc(m.indexNames, lacksUUID)
}

// detectInlineCheck sends identitySearch alone, unless it is known whether the cluster and the account support it. It
// reports whether the reply shows that no index of m was replaced.
func (c *connector) detectInlineCheck(ctx context.Context, m *mapping) (isUnchanged bool, _ error) {
	if c.inlineCheckSupport.Load() != supportUnknown || !m.allowsInlineCheck() {
		return false, nil
	}
	var reply struct{ Responses [1]json.RawMessage }
	err := runWithinLimits(ctx, func() error {
		return c.fetchDocument(ctx, c.getSearchURL(m, multiSearchEndpoint, multiSearchParameters), &reply, m.getHeader(identityHeader), identitySearch)
	})
	if err != nil && !isRefusal(err) {
		return false, err
	}
	unchangedCount := m.countUnchangedIndexes(reply.Responses[0])
	if unchangedCount > 0 {
		c.inlineCheckSupport.Store(supportConfirmed)
	} else {
		c.inlineCheckSupport.Store(supportRefused)
	}
	return unchangedCount == len(m.indexNames), nil
}

// isRefusal reports whether err is a final answer of the cluster. A request that timed out or was canceled has no answer.
func isRefusal(err error) bool {
	failure, isFailure := errors.AsType[*source.Error](err)
	return isFailure && !failure.IsRetryable() && failure.Code != api.SourceTimeout
}

// prepareInlineCheck lets the first search use the inline check. After a failure, that search detects the support.
func (c *connector) prepareInlineCheck(ctx context.Context, m *mapping) {
	ctx, cancel := sleep.WithRunningTimeout(ctx, c.environment.Timeout)
	defer cancel()
	if _, err := c.detectInlineCheck(ctx, m); err == nil {
		_, _ = c.getMapping(ctx) // A refusal discards the mapping.
	}
}

// searchWithInlineCheck is one search of readPage, followed by identitySearch. It sets check.isPassed.
func (r *hitReader) searchWithInlineCheck(ctx context.Context, search object) error {
	c := r.connector
	response, err := c.sendLines(ctx, c.getSearchURL(r.mapping, multiSearchEndpoint, multiSearchParameters),
		r.mapping.getHeader(searchHeader), search, r.mapping.getHeader(identityHeader), identitySearch)
	if isRefusal(err) {
		// The account may have lost the permission for _msearch, or the search is at fault. A plain search shows which.
		c.inlineCheckSupport.Store(supportUnknown)
		if source.GetMonitor(ctx).AdmitRequest(ctx) != nil {
			return httpsource.NewTimeoutError()
		}
		return r.searchWithoutCheck(ctx, search)
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return r.readMultiSearchReply(response.Body)
}

func (r *hitReader) readMultiSearchReply(body io.Reader) error {
	r.openReply(body)
	var identities json.RawMessage
	responseCount := 0
	err := r.readObject(func(name string) error {
		if name != "responses" {
			return r.decodeValue(nil)
		}
		return r.readContainer('[', ']', func() error {
			if responseCount++; responseCount == 1 {
				return r.readResponse()
			}
			return r.decodeValue(&identities)
		})
	})
	switch {
	case err != nil:
		return err
	case responseCount != 2:
		return errMalformedReply
	}
	r.check.isPassed = r.mapping.countUnchangedIndexes(identities) == len(r.mapping.indexNames)
	return r.readEnd()
}

// classifyResponseError returns the failure of a search of _msearch, whose HTTP status is 200 in any case.
func (c *connector) classifyResponseError(status int, document json.RawMessage) error {
	if failure := httpsource.ClassifyStatus(status, http.Header{}); failure != nil {
		return c.refineFailure(failure, status, document)
	}
	return errMalformedReply
}
