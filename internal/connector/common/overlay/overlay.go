// Package overlay adds the fields that the configuration defines to a connector of any type: constants, aliases and
// the list of participants. The inner connector sees only its own fields.
package overlay

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

type connector struct {
	source.Connector
	capabilities source.Capabilities
	// constants holds one member for each constant.
	constants     record.Record
	targetByAlias map[string]string
	// aliases is sorted, so that a row has the same bytes on every node.
	aliases []string
	// declaredAliases lacks the derived ones. The rows of a walk of format 6 have only these, since its positions hold hashes of rows.
	declaredAliases []string
}

// Wrap returns inner with the constants, aliases and participants of settings, or inner itself if there are none.
func Wrap(settings *config.Source, inner source.Connector) (source.Connector, error) {
	if len(settings.Constants)+len(settings.Aliases)+len(settings.Participants) == 0 {
		return inner, nil
	}
	c := &connector{Connector: inner, capabilities: inner.Capabilities()}
	var err error
	c.capabilities.Schema, c.targetByAlias, err = extendSchema(settings, c.capabilities.Schema)
	if err != nil {
		return nil, err
	}
	c.aliases, c.declaredAliases = slices.Sorted(maps.Keys(c.targetByAlias)), slices.Sorted(maps.Keys(settings.Aliases))
	var builder record.Builder
	builder.Reset("")
	for _, name := range slices.Sorted(maps.Keys(settings.Constants)) {
		builder.AddString(name, strings.TrimSpace(settings.Constants[name]))
	}
	if err := builder.Finish(&c.constants); err != nil {
		return nil, err
	}
	c.capabilities.ClosedFields = c.listClosedFields()
	c.capabilities.MaxRowBytes = c.computeMaxRowBytes(c.capabilities.MaxRowBytes)
	for _, alias := range c.aliases {
		c.capabilities.FileLimit = addLimitedAlias(c.capabilities.FileLimit, alias, c.targetByAlias[alias])
		for _, notice := range inner.Capabilities().Notices {
			if notice.Field == c.targetByAlias[alias] {
				notice.Field = alias
				c.capabilities.Notices = append(slices.Clip(c.capabilities.Notices), notice)
			}
		}
	}
	return c, nil
}

// addLimitedAlias returns a copy of limit, which may be nil, that covers alias wherever it covers target.
func addLimitedAlias(limit *source.FileLimit, alias, target string) *source.FileLimit {
	if limit == nil {
		return nil
	}
	extended := *limit
	if slices.Contains(limit.FieldNames, target) {
		extended.FieldNames = append(slices.Clip(limit.FieldNames), alias)
	}
	if slices.Contains(limit.TextFieldNames, target) {
		extended.TextFieldNames = append(slices.Clip(limit.TextFieldNames), alias)
	}
	return &extended
}

// computeMaxRowBytes returns the size that a row of innerBytes can have once it is extended.
func (c *connector) computeMaxRowBytes(innerBytes int) int {
	maxCopyCount, addedBytes := 0, len(c.constants.JSON)
	copyCountByTarget := map[string]int{}
	for alias, target := range c.targetByAlias {
		copyCountByTarget[target]++
		maxCopyCount = max(maxCopyCount, copyCountByTarget[target])
		addedBytes += len(record.AppendString([]byte(",:"), alias))
	}
	return innerBytes*(1+maxCopyCount) + addedBytes
}

// Unwrap lets source.As find the optional interfaces that involve neither a filter nor a row.
func (c *connector) Unwrap() source.Connector { return c.Connector }

func (c *connector) Capabilities() source.Capabilities { return c.capabilities }

// translateFilter returns filter over the fields of the inner connector.
func (c *connector) translateFilter(filter query.Filter) query.Filter {
	return filter.MapPredicates(func(leaf query.Filter) query.Filter {
		if c.constants.GetValue(leaf.Predicate.Field) != nil {
			return query.NewConstant(match.Compile(leaf).Match(&c.constants))
		}
		target, isAlias := c.targetByAlias[leaf.Predicate.Field]
		if !isAlias {
			return leaf
		}
		renamed := *leaf.Predicate
		renamed.Field = target
		if renamed.Superset != nil {
			renamed.Superset = new(c.translateFilter(*renamed.Superset))
		}
		return query.NewFilter(renamed)
	})
}

// TranslateFilter returns filter as inner receives it from wrapped, which any number of calls of Wrap have made of inner.
func TranslateFilter(filter query.Filter, wrapped, inner source.Connector) query.Filter {
	for wrapped != inner {
		layer := wrapped.(*connector)
		filter, wrapped = layer.translateFilter(filter), layer.Connector
	}
	return filter
}

// TranslateFieldName is TranslateFilter for the name of a field.
func TranslateFieldName(name string, wrapped, inner source.Connector) string {
	for wrapped != inner {
		layer := wrapped.(*connector)
		name, wrapped = cmp.Or(layer.targetByAlias[name], name), layer.Connector
	}
	return name
}

// GetAliases returns the target of each alias of the outermost overlay in wrapped, including the derived ones. The caller must not change it.
func GetAliases(wrapped source.Connector) map[string]string {
	if layer, isFound := source.As[*connector](wrapped); isFound {
		return layer.targetByAlias
	}
	return nil
}

