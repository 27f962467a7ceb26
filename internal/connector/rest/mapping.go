package rest

import (
	"errors"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/htmltext"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

var (
	jsonNumberPattern = regexp.MustCompile(`^-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][-+]?[0-9]+)?$`)
	// markupPattern finds a character reference, an end tag or a line break tag.
	markupPattern = regexp.MustCompile(`&#?\w+;|</[A-Za-z]|<(?i:br|wbr)\b`)
)

// valuePath is one path, whose value is copied, or a list of paths, whose values are collected in an array.
type valuePath struct {
	paths  []string
	isList bool
}

func (p *valuePath) UnmarshalYAML(node *yaml.Node) error {
	p.isList = node.Kind != yaml.ScalarNode
	if !p.isList {
		p.paths = []string{node.Value}
	} else if node.Decode(&p.paths) != nil || len(p.paths) == 0 {
		return errors.New("expected a path or a list of paths")
	}
	return nil
}

// memberMapping says where the API's replies hold one member of the engine's rows.
type memberMapping struct {
	valuePath
	name string
	// fieldType is zero for a member that is shown but not searchable.
	fieldType          query.FieldType
	isHTML, isRequired bool
	// isImplied is true for the default path of a field that a detail fills. The listed row may hold a count or a summary there.
	isImplied bool
}

// buildMappings returns a mapping for each key of pathByName, sorted by name.
func (o *options) buildMappings(pathByName map[string]valuePath) []memberMapping {
	var members []memberMapping
	for _, name := range slices.Sorted(maps.Keys(pathByName)) {
		field, _ := o.schema.Find(name)
		members = append(members, memberMapping{
			valuePath: pathByName[name], name: name, fieldType: field.Type,
			isHTML: slices.Contains(o.Response.HTMLFields, name), isRequired: slices.Contains(o.Response.RequiredFields, name),
		})
	}
	return members
}

// listMembers returns the mappings of the keys of response.fields, and of the declared fields.
func (o *options) listMembers() []memberMapping {
	pathByName := map[string]valuePath{}
	for _, field := range o.schema {
		pathByName[field.Name] = valuePath{paths: []string{gjson.Escape(field.Name)}}
	}
	maps.Copy(pathByName, o.Response.Fields)
	delete(pathByName, source.IDField)
	members := o.buildMappings(pathByName)
	for index, member := range members {
		_, isMapped := o.Response.Fields[member.name]
		members[index].isImplied = !isMapped && o.isDetailField(member.name)
	}
	return members
}

// suitsType reports whether found, or its first element, is a JSON value of the kind that the field of m holds.
func (m memberMapping) suitsType(found gjson.Result) bool {
	if found.IsArray() {
		found = found.Get("0")
	}
	return found.Type == gjson.String || found.Type == gjson.Number && (m.fieldType == query.Number || m.fieldType == query.Time)
}

// isDetailLink reports whether text is only the address of a detail of the row with this id.
func (c *connector) isDetailLink(id, text string) bool {
	address, _, _ := strings.Cut(text, "?")
	return !strings.ContainsAny(text, " \t\n") && slices.ContainsFunc(c.details, func(detail *detailOptions) bool {
		path, isBound := detail.Path.expandEscaped(c.bindRow(id))
		return isBound && strings.HasSuffix(strings.TrimSuffix(address, "/"), "/"+strings.Trim(path, "/"))
	})
}

// getRowValue evaluates path on item, and unwraps the result by response.value_member.
func (c *connector) getRowValue(item gjson.Result, path string) gjson.Result {
	found := item.Get(path)
	if c.Response.ValueMember != "" && found.IsObject() {
		return found.Get(c.Response.ValueMember)
	}
	return found
}

func (c *connector) readID(item gjson.Result) string {
	return getScalarText(c.getRowValue(item, c.Response.ID))
}

func newMissingIDError() *source.Error {
	return newInvalidReplyError("a row has no string or number at response.id")
}

// readTime returns the value of item by which the time orders sort.
func (c *connector) readTime(item gjson.Result) (instant time.Time, ok bool) {
	return c.readTimeField(item, source.TimeField)
}

func (c *connector) readTimeField(item gjson.Result, name string) (instant time.Time, ok bool) {
	for _, member := range c.members {
		if member.name == name && len(member.paths) > 0 {
			return c.Response.TimeFormat.parseTime(getScalarText(c.getRowValue(item, member.paths[0])))
		}
	}
	return time.Time{}, false
}

// mapRow converts a listed row. A value that cannot be read is left to unsearchable_parts, so that it blocks no row.
func (c *connector) mapRow(item gjson.Result) (*rowDraft, error) {
	draft := &rowDraft{owner: c, item: item, id: c.readID(item), members: make([]draftMember, 0, len(c.members))}
	if draft.id == "" {
		return nil, newMissingIDError()
	}
	for _, member := range c.members {
		switch {
		case member.isImplied && !member.suitsType(c.getRowValue(item, member.paths[0])):
		case member.isImplied && c.isDetailLink(draft.id, c.getRowValue(item, member.paths[0]).Str):
		case len(member.paths) == 1 && !member.isList:
			draft.copyValue(member, c.getRowValue(item, member.paths[0]))
		default:
			draft.collectValues(member, item)
		}
	}
	if c.partition != nil {
		draft.appendTexts(c.Partitions.Field, c.partition.names...)
	}
	for name := range c.Response.UnknownAddresses {
		draft.noteUnknownAddress(name, item)
	}
	draft.noteUnsearchableParts(c.Response.Unsearchable, item)
	draft.listAttachments(c.Response.Attachments, item)
	return draft, nil
}

// noteUnknownAddress applies the path in response.unknown_addresses of the field name, if any, to parent, which fills that field.
func (d *rowDraft) noteUnknownAddress(name string, parent gjson.Result) {
	if path := d.owner.Response.UnknownAddresses[name]; path != "" && isTruthy(parent.Get(path)) {
		d.readings.AddUnknownAddress(name)
	}
}

// copyValue adds found as the member, in its own shape.
func (d *rowDraft) copyValue(member memberMapping, found gjson.Result) {
	if !found.Exists() && member.isRequired {
		d.noteUnsearchable(member.name)
	}
	if converted := d.convertValue(member, found); converted != "" {
		d.members = append(d.members, draftMember{name: member.name, json: converted})
	}
}

// collectValues appends the scalars at the paths of member that are not empty to its array.
func (d *rowDraft) collectValues(member memberMapping, parent gjson.Result) {
	var collect func(gjson.Result)
	collect = func(found gjson.Result) {
		if found.IsArray() {
			for _, element := range found.ForEach {
				collect(element)
			}
		} else if converted := d.convertValue(member, found); converted != "" && converted != `""` {
			d.appendElement(member.name, converted)
		}
	}
	isPresent := false
	for _, path := range member.paths {
		found := d.owner.getRowValue(parent, path)
		isPresent = isPresent || found.Exists()
		collect(found)
	}
	if !isPresent && member.isRequired {
		d.noteUnsearchable(member.name)
	}
}

// convertValue returns found as JSON text that the engine reads as the type of member, or "" to leave it out.
func (d *rowDraft) convertValue(member memberMapping, found gjson.Result) string {
	if member.fieldType == query.Text && isDocumentTree(found) {
		return formatString(readDocumentTree(found))
	}
	d.noteCiphertext(member.name, found.Str)
	isBlank := found.Type == gjson.String && found.Str == ""
	switch {
	case found.Type == gjson.Null, isBlank && (member.fieldType == query.Time || member.fieldType == query.Number):
		return ""
	case member.fieldType == 0 && !member.isHTML:
	case found.IsArray():
		return d.convertArray(member, found)
	case member.fieldType == query.Time:
		if instant, ok := d.owner.Response.TimeFormat.parseTime(getScalarText(found)); ok {
			return `"` + instant.Format(time.RFC3339Nano) + `"`
		}
		d.noteUnsearchable(member.name)
		// The matcher keeps a row whose time it cannot read, but not one that has no time.
		if found.IsObject() && !isEmptyContainer(found) {
			return formatString(found.Raw)
		}
		if _, _, err := record.ParseTimeValue([]byte(getScalarText(found))); err == nil {
			return ""
		}
	case member.fieldType == query.Number && jsonNumberPattern.MatchString(found.Str):
		return found.Str
	case found.IsObject() && !isEmptyContainer(found), member.fieldType == query.Number && found.Type != gjson.Number:
		d.noteUnsearchable(member.name)
	case member.isHTML && found.Type == gjson.String:
		return formatString(d.convertHTML(member.name, found.Str))
	case member.fieldType == query.Text && hasMarkup(found.Str):
		d.appendAddedText(renderedTextField, d.convertHTML(renderedTextField, found.Str))
	}
	return found.Raw
}

// convertHTML returns the text of document, and keeps its other readings for the field called fieldName.
func (d *rowDraft) convertHTML(fieldName, document string) string {
	text, _ := htmltext.Read(document)
	d.convertedBytes += len(text.Value) + len(text.Alternatives)*reading.AlternativeBytes
	if len(text.Alternatives) > 0 {
		d.readings.Add(match.Readings{fieldName: {Passages: []reading.Text{text}}})
	}
	return text.Value
}

// convertArray converts each element, and returns the text of array itself if none has changed.
func (d *rowDraft) convertArray(member memberMapping, array gjson.Result) string {
	var elements []string
	isChanged := false
	for _, element := range array.ForEach {
		converted := d.convertValue(member, element)
		if converted != "" {
			elements = append(elements, converted)
		}
		isChanged = isChanged || (converted != element.Raw && element.Type != gjson.Null)
	}
	if !isChanged {
		return array.Raw
	}
	return formatArray(elements)
}

// hasMarkup tests for the first characters of markupPattern before it runs the much slower expression.
func hasMarkup(text string) bool {
	return (strings.IndexByte(text, '&') >= 0 || strings.IndexByte(text, '<') >= 0) && markupPattern.MatchString(text)
}

func formatString(text string) string { return string(record.AppendString(nil, text)) }
