package rest

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

const (
	// maxDetailPageCount bounds the requests for one detail of one row.
	maxDetailPageCount = 100
	// minSelectedRowCount is the number of rows from which a selection is worth its round trip.
	minSelectedRowCount = 4
)

// detailOptions describes a further request for each row, such as for its comments.
type detailOptions struct {
	resource `yaml:",inline"`
	// If is a path in the row. The request is sent only if it has a value.
	If string `yaml:"if"`
	// Select lists, in the shape of the source's own list, those of the rows {row.ids} that have this detail.
	Select *resource `yaml:"select"`
	// Embedded is a path in the row to a copy of the reply, which replaces the request if it is complete.
	Embedded string `yaml:"embedded"`
	Rows     string `yaml:"rows"`
	Total    string `yaml:"total"`
	// TotalIsEstimate is true if Total also counts rows that the API does not list, such as the drafts of other users.
	TotalIsEstimate bool                 `yaml:"total_is_estimate"`
	Fields          map[string]valuePath `yaml:"fields"`
	Attachments     string               `yaml:"attachments"`
	Unsearchable    map[string]string    `yaml:"unsearchable"`
	// AttachmentLists describes the attachments of the detail's rows, where each row's list takes a request.
	AttachmentLists *attachmentListOptions `yaml:"attachment_lists"`

	name    string
	members []memberMapping
	// values holds further placeholders of the request.
	values bindings
	// parent is the request whose reply led to this detail, or nil.
	parent *boundResource
}

// attachmentListOptions describes the request for the attachments of one row of a detail.
type attachmentListOptions struct {
	resource `yaml:",inline"`
	// IDs is the path, in the detail's reply, of the values of {parent.id}.
	IDs  string `yaml:"ids"`
	Rows string `yaml:"rows"`
}

// listDetails returns the details that are not null, sorted by name.
func (o *options) listDetails() []*detailOptions {
	var details []*detailOptions
	for _, name := range slices.Sorted(maps.Keys(o.Details)) {
		if detail := o.Details[name]; detail != nil {
			detail.name, detail.Rows, detail.members = name, cmp.Or(detail.Rows, "@this"), o.buildMappings(detail.Fields)
			details = append(details, detail)
		}
	}
	return details
}

func (o *options) isDetailField(name string) bool {
	for _, detail := range o.Details {
		if detail != nil && len(detail.Fields[name].paths) > 0 {
			return true
		}
	}
	return o.Supplement != nil && len(o.Supplement.Fields[name].paths) > 0
}

// listFields returns the names of the fields that a reply may add to.
func (d *detailOptions) listFields() []string {
	names := slices.Sorted(maps.Keys(d.Fields))
	if slices.ContainsFunc(d.members, func(member memberMapping) bool { return member.fieldType == query.Text }) {
		names = append(names, renderedTextField)
	}
	if d.hasAttachments() {
		names = append(names, email.FieldAttachments, email.FieldAttachmentText)
	}
	return names
}

func (d *detailOptions) hasAttachments() bool { return d.Attachments != "" || d.AttachmentLists != nil }

func (d *detailOptions) isWorthSelecting(ids []string) bool {
	return d.Select != nil && len(ids) >= minSelectedRowCount
}

// markLackingRows marks the drafts that lack detail, by one request. If its reply is refused or partial, it marks none.
func (c *connector) markLackingRows(ctx context.Context, detail *detailOptions, drafts []*rowDraft, memory source.MemoryAccount) error {
	var ids []string
	for _, draft := range drafts {
		if plainPattern.MatchString(draft.id) {
			ids = append(ids, draft.id)
		}
	}
	if !detail.isWorthSelecting(ids) {
		return nil
	}
	received, err := c.fetchDetail(ctx, *detail.Select, c.bindRows(ids), memory)
	if isRefusal(received, err) {
		return nil
	}
	if err != nil {
		return err
	}
	rows := received.body.Get(c.Response.Rows)
	if !rows.IsArray() || int64(len(rows.Array())) != received.readTotal(c.Response.Total) {
		return nil
	}
	isLacking := make(map[string]bool, len(ids))
	for _, id := range ids {
		isLacking[id] = true
	}
	for _, item := range rows.ForEach {
		delete(isLacking, c.readID(item))
	}
	for _, draft := range drafts {
		if isLacking[draft.id] {
			draft.lackingDetails = append(draft.lackingDetails, detail)
		}
	}
	return nil
}

func (r *rowReader) addDetails(ctx context.Context, draft *rowDraft) error {
	for index, detail := range draft.owner.details {
		embedded := &reply{body: draft.item.Get(detail.Embedded)}
		rows := embedded.body.Get(detail.Rows)
		switch {
		case detail.Embedded != "" && rows.IsArray() && int64(len(rows.Array())) >= embedded.readTotal(detail.Total):
			if err := r.addDetailReply(ctx, draft, detail, embedded); err != nil {
				return err
			}
		case !r.listsAttachments && detail.Attachments != "" && len(detail.members) == 0:
		case slices.Contains(draft.lackingDetails, detail), detail.If != "" && !isTruthy(draft.owner.getRowValue(draft.item, detail.If)):
		default:
			byteCount := draft.countBytes()
			if err := r.addDetail(ctx, draft, detail); err != nil {
				return err
			}
			if detail.Select == nil || draft.countBytes() > byteCount {
				draft.detailMask |= 1 << index
			}
		}
	}
	return nil
}

