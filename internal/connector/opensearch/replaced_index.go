package opensearch

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// indexCheckParameters has local, so that the request needs no cluster manager.
const indexCheckParameters = "expand_wildcards=all&local=true&filter_path=*.settings.index.uuid,*.aliases,*.data_stream," + unreadableFilterPaths

// indexCheck is the state of the inline check during one page.
type indexCheck struct {
	isInline bool
	// isPassed is true if the UUIDs were unchanged after the last request of the page.
	isPassed bool
}

// runWithIndexCheck calls search, which translates filter for m, and then verifyIndexes unless the inline check has
// passed. The hits of a search have no UUID, so only a later request or search proves which indexes it has read.
func (c *connector) runWithIndexCheck(
	ctx context.Context, m *mapping, filter query.Filter, search func(*indexCheck) error,
) error {
	var check indexCheck
	if _, terms := filter.SplitRangeBounds(); terms.Kind == query.KindTrue && m.unreadable.isEmpty() {
		return search(&check)
	}
	check.isInline = c.inlineCheckSupport.Load() == supportConfirmed && m.allowsInlineCheck()
	if err := runWithinLimits(ctx, func() error { return search(&check) }); err != nil || check.isPassed {
		return err
	}
	if isUnchanged, err := c.detectInlineCheck(ctx, m); isUnchanged || err != nil {
		return err
	}
	return c.verifyIndexes(ctx, m)
}

func runWithinLimits(ctx context.Context, sendRequest func() error) error {
	monitor := source.GetMonitor(ctx)
	release, err := monitor.AcquireSlot(ctx)
	if err == nil {
		defer release()
		err = monitor.AdmitRequest(ctx)
	}
	if err != nil {
		return httpsource.NewTimeoutError()
	}
	sendTime := time.Now()
	err = sendRequest()
	if failure, isFailure := errors.AsType[*source.Error](err); isFailure || err == nil {
		monitor.RecordOutcome(sendTime, failure)
	}
	return err
}

// verifyIndexes fails if a name in m means a new index, since a search takes an index with that name, alias or data stream for the
// old one. The retry then has the new mapping. An index that was only deleted hides no match. It also fails if a search
// with ignore_unavailable may have omitted other indexes than m.unreadable.
func (c *connector) verifyIndexes(ctx context.Context, m *mapping) error {
	indexByName, err := c.fetchIndexIdentities(ctx, m)
	if err != nil {
		return err
	}
	if !m.unreadable.isEmpty() && !m.unreadable.isEqual(c.findUnreadableIndexes(indexByName)) {
		return c.discardMappings("the set of readable indexes has changed")
	}
	for name, index := range indexByName {
		if m.hasIndex(name) && index.Settings.Index.UUID == m.uuidByIndex[name] {
			continue
		}
		if names := slices.AppendSeq([]string{name, index.DataStream}, maps.Keys(index.Aliases)); slices.ContainsFunc(names, m.hasIndex) {
			return c.discardMappings("an index was replaced")
		}
	}
	return nil
}

// discardMappings returns a retryable error that states cause.
func (c *connector) discardMappings(cause string) error {
	c.mapping.Store(nil)
	c.verifiedMapping.Store(nil)
	// The change may be why detectInlineCheck found no expected UUID.
	c.inlineCheckSupport.CompareAndSwap(supportRefused, supportUnknown)
	return source.Errorf(api.SourceUnreachable, "%s, and the mapping will be read again", cause)
}

func (m *mapping) hasIndex(name string) bool {
	_, isFound := slices.BinarySearch(m.indexNames, name)
	return isFound
}

// fetchIndexIdentities returns the UUIDs, and also the aliases and data streams if a UUID of m is missing. It prefers the endpoint
// for which the cluster renders no mapping. That has a permission of its own, and returns only the UUIDs.
func (c *connector) fetchIndexIdentities(ctx context.Context, m *mapping) (map[string]indexDescription, error) {
	fetchIndexes := func(endpoint string) (indexByName map[string]indexDescription, err error) {
		err = runWithinLimits(ctx, func() error { return c.fetchDocument(ctx, c.getIndexURL(endpoint, indexCheckParameters), &indexByName) })
		return indexByName, err
	}
	if !m.unreadable.isEmpty() {
		return fetchIndexes("")
	}
	if !c.isSettingsEndpointRefused.Load() {
		indexByName, err := fetchIndexes("_settings/index.uuid")
		if err == nil && slices.ContainsFunc(m.indexNames, func(name string) bool { return indexByName[name].Settings.Index.UUID != m.uuidByIndex[name] }) {
			return fetchIndexes("")
		}
		if !isRefusal(err) {
			return indexByName, err
		}
	}
	indexByName, err := fetchIndexes("")
	c.isSettingsEndpointRefused.Store(err == nil)
	return indexByName, err
}
