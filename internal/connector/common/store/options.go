package store

import (
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Options holds the keys that the entries of all stores have. Connectors inline it in their own options.
type Options struct {
	// OrderedBy is "id" if the store orders ids as record.CompareIDs does. That depends on their type, which is
	// unknown when the capabilities are fixed; the connector verifies it once it has read the type.
	OrderedBy string `yaml:"ordered_by"`
}

// BuildCapabilities is keyset.NewCapabilities with the implicit fields and the declared order.
func (o *Options) BuildCapabilities(settings *config.Source, pushdown query.Pushdown, cursorFormat string) (source.Capabilities, error) {
	if o.OrderedBy != "" && o.OrderedBy != source.IDField {
		return source.Capabilities{}, settings.Errorf("ordered_by", "expected id, got %q", o.OrderedBy)
	}
	capabilities, err := keyset.NewCapabilities(settings, pushdown, cursorFormat)
	for index, field := range capabilities.Schema {
		if field.Type == query.Keyword || field.Type == query.Text {
			capabilities.Schema[index].Traits |= query.TraitLenientFilter
		}
	}
	capabilities.Schema = addImplicitFields(capabilities.Schema)
	capabilities.OrdersTiesByID = o.OrderedBy != ""
	capabilities.NullKeys = source.NullKeysFirst
	capabilities.ReversesTies = true
	capabilities.ReversesCursors = true
	return capabilities, err
}

// DiagnoseOrdering suggests ordered_by for a source whose ids have the order that it declares.
func DiagnoseOrdering(capabilities source.Capabilities, hasOrderedIDs bool) []source.Finding {
	if !hasOrderedIDs || !capabilities.Sortable || capabilities.OrdersTiesByID {
		return nil
	}
	return []source.Finding{{Message: "the ids have a known order; set `ordered_by: id` to resume between rows of equal time by id"}}
}
