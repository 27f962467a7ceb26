package cli

import (
	"context"
	"errors"
	"io"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/cli/export"
	"github.com/fedsearch/fedsearch/internal/cli/terminal"
)

type exportFlags struct {
	clientFlags
	options         export.Options
	reviewPath, tag string
}

func newExportCommand() *cobra.Command {
	var flags exportFlags
	command := &cobra.Command{
		Use:   "export [flags] --output FILE QUERY",
		Short: "Write all the results to a .jsonl or .csv file, or to a .dat load file",
		Long: "Write all the results to a .jsonl or .csv file, the hash of each row to FILE.items.jsonl,\n" +
			"and a manifest to FILE.manifest.json. " +
			"After any interruption, run the same command again to resume.\n" +
			"Once it has finished, add --catch-up to append the matching rows that FILE lacks.\n" +
			"A .dat file is a Concordance load file, whose natives and texts go into FILE.files.\n" +
			"With --review and --tag in place of QUERY, export the rows that a review file has with that tag.",
		Example: "  fedsearch export --output alice.csv 'custodian:alice time>=2024-01-01'\n" +
			"  fedsearch export --review review.jsonl --tag responsive --control-prefix ACME --output VOL001.dat",
		Args: flags.validateArguments,
		RunE: flags.runExport,
	}
	flags.register(command, 6)
	set, options := command.Flags(), &flags.options
	set.StringVar(&options.OutputPath, "output", "", "`file` to write, ending in .jsonl, .csv or .dat")
	set.BoolVar(&options.SaveOriginals, "originals", false, "also download each row's original message or file into FILE.originals")
	set.BoolVar(&options.ListCopies, "list-copies", false, "also list the rows that are copies of one message in FILE.copies.jsonl")
	set.BoolVar(&options.CatchUp, "catch-up", false, "read the search of a finished export again, and append the rows that FILE lacks")
	set.StringVar(&flags.reviewPath, "review", "", "instead of QUERY, the review `file` whose rows with --tag to export")
	set.StringVar(&flags.tag, "tag", "", "with --review, the `name` of the tag")
	set.StringVar(&options.Numbering.Prefix, "control-prefix", "DOC", "in a load file, the `text` before each control number")
	set.Int64Var(&options.Numbering.FirstNumber, "first-number", 1, "in a load file, the first control `number`")
	command.MarkFlagsRequiredTogether("review", "tag")
	for _, name := range []string{"catch-up", "sources", "order", "drop-sources", "restart-sources"} {
		command.MarkFlagsMutuallyExclusive("review", name)
	}
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("output"), command.MarkFlagFilename("output", "jsonl", "csv", "dat")))
	return command
}

func (f *exportFlags) validateArguments(command *cobra.Command, arguments []string) error {
	set := command.Flags()
	switch {
	case (set.Changed("control-prefix") || set.Changed("first-number")) && !export.IsProduction(f.options.OutputPath):
		return errors.New("--control-prefix and --first-number require an --output that ends in .dat")
	case !set.Changed("review") && !set.Changed("tag"):
		return validateQueryArguments(command, arguments)
	case len(arguments) > 0:
		return errors.New("--review and --tag select the rows, so QUERY cannot be given with them")
	}
	return nil
}

// readSelection returns nil without --review.
func (f *exportFlags) readSelection(command *cobra.Command) (*export.Selection, error) {
	if !command.Flags().Changed("review") {
		return nil, nil
	}
	selection, err := export.ReadSelection(f.reviewPath, f.tag)
	if err != nil {
		return nil, errors.New("--review: " + terminal.Sanitize(err.Error()))
	}
	for _, tag := range selection.SimilarTags {
		command.PrintErrf("Warning: the review file also has the tag %q, whose rows are not exported.\n", tag)
	}
	return selection, nil
}

