package objectstore

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/content/rowfit"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// shownTextBytes bounds the text in a row, apart from the passages that match. Whole files would fill a page with a few rows.
const shownTextBytes = 32 << 10

var downloadedFields = []string{email.FieldAttachmentText, email.FieldParties, email.FieldParties + email.NameSuffix, email.FieldText}

// describeObject returns the part of a row that a listing gives.
func describeObject(listed *Object) rowfit.Document {
	newKeyword := func(name, value string) rowfit.Member {
		return rowfit.Member{Name: name, Values: []string{value}, IsScalar: true}
	}
	key := listed.GetDisplayedKey()
	name := path.Base(key)
	return rowfit.Document{ID: listed.Key, Time: listed.LastModified, Members: []rowfit.Member{
		newKeyword(fieldKey, key), rowfit.NewText(fieldName, name),
		newKeyword(fieldExtension, strings.ToLower(strings.TrimPrefix(path.Ext(name), "."))),
		{Name: fieldSize, Values: []string{strconv.FormatInt(listed.Size, 10)}, IsNumber: true},
	}}
}

// GetMaxFileBytes returns the size above which an object is too large to search.
func (r *Reader) GetMaxFileBytes(environment source.Environment) int64 {
	return int64(environment.LimitFileBytes(int(r.MaxFileBytes), 1))
}

// GetUnreadReason returns why an object is not worth a download, or "".
func (r *Reader) GetUnreadReason(listed *Object, environment source.Environment) extract.Reason {
	switch reason := extract.ClassifyName(listed.Key); {
	case reason != "" && (r.recognizer == nil || !extract.HasOCRExtension(listed.Key)):
		return reason
	case listed.Size > r.GetMaxFileBytes(environment):
		return extract.ReasonTooLarge
	default:
		return ""
	}
}

// readContent adds the object's text to the row of current.
func (o *operation) readContent(ctx context.Context, current *entry) (err error) {
	received := &Download{Reason: o.GetUnreadReason(&current.Object, o.fileMemory.Limit)}
	if received.Reason == "" && current.Size > 0 {
		received, err = o.downloader.DownloadListed(ctx, &current.Object)
	}
	if errors.Is(err, source.ErrRecordNotFound) {
		current.isOmitted = true
		return nil
	}
	if err != nil {
		return err
	}
	if received.Version != nil {
		current.Object = *received.Version
	}
	return o.extractText(ctx, current, received)
}

// extractText builds the row of current from received, and releases the memory of received.
func (o *operation) extractText(ctx context.Context, current *entry, received *Download) error {
	defer received.Memory.Release()
	defer source.GetMonitor(ctx).SuspendTimeout()()
	file := extract.File{Name: path.Base(current.GetDisplayedKey()), MediaType: received.MediaType, Content: received.Content}
	if o.extractions.Acquire(ctx, 1) != nil {
		return newTimeoutError()
	}
	defer o.extractions.Release(1)
	result, err := o.extractor.ReadFile(ctx, file)
	if ctx.Err() != nil {
		return newTimeoutError()
	} else if err != nil {
		return err
	}
	if received.Reason != "" {
		result.UnsearchableParts = []string{received.Reason.FormatPart(file.Name)}
		result.MissingDateReason = "" // That of the absent content.
		result.AddMissingDateReason(received.Reason)
	}
	err = o.buildRow(ctx, current, file.Name, result, received.IsWithheld)
	if ctx.Err() != nil {
		return newTimeoutError()
	}
	return err
}

func (o *operation) buildRow(ctx context.Context, current *entry, fileName string, result extract.Result, isWithheld bool) error {
	var text reading.Text
	var texts []reading.Text
	var names, matchedNames []string
	textBytes := 0
	for _, found := range result.Texts {
		textBytes += len(found.Text)
		if found.Name == fileName {
			text = found.GetReadings()
		} else {
			names = append(names, found.Name)
			texts = append(texts, found.GetReadings())
		}
	}
	if err := o.extractor.Memory.Reserve(rowfit.EstimateMemory(textBytes)); err != nil {
		return err
	}
	defer o.extractor.Memory.Release(rowfit.EstimateMemory(textBytes))
	ownText, attachmentText := rowfit.NewContent(email.FieldText, text), rowfit.NewContent(email.FieldAttachmentText, texts...)
	ownText.IsScalar, ownText.MaxBytes, attachmentText.MaxBytes = true, shownTextBytes, shownTextBytes
	ownText.Guard = source.NewGuard(ctx, o.extractor.Memory)
	attachmentText.Guard = ownText.Guard
	for _, index := range attachmentText.FindMatchingValues(o.Residual) {
		matchedNames = append(matchedNames, names[index])
	}
	document := describeObject(&current.Object)
	document.Members = append(document.Members, ownText, attachmentText,
		rowfit.Member{Name: email.FieldMatchedAttachments, Values: matchedNames},
		rowfit.Member{Name: query.UnsearchablePartsField, Values: result.UnsearchableParts})
	document.Members = append(document.Members, result.Parties.ListMembers(email.FieldParties)...)
	if isWithheld {
		document.Members = append(document.Members, rowfit.Member{Name: query.UnsearchedFieldsMember, Values: current.listDownloadedFields()})
	}
	if o.possible == nil { // The file was read only for its dates.
		document.Members = slices.DeleteFunc(document.Members, func(member rowfit.Member) bool { return slices.Contains(downloadedFields, member.Name) })
	}
	if err := o.buildTimedRow(document, &result, &current.row.Record); err != nil {
		return err
	}
	if err := o.extractor.Memory.Reserve(len(current.row.JSON)); err != nil {
		return err
	}
	current.reservedBytes = len(current.row.JSON)
	return nil
}

func encodeRefusedDirectory(refused *Object, row *record.Record) error {
	directory := strings.TrimSuffix(refused.Key, DirectoryEnd)
	return rowfit.Document{ID: directory, Members: []rowfit.Member{
		{Name: fieldKey, Values: []string{directory}, IsScalar: true},
		{Name: query.UnsearchablePartsField, Values: []string{cmp.Or(refused.RefusalReason, "listing denied").FormatPart(directory)}},
		{Name: query.UnsearchedFieldsMember, Values: schema.ListNames(query.UnsearchablePartsField)},
	}}.Encode(row)
}
