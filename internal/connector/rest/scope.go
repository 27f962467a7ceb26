package rest

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"strings"

	"github.com/fedsearch/fedsearch/internal/connector/common/pinning"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A scope shows only the description, the host and hashes, because a secret can be in any other part of an address. It ends with
// an id, by which an export compares scopes.

func (c *connector) DescribeScope() string {
	return c.formatScope(c.describeRows(c.bindVariables()), c.Variables)
}

// DescribeScope adds a hash of the selection of partitions, unless the description states it. Another selection keeps every position,
// so only the scope shows an export that it has changed.
func (p *partitionedConnector) DescribeScope() string {
	c := p.base
	values, hash, isStated := c.bindVariables(), c.discoveryHash, false
	description := c.describeRows(values)
	if !c.isDiscovered() {
		values[c.Partitions.Variable] = newTrustedValue("*")
		hash, isStated = 0, c.describeRows(values) != description
		for _, listed := range c.listConfiguredPartitions() {
			hash += listed.hash
		}
	}
	if hash != 0 && !isStated {
		description += fmt.Sprintf(" (list %08x)", uint32(hash))
	}
	variables := maps.Clone(c.Variables)
	variables[c.Partitions.Variable] = fmt.Sprint(c.isDiscovered(), hash)
	return c.formatScope(description, variables)
}

func (c *connector) describeRows(values bindings) string {
	redacted := maps.Clone(values)
	for name, bound := range values {
		if pinning.IsCredentialName(name) {
			redacted[name] = newTrustedValue(redactCredential(name, bound.text))
		}
	}
	if description, isBound := c.Description.expandFirst(redacted); isBound {
		return description
	}
	return "the rows of the API"
}

// redactCredential returns name and 16 bits of a hash. Another credential may select other rows, so the scope must change with it.
func redactCredential(name, text string) string {
	return fmt.Sprintf("{%s:%.2x}", name, sha256.Sum256([]byte(text)))
}

// formatScope completes description. variables are those that select the rows.
func (c *connector) formatScope(description string, variables map[string]string) string {
	selection := maps.Clone(variables)
	for name, text := range variables {
		if pinning.IsCredentialName(name) {
			selection[name] = redactCredential(name, text)
		}
	}
	id := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", pinning.RemoveAccountHash(c.addressID), c.Request.Path, selection, c.Request.Query["type"]))
	address := c.baseURL.Host + source.FormatIDRemark(c.Response.ID, c.addressID)
	text := strings.TrimSuffix(description+" on "+address+"; "+c.describeUnservedPartitions(), "; ")
	if c.NotSearched != "" {
		text += "; not searched: " + c.NotSearched
	}
	return fmt.Sprintf("%s (scope %.4x)", text, id)
}

// GetScopeID returns the value of scope_id under which the positions of this entry stay valid.
func (c *connector) GetScopeID() string { return c.addressID }

// GetScopeID is that of the connector for one partition.
func (p *partitionedConnector) GetScopeID() string { return p.base.addressID }
