package rest

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// discoveryLifetime bounds how long a walk goes on without a partition that was created after its start.
	discoveryLifetime     = time.Minute
	maxDiscoveryPageCount = 1000
	// partitionSeparator joins the id of a partition and that of its row.
	partitionSeparator = ":"
)

// partitionOptions makes one source of many lists that differ in a variable, such as the mailboxes of a company.
type partitionOptions struct {
	// Variable selects the partitions: with * all that List returns, or those that it names with commas.
	Variable string `yaml:"variable"`
	// Field is the keyword field that holds the names of a row's partition.
	Field string `yaml:"field"`
	List  struct {
		resource `yaml:",inline"`
		Rows     string   `yaml:"rows"`
		ID       string   `yaml:"id"`
		Names    []string `yaml:"names"`
		// ServedIf lists paths that all have a value if the API should serve the partition.
		ServedIf []string `yaml:"served_if"`
		// EmptyIf lists paths, of which any has a value if the partition cannot hold rows.
		EmptyIf       []string `yaml:"empty_if"`
		Next          string   `yaml:"next"`
		LinkParameter string   `yaml:"link_parameter"`
	} `yaml:"list"`
	// Absent recognizes the reply for a discovered partition that has no list, such as a user without a mailbox.
	Absent []absenceRule   `yaml:"absent"`
	Limits partitionLimits `yaml:"limits"`
}

type absenceRule struct {
	replyCondition `yaml:",inline"`
	// Unsearchable, if set, says why the partition may have rows that the API does not serve.
	Unsearchable string `yaml:"unsearchable"`
}

type partition struct {
	id    string
	names []string
	// hash orders the partitions, and stands for one in a cursor. Adding or removing a partition moves no other.
	hash uint64
	// row holds only the names, for the selection by a filter.
	row record.Record
	// shouldBeServed is true if the list shows that a refusal of this partition will end.
	shouldBeServed bool
	// isEmpty is true if the list shows that this partition has no rows, whatever the API answers for it.
	isEmpty bool
}

func (o *options) isPartitioned() bool {
	return o.Partitions.Variable != "" && strings.ContainsAny(o.Variables[o.Partitions.Variable], "*,")
}

func (o *options) isDiscovered() bool {
	return strings.TrimSpace(o.Variables[o.Partitions.Variable]) == "*"
}

// newPartition adds the local part of each address to names.
func (o *options) newPartition(id string, names []string) *partition {
	created := &partition{id: id, hash: xxh3.HashString(id)}
	for _, name := range names {
		localPart, _, _ := strings.Cut(name, "@")
		for _, candidate := range []string{name, localPart} {
			if candidate != "" && !slices.Contains(created.names, candidate) {
				created.names = append(created.names, strings.Clone(candidate))
			}
		}
	}
	var builder record.Builder
	builder.Reset(id)
	builder.AddStrings(o.Partitions.Field, created.names)
	_ = builder.Finish(&created.row) // Only AddJSON can make it fail.
	return created
}

func sortPartitions(partitions []*partition) []*partition {
	slices.SortFunc(partitions, func(left, right *partition) int { return cmp.Compare(left.hash, right.hash) })
	return slices.CompactFunc(partitions, func(left, right *partition) bool { return left.id == right.id })
}

func (o *options) listConfiguredPartitions() []*partition {
	var partitions []*partition
	for name := range strings.SplitSeq(strings.ToLower(o.Variables[o.Partitions.Variable]), ",") {
		name = strings.TrimSpace(name)
		if name != "" {
			partitions = append(partitions, o.newPartition(name, []string{name}))
		}
	}
	return sortPartitions(partitions)
}

// formatRowID returns an id that is unique across partitions.
func (c *connector) formatRowID(id string) string {
	if c.partition == nil {
		return id
	}
	return c.partition.id + partitionSeparator + id
}

// partitionDirectory lists the partitions of a source. It keeps their names, and no rows.
type partitionDirectory struct {
	base    *connector
	listing atomic.Pointer[partitionListing]
	// servedTimes maps the hash of a partition to the time.Time at which the API last served it to this process.
	servedTimes sync.Map
}

