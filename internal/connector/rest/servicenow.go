package rest

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

var (
	// scopeColumnPattern captures the column of a condition in an encoded query. Operators and keywords are in upper case.
	// Of a label that is typed in place of a column, it captures the first word.
	scopeColumnPattern = regexp.MustCompile(`^\s*(?:OR)?([A-Z]?[a-z][a-z0-9_.]*)[A-Z=!<> ]`)
	// scopeNoisePattern matches an escaped separator, and the conditions on a related list, whose columns are those of another table.
	scopeNoisePattern = regexp.MustCompile(`\^\^|RLQUERY.*?ENDRLQUERY|SUBQUERY.*?ENDSUBQUERY|JOIN[a-z].*`)
	// pseudoColumnPattern matches the names that an encoded query accepts although they are no columns.
	pseudoColumnPattern = regexp.MustCompile(`(^|\.)(variables|questions|sys_tags)(\.|$)`)
)

func (o *options) isServiceNow() bool { return strings.EqualFold(o.Preset, "servicenow") }

// noteCiphertext lists the field called name if text has one of the noncharacters with which ServiceNow frames an encrypted value.
func (d *rowDraft) noteCiphertext(name, text string) {
	if d.owner.isServiceNow() && strings.ContainsFunc(text, func(character rune) bool { return character >= 0xFDD0 && character <= 0xFDEF }) {
		d.noteUnsearchable(extract.ReasonEncrypted.FormatPart(name))
	}
}

// listScopeColumns returns the sorted columns that the conditions of scope, an encoded query, name.
func listScopeColumns(scope string) (columns []string) {
	for condition := range strings.SplitSeq(scopeNoisePattern.ReplaceAllString(scope, " "), "^") {
		if found := scopeColumnPattern.FindStringSubmatch(condition); found != nil && !pseudoColumnPattern.MatchString(strings.ToLower(found[1])) {
			columns = append(columns, strings.ToLower(found[1]))
		}
	}
	slices.Sort(columns)
	return slices.Compact(columns)
}

// checkScopeColumns fails if variables.scope names a column that the table lacks. ServiceNow ignores such a condition or, with the
// property glide.invalid_query.returns_no_rows, matches no row. Only a success is remembered.
func (c *connector) checkScopeColumns(ctx context.Context) error {
	scope := c.Variables["scope"]
	if !c.isServiceNow() || scope == "" || c.hasValidScope.Load() {
		return nil
	}
	err := httpsource.RetryRowRequest(ctx, func() error {
		scopeHasRows, _, err := c.probeTable(ctx, scope, "sys_id")
		if err != nil {
			return err
		}
		return runConcurrently(ctx, minWarmConnectionCount, listScopeColumns(scope), func(ctx context.Context, column string) error {
			isUnknown, err := c.isUnknownColumn(ctx, column, scopeHasRows)
			if isUnknown {
				return newInvalidReplyError("the table has no column %q that the account may query, so ServiceNow does not apply "+
					"that condition; correct variables.scope", column)
			}
			return err
		})
	})
	c.hasValidScope.Store(err == nil)
	return err
}

// isUnknownColumn reports whether a contradiction on column matches a row, or a tautology on it matches none of a table that has rows.
func (c *connector) isUnknownColumn(ctx context.Context, column string, scopeHasRows bool) (bool, error) {
	hasRows, hasColumn, err := c.probeTable(ctx, column+"ISEMPTY^"+column+"ISNOTEMPTY", column)
	if err != nil || hasRows || scopeHasRows {
		return hasRows && !hasColumn, err
	}
	if hasRows, _, err = c.probeTable(ctx, column+"ISEMPTY^OR"+column+"ISNOTEMPTY", column); err != nil || hasRows {
		return false, err
	}
	hasRows, hasColumn, err = c.probeTable(ctx, "sys_idISNOTEMPTY", column)
	return hasRows && !hasColumn, err
}

// probeTable reports whether a row of the table satisfies conditions, and whether the reply shows its column.
func (c *connector) probeTable(ctx context.Context, conditions, column string) (hasRows, hasColumn bool, _ error) {
	values := c.bindVariables()
	values["scope"] = newTrustedValue(conditions)
	parameters := map[string]alternatives{"sysparm_query": {"{scope}"}, "sysparm_fields": {template("sys_id," + column)}, "sysparm_limit": {"1"}}
	received, err := c.fetchResource(ctx, resource{Path: c.Request.Path, Query: parameters}, values, nil)
	if err != nil {
		return false, false, err
	}
	row := received.body.Get(c.Response.Rows + ".0")
	return row.Exists() || received.readTotal(c.Response.Total) > 0, row.Get(gjson.Escape(column)).Exists(), nil
}
