package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/cli/terminal"
)

// maxPrintedTokenBytes keeps the command that resumes a count within what a terminal and a shell handle.
const maxPrintedTokenBytes = 64 << 10

type countFlags struct {
	clientFlags
	printJSON, printCSV                  bool
	termsPath, groupName, checkpointPath string
}

func newCountCommand() *cobra.Command {
	var flags countFlags
	command := &cobra.Command{
		Use:   "count [flags] QUERY",
		Short: "Count the results exactly, by source and by month, or by term",
		Example: "  fedsearch count 'custodian:alice zebra'\n" +
			"  fedsearch count --terms terms.txt --by custodian --csv 'time>=2024-01-01' > report.csv",
		Args: cobra.MatchAll(flags.validateQueryOrToken, flags.validateReportFlags),
		RunE: flags.runCount,
	}
	flags.register(command, 6)
	set := command.Flags()
	set.StringVar(&flags.request.PageToken, "page-token", "", "instead of QUERY, the `token` of an interrupted count, or of any page of the search to count")
	set.BoolVar(&flags.printJSON, "json", false, "print the result as the API returns it")
	set.StringVar(&flags.termsPath, "terms", "", "count each line of `file` within QUERY, in one pass")
	set.StringVar(&flags.groupName, "by", "", "with --terms, divide each term by `source` or by custodian")
	set.BoolVar(&flags.printCSV, "csv", false, "with --terms, print the table as CSV")
	set.StringVar(&flags.checkpointPath, "checkpoint", "", "save the progress in `file`, from which the same command resumes")
	command.MarkFlagsMutuallyExclusive("json", "csv")
	command.MarkFlagsMutuallyExclusive("page-token", "checkpoint")
	return command
}

func (f *countFlags) validateReportFlags(command *cobra.Command, _ []string) error {
	switch {
	case f.groupName != "" && f.groupName != "source" && f.groupName != "custodian":
		return fmt.Errorf("--by is %q, expected source or custodian", f.groupName)
	case f.termsPath == "" && command.Flags().Changed("terms"):
		return errors.New("--terms is empty; give the path of a file with one term on each line")
	case f.termsPath == "" && f.request.PageToken == "" && (f.groupName != "" || f.printCSV):
		return errors.New("--by and --csv require --terms")
	}
	return nil
}

func (f *countFlags) runCount(command *cobra.Command, arguments []string) (err error) {
	request := f.buildRequest(arguments)
	var terms *termFile
	if f.termsPath != "" {
		if terms, err = readTermFile(f.termsPath); err != nil {
			return err
		}
		request.Terms = terms.terms
	}
	checkpoint := newCountCheckpoint(f.checkpointPath, request)
	if request, err = checkpoint.resume(request); err != nil {
		return err
	}
	last, err := f.followCount(command, request, checkpoint)
	if err != nil {
		return errors.New(cmp.Or(terms.formatInvalidTerms(err), terminal.FormatError(err, request.Query)+f.formatCountHint(err, last)))
	}
	switch {
	case f.printJSON:
		warnOfOmissions(command, last.SourceCount, last.SkippedSources, last.UnavailableSources)
		if len(last.WithheldCountsBySource) > 0 {
			command.PrintErrln("Warning: the count is incomplete, because a source has withheld content.")
		}
		err = terminal.WriteJSON(command.OutOrStdout(), last)
	case last.CountsByTerm != nil:
		err = f.printTermReport(command, strings.Join(arguments, ""), last.Counts)
	default:
		_, err = io.WriteString(command.OutOrStdout(), terminal.FormatCounts(last.Counts))
	}
	if err != nil {
		return err
	}
	return checkpoint.remove()
}

// followCount returns the last line that it has received, also with an error.
func (f *countFlags) followCount(command *cobra.Command, request api.SearchRequest, checkpoint countCheckpoint) (last *api.CountLine, _ error) {
	progress := terminal.NewProgress(command.ErrOrStderr(), "Counting")
	defer progress.Clear()
	server, err := f.buildClient(command, progress)
	if err != nil {
		return nil, err
	}
	for line, err := range server.Count(command.Context(), request) {
		if err != nil {
			return last, err
		}
		if (line.CountsByTerm == nil) != (request.Terms == nil) && f.request.PageToken == "" {
			return nil, errors.New("--checkpoint: only one of its count and this command has --terms; choose another path")
		}
		if err := checkpoint.save(line.PageToken); err != nil {
			return nil, fmt.Errorf("--checkpoint: %w", err)
		}
		last = line
		showCountProgress(progress, line.Counts)
	}
	return last, nil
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

func (f *countFlags) formatCountHint(err error, last *api.CountLine) string {
	if last == nil {
		return ""
	}
	hint := "\nAt least " + formatCount(last.Count, "row") + " so far. "
	switch {
	case f.checkpointPath != "":
		hint += "Run the same command to resume."
	case len(last.PageToken) > maxPrintedTokenBytes:
		hint += "Add --checkpoint FILE to make a count of this size resumable."
	default:
		hint += "The count continues with: fedsearch count --page-token " + terminal.Sanitize(last.PageToken)
	}
	if problem, ok := errors.AsType[*api.Problem](err); ok && len(problem.Sources) > 0 {
		hint += "\nAdd --drop-sources to leave a source out."
	}
	return hint
}
