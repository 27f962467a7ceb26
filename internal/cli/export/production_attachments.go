package export

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

// The query of an export need not have read the attachments of a ticket, so a production asks for them.

// recordAttachmentSources sets sourceInfoByName, and adds to Production.AttachmentSources.
func (p *producer) recordAttachmentSources(ctx context.Context) (err error) {
	p.sourceInfoByName, err = p.fetchSourceInfo(ctx)
	production := &p.progress.Production
	for name := range p.sourceInfoByName {
		if p.hasAttachmentField(name) && !slices.Contains(production.AttachmentSources, name) {
			production.AttachmentSources = uniteNames(production.AttachmentSources, []string{name})
		}
	}
	return err
}

func (p *producer) isListed(sourceName string) bool { return p.sourceInfoByName[sourceName].Name != "" }

func (p *producer) hasAttachmentField(sourceName string) bool {
	if !p.isListed(sourceName) {
		return slices.Contains(p.progress.Production.AttachmentSources, sourceName)
	}
	return p.sourceInfoByName[sourceName].Fields[email.FieldAttachmentText].Type != ""
}

// selectRepairedFamilies requests the attachments of the families with hasUnreadAttachments again, and removes those that still lack them.
func (p *producer) selectRepairedFamilies(ctx context.Context, families []*family) ([]*family, error) {
	rows, err := os.Open(p.getRowsPath())
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	unread := slices.DeleteFunc(slices.Clone(families), func(current *family) bool { return !current.hasUnreadAttachments })
	for chunk := range slices.Chunk(unread, familyBatchCount) {
		if err := p.loadRows(ctx, chunk, rows); err != nil {
			return nil, err
		}
		for _, current := range chunk {
			if _, err := p.fetchRecordFields(ctx, current, nil, new(document)); err != nil {
				return nil, fmt.Errorf("row %d: %w", current.item.RowNumber, err)
			}
		}
	}
	return slices.DeleteFunc(families, func(current *family) bool { return current.hasUnreadAttachments }), nil
}

// mayLackAttachments reports whether a row of a source with hasAttachmentField may have attachments that its query has not read.
func mayLackAttachments(item *Item, fields *record.Record) bool {
	return fields.GetValue(email.FieldAttachmentText) == nil && item.OriginalError == ""
}

// lookUpAttachments sets presentRow in the families without an original, with one query for many ids. Their source may have
// to scan its list for each request.
func (p *producer) lookUpAttachments(ctx context.Context, families []*family) error {
	familiesBySourceAndID, decoder := map[string]map[string][]*family{}, new(jsonLineDecoder)
	for _, current := range families {
		item := &current.item
		if item.Original != nil || current.presentRow != nil || !p.isListed(item.Source) || !p.hasAttachmentField(item.Source) {
			continue
		}
		if _, err := decoder.decode(current.rowText); err != nil || !mayLackAttachments(item, &decoder.fields) {
			continue // listDocuments reports the error.
		}
		if familiesBySourceAndID[item.Source] == nil {
			familiesBySourceAndID[item.Source] = map[string][]*family{}
		}
		familiesBySourceAndID[item.Source][item.ID] = append(familiesBySourceAndID[item.Source][item.ID], current)
	}
	for sourceName, familiesByID := range familiesBySourceAndID {
		for _, ids := range groupIDs(slices.Sorted(maps.Keys(familiesByID))) {
			err := p.setPresentRows(ctx, sourceName, ids, familiesByID)
			// fetchRecordFields asks for each row that is left, and reports its failure.
			isInvalidID := hasProblemCode(err, api.CodeInvalidQuery) || hasProblemCode(err, api.CodeTokenBudgetExceeded)
			switch {
			case err == nil || isInvalidID || isSourceFault(err) && p.Request.AllowIncomplete:
			case isSourceFault(err):
				return fmt.Errorf("%w: %w", ErrOriginalFailed, err)
			default:
				return err
			}
		}
	}
	return nil
}

// setPresentRows reads the rows with ids, and removes each that it finds from familiesByID.
func (p *producer) setPresentRows(ctx context.Context, sourceName string, ids []string, familiesByID map[string][]*family) error {
	request := api.SearchRequest{Query: formatIDQuery(ids) + anyAttachments, Sources: []string{sourceName}}
	for batch, err := range p.server.WithLedger(nil).Export(ctx, request) {
		if err != nil {
			return err
		}
		for _, row := range batch.Rows {
			row.Fields = slices.Clone(row.Fields)
			for _, current := range familiesByID[row.ID] {
				current.presentRow = &row
			}
			delete(familiesByID, row.ID)
		}
		if !slices.ContainsFunc(ids, func(id string) bool { return familiesByID[id] != nil }) {
			break
		}
	}
	return nil
}

func isSourceFault(err error) bool {
	return hasProblemCode(err, api.CodeSourceFailed) || hasProblemCode(err, api.CodeForbidden)
}

// fetchRecordFields returns the fields of the present record of current. If the export may lack it, it returns fields and adds an exception.
func (p *producer) fetchRecordFields(ctx context.Context, current *family, fields *record.Record, root *document) (_ *record.Record, err error) {
	row := current.presentRow
	if !p.isListed(current.item.Source) {
		err = api.NewProblem(api.CodeNotFound, "the source is no longer configured, or none of your groups grants it")
	} else if row == nil {
		row, err = p.server.FetchRecord(ctx, current.item.RecordReference)
	}
	if err == nil {
		err = p.verifyReviewedVersion(ctx, &current.item, row, p.sourceInfoByName[current.item.Source].Fields)
	}
	switch {
	case hasProblemCode(err, api.CodeNotFound) || isSourceFault(err) && p.Request.AllowIncomplete:
		root.addExceptions("the attachments were not read: " + err.Error())
		current.hasUnreadAttachments = true
		return fields, nil
	case isSourceFault(err):
		return nil, fmt.Errorf("%w: %w", ErrOriginalFailed, err)
	case err != nil:
		return nil, err
	}
	fetched := new(record.Record)
	current.presentRow = row
	_, err = fetched.ParseFields(row.Fields)
	current.hasUnreadAttachments = bytes.Contains(fetched.GetValue(query.UnsearchedFieldsMember), []byte(`"`+email.FieldAttachmentText+`"`))
	return fetched, err
}
