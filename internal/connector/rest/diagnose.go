package rest

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// sampleRowCount is the number of rows that Diagnose reads with their details.
const sampleRowCount = 20

// checkOptions describes a finding of Diagnose. Without a request it is always reported.
type checkOptions struct {
	Request resource       `yaml:"request"`
	When    replyCondition `yaml:"when"`
	Message string         `yaml:"message"`
	IsFault bool           `yaml:"is_fault"`
	// If names a variable, without whose value the check is skipped.
	If string `yaml:"if"`
}

func newFault(format string, arguments ...any) source.Finding {
	return source.Finding{IsFault: true, Message: fmt.Sprintf(format, arguments...)}
}

func newWarning(format string, arguments ...any) source.Finding {
	return source.Finding{Message: fmt.Sprintf(format, arguments...)}
}

func (c *connector) Diagnose(ctx context.Context, _ []source.Connector) []source.Finding {
	first, err := c.readPage(ctx, c.newCall(c.newSampleRequest()))
	if err != nil {
		return nil // Paging shows this failure.
	}
	return slices.Concat(c.diagnoseFirstPage(ctx, first), c.diagnoseSample(ctx, first), c.diagnoseKeyCondition(ctx, first),
		c.diagnoseCredentials(ctx), c.diagnoseGiteaUnits(ctx), c.runChecks(ctx))
}

func (c *connector) newSampleRequest() source.PageRequest {
	request := source.PageRequest{Order: source.OrderSource, Limit: min(sampleRowCount, c.maxPageSize)}
	if c.Paging.Type == pagingTime {
		request.Order = source.OrderOldest
	}
	return request
}

// diagnoseFirstPage finds an API whose page numbers start before paging.first_page.
func (c *connector) diagnoseFirstPage(ctx context.Context, first *page) []source.Finding {
	if c.Paging.Type != pagingPage || c.Paging.FirstPage < 1 {
		return nil
	}
	sent := first.sent
	sent.offset = -int64(sent.limit)
	earlier, err := c.readPage(ctx, sent)
	if err != nil || len(earlier.items) == 0 {
		return nil
	}
	// An API may answer an invalid number with its first or its last page. A real page 0 is full or the only one.
	firstIDs := c.listIDs(first)
	overlaps := slices.ContainsFunc(c.listIDs(earlier), func(id string) bool { return slices.Contains(firstIDs, id) })
	if overlaps || (!earlier.isFull && len(firstIDs) > 0) {
		return nil
	}
	return []source.Finding{newFault("page %d has rows that no search reads; set paging.first_page to %[1]d", c.Paging.FirstPage-1)}
}

// diagnoseKeyCondition finds an API that answers a condition on the key with no rows.
func (c *connector) diagnoseKeyCondition(ctx context.Context, first *page) []source.Finding {
	sent := c.newCall(c.newSampleRequest())
	if c.Paging.Type != pagingKeyset || len(first.items) < 2 || !c.bindKey(sent.values, getScalarText(c.getRowValue(first.items[0], c.Paging.Key))) {
		return nil
	}
	if err := c.checkRangeConditions(ctx, sent); httpsource.HasCode(err, api.SourceInvalidResponse) {
		return []source.Finding{newFault("%v", err)}
	}
	return nil
}

// diagnoseSample names the fields and details that cannot be read in the first rows.
func (c *connector) diagnoseSample(ctx context.Context, first *page) []source.Finding {
	items := first.items[:min(len(first.items), sampleRowCount)]
	countByPart := map[string]int{}
	for _, item := range items {
		draft, err := c.mapRow(item)
		if err == nil {
			err = c.newRowReader(source.PageRequest{}).addDetails(ctx, draft)
		}
		if err != nil {
			return []source.Finding{newFault("a row of the first page cannot be read: %v", err)}
		}
		for _, part := range draft.unsearchableParts {
			countByPart[part]++
		}
	}
	// Other parts are named by row content, such as a file name.
	var findings []source.Finding
	for _, member := range c.members {
		if count := countByPart[member.name]; count > 0 && !member.isImplied {
			findings = append(findings, newWarning("field %q is withheld or not a %s in %d of the first %d rows, which unsearchable:true "+
				"finds; check the account's rights, response.fields and response.time_format", member.name, member.fieldType, count, len(items)))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(c.Details)) {
		if count := countByPart[name]; c.Details[name] == nil {
			findings = append(findings, newWarning("details.%s is turned off, so its content is not searched", name))
		} else if count > 0 {
			findings = append(findings, newWarning("details.%s cannot be read for %d of the first %d rows, which unsearchable:true "+
				"finds; check the account's rights", name, count, len(items)))
		}
	}
	if isShort := len(first.items) < first.sent.limit; isShort && c.Response.SkipEmptyRows && first.total > int64(len(first.items)) {
		findings = append(findings, newWarning("the API counts rows that it hides from this account, and no search finds them: "+
			"the first page has %d of %d", len(first.items), min(first.total, int64(first.sent.limit))))
	}
	return findings
}

func (c *connector) runChecks(ctx context.Context) []source.Finding {
	var findings []source.Finding
	for _, name := range slices.Sorted(maps.Keys(c.Checks)) {
		check := c.Checks[name]
		if check == nil || check.If != "" && c.Variables[check.If] == "" {
			continue
		}
		if check.Request.Path != "" {
			received, err := c.fetchResource(ctx, check.Request, c.bindVariables(), nil)
			if received == nil {
				findings = append(findings, newWarning("checks.%s could not run: %v", name, err))
			}
			if received == nil || !check.When.matchesReply(received) {
				continue
			}
		}
		findings = append(findings, source.Finding{IsFault: check.IsFault, Message: c.expandMessage(check.Message)})
	}
	return findings
}

// Diagnose asks each partition for one row.
func (p *partitionedConnector) Diagnose(ctx context.Context, _ []source.Connector) []source.Finding {
	listing, err := p.fetchListing(ctx)
	if err != nil {
		return []source.Finding{newFault("%v", err)}
	}
	partitions := listing.partitions
	var mutex sync.Mutex
	namesByReason := map[string][]string{}
	err = runConcurrently(ctx, maxParallelPartitions, partitions, func(ctx context.Context, current *partition) error {
		reason, err := p.base.bindPartition(current).findUnservedReason(ctx)
		if reason != "" {
			mutex.Lock()
			defer mutex.Unlock()
			namesByReason[reason] = append(namesByReason[reason], cmp.Or(cmp.Or(current.names...), current.id))
		}
		return err
	})
	findings := p.base.runChecks(ctx)
	if len(partitions) > 0 {
		findings = append(findings, p.base.bindPartition(partitions[0]).diagnoseCredentials(ctx)...)
	}
	if err != nil {
		findings = append(findings, newFault("a partition cannot be read, which fails every search that selects it: %v", err))
	}
	listName := "variables." + p.base.Partitions.Variable
	if p.base.isDiscovered() {
		listName = "partitions.list"
	}
	for _, reason := range slices.Sorted(maps.Keys(namesByReason)) {
		names := slices.Sorted(slices.Values(namesByReason[reason]))
		finding := newWarning("%d of the %d entries of %s are not searched (%s), among them %s; unsearchable:true names all",
			len(names), len(partitions), listName, reason, strings.Join(names[:min(len(names), sampleRowCount)], ", "))
		finding.IsFault = !p.base.isDiscovered() || len(names) == len(partitions)
		findings = append(findings, finding)
	}
	return findings
}
