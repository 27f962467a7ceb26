package postgres

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/connector/common/spelling"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
)

// The expressions that widen a condition for query.Predicate.IsLenientAtSource.

const (
	// mailboxExpression is found in every keyword of which a part can match: Name <address>, an address beside a
	// delimiter or between apostrophes, or an store.UnreadableAddressExpression. The range &-) includes the apostrophe, so
	// that the expression needs no escape in an SQL literal.
	mailboxExpression = `>|(^[&-)]|[]["(),:;<[:space:]]).*@|@.*[]["&-),:;<[:space:]]|` + store.UnreadableAddressExpression

	// unspacedCharacters includes the scripts that are written without spaces.
	unspacedCharacters = `[^\u0001-\u0e00]`
	lineWrapExpression = `[ \t\r]*\n[ \t\r>]*`
	// lenientRegexpCount is the number of expressions of this file that a statement can have.
	lenientRegexpCount = 4
)

var (
	invisibleCharacters  = spelling.EscapeToASCII(spelling.InvisibleCharacters)
	repairableExpression = spelling.RepairableExpression
	unusualExpression    = spelling.UnusualExpression
)

func isLenientKeyword(predicate *query.Predicate) bool {
	return predicate.IsLenientAtSource && predicate.Type == query.Keyword && !store.IsWordSearch(predicate)
}

// formatRepair is fold.Repair for the text value. It also joins lines between other characters outside ASCII, which hides no match
// from spelling.FormatPhraseRegexp.
func formatRepair(value string) string {
	return fmt.Sprintf(`regexp_replace(translate(regexp_replace(%s, $re$[%s]$re$, '', 'g'), 'İı', 'ii'), `+
		`$re$([iI])\u0307+|(%s)%s(?=%[3]s)$re$, $re$\1\2$re$, 'g')`, value, invisibleCharacters, unspacedCharacters, lineWrapExpression)
}

// formatMailboxSearch accepts the values that satisfy one of predicates by a name or an address inside them.
func (f *filterFormatter) formatMailboxSearch(field field, predicates []*query.Predicate) string {
	var expressions []string
	if !f.isIndexCondition && f.table.locale.isUTF8() {
		expressions = f.mergeRegexps(predicates, store.FormatKeywordRegexp)
		if !f.reserveRegexps(len(expressions), true) {
			expressions = nil
		}
		if expressions != nil && store.AcceptsUnreadableAddresses(predicates) {
			expressions[0] += "|" + store.UnreadableAddressExpression
		}
	}
	return field.formatAny(func(value string) string {
		f.byteCostByField[field.name] += computeByteCost(mailboxExpression)
		f.repairCostByField[field.name] += computeByteCost(expressions...)
		condition := f.formatRegexpMatch(value, mailboxExpression)
		if expressions != nil {
			condition += " AND " + f.formatRegexpMatch(value, expressions...)
		}
		return condition + f.formatTaggedAlternative(value, predicates)
	})
}

// formatTaggedAlternative extends a condition to a value that starts with the local part of one of predicates and a plus sign.
func (f *filterFormatter) formatTaggedAlternative(value string, predicates []*query.Predicate) string {
	var localParts []string
	for _, predicate := range predicates {
		if localPart, _, _ := strings.Cut(predicate.Value, "@"); predicate.AcceptsTags {
			localParts = append(localParts, strings.ToLower(localPart))
		}
	}
	if localParts == nil {
		return ""
	}
	slices.Sort(localParts)
	localParts = slices.Compact(localParts)
	lowered := "lower(" + value + ` COLLATE "C")`
	if !f.isIndexCondition {
		return fmt.Sprintf(" OR %s AND split_part(%s, '+', 1) = ANY (%s::text[])", formatTagTest(value), lowered, f.statement.bindArray(localParts))
	}
	ranges := make([]string, len(localParts))
	for index, localPart := range localParts {
		// The comma follows the plus sign in ASCII.
		ranges[index] = fmt.Sprintf("%[1]s >= %[2]s::text || '+' AND %[1]s < %[2]s::text || ','", lowered, f.statement.bind(localPart))
	}
	return " OR " + formatTagTest(value) + " AND (" + strings.Join(ranges, " OR ") + ")"
}

// formatTagTest accepts a value that may be a tagged address.
func formatTagTest(value string) string { return value + ` COLLATE "C" LIKE '%+%'` }

// formatKeywordWordSearch searches the keyword field for the words of predicates as if it were a text. It also accepts an unreadable
// address, since the words may stand for a pattern of addresses.
func (f *filterFormatter) formatKeywordWordSearch(field field, predicates []*query.Predicate) string {
	field.fieldType = query.Text
	return f.formatSearch(field, predicates) + " OR " + field.formatAny(func(value string) string {
		f.byteCostByField[field.name] += computeByteCost(store.UnreadableAddressExpression)
		return f.formatRegexpMatch(value, store.UnreadableAddressExpression)
	})
}