// RejectsAllRows reports whether filter is false for every row of wrapped, given the constants of the overlays in it.
func RejectsAllRows(filter query.Filter, wrapped source.Connector) bool {
	for layer, isFound := source.As[*connector](wrapped); isFound; layer, isFound = source.As[*connector](layer.Connector) {
		filter = layer.translateFilter(filter)
	}
	return filter.Kind == query.KindFalse
}

func (c *connector) ClassifyPredicate(predicate *query.Predicate) query.Pushdown {
	classifier, hasClassifier := source.As[source.PredicateClassifier](c.Connector)
	if !hasClassifier || c.constants.GetValue(predicate.Field) != nil {
		return query.PushdownExact
	}
	return classifier.ClassifyPredicate(c.translateFilter(query.NewFilter(*predicate)).Predicate)
}

func (c *connector) LoadPushdownTest(ctx context.Context) (func(*query.Predicate) bool, error) {
	explainer, canExplain := source.As[source.PushdownExplainer](c.Connector)
	if !canExplain {
		return nil, errors.ErrUnsupported
	}
	isPushed, err := explainer.LoadPushdownTest(ctx)
	return func(predicate *query.Predicate) bool {
		inner := c.translateFilter(query.NewFilter(*predicate))
		return inner.Kind != query.KindPredicate || isPushed(inner.Predicate)
	}, err
}

func (c *connector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	request.Filter, request.Residual = c.translateFilter(request.Filter), c.translateFilter(request.Residual)
	if request.Filter.Kind == query.KindFalse || request.Residual.Kind == query.KindFalse {
		return source.Cursor{}, nil
	}
	if target, isAlias := c.targetByAlias[source.TimeField]; isAlias {
		request.RetainedFields = []string{target}
	}
	aliases := c.aliases
	if request.RuleRevision == source.RuleRevisionFormat6 {
		aliases = c.declaredAliases
	}
	return c.Connector.FetchPage(ctx, request, c.extendRows(aliases, yield))
}

func (c *connector) CountRows(ctx context.Context, filter query.Filter) (api.HitCount, error) {
	filter = c.translateFilter(filter)
	if filter.Kind == query.KindFalse {
		return api.HitCount{Exact: true}, nil
	}
	if counter, canCount := source.As[source.Counter](c.Connector); canCount {
		return counter.CountRows(ctx, filter)
	}
	return api.HitCount{}, errors.ErrUnsupported
}

func (c *connector) FetchRecord(ctx context.Context, id string, yield func(*source.Row) error) error {
	if reader, canRead := source.As[source.RecordReader](c.Connector); canRead {
		return reader.FetchRecord(ctx, id, c.extendRows(c.aliases, yield))
	}
	return errors.ErrUnsupported
}

func (c *connector) OpenContent(ctx context.Context, id string) (*source.Content, error) {
	if reader, canRead := source.As[source.RecordReader](c.Connector); canRead {
		return reader.OpenContent(ctx, id)
	}
	return nil, errors.ErrUnsupported
}

// extendRows returns yield for the rows of the inner connector.
func (c *connector) extendRows(aliases []string, yield func(*source.Row) error) func(*source.Row) error {
	if len(c.constants.Members)+len(c.aliases) == 0 {
		return yield
	}
	var extended source.Row
	return func(row *source.Row) error {
		if row.Excluded {
			return yield(row)
		}
		buffers := extended.Record
		extended = *row
		extended.Record = buffers
		extended.ID = row.ID
		extended.Members = append(extended.Members[:0], row.Members...)
		extended.JSON = append(extended.JSON[:0], row.JSON...)
		for _, member := range c.constants.Members {
			extended.SetMember(member.Name, member.Value)
		}
		for _, alias := range aliases {
			value := row.GetValue(c.targetByAlias[alias])
			switch {
			case c.targetByAlias[alias] == query.IDField:
				value = record.AppendString(nil, string(row.ID))
			case value == nil && row.GetValue(alias) != nil:
				value = []byte("null") // The row's own undeclared member must not answer for the alias.
			case value == nil:
				continue
			}
			extended.SetMember([]byte(alias), value)
		}
		c.addUnsearchedAliases(&extended.Record)
		c.addUnparsedAliases(&extended.Record)
		match.AddAliases(&extended.Record, c.targetByAlias)
		return yield(&extended)
	}
}

// addUnsearchedAliases adds the aliases of the fields in query.UnsearchedFieldsMember to that member.
func (c *connector) addUnsearchedAliases(row *record.Record) {
	names := match.ListUnsearchedFields(row)
	innerCount := len(names)
	for _, alias := range c.aliases {
		if innerCount > 0 && slices.Contains(names, c.targetByAlias[alias]) {
			names = append(names, alias)
		}
	}
	if len(names) > innerCount {
		value, _ := json.Marshal(names) // Strings are always valid.
		row.SetMember([]byte(query.UnsearchedFieldsMember), value)
	}
}

// addUnparsedAliases does the same for query.UnparsedValuesMember.
func (c *connector) addUnparsedAliases(row *record.Record) {
	valueByField := match.GetUnparsedValues(row)
	innerCount := len(valueByField)
	for _, alias := range c.aliases {
		if value, isUnparsed := valueByField[c.targetByAlias[alias]]; isUnparsed {
			valueByField[alias] = value
		}
	}
	if len(valueByField) > innerCount {
		value, _ := json.Marshal(valueByField) // The values were parsed before.
		row.SetMember([]byte(query.UnparsedValuesMember), value)
	}
}
