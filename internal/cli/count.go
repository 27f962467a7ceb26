package cli

import (
	"errors"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/cli/terminal"
)

type countFlags struct {
	clientFlags
	printJSON bool
}

func newCountCommand() *cobra.Command {
	var flags countFlags
	command := &cobra.Command{
		Use:     "count [flags] QUERY",
		Short:   "Count the results exactly, by source and by month",
		Example: `  fedsearch count 'custodian:alice zebra'`,
		Args:    flags.validateQueryOrToken,
		RunE:    flags.runCount,
	}
	flags.register(command, 6)
	command.Flags().StringVar(&flags.request.PageToken, "page-token", "", "instead of QUERY, the `token` of an interrupted count, or of any page of the search to count")
	command.Flags().BoolVar(&flags.printJSON, "json", false, "print the result as the API returns it")
	return command
}

func (f *countFlags) runCount(command *cobra.Command, arguments []string) error {
	progress := terminal.NewProgress(command.ErrOrStderr(), "Counting")
	defer progress.Clear()
	server, err := f.buildClient(command, progress)
	if err != nil {
		return err
	}
	request := f.buildRequest(arguments)
	var last *api.CountLine
	for line, err := range server.Count(command.Context(), request) {
		if err != nil {
			return errors.New(terminal.FormatError(err, request.Query) + formatCountHint(err, last))
		}
		last = line
		showCountProgress(progress, line.Counts)
	}
	progress.Clear()
	if f.printJSON {
		warnOfOmissions(command, last.SourceCount, last.SkippedSources, last.UnavailableSources)
		return terminal.WriteJSON(command.OutOrStdout(), last)
	}
	_, err = io.WriteString(command.OutOrStdout(), terminal.FormatCounts(last.Counts))
	return err
}

// showCountProgress draws a bar only if every pending source estimates its rows.
func showCountProgress(progress *terminal.Progress, counts *api.Counts) {
	total := counts.RowsScanned
	for _, pending := range counts.PendingSources {
		total += max(pending.RowsToScan-pending.RowsScanned, 0)
		if pending.RowsToScan == 0 {
			total = 0
			break
		}
	}
	progress.SetDescription("At least " + formatCount(counts.Count, "row") + ", " + formatCount(int64(len(counts.PendingSources)), "source") + " left")
	progress.SetTotal(total)
	progress.Update(counts.RowsScanned)
}

func formatCountHint(err error, last *api.CountLine) string {
	var hint strings.Builder
	if last != nil {
		hint.WriteString("\nAt least " + formatCount(last.Count, "row") + " so far. The count continues with: fedsearch count --page-token " + terminal.Sanitize(last.PageToken))
		if problem, ok := errors.AsType[*api.Problem](err); ok && len(problem.Sources) > 0 {
			hint.WriteString("\nAdd --drop-sources to leave a source out.")
		}
	}
	return hint.String()
}