func (f *exportFlags) runExport(command *cobra.Command, arguments []string) error {
	progress := terminal.NewProgress(command.ErrOrStderr(), "Exporting")
	server, err := f.buildClient(command, progress)
	if err != nil {
		return err
	}
	request := f.buildRequest(arguments)
	countContext, cancelCount := context.WithCancel(command.Context())
	defer cancelCount()
	hasStarted := false
	options := f.options
	options.Request, options.ClientVersion = request, getVersion()
	if options.Selection, err = f.readSelection(command); err != nil {
		return err
	}
	showStage := func(description string) func(doneCount, rowCount int64) {
		return func(doneCount, rowCount int64) {
			cancelCount()
			hasStarted = true
			progress.SetDescription(description)
			progress.SetTotal(rowCount)
			progress.Update(doneCount)
		}
	}
	options.OnOriginalsProgress, options.OnProductionProgress = showStage("Downloading originals"), showStage("Writing the load file")
	options.OnProgress = func(rowCount int64) {
		if !hasStarted {
			hasStarted = true
			if rowCount > 0 {
				command.PrintErrf("Resuming after row %s.\n", humanize.Comma(rowCount))
			}
			if options.Selection != nil {
				progress.SetTotal(int64(len(options.Selection.Rows)))
			} else if _, isTerminal := terminal.GetWidth(command.ErrOrStderr()); isTerminal {
				go func() { progress.SetTotal(f.countHits(countContext, request)) }()
			}
		}
		progress.Update(rowCount)
	}
	isCatchUp := options.CatchUp
	options.OnPassProgress = func(rowCount int64) {
		hasStarted, isCatchUp = true, true
		progress.SetDescription("Catching up")
		progress.Update(rowCount)
	}
	options.OnPassDiscard = func() { isCatchUp = false }
	options.OnPassRestart = func(directory string, cause error) {
		progress.Clear()
		command.PrintErrf("Warning: %s\nThe catch-up starts again. Its earlier files are in %s.\n", terminal.FormatError(cause, ""), terminal.Sanitize(directory))
	}
	options.OnRepeat = func(row api.RecordReference) {
		progress.Clear()
		command.PrintErr(formatRepeatWarning(row))
	}
	manifest, err := export.Run(command.Context(), server, options)
	progress.Clear()
	if err != nil {
		return errors.New(terminal.FormatError(err, request.Query) + f.formatResumeHint(err, hasStarted))
	}
	command.PrintErr(formatWarnings(manifest))
	summary := formatSummary(manifest, options.OutputPath)
	if isCatchUp {
		summary = formatCatchUp(manifest.GetLastCatchUp(), options.OutputPath) + summary
	}
	_, err = io.WriteString(command.OutOrStdout(), summary)
	return err
}

// countHits returns the total for the progress bar, or 0 unless every searched source can count.
func (f *exportFlags) countHits(ctx context.Context, request api.SearchRequest) (hitCount int64) {
	server, err := f.buildClientWith(client.Options{MaxAttempts: 1})
	if err != nil {
		return 0
	}
	request.DropSources = nil
	request.RestartSources = nil
	explanation, err := server.Explain(ctx, api.ExplainRequest{SearchRequest: request, Count: true})
	if err != nil {
		return 0
	}
	for _, source := range explanation.Sources {
		if source.Hits != nil {
			hitCount += source.Hits.Count
		} else if source.Searched {
			return 0
		}
	}
	return hitCount
}

func (f *exportFlags) formatResumeHint(err error, hasStarted bool) string {
	const hint = "\nThe export is unfinished. Run the same command to resume."
	if errors.Is(err, export.ErrNotFinished) {
		return "\nRun the command without --catch-up first."
	}
	if errors.Is(err, export.ErrPassRefused) {
		return "\nAdd --catch-up to start the catch-up again."
	}
	if errors.Is(err, export.ErrOriginalFailed) {
		return hint + " Add --allow-incomplete to finish without the originals that fail."
	}
	if problem, ok := errors.AsType[*api.Problem](err); ok && len(problem.Sources) > 0 && f.reviewPath != "" || errors.Is(err, export.ErrContainerRefused) {
		return hint + " Add --allow-incomplete to finish without the rows of a source that fails."
	}
	if _, statErr := os.Stat(export.GetCheckpointPath(f.options.OutputPath)); statErr != nil || !hasStarted || errors.Is(err, export.ErrOutputReplaced) {
		return ""
	}
	switch problem, ok := errors.AsType[*api.Problem](err); {
	case ok && problem.Code == api.CodeInvalidToken:
		return "\nThe export is unfinished. Resume it against a server that has the token key of its checkpoint, or delete the output file to start again."
	case ok && len(problem.Sources) > 0:
		return hint + " Add --drop-sources to leave a source out." + formatRestartHint(problem.Sources, "The rows that the file has are not written again.")
	}
	return hint
}
