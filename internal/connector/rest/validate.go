package rest

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/suggest"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

var placeholdersByPagingType = map[string][]string{
	pagingCursor: {placeholderCursor},
	pagingLink:   {placeholderCursor},
	pagingOffset: {placeholderOffset},
	pagingPage:   {placeholderPage},
	pagingKeyset: {placeholderKey, placeholderNextKey},
	pagingTime:   {placeholderOffset},
}

// validator checks that the options of a connector are consistent.
type validator struct{ *connector }

func (v validator) checkOptions() error {
	return cmp.Or(v.checkRequest(), v.checkPlaceholders(), v.checkPaging(), v.checkResponse(), v.checkPushdown(), v.checkOrders(),
		v.checkResources(), v.checkPartitions(), v.checkUnits())
}

// requireThat returns an error at keyPath unless condition holds.
func (v validator) requireThat(condition bool, keyPath, format string, arguments ...any) error {
	if condition {
		return nil
	}
	return v.settings.Errorf(keyPath, format, arguments...)
}

func (v validator) requireChoice(keyPath, chosen string, choices ...string) error {
	return v.requireThat(slices.Contains(choices, chosen), keyPath, "expected one of %s", strings.Join(choices, ", "))
}

func (v validator) checkRequest() error {
	err := cmp.Or(
		v.requireChoice("request.method", v.Request.Method, http.MethodGet, http.MethodPost),
		v.requireThat(v.Request.PipelineDepth > 0 && v.Request.PipelineDepth <= maxPipelineDepth,
			"request.pipeline_depth", "expected 1 to %d", maxPipelineDepth),
		v.requireThat(v.Request.Body == nil || v.Request.Method == http.MethodPost, "request.body", "a body requires method POST"),
		v.requireThat(!strings.ContainsAny(string(v.Request.Path), "?#"), "request.path", "parameters belong in request.query"),
	)
	for name, text := range v.Request.Headers {
		err = cmp.Or(err, v.requireThat(httpguts.ValidHeaderFieldName(name) && httpguts.ValidHeaderFieldValue(text),
			"request.headers", "header %q has an invalid name or value", name))
	}
	for _, name := range v.Request.Path.listPlaceholders() {
		err = cmp.Or(err, v.requireThat(v.Variables[name] != "", "variables", "variables.%s is required by request.path", name))
	}
	_, encodingErr := expandBody(v.Request.Body, nil)
	return cmp.Or(err, v.requireThat(encodingErr == nil, "request.body", "expected a value that JSON can express"))
}

func (v validator) checkPlaceholders() error {
	known := slices.Clone(builtInPlaceholders)
	for _, field := range v.schema {
		for _, suffix := range suffixesByFieldType[field.Type] {
			known = append(known, formatPlaceholderName(field.Name, suffix))
		}
	}
	var err error
	for _, name := range slices.Sorted(maps.Keys(v.Variables)) {
		isUsed := v.usesPlaceholder(name) || slices.Contains(v.Request.Path.listPlaceholders(), name) || v.isUsedByResource(name)
		err = cmp.Or(err,
			v.requireThat(!slices.Contains(known, name), "variables."+name, "the name is reserved"),
			v.requireThat(isUsed || v.Variables[name] == "", "variables."+name, "no template holds {%s}", name))
		known = append(known, name)
	}
	for _, name := range slices.Sorted(maps.Keys(v.placeholderUses)) {
		if !slices.Contains(known, name) {
			return v.settings.Errorf(v.placeholderUses[name].keyPath, "unknown placeholder {%s}%s", name, suggest.FormatHint(name, known))
		}
	}
	return cmp.Or(err, v.requireThat(len(v.Filter.Clauses) == 0 || v.usesPlaceholder(placeholderFilter),
		"filter.clauses", "no template in request holds {filter}"))
}

