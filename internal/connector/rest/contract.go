package rest

import (
	"errors"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/internal/source"
)

// No reply shows that an API has a result cap, or that it has answered wrong credentials with its public rows. An entry declares
// both, or its source is unverified. See journal/decisions/rest-contract.md.

// declaredNone is the value of a declaration which says that the API needs no such guard.
const declaredNone = "none"

// resultCap is the value of response.max_results. Zero is undeclared.
type resultCap int64

// noResultCap is the value declaredNone.
const noResultCap resultCap = -1

func (r *resultCap) UnmarshalYAML(node *yaml.Node) error {
	if strings.EqualFold(node.Value, declaredNone) {
		*r = noResultCap
		return nil
	}
	var rowCount int64
	if node.Decode(&rowCount) != nil || rowCount < 0 {
		return errors.New("expected a count that is not negative, or none")
	}
	*r = resultCap(rowCount)
	return nil
}

func (r resultCap) isDeclared() bool { return r != 0 }

// getRowCount returns 0 unless the entry declares a number.
func (r resultCap) getRowCount() int64 { return max(int64(r), 0) }

// isReached reports whether the API may withhold the rows after the first rowCount of a query.
func (r resultCap) isReached(rowCount int64) bool { return r > 0 && rowCount >= int64(r) }

func (o *options) isContractDeclared() bool {
	return o.Response.MaxResults.isDeclared() && o.Request.CredentialsCheck != ""
}

func reportUnverified(request source.PageRequest) {
	if request.IsUnverified != nil {
		*request.IsUnverified = true
	}
}

// newResultCapError names the settings that can make the list readable.
func (c *connector) newResultCapError() *source.Error {
	cause := "a result cap"
	if maxResults := c.Response.MaxResults.getRowCount(); maxResults > 0 {
		cause += "; response.max_results is " + strconv.FormatInt(maxResults, 10)
	}
	remedy := "narrow the query"
	if c.hasTimeCursors(source.OrderOldest) && c.isSortable() && !c.getNullKeys().IsDeclared() {
		remedy += ", or declare null_keys so that a time can pass the cap"
	}
	if c.hasExactTotal() {
		remedy += ", or set response.total_is_estimate if the total counts rows that the API hides"
	}
	if !c.Response.MaxResults.isDeclared() {
		remedy += "; `fedsearch check` prints the value of response.max_results"
	}
	failure := newInvalidReplyError("the API withholds further matching rows (%s); %s", cause, remedy)
	failure.IsResultCap = true
	return failure
}

// GetMaxResults returns the number in response.max_results, or 0.
func (c *connector) GetMaxResults() (rowCount int64, isDeclared bool) {
	return c.Response.MaxResults.getRowCount(), c.Response.MaxResults.isDeclared()
}

// CloneUndeclared returns a connector for `fedsearch check` that reads each list until the API ends it, and sends no request for
// a hidden result cap.
func (c *connector) CloneUndeclared() source.Connector { return c.cloneUndeclared() }

func (c *connector) cloneUndeclared() *connector {
	cloned, options := *c, *c.options
	cloned.options, cloned.isLookup = &options, true
	options.Response.MaxResults, options.nullKeys = noResultCap, ""
	return &cloned
}

// GetMaxResults is that of one partition.
func (p *partitionedConnector) GetMaxResults() (rowCount int64, isDeclared bool) {
	return p.base.GetMaxResults()
}

// CloneUndeclared is that of the connector for one partition.
func (p *partitionedConnector) CloneUndeclared() source.Connector {
	return newPartitionedConnector(p.base.cloneUndeclared())
}
