package export

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/ledger"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

const (
	// reviewToken stands for the PageToken of an export of a Selection, which resumes with the rows that its output lacks.
	reviewToken = "review"
	// maxLookupBytes and maxLookupCount bound the ids of one query, which must fit in a token.
	maxLookupBytes, maxLookupCount = 1800, 500
	// maxScanCount is the number of scans for ids beyond which one transfer of all rows of a source costs less.
	maxScanCount = 4
	// maxConcurrentLookupCount is a quarter of the default of user_limits.max_concurrency.
	maxConcurrentLookupCount = 8
	sourceFailedPrefix       = "the source failed: "
	// anyAttachments makes a query read the attachments of its matches.
	anyAttachments = " (" + email.FieldAttachmentText + ":* OR -" + email.FieldAttachmentText + ":*)"
)

// ErrContainerRefused is part of the error of a Selection whose rows may be in a part of a source that it does not serve.
var ErrContainerRefused = errors.New("has refused a folder, mailbox, directory or index that may hold tagged rows")

// Review identifies the rows of a Selection.
type Review struct {
	Tag      string `json:"tag"`
	RowCount int    `json:"row_count"`
	// SHA256 is the hash of the sorted references, as JSON Lines.
	SHA256 string `json:"sha256"`
}

// MissingRow is a row of a Selection that the output lacks.
type MissingRow struct {
	api.RecordReference
	Reason string `json:"reason"`
}

// hasFailedLookups reports whether a row of a Selection is missing or withheld only because of a fault of its source. A rerun then looks up
// such rows in a pass, which appends like a catch-up.
func (m *Manifest) hasFailedLookups() bool {
	return m.Review != (Review{}) && m.UnsearchedRowCount > 0 || slices.ContainsFunc(m.MissingRows, func(row MissingRow) bool {
		return strings.HasPrefix(row.Reason, sourceFailedPrefix) || strings.HasSuffix(row.Reason, ErrContainerRefused.Error())
	})
}

// describe returns the zero value if s is nil.
func (s *Selection) describe() Review {
	if s == nil {
		return Review{}
	}
	digest := sha256.New()
	encoder := newJSONEncoder(digest)
	for _, reference := range s.Rows {
		if s.reviewByRow[reference].hasNestedUIDValidity { // The exports of version 0.7.0 have a hash without it.
			reference.UIDValidity = 0
		}
		_ = encoder.Encode(reference) // A hash accepts every write.
	}
	return Review{Tag: s.Tag, RowCount: len(s.Rows), SHA256: hex.EncodeToString(digest.Sum(nil))}
}

// selectionCopier copies the rows of a Selection. It asks a source for many ids in one query.
type selectionCopier struct {
	*exporter
	// mutex guards the exporter and pending, which holds by source and id the rows that the output lacks.
	mutex   sync.Mutex
	pending map[string]map[string][]api.RecordReference
	// changedFieldByRow has, for a pending row whose id has come with other content, a field that differs. mutex guards it too.
	changedFieldByRow map[api.RecordReference]string
}

func (e *exporter) copySelectedRows(ctx context.Context) error {
	if err := e.prepareLedger(ctx, nil); err != nil {
		return err
	}
	c := &selectionCopier{exporter: e, pending: map[string]map[string][]api.RecordReference{}, changedFieldByRow: map[api.RecordReference]string{}}
	summary := new(api.ExportSummary)
	for _, reference := range e.Selection.Rows {
		if c.pending[reference.Source] == nil {
			c.pending[reference.Source] = map[string][]api.RecordReference{}
			summary.Sources = append(summary.Sources, e.describeSelectedSource(reference.Source))
		}
		c.pending[reference.Source][reference.ID] = append(c.pending[reference.Source][reference.ID], reference)
	}
	for row, err := range e.iterateWrittenRows() {
		if err != nil {
			return err
		}
		c.takePending(row.RecordReference)
	}
	if err := c.takeBaseRows(); err != nil {
		return err
	}
	e.state.MissingRows = nil
	if err := c.omitConflicts(); err != nil {
		return err
	}
	lookups, lookupContext := errgroup.WithContext(ctx)
	lookups.SetLimit(maxConcurrentLookupCount)
	for _, source := range summary.Sources {
		if err := c.startLookups(lookupContext, lookups, source.Source); err != nil {
			return cmp.Or(lookups.Wait(), err)
		}
	}
	if err := lookups.Wait(); err != nil {
		return err
	}
	slices.SortFunc(e.state.MissingRows, func(a, b MissingRow) int { return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.ID, b.ID)) })
	return c.writeBatch(&client.Batch{Summary: summary})
}