// partitionListing is immutable.
type partitionListing struct {
	// partitions are sorted by hash.
	partitions []*partition
	digest     uint16
	endTime    time.Time
}

// getListing returns a recent listing if isSufficient accepts it, and otherwise a new one.
func (d *partitionDirectory) getListing(ctx context.Context, isSufficient func(*partitionListing) bool) (*partitionListing, error) {
	listing := d.listing.Load()
	if listing != nil && (!d.base.isDiscovered() || time.Since(listing.endTime) < discoveryLifetime && isSufficient(listing)) {
		return listing, nil
	}
	return d.fetchListing(ctx)
}

// fetchListing shares no request with another call, whose listing may have started before a partition was created.
func (d *partitionDirectory) fetchListing(ctx context.Context) (listing *partitionListing, err error) {
	listing = &partitionListing{}
	if d.base.isDiscovered() {
		listing.partitions, err = d.base.discoverPartitions(ctx)
	} else {
		listing.partitions = d.base.listConfiguredPartitions()
	}
	if err != nil {
		return nil, prefixDetail("partitions.list", err)
	}
	for _, listed := range listing.partitions {
		listing.digest ^= uint16(listed.hash)
	}
	listing.endTime = time.Now()
	d.listing.Store(listing)
	return listing, nil
}

func (c *connector) discoverPartitions(ctx context.Context) ([]*partition, error) {
	list, values := &c.Partitions.List, c.bindVariables()
	var partitions []*partition
	for range maxDiscoveryPageCount {
		received, err := c.fetchResource(ctx, list.resource, values, nil)
		if err != nil {
			return nil, err
		}
		rows := received.body.Get(cmp.Or(list.Rows, "@this"))
		next, err := received.readNext(list.Next, list.LinkParameter)
		if err != nil {
			return nil, err
		}
		if !rows.IsArray() && !c.isEmptyList(received, rows, next != "") {
			return nil, newInvalidReplyError("the reply has no array at partitions.list.rows")
		}
		for _, item := range rows.Array() {
			var names []string
			for _, path := range list.Names {
				names = append(names, item.Get(path).String())
			}
			id := getScalarText(item.Get(cmp.Or(list.ID, source.IDField)))
			if id == "" {
				return nil, newInvalidReplyError("a row has no string or number at partitions.list.id")
			}
			discovered := c.newPartition(strings.Clone(id), names)
			isMissing := func(path string) bool { return !isTruthy(item.Get(path)) }
			discovered.shouldBeServed = len(list.ServedIf) > 0 && !slices.ContainsFunc(list.ServedIf, isMissing)
			discovered.isEmpty = slices.ContainsFunc(list.EmptyIf, func(path string) bool { return !isMissing(path) })
			partitions = append(partitions, discovered)
		}
		if next == "" {
			return sortPartitions(partitions), nil
		}
		values[placeholderCursor] = c.newUntrustedValue(next)
	}
	return nil, source.Errorf(api.SourceCursorLoop, "the list has not ended after %d pages", maxDiscoveryPageCount)
}

// selectPartitions returns a new slice of the partitions whose rows can match filter.
func (o *options) selectPartitions(listing *partitionListing, filter query.Filter) []*partition {
	matcher := o.compilePartitionFilter(filter)
	return slices.DeleteFunc(slices.Clone(listing.partitions), func(candidate *partition) bool { return !matcher.Match(&candidate.row) })
}

// compilePartitionFilter reads only the top-level operands of filter. A narrower selection would change the row order of stored tokens.
func (o *options) compilePartitionFilter(filter query.Filter) *match.Matcher {
	conjuncts := slices.DeleteFunc(slices.Clone(listConjuncts(filter)), func(conjunct query.Filter) bool {
		return slices.ContainsFunc(conjunct.ListFields(), func(name string) bool { return name != o.Partitions.Field })
	})
	return match.Compile(query.And(conjuncts...))
}

// convertListID returns id without the prefix that formatRowID gave it when the entry's only partition was one of a list.
func (c *connector) convertListID(id string) string {
	if c.Partitions.Variable == "" || c.isPartitioned() {
		return id
	}
	for _, only := range c.listConfiguredPartitions() {
		id = strings.TrimPrefix(id, only.id+partitionSeparator)
	}
	return id
}