func (v validator) checkPaging() error {
	paging := &v.Paging
	if err := v.requireChoice("paging.type", paging.Type, slices.Sorted(maps.Keys(placeholdersByPagingType))...); err != nil {
		return err
	}
	positions := placeholdersByPagingType[paging.Type]
	return cmp.Or(
		v.requireThat(slices.ContainsFunc(positions, v.usesPlaceholder), "paging.type", `no template holds "{%s}"`, positions[0]),
		v.requireChoice("paging.end", paging.End, endEmptyPage, endNoNext, endSameCursor, endTotal),
		v.requireChoice("paging.key_type", paging.KeyType, keyInteger, keyString),
		v.requireThat(paging.Next != "" || (!v.hasOpaqueCursor() && paging.End != endNoNext), "paging", "paging.next is required"),
		v.requireThat(paging.LinkParameter != "" || paging.Type != pagingLink, "paging", "paging.link_parameter is required"),
		v.requireThat(paging.End != endTotal || (v.hasExactTotal() && !v.hasOpaqueCursor()),
			"paging.end", "total requires an exact response.total, and paging.type offset, page or keyset"),
		v.requireThat(paging.End != endSameCursor || v.hasOpaqueCursor(), "paging.end", "same_cursor requires paging.type cursor or link"),
		v.requireThat(paging.KeyType == keyInteger || !v.usesPlaceholder(placeholderNextKey), "paging.key_type", "{next_key} requires integer"),
		v.requireThat(paging.MaxEmptyPageSize >= 0 && paging.MaxEmptyPageSize <= maxEmptyPageSize,
			"paging.max_empty_page_size", "expected 0 to %d", maxEmptyPageSize),
		v.requireThat(v.MaxIDBytes > 0 && v.MaxIDBytes <= maxIDBytes, "max_id_bytes", "expected 1 to %d", maxIDBytes),
		v.requireThat(!paging.VariableLimit || v.usesPlaceholder(placeholderLimit), "paging.variable_limit", `no template holds "{limit}"`),
	)
}

func (v validator) checkResponse() error {
	response := &v.Response
	err := cmp.Or(
		v.requireThat(len(v.schema) > 0, "fields", "at least one field is required"),
		v.requireThat(response.MaxBytes > 0, "response.max_bytes", "expected a positive size"),
		v.requireThat(!response.SkipEmptyRows || !v.isAddressable(), "response.skip_empty_rows", "requires paging.type cursor, link or keyset"),
	)
	for key, names := range map[string][]string{"html_fields": response.HTMLFields, "required_fields": response.RequiredFields} {
		for _, name := range names {
			_, isDeclared := v.schema.Find(name)
			err = cmp.Or(err, v.requireThat(isDeclared || len(response.Fields[name].paths) > 0, "response."+key, "field %q is not declared", name))
		}
	}
	for _, rule := range response.Errors {
		err = cmp.Or(err,
			v.requireThat(rule.Path != "" || (rule.Status > http.StatusOK && rule.Equals+rule.Contains == ""),
				"response.errors", "a rule needs a path, unless it tests only a status other than 200"),
			v.requireChoice("response.errors", string(cmp.Or(rule.Code, api.SourceInvalidResponse)), string(api.SourceInvalidResponse),
				string(api.SourceCursorExpired), string(api.SourceRateLimited), string(api.SourceTimeout), string(api.SourceUnreachable)))
	}
	return err
}

func (v validator) checkPushdown() error {
	err := v.requireThat(v.Filter.TimeMargin >= 0, "filter.time_margin", "expected a duration that is not negative")
	for _, field := range v.schema {
		suffixes := suffixesByFieldType[field.Type]
		isUsed := slices.ContainsFunc(suffixes, func(suffix string) bool { return v.usesPlaceholder(formatPlaceholderName(field.Name, suffix)) })
		err = cmp.Or(err, v.requireThat(isUsed || field.Pushdown == query.PushdownNone, "fields."+field.Name,
			`pushdown requires a template with a placeholder such as "{%s}"`, formatPlaceholderName(field.Name, suffixes[0])))
	}
	for name := range v.Filter.Patterns {
		_, isDeclared := v.schema.Find(name)
		err = cmp.Or(err, v.requireThat(isDeclared || name == source.IDField, "filter.patterns."+name, "field %q is not declared", name))
	}
	return err
}

func (v validator) checkOrders() error {
	var err error
	for order := range v.Orders {
		err = cmp.Or(err, v.requireChoice("orders."+string(order), string(order),
			string(source.OrderSource), string(source.OrderOldest), string(source.OrderNewest)))
	}
	if !v.isSortable() {
		return cmp.Or(err,
			v.requireThat(!v.settings.Sortable, "sortable", "requires orders.oldest and orders.newest"),
			v.requireThat(v.Paging.Type != pagingTime, "paging.type", "time requires orders.oldest and orders.newest"))
	}
	timeField, _ := v.schema.Find(source.TimeField)
	canSeek := v.usesPlaceholder(placeholderOffset) && v.usesPlaceholder(formatPlaceholderName(source.TimeField, boundFrom)) &&
		v.usesPlaceholder(formatPlaceholderName(source.TimeField, boundTo))
	return cmp.Or(err,
		v.requireThat(v.usesPlaceholder(placeholderOrder), "orders", `no template holds "{order}"`),
		v.requireThat(timeField.Type == query.Time, "orders", `time orders require the field "time" of type time`),
		v.requireThat(canSeek || v.hasOpaqueCursor() || v.isAddressable(), "orders",
			"with paging.type %s, time orders require templates that hold {time.from}, {time.to} and {offset}", v.Paging.Type),
	)
}