// takeBaseRows excludes the rows of the output from a pass, which neither looks them up nor lists them as missing. A withheld row stays pending.
func (c *selectionCopier) takeBaseRows() error {
	if c.base == nil {
		return nil
	}
	for row, err := range c.iterateBaseRows() {
		if err != nil {
			return err
		}
		if !c.withheld[row.RecordReference] {
			c.takePending(row.RecordReference)
			c.ledger.Observe(row.identify(c.ledger))
		}
	}
	return nil
}

// omitConflicts fails if reviewers disagree on a pending row, or with AllowIncomplete records it as missing.
func (c *selectionCopier) omitConflicts() error {
	var conflicts []api.RecordReference
	for _, reference := range c.Selection.Rows {
		if c.Selection.reviewByRow[reference].hasConflict && c.takePending(reference) {
			conflicts = append(conflicts, reference)
		}
	}
	if len(conflicts) > 0 && !c.Request.AllowIncomplete {
		return fmt.Errorf("rows with the tag %q that also have the tag %q: %d, such as id %.200q of source %s; decide on them and remove that tag, "+
			"or add --allow-incomplete to leave them out", c.Selection.Tag, conflictTag, len(conflicts), conflicts[0].ID, conflicts[0].Source)
	}
	c.addMissingRows(conflicts, fmt.Sprintf("the row still has the tag %q", conflictTag))
	return nil
}

func (e *exporter) describeSelectedSource(name string) api.ExportedSource {
	info, isListed := e.sourceInfoByName[name]
	described := api.ExportedSource{Type: info.Type, Scope: info.Scope, HasContent: info.HasContent}
	described.SourceExplanation = api.SourceExplanation{Source: name, Searched: isListed, Status: api.StatusExhausted}
	if !isListed {
		described.Status, described.Detail = api.StatusReconfigured, "the source is not configured, or you may not read it"
	}
	return described
}

// takePending reports whether row was pending.
func (c *selectionCopier) takePending(row api.RecordReference) bool {
	references := c.pending[row.Source][row.ID]
	index := slices.IndexFunc(references, func(reference api.RecordReference) bool { return isSameRow(reference, row) })
	if index >= 0 {
		c.pending[row.Source][row.ID] = slices.Delete(references, index, index+1)
	}
	return index >= 0
}

// takeReviewedRow is takePending for a row of the source, which must also be the version that was reviewed.
func (c *selectionCopier) takeReviewedRow(row *api.Row) bool {
	present := row.GetReference()
	for _, reference := range c.pending[row.Source][row.ID] {
		if !isSameRow(reference, present) {
			continue
		}
		name := c.Selection.reviewByRow[reference].hashes.findChangedField(row, c.sourceInfoByName[row.Source].Fields)
		if name == "" {
			return c.takePending(reference)
		}
		c.changedFieldByRow[reference] = name
	}
	return false
}

// listPending returns those of ids that the output lacks.
func (c *selectionCopier) listPending(sourceName string, ids []string) (references []api.RecordReference) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, id := range ids {
		references = append(references, c.pending[sourceName][id]...)
	}
	return references
}

func (c *selectionCopier) startLookups(ctx context.Context, lookups *errgroup.Group, sourceName string) error {
	c.mutex.Lock()
	maps.DeleteFunc(c.pending[sourceName], func(_ string, references []api.RecordReference) bool { return len(references) == 0 })
	ids := slices.Sorted(maps.Keys(c.pending[sourceName]))
	c.mutex.Unlock()
	if described := c.describeSelectedSource(sourceName); !described.Searched {
		c.addMissingRows(c.listPending(sourceName, ids), described.Detail)
		return nil
	}
	groups := groupIDs(ids)
	// A lookup reads the attachments of every row that its query matches.
	_, hasAttachments := c.sourceInfoByName[sourceName].Fields[email.FieldAttachmentText]
	if len(groups) > maxScanCount && !hasAttachments && !c.pushesIDs(ctx, sourceName, ids[0]) {
		lookups.Go(func() error { return c.lookUp(ctx, sourceName, "*", ids) })
		return nil
	}
	for _, group := range groups {
		lookups.Go(func() error { return c.lookUp(ctx, sourceName, formatIDQuery(group), group) })
	}
	return ctx.Err()
}

func groupIDs(ids []string) (groups [][]string) {
	start, byteCount := 0, 0
	for index, id := range ids {
		if byteCount += len(id) + 1; index > start && (byteCount > maxLookupBytes || index-start == maxLookupCount) {
			groups, start, byteCount = append(groups, ids[start:index]), index, len(id)+1
		}
	}
	if start < len(ids) {
		groups = append(groups, ids[start:])
	}
	return groups
}

