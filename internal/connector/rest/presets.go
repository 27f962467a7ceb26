package rest

import (
	"cmp"
	"embed"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/suggest"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/common/pinning"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

//go:embed presets/*.yaml
var presetFiles embed.FS

var sortParameterPattern = regexp.MustCompile(`(?i)sort|order|direction`)

// projectionParameters are those by which the presets list the members of a row.
var projectionParameters = []string{"$select", "fields", "sysparm_fields"}

// loadOptions decodes the preset that settings names, then settings itself. Mappings merge by key; other values
// replace the preset's.
func loadOptions(settings *config.Source) (*options, error) {
	var own options
	if err := settings.DecodeOptions(&own); err != nil {
		return nil, err
	}
	merged := &options{
		Request:     requestOptions{Method: "GET", PipelineDepth: defaultPipelineDepth},
		Response:    responseOptions{Rows: "@this", ID: "id", MaxBytes: defaultMaxReplyBytes},
		Paging:      pagingOptions{FirstPage: 1, KeyType: keyInteger},
		Filter:      filterOptions{Syntax: syntaxPlain, Separator: " AND "},
		Attachments: attachmentOptions{ID: "id", Name: "name"},
		MaxIDBytes:  defaultMaxIDBytes, maxPageSize: defaultMaxPageSize, maxCursorBytes: defaultMaxCursorBytes,
	}
	if own.Preset != "" {
		preset, err := loadPreset(settings, own.Preset)
		if err != nil {
			return nil, err
		}
		if err := merged.applyLayer(preset); err != nil {
			return nil, err
		}
		merged.presetParticipants = preset.Participants
		merged.dropOverriddenClaims(&own, settings)
		merged.addressNotices = merged.listAddressNotices(&own)
	}
	if err := merged.applyLayer(settings); err != nil {
		return nil, err
	}
	merged.hasCredentials = pinning.HasCredentials(settings)
	merged.isAnonymous = own.Request.CredentialsCheck == "" && !merged.hasCredentials
	merged.deriveDefaults()
	return merged, nil
}

// dropOverriddenClaims removes from a preset what holds only for its own request, where the entry own changes that.
func (o *options) dropOverriddenClaims(own *options, settings *config.Source) {
	changesRows := own.Response.Rows != "" || own.Response.ID != ""
	changesOrder := len(own.Orders) > 0 || own.Paging.Type != "" || len(own.Response.Fields[source.TimeField].paths) > 0
	changesScope := own.Request.Path != "" || own.Filter.Clauses != nil
	for name := range own.Request.Query {
		changesOrder = changesOrder || sortParameterPattern.MatchString(name)
		changesScope = changesScope || !slices.Contains(projectionParameters, name)
	}
	if changesRows || changesOrder || own.Request.Path != "" {
		o.OrderedBy = ""
		o.OrdersTiesByID = false
	}
	if changesRows || len(own.Response.Fields[source.TimeField].paths) > 0 {
		o.nullKeys = ""
	}
	if own.Request.Path != "" {
		o.Supplement = nil
	}
	if changesRows || changesScope {
		o.Record = nil
		o.Description = nil
	}
	o.adoptProjection(own)
	if changesRows {
		o.Details, o.Supplement = nil, nil
		o.Content = nil
		o.Response.Attachments = ""
		o.Response.RequiredFields = nil
	}
	// A constant or an alias of the entry replaces the preset's field.
	o.schema = slices.DeleteFunc(o.schema, func(field query.Field) bool {
		return settings.Constants[field.Name] != "" || settings.Aliases[field.Name] != ""
	})
}

// adoptProjection keeps the members that the entry own leaves out of its list out of a preset's other requests too. An original holds
// every member, so the row as the API lists it takes its place.
func (o *options) adoptProjection(own *options) {
	splitMembers := func(candidates alternatives) []string {
		text, _ := candidates.expandFirst(nil)
		return strings.Split(strings.ToLower(strings.ReplaceAll(text, " ", "")), ",")
	}
	for _, name := range projectionParameters {
		selected, isOverridden := own.Request.Query[name]
		if !isOverridden {
			continue
		}
		if o.Record != nil {
			parameters := map[string]alternatives{}
			maps.Copy(parameters, o.Record.Query)
			parameters[name] = selected
			o.Record.Query = parameters
		}
		isOmitted := func(member string) bool { return !slices.Contains(splitMembers(selected), member) }
		required := o.Request.Query[name]
		if o.RequiredMembers != "" {
			required = alternatives{template(o.RequiredMembers)}
		}
		if slices.ContainsFunc(splitMembers(required), isOmitted) && isOmitted("*all") {
			o.Content, o.Supplement = nil, nil
		}
	}
}

func loadPreset(settings *config.Source, name string) (*config.Source, error) {
	content, err := presetFiles.ReadFile("presets/" + strings.ToLower(name) + ".yaml")
	if err != nil {
		return nil, settings.Errorf("preset", "unknown preset %q%s", name, suggest.FormatHint(name, listPresetNames()))
	}
	return config.ParseSource(string(content))
}

func listPresetNames() []string {
	names, _ := fs.Glob(presetFiles, "presets/*") // Only a malformed pattern fails.
	for index, path := range names {
		names[index] = strings.TrimSuffix(strings.TrimPrefix(path, "presets/"), ".yaml")
	}
	return names
}

func (o *options) applyLayer(layer *config.Source) error {
	o.maxPageSize = cmp.Or(layer.MaxPageSize, o.maxPageSize)
	o.nullKeys, o.readMode = cmp.Or(source.NullKeys(layer.NullKeys), o.nullKeys), layer.ReadMode
	o.maxCursorBytes = cmp.Or(layer.MaxCursorBytes, o.maxCursorBytes)
	// The sort is stable, so the layer's field precedes and replaces an earlier one of the same name.
	o.schema = slices.Concat(layer.Fields, o.schema)
	slices.SortStableFunc(o.schema, func(left, right query.Field) int { return strings.Compare(left.Name, right.Name) })
	o.schema = slices.CompactFunc(o.schema, func(left, right query.Field) bool { return left.Name == right.Name })
	return layer.DecodeOptions(o)
}