// listResources returns the requests beside the list by key path, each with the placeholders that it may hold besides
// the variables.
func (v validator) listResources() map[string]resourceUse {
	uses := map[string]resourceUse{}
	for _, detail := range v.details {
		uses["details."+detail.name] = resourceUse{detail.resource, []string{placeholderRowID, placeholderOffset, placeholderPage}}
		if detail.AttachmentLists != nil {
			uses["details."+detail.name+".attachment_lists"] = resourceUse{detail.AttachmentLists.resource, []string{placeholderParentID, placeholderRowID}}
		}
		if detail.Select != nil {
			uses["details."+detail.name+".select"] = resourceUse{*detail.Select, []string{placeholderRowIDs}}
		}
	}
	if v.Supplement != nil {
		uses["supplement"] = resourceUse{v.Supplement.resource, []string{placeholderRowIDs}}
	}
	if v.Record != nil {
		uses["record"] = resourceUse{v.Record.resource, []string{placeholderRowID}}
	}
	if v.Content != nil {
		uses["content"] = resourceUse{v.Content.resource, []string{placeholderRowID}}
	}
	if v.Attachments.Path != "" {
		uses["attachments"] = resourceUse{v.Attachments.resource, []string{placeholderAttachmentID, placeholderRowID}}
	}
	if v.Partitions.List.Path != "" {
		uses["partitions.list"] = resourceUse{v.Partitions.List.resource, []string{placeholderCursor}}
	}
	for name, check := range v.Checks {
		if check != nil && check.Request.Path != "" {
			uses["checks."+name+".request"] = resourceUse{resource: check.Request}
		}
	}
	return uses
}

type resourceUse struct {
	resource
	placeholders []string
}

func (v validator) isUsedByResource(name string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(v.listResources())), func(use resourceUse) bool {
		return slices.Contains(use.listPlaceholders(), name)
	})
}

func (v validator) checkResources() error {
	var err error
	uses := v.listResources()
	for _, keyPath := range slices.Sorted(maps.Keys(uses)) {
		use := uses[keyPath]
		known, names := slices.AppendSeq(slices.Clone(use.placeholders), maps.Keys(v.Variables)), use.listPlaceholders()
		err = cmp.Or(err,
			v.requireThat(use.Path != "", keyPath, "%s.path is required", keyPath),
			v.requireThat(!strings.ContainsAny(string(use.Path), "?#"), keyPath+".path", "parameters belong in %s.query", keyPath))
		for _, name := range names {
			err = cmp.Or(err, v.requireThat(slices.Contains(known, name), keyPath, "unknown placeholder {%s}%s", name, suggest.FormatHint(name, known)))
		}
		if len(use.placeholders) > 0 {
			err = cmp.Or(err, v.requireThat(slices.Contains(names, use.placeholders[0]), keyPath, `no template holds "{%s}"`, use.placeholders[0]))
		}
	}
	for _, detail := range v.details {
		err = cmp.Or(err, v.requireThat(detail.Select == nil || !v.isPartitioned(), "details."+detail.name+".select", "cannot be used with partitions"),
			v.requireThat(detail.AttachmentLists == nil || detail.AttachmentLists.IDs != "", "details."+detail.name+".attachment_lists", "ids is required"))
	}
	for name, check := range v.Checks {
		err = cmp.Or(err, v.requireThat(check == nil || check.Message != "", "checks."+name, "checks.%s.message is required", name))
	}
	return err
}

func (v validator) checkPartitions() error {
	if limits := v.Partitions.Limits; limits.MaxConcurrency < 0 || limits.MaxRequests < 0 || limits.MaxRequests > 0 && limits.Period <= 0 {
		return v.settings.Errorf("partitions.limits", "expected counts that are not negative, and a positive period with max_requests")
	}
	if !v.isPartitioned() {
		return nil
	}
	_, isDeclared := v.schema.Find(v.Partitions.Field)
	isDiscovered := v.isDiscovered()
	return cmp.Or(
		v.requireThat(v.Paging.Type == pagingTime, "partitions", "requires paging.type time"),
		v.requireThat(v.Partitions.Field != "" && !isDeclared && v.settings.Constants[v.Partitions.Field] == "",
			"partitions", "partitions.field must name a new field, which the connector fills"),
		v.requireThat(!isDiscovered || v.Partitions.List.Path != "", "partitions", "the value * requires partitions.list"),
		v.requireThat(isDiscovered || !strings.Contains(v.Variables[v.Partitions.Variable], "*"),
			"variables."+v.Partitions.Variable, "expected * alone, or names separated by commas"),
		v.requireThat(isDiscovered || len(v.listConfiguredPartitions()) > 0, "variables."+v.Partitions.Variable, "expected at least one name"),
		v.requireThat(v.Supplement == nil, "supplement", "cannot be used with partitions"),
		v.requireThat(v.OrderedBy == "", "ordered_by", "partitions follow each other, so no field orders the source"),
	)
}