func formatIDQuery(ids []string) string {
	values := make([]string, len(ids))
	for index, id := range ids {
		values[index] = query.QuoteValue(id)
	}
	return "id:(" + strings.Join(values, " OR ") + ")"
}

// pushesIDs reports whether the source selects rows by id, or whether that is unknown.
func (c *selectionCopier) pushesIDs(ctx context.Context, sourceName, id string) bool {
	request := api.SearchRequest{Query: formatIDQuery([]string{id}), Sources: []string{sourceName}}
	explanation, err := c.server.Explain(ctx, api.ExplainRequest{SearchRequest: request})
	return err != nil || slices.ContainsFunc(explanation.Sources, func(source api.SourceExplanation) bool { return source.PushedFilter != "" })
}

// lookUp copies the rows with ids, which queryText matches, and records those that have gone.
func (c *selectionCopier) lookUp(ctx context.Context, sourceName, queryText string, ids []string) error {
	err := c.copyMatchesWithContent(ctx, sourceName, queryText, ids)
	// No query can hold an id that is very long or has a control character.
	needsRecords := hasProblemCode(err, api.CodeInvalidQuery) || hasProblemCode(err, api.CodeTokenBudgetExceeded)
	// A query by id passes over a refused folder or directory, whereas the request for one of its records fails.
	if needsRecords || err == nil && c.sourceInfoByName[sourceName].HasContent {
		err = c.copyRecords(ctx, c.listPending(sourceName, ids))
	} else if err == nil {
		if err = c.copyMatchesWithAttachments(ctx, sourceName, ids); err == nil {
			err = c.checkPartitions(ctx, sourceName, ids)
		}
	}
	if err != nil {
		c.forgetChanges(c.listPending(sourceName, ids))
	}
	switch {
	case err == nil:
		c.addMissingRows(c.listPending(sourceName, ids), "the source no longer has the row")
	case c.Request.AllowIncomplete && errors.Is(err, ErrContainerRefused):
		c.addMissingRows(c.listPending(sourceName, ids), err.Error())
	case c.Request.AllowIncomplete && hasProblemCode(err, api.CodeSourceFailed):
		c.addMissingRows(c.listPending(sourceName, ids), sourceFailedPrefix+err.Error())
	default:
		return err
	}
	return nil
}

// forgetChanges follows a failed lookup, whose later steps could have found the reviewed version of the rows of references.
func (c *selectionCopier) forgetChanges(references []api.RecordReference) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, reference := range references {
		delete(c.changedFieldByRow, reference)
	}
}

func hasProblemCode(err error, code api.ErrorCode) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && problem.Code == code
}

// copyMatchesWithContent reads the files and attachments of the rows, since a row has its unsearchable_parts only then. A record that
// differs from its review in that form, or that its attachments have cut, is looked up again without them.
func (c *selectionCopier) copyMatchesWithContent(ctx context.Context, sourceName, queryText string, ids []string) error {
	request := api.SearchRequest{Query: queryText, Sources: []string{sourceName}}
	if _, hasAttachments := c.sourceInfoByName[sourceName].Fields[email.FieldAttachmentText]; hasAttachments {
		err := c.copyMatchesExcept(ctx, api.SearchRequest{Query: queryText + anyAttachments, Sources: request.Sources}, ids, isCutRecord)
		pending := c.listPending(sourceName, ids)
		isFatal := err != nil && !errors.Is(err, ErrContainerRefused) && !hasProblemCode(err, api.CodeInvalidQuery) &&
			!hasProblemCode(err, api.CodeTokenBudgetExceeded)
		if isFatal || len(pending) == 0 {
			return err
		}
		c.forgetChanges(pending)
	}
	return c.copyMatches(ctx, request, ids)
}

// isCutRecord is false for a mail and a file, whose original holds all that the row lacks.
func isCutRecord(row api.Row) bool {
	var fields record.Record
	_, err := fields.ParseFields(row.Fields)
	return err == nil && string(fields.GetValue(truncatedField)) == "true" && fields.GetValue(email.FieldAttachmentText) != nil &&
		row.GetUIDValidity() == 0 && readObjectVersion(row.ID, fields.GetValue) == nil
}

func (c *selectionCopier) copyMatches(ctx context.Context, request api.SearchRequest, ids []string) error {
	return c.copyMatchesExcept(ctx, request, ids, func(api.Row) bool { return false })
}

