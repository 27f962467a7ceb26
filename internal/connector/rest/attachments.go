package rest

import (
	"cmp"
	"context"
	"errors"
	"mime"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/content/ocr"
	"github.com/fedsearch/fedsearch/internal/content/rowfit"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

const reasonNotDownloadable extract.Reason = "not downloadable"

// textlessTypePattern matches the media types that are not worth a download.
var textlessTypePattern = regexp.MustCompile(`^(?i:audio/|video/|image/(png|jpe?g|gif|bmp|webp|tiff|heic)\b)`)

// attachmentOptions describes the elements of a list of attachments, and the request for the content of one.
type attachmentOptions struct {
	resource  `yaml:",inline"`
	ID        string `yaml:"id"`
	Name      string `yaml:"name"`
	MediaType string `yaml:"media_type"`
	Size      string `yaml:"size"`
}

var errAttachmentWithheld = errors.New("the API refuses an attachment that a later request may get")

func (o *attachmentOptions) getName(attachment gjson.Result) string {
	return cmp.Or(attachment.Get(o.Name).String(), "attachment")
}

func (c *connector) hasAttachments() bool {
	return c.Response.Attachments != "" || slices.ContainsFunc(c.details, (*detailOptions).hasAttachments)
}

// listAttachments notes the attachments that parent lists at path.
func (d *rowDraft) listAttachments(path string, parent gjson.Result) {
	if path == "" {
		return
	}
	for _, attachment := range parent.Get(path).Array() {
		d.attachments = append(d.attachments, attachment)
		d.appendAddedText(email.FieldAttachments, attachment.Get(d.owner.Attachments.Name).String())
	}
}

// addAttachments adds the text of each attachment to draft, and the names of those that hold a term of the query.
// It returns the bytes that it has left reserved in the extractor's memory.
func (r *rowReader) addAttachments(ctx context.Context, draft *rowDraft) (reservedBytes int, err error) {
	results := make([]extract.Result, len(draft.attachments))
	matchedNames := make([][]string, len(results))
	readings := make([]match.Readings, len(results))
	byteCounts := make([]int, len(results))
	isWithheld := make([]bool, len(results))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(draft.owner.admission.PipelineDepth)
	for index, attachment := range draft.attachments {
		group.Go(func() (err error) {
			defer source.RecoverPanic(&err)
			err = httpsource.RetryRowRequest(ctx, func() (err error) {
				results[index], err = r.readAttachment(ctx, draft, attachment)
				return err
			})
			isWithheld[index] = errors.Is(err, errAttachmentWithheld) || r.damaged.AcceptError(err)
			if isWithheld[index] {
				results[index].UnsearchableParts = []string{reasonNotDownloadable.FormatPart(draft.owner.Attachments.getName(attachment))}
				return nil
			}
			if err != nil {
				return err
			}
			guard := source.NewGuard(ctx, r.extractor.Memory)
			matchedNames[index] = r.reduceTexts(guard, &results[index], &readings[index], draft.owner.capabilities.MaxRowBytes)
			if err := getGuardError(ctx, guard); err != nil {
				return err
			}
			byteCount := 0
			for _, text := range results[index].Texts {
				byteCount += 3 * len(text.Text) // The text, its JSON and the row.
			}
			err = r.extractor.Memory.Reserve(byteCount)
			if err == nil {
				byteCounts[index] = byteCount
			}
			return err
		})
	}
	err = group.Wait()
	if slices.Contains(isWithheld, true) {
		draft.noteWithheld(email.FieldAttachmentText)
	}
	for index, result := range results {
		reservedBytes += byteCounts[index]
		draft.readings.Add(readings[index])
		for _, text := range result.Texts {
			draft.appendAddedText(email.FieldAttachmentText, text.Text)
		}
		for _, part := range result.UnsearchableParts {
			draft.noteUnsearchable(part)
		}
	}
	draft.appendTexts(email.FieldMatchedAttachments, slices.Concat(matchedNames...)...)
	return reservedBytes, err
}

// reduceTexts replaces the texts of result by what a row needs of them, so that the long ones are freed before the row
// is complete. It returns the names of those that hold a term of the query.
func (r *rowReader) reduceTexts(guard *match.Guard, result *extract.Result, readings *match.Readings, maxRowBytes int) (matchedNames []string) {
	var texts []reading.Text
	for _, text := range result.Texts {
		texts = append(texts, text.GetReadings())
	}
	member := rowfit.NewContent(email.FieldAttachmentText, texts...)
	member.Guard = guard
	member.AddReadings(readings, r.residual)
	for _, index := range member.FindMatchingValues(r.residual) {
		matchedNames = append(matchedNames, result.Texts[index].Name)
	}
	result.Texts = nil
	for _, text := range member.ReduceValues(maxRowBytes, r.residual) {
		result.Texts = append(result.Texts, extract.Text{Text: strings.Clone(text)})
	}
	return matchedNames
}

func (r *rowReader) readAttachment(ctx context.Context, draft *rowDraft, attachment gjson.Result) (extract.Result, error) {
	options := &draft.owner.Attachments
	file := extract.File{Name: options.getName(attachment), MediaType: attachment.Get(options.MediaType).Str}
	maxFileBytes := int64(r.fileMemory.Limit.LimitFileBytes(extract.MaxFileBytes, 1))
	availableBytes := int64(r.fileMemory.Available.LimitFileBytes(extract.MaxFileBytes, 1))
	refuse := func(reason extract.Reason) (extract.Result, error) {
		return extract.Result{UnsearchableParts: []string{reason.FormatPart(file.Name)}}, nil
	}
	switch {
	case options.Path == "":
		return refuse(reasonNotDownloadable)
	case textlessTypePattern.MatchString(file.MediaType) &&
		(r.extractor.OCR == nil || !strings.HasPrefix(strings.ToLower(file.MediaType), "image/")):
		return refuse(extract.ReasonUnsupported)
	case attachment.Get(options.Size).Int() > maxFileBytes:
		return refuse(extract.ReasonTooLarge)
	}
	// The slot is held through the extraction, and so also bounds the files in memory.
	if err := r.acquireSlot(ctx); err != nil {
		return extract.Result{}, err
	}
	defer r.slots.Release(1)
	values := draft.owner.bindRow(draft.id)
	values[placeholderAttachmentID] = draft.owner.newUntrustedValue(getScalarText(attachment.Get(options.ID)))
	response, refusal, err := draft.owner.openResource(ctx, options.resource, values)
	switch {
	// An API that keeps its files in an object store redirects every download.
	case isPermanentRefusal(refusal, err), isRefusal(refusal, err) && refusal.status < http.StatusBadRequest:
		return refuse(reasonNotDownloadable)
	case isRefusal(refusal, err):
		return extract.Result{}, errAttachmentWithheld
	case err != nil:
		return extract.Result{}, err
	}
	download := &extract.BufferAccount{Memory: r.extractor.Memory}
	defer download.Release()
	file.Content, err = httpsource.BufferBody(response, availableBytes, download)
	_ = response.Body.Close()
	if httpsource.HasCode(err, api.SourceOverlongPage) {
		if availableBytes < maxFileBytes {
			return extract.Result{}, r.fileMemory.NewShortageError()
		}
		return refuse(extract.ReasonTooLarge)
	}
	if err != nil {
		return extract.Result{}, err
	}
	if isSubstitute(response, file, attachment.Get(options.Size).Int()) {
		return extract.Result{}, errAttachmentWithheld
	}
	// The size in Graph includes the metadata, so such a file may also be empty.
	if len(file.Content) == 0 && attachment.Get(options.Size).Int() > 0 {
		return refuse(reasonNotDownloadable)
	}
	defer source.GetMonitor(ctx).SuspendTimeout()()
	result, err := r.readDownload(ctx, file, response.Header.Get("Content-Type"))
	if err != nil && ctx.Err() != nil {
		return result, httpsource.NewTimeoutError()
	}
	return result, err
}

// readDownload extracts file, by the contentType of its download if the list gives no media type. A server such as Gitea guesses
// the charset in it, so a legacy charset is only one of two readings.
func (r *rowReader) readDownload(ctx context.Context, file extract.File, contentType string) (extract.Result, error) {
	mediaType, parameters, _ := mime.ParseMediaType(contentType) // A malformed type has no charset.
	charset := strings.ToLower(parameters["charset"])
	mayBeGuessed := file.MediaType == "" && charset != "" && !strings.HasPrefix(charset, "utf")
	file.MediaType = cmp.Or(file.MediaType, contentType)
	result, err := r.extractor.ReadFile(ctx, file)
	if err != nil || !mayBeGuessed {
		return result, err
	}
	file.MediaType = mediaType
	undeclared, err := r.extractor.ReadFile(ctx, file)
	result.UnsearchableParts = append(result.UnsearchableParts, undeclared.UnsearchableParts...)
	for _, added := range undeclared.Texts {
		if len(undeclared.UnsearchableParts) == 0 && !slices.ContainsFunc(result.Texts, func(text extract.Text) bool { return text.Text == added.Text }) {
			result.Texts = append(result.Texts, added)
		}
	}
	return result, err
}

func (c *connector) GetRecognizer() *ocr.Recognizer { return c.recognizer }

func (p *partitionedConnector) GetRecognizer() *ocr.Recognizer { return p.base.recognizer }
