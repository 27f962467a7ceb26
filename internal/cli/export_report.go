package cli

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/cli/export"
	"github.com/fedsearch/fedsearch/internal/cli/terminal"
)

func formatCount(count int64, noun string) string {
	return humanize.Comma(count) + " " + english.PluralWord(int(count), noun, "")
}

func formatSummary(manifest *export.Manifest, outputPath string) string {
	summary := fmt.Sprintf("%s holds %s (%s) from %s; %d left out. Manifest: %s\n",
		outputPath, formatCount(manifest.RowCount, "row"), humanize.Bytes(uint64(manifest.ByteCount)),
		formatCount(int64(len(manifest.RowCounts)), "source"), len(manifest.SourcesLeftOut)+manifest.NoAccessSourceCount, export.GetManifestPath(outputPath))
	directory := filepath.Dir(outputPath)
	if originals := manifest.Originals; originals != nil {
		summary += fmt.Sprintf("%s holds %s (%s). Rows whose source has no other original: %s.\n", filepath.Join(directory, originals.Directory),
			formatCount(originals.FileCount, "original"), humanize.Bytes(uint64(originals.ByteCount)), humanize.Comma(originals.RowOnlyCount))
	}
	if production := manifest.Production; production != nil && production.DocumentCount > 0 {
		summary += fmt.Sprintf("%s holds %s, attachments included, up to %s. Documents with EXCEPTIONS: %s.\n",
			filepath.Join(directory, production.Directory), formatCount(production.DocumentCount, "document"), production.LastControlNumber,
			humanize.Comma(production.ExceptionCount))
	}
	if copies := manifest.Copies; copies != nil {
		summary += fmt.Sprintf("%s lists %s that are copies of %s.\n", filepath.Join(directory, copies.Name),
			formatCount(copies.RowCount, "row"), formatCount(copies.MessageCount, "message"))
	}
	return summary
}

// formatWarnings returns a line for each fact that a reader of the output alone would miss.
func formatWarnings(manifest *export.Manifest) (warnings string) {
	var missingRows strings.Builder
	for _, row := range manifest.MissingRows {
		missingRows.WriteString(terminal.Sanitize(fmt.Sprintf("Not exported: source %s, id %q: %s", row.Source, row.ID, row.Reason)) + "\n")
	}
	warnings = missingRows.String()
	for _, reason := range manifest.ListIncompleteReasons() {
		warnings += "Warning: the export is incomplete: " + terminal.Sanitize(reason) + ".\n"
	}
	if manifest.MayRepeatRowCount > 0 {
		warnings += fmt.Sprintf("Warning: rows marked may_repeat, which the export may hold twice: %s.\n", humanize.Comma(manifest.MayRepeatRowCount))
	}
	if manifest.UnsearchableRowCount > 0 {
		warnings += fmt.Sprintf("Warning: rows with content that could not be searched: %s. The query unsearchable:true also finds those that did not match.\n",
			humanize.Comma(manifest.UnsearchableRowCount))
	}
	if manifest.PossibleMatchRowCount > 0 {
		warnings += fmt.Sprintf("Warning: rows that may not match, as their unsearchable_parts say: %s.\n",
			humanize.Comma(manifest.PossibleMatchRowCount))
	}
	if manifest.TruncatedRowCount > 0 && manifest.Production == nil {
		warnings += fmt.Sprintf("Warning: rows whose text was cut: %s. They were searched whole, and --originals saves them whole.\n",
			humanize.Comma(manifest.TruncatedRowCount))
	}
	if notes := terminal.FormatUnread(manifest.UnreadRows) + terminal.FormatNotices(manifest.Notices); notes != "" {
		warnings += notes[1:] + "\n"
	}
	return warnings
}

func formatRepeatWarning(row api.RecordReference) string {
	return terminal.Sanitize(fmt.Sprintf("Warning: source %s has sent the row %.200q again. Its repeats are dropped. Either its rows "+
		"are being edited, or its cursors lead back; --catch-up then finds the rows that were passed.", row.Source, row.ID)) + "\n"
}

func formatCatchUp(pass *export.CatchUp, outputPath string) string {
	text := fmt.Sprintf("The catch-up added %s. Rows that no longer match: %s. Moved mails: %s.",
		formatCount(pass.AddedRowCount, "row"), humanize.Comma(pass.MissingRowCount), humanize.Comma(pass.MovedRowCount))
	if pass.Changes != nil {
		text += " " + filepath.Join(filepath.Dir(outputPath), pass.Changes.Name) + " lists them."
	}
	return text + "\n"
}