// addDetail reads all pages of detail. What the API withholds of this row is noted in draft; a failure of the API is returned.
func (r *rowReader) addDetail(ctx context.Context, draft *rowDraft, detail *detailOptions) error {
	values := draft.owner.bindRow(draft.id)
	maps.Copy(values, detail.values)
	pages := detailPages{detail: detail}
	served := detail.parent
	for pageIndex := range int64(maxDetailPageCount) {
		values.bindPosition(pages.offset, pageIndex+1)
		if err := r.acquireSlot(ctx); err != nil {
			return err
		}
		received, err := draft.owner.fetchDetail(ctx, detail.resource, values, r.memory)
		lacksRows := err == nil && !draft.owner.hasDetailRows(detail, received, pageIndex)
		isAbsent := pages.mayBeComplete() && received != nil && (lacksRows || isRefusal(received, err)) &&
			draft.owner.confirmAbsence(ctx, served, boundResource{detail.resource, values}, received, r.memory)
		r.slots.Release(1)
		if isAbsent && pageIndex > 0 && isEndStatus(received.status) {
			return nil
		}
		if isAbsent || isPermanentRefusal(received, err) {
			break
		}
		isWithheld := isRefusal(received, err) || r.damaged.AcceptError(err)
		if isWithheld {
			draft.noteWithheld(detail.listFields()...)
			if pageIndex == 0 {
				draft.refusedDetails = append(draft.refusedDetails, detail)
			}
			break
		}
		if err == nil {
			err = reserveKeptReply(r.memory, len(received.body.Raw))
		}
		if err != nil {
			return err
		}
		if lacksRows {
			draft.noteWithheld(detail.listFields()...)
			break
		}
		if err := r.addDetailReply(ctx, draft, detail, received); err != nil {
			return err
		}
		served = &boundResource{detail.resource, maps.Clone(values)}
		state := pages.addPage(received.body.Get(detail.Rows).Array(), received.readTotal(detail.Total))
		if state == detailComplete {
			return nil
		}
		if state == detailBroken {
			draft.noteWithheld(detail.listFields()...)
		}
		if state != detailContinues || !detail.isPaged() {
			break
		}
	}
	draft.noteUnsearchable(detail.name)
	return nil
}

// hasDetailRows reports whether received holds the rows of detail, or shows that there are none.
func (c *connector) hasDetailRows(detail *detailOptions, received *reply, pageIndex int64) bool {
	rows := received.body.Get(detail.Rows)
	return rows.IsArray() || (pageIndex > 0 && received.isEnd) || c.isEmptyList(received, rows, rows.Exists() || received.readTotal(detail.Total) == 0)
}

func (r *rowReader) addDetailReply(ctx context.Context, draft *rowDraft, detail *detailOptions, received *reply) error {
	draft.servedDetails = append(draft.servedDetails, detail)
	for _, member := range detail.members {
		draft.collectValues(member, received.body)
		draft.noteUnknownAddress(member.name, received.body)
	}
	draft.noteUnsearchableParts(detail.Unsearchable, received.body)
	draft.listAttachments(detail.Attachments, received.body)
	lists := detail.AttachmentLists
	if lists == nil || !r.listsAttachments {
		return nil
	}
	parent := &boundResource{detail.resource, draft.owner.bindRow(draft.id)}
	for _, id := range received.body.Get(lists.IDs).Array() {
		rows := cmp.Or(lists.Rows, "@this")
		values := bindings{placeholderParentID: draft.owner.newUntrustedValue(getScalarText(id))}
		list := &detailOptions{resource: lists.resource, Rows: rows, Attachments: rows, name: detail.name, values: values, parent: parent}
		if err := r.addDetail(ctx, draft, list); err != nil {
			return err
		}
	}
	return nil
}

// isRefusal reports whether the API refuses one resource, in a way that says nothing about its health or the
// credentials. received is nil if no reply arrived.
func isRefusal(received *reply, err error) bool {
	isRefused := received != nil && received.status >= http.StatusMultipleChoices && received.status != http.StatusUnauthorized
	return httpsource.HasCode(err, api.SourceOverlongPage) || (isRefused && httpsource.HasCode(err, api.SourceInvalidResponse))
}

// isPermanentRefusal reports whether a refusal follows from what the resource is: too large, removed, or of a kind without content,
// such as an attached link.
func isPermanentRefusal(received *reply, err error) bool {
	return httpsource.HasCode(err, api.SourceOverlongPage) ||
		isRefusal(received, err) && (received.status == http.StatusMethodNotAllowed || received.status == http.StatusGone)
}
