package export

import (
	"context"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

// hasOtherScope reports whether a row of sourceName may come from another scope than the present one, in which its id can name another record.
func (d *downloader) hasOtherScope(sourceName string) bool {
	return slices.ContainsFunc(d.searchedSources, func(searched SearchedSource) bool {
		if searched.Source != sourceName || searched.Scope == "" {
			return false
		}
		searched.EarlierScopes = slices.Concat(searched.EarlierScopes, searched.ScopesBeforeRestart, []string{searched.Scope})
		searched.Scope = d.infoByName[sourceName].Scope
		return searched.IsReconfigured || searched.hasChangedScope()
	})
}

// hashDeclaredFields returns the hash of each declared field that has a value in row, or nil unless hasOtherScope.
func (d *downloader) hashDeclaredFields(row *storedRow) map[string]uint64 {
	if !d.hasOtherScope(row.Source) {
		return nil
	}
	hashByField := map[string]uint64{}
	for name := range d.infoByName[row.Source].Fields {
		if value := record.FormatValue(row.getField(name)); value != "" && name != query.UnsearchablePartsField {
			hashByField[name] = xxh3.HashString(value)
		}
	}
	return hashByField
}

// verifyDeclaredFields returns not_found unless the present record has the values in item.hashByField.
func (d *downloader) verifyDeclaredFields(ctx context.Context, item *Item) error {
	fields, err := d.fetchFields(ctx, item)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(item.hashByField)) {
		if xxh3.HashString(record.FormatValue(fields.GetValue(name))) != item.hashByField[name] {
			return api.NewProblem(api.CodeNotFound, "the scope of the source has changed, and the record with this id has another %s than the exported row", name)
		}
	}
	return nil
}

// verifyReviewedRecord returns not_found if the record of a tagged row has been edited, or may have been. It follows the download, which then holds no later edit.
func (d *downloader) verifyReviewedRecord(ctx context.Context, item *Item) error {
	if !d.Selection.hasReviewedVersion(item) {
		return nil
	}
	present, err := d.server.FetchRecord(ctx, item.RecordReference)
	if err != nil {
		return err
	}
	if name := d.Selection.reviewByRow[item.RecordReference].hashes.findUncomparedField(present); name != "" {
		return api.NewProblem(api.CodeNotFound, "the source withholds %.100s, so the record cannot be compared with its review; run the export again", name)
	}
	return d.verifyReviewedVersion(ctx, item, present, d.infoByName[item.Source].Fields)
}