func (c *selectionCopier) copyMatchesExcept(ctx context.Context, request api.SearchRequest, ids []string, isSkipped func(api.Row) bool) error {
	hasRefusal := false
	for batch, err := range c.server.Export(ctx, request) {
		if err == nil {
			hasRefusal = hasRefusal || slices.ContainsFunc(batch.Rows, isRefusedContainer)
			err = c.writeBatch(&client.Batch{Rows: slices.DeleteFunc(batch.Rows, isSkipped), NextPageToken: reviewToken})
		}
		if err != nil || batch.NextPageToken != "" && len(batch.Rows) > 0 && len(c.listPending(request.Sources[0], ids)) == 0 {
			return err
		}
	}
	if hasRefusal && len(c.listPending(request.Sources[0], ids)) > 0 {
		return fmt.Errorf("source %s %w", request.Sources[0], ErrContainerRefused)
	}
	return nil
}

// copyMatchesWithAttachments repeats the lookup of the rows whose attachments seem to have changed, since a source may list
// them only for a query that reads them.
func (c *selectionCopier) copyMatchesWithAttachments(ctx context.Context, sourceName string, ids []string) error {
	if _, hasAttachments := c.sourceInfoByName[sourceName].Fields[email.FieldAttachmentText]; !hasAttachments {
		return nil
	}
	var changedIDs []string
	pending := c.listPending(sourceName, ids)
	c.mutex.Lock()
	for _, reference := range pending {
		if c.changedFieldByRow[reference] == email.FieldAttachments {
			changedIDs = append(changedIDs, reference.ID)
		}
	}
	c.mutex.Unlock()
	for _, group := range groupIDs(changedIDs) {
		if err := c.copyMatches(ctx, api.SearchRequest{Query: formatIDQuery(group) + anyAttachments, Sources: []string{sourceName}}, group); err != nil {
			return err
		}
	}
	return nil
}

// checkPartitions returns ErrContainerRefused if the source refuses the partition of a row that was not found.
func (c *selectionCopier) checkPartitions(ctx context.Context, sourceName string, ids []string) error {
	var partitionIDs []string
	pending := c.listPending(sourceName, ids)
	c.mutex.Lock()
	for _, reference := range pending {
		if c.changedFieldByRow[reference] == "" {
			partitionIDs = append(partitionIDs, ledger.ListRefusedPartitionIDs(reference.ID)...)
		}
	}
	c.mutex.Unlock()
	for _, group := range groupIDs(uniteNames(partitionIDs, nil)) {
		// A source without partitions may refuse such an id. The rows are listed as missing in that case too.
		if err := c.copyMatches(ctx, api.SearchRequest{Query: formatIDQuery(group), Sources: []string{sourceName}}, ids); errors.Is(err, ErrContainerRefused) {
			return err
		}
	}
	return nil
}

func isRefusedContainer(row api.Row) bool {
	var fields record.Record
	_, err := fields.ParseFields(row.Fields)
	return err == nil && ledger.IsRefusedContainer(row.ID, ledger.ParsedFields{Record: &fields})
}

func (c *selectionCopier) copyRecords(ctx context.Context, references []api.RecordReference) error {
	for _, reference := range references {
		row, err := c.server.FetchRecord(ctx, reference)
		if err == nil {
			err = c.writeBatch(&client.Batch{Rows: []api.Row{*row}, NextPageToken: reviewToken})
		}
		if err != nil && !hasProblemCode(err, api.CodeNotFound) {
			return fmt.Errorf("row %.200q of source %s: %w", reference.ID, reference.Source, err)
		}
	}
	return nil
}

// writeBatch writes the pending rows of batch. A keyword matches in any letter case, so a query can return others.
func (c *selectionCopier) writeBatch(batch *client.Batch) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	batch.Rows = slices.DeleteFunc(batch.Rows, func(row api.Row) bool { return !c.takeReviewedRow(&row) })
	for index := range batch.Rows {
		batch.Rows[index].MayRepeat = false
	}
	if err := c.startWriting(); err != nil {
		return err
	}
	if err := c.writeRows(batch); err != nil {
		return err
	}
	c.recordPosition(batch)
	return c.recordProgress()
}

func (c *selectionCopier) addMissingRows(references []api.RecordReference, reason string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, reference := range references {
		missing := MissingRow{RecordReference: reference, Reason: reason}
		if name := c.changedFieldByRow[reference]; name != "" {
			missing.Reason = formatChangedFieldReason(name)
		}
		c.state.MissingRows = append(c.state.MissingRows, missing)
	}
}
