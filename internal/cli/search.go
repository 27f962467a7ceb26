package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/base/namepattern"
	"github.com/fedsearch/fedsearch/internal/cli/terminal"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

// previousTokenFlag differs from --page-token only in the direction in which pages without rows are passed.
const previousTokenFlag = "previous-page-token"

const restartEffect = "Its rows may then repeat, and are marked."

type searchFlags struct {
	clientFlags
	pageSize  int
	fields    []string
	printJSON bool
}

func newSearchCommand() *cobra.Command {
	var flags searchFlags
	command := &cobra.Command{
		Use:   "search [flags] QUERY",
		Short: "Print one page of results",
		Example: `  fedsearch search 'custodian:alice "wire transfer" time>=2024-03-01'
  fedsearch search --order newest --fields time,subject zebra
  fedsearch search --page-token TOKEN`,
		Args: flags.validateQueryOrToken,
		RunE: flags.runSearch,
	}
	flags.register(command, 2)
	command.Flags().StringVar(&flags.request.PageToken, "page-token", "", "resume at this `token`; QUERY is then optional")
	command.Flags().StringVar(&flags.request.PageToken, previousTokenFlag, "", "go back to the page of this `token`")
	command.Flags().StringVar(&flags.request.StartTime, "start-time", "", "with --order newest or oldest, start at this date or RFC 3339 `time`")
	command.Flags().IntVar(&flags.pageSize, "page-size", 0, "rows in the page, 1 to 1000 (default 50, or the previous page's size)")
	command.Flags().StringSliceVar(&flags.fields, "fields", nil, "comma-separated `names` of the table's columns (default: the time and a summary)")
	command.Flags().BoolVar(&flags.printJSON, "json", false, "print the page as the API returns it")
	command.Flags().BoolVar(&flags.request.Profile, "profile", false, "show where the page's time went, for each source")
	command.MarkFlagsMutuallyExclusive("fields", "json")
	command.MarkFlagsMutuallyExclusive("page-token", previousTokenFlag)
	return command
}

func (f *searchFlags) runSearch(command *cobra.Command, arguments []string) error {
	progress := terminal.NewProgress(command.ErrOrStderr(), "Scanning")
	server, err := f.buildClient(command, progress)
	if err != nil {
		return err
	}
	request := f.buildRequest(arguments)
	if command.Flags().Changed("page-size") {
		request.PageSize = &f.pageSize
	}
	if err := removeRepeatedSearch(command.Context(), server, &request); err != nil {
		return errors.New(terminal.FormatError(err, ""))
	}
	server = server.WithLedger(nil) // The command prints one page as the server returns it.
	iteratePages, isBackward := server.IteratePages, command.Flags().Changed(previousTokenFlag)
	if isBackward {
		iteratePages = server.IteratePagesBackward
	}
	page, err := findNonEmptyPage(iteratePages(command.Context(), request), progress, request.Profile)
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Profile != nil {
		command.PrintErrln(terminal.FormatWaterfall(problem.Profile))
	}
	if err != nil {
		return errors.New(terminal.FormatError(err, request.Query) + formatSearchHint(err, request, isBackward) + formatScanHint(page, isBackward))
	}
	if request.PageToken != "" && f.request.StartTime != "" && !isSameStartTime(strings.TrimSpace(f.request.StartTime), page.StartTime) {
		return fmt.Errorf("the token belongs to a search that does not start at %q; omit --start-time to resume it, or the token to start there", f.request.StartTime)
	}
	if !page.Complete {
		command.PrintErrln("Warning: this page is incomplete." + terminal.FormatFailures(page.UnavailableSources) + formatRestartHint(page.UnavailableSources, restartEffect))
	}
	if f.printJSON && len(page.SkippedSources) > 0 {
		warnOfOmissions(command, page.SourceCount, page.SkippedSources, page.UnavailableSources)
	}
	return f.printPage(command.OutOrStdout(), page)
}

// removeRepeatedSearch lets a user add --page-token to the previous command line. The token holds the query, the
// order and the sources, so these are compared with it and then removed from request.
func removeRepeatedSearch(ctx context.Context, server *client.Client, request *api.SearchRequest) error {
	if request.PageToken != "" {
		request.StartTime = ""
	}
	if request.PageToken == "" || (request.Query == "" && request.Order == "" && len(request.Sources) == 0) {
		return nil
	}
	actual, err := server.Explain(ctx, api.ExplainRequest{SearchRequest: api.SearchRequest{PageToken: request.PageToken, DropSources: request.DropSources}})
	if err != nil {
		return err
	}
	selection := namepattern.Parse(request.Sources)
	hasOtherSources := len(request.Sources) > 0 && slices.ContainsFunc(actual.Sources, func(source api.SourceExplanation) bool {
		if selection.Selects(source.Source) {
			return source.Status == api.StatusNotSelected || source.Status == api.StatusAddedSince
		}
		return source.Searched
	})
	if (request.Query != "" && !query.IsStoredAs(request.Query, actual.Query)) || (request.Order != "" && request.Order != actual.Order) || hasOtherSources {
		return fmt.Errorf("--page-token belongs to another search (query %q, order %s); omit QUERY, --order and --sources to resume it", actual.Query, actual.Order)
	}
	request.Query = ""
	request.Order = ""
	request.Sources = nil
	return nil
}

// isSameStartTime reports whether actual, the StartTime of a page, lies on the date or within the minute of requested.
func isSameStartTime(requested, actual string) bool {
	requestedTime, isRequestedValid := record.ParseTime([]byte(requested))
	actualTime, isActualValid := record.ParseTime([]byte(actual))
	return isActualValid && (!isRequestedValid || strings.HasPrefix(actual, requested) || actualTime.Sub(requestedTime).Abs() < time.Minute)
}

// findNonEmptyPage continues through the pages that only advance a scan or a recovery. With an error it returns
// the last such page, if there was one. If isProfiled, it returns the first page even if that is empty, since a profile
// describes one request. The result also has the unverified sources of the pages that were passed.
func findNonEmptyPage(pages iter.Seq2[*api.Page, error], progress *terminal.Progress, isProfiled bool) (last *api.Page, _ error) {
	defer progress.Clear()
	for page, err := range pages {
		if err != nil {
			return last, err
		}
		if last != nil {
			page.UnverifiedSources = append(page.UnverifiedSources, last.UnverifiedSources...)
			slices.Sort(page.UnverifiedSources)
			page.UnverifiedSources = slices.Compact(page.UnverifiedSources)
		}
		last = page
		if len(page.Rows) > 0 || isProfiled || page.StopReason == api.StopUnavailable {
			break
		}
		progress.Update(page.RowsScanned)
	}
	return last, nil
}

func formatSearchHint(err error, request api.SearchRequest, isBackward bool) (hint string) {
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Code == api.CodeSourceFailed {
		if isBackward {
			return "\nA previous page needs every source. Retry, or add --drop-sources to leave a source out permanently."
		}
		hint = formatRestartHint(problem.Sources, restartEffect)
		if !request.AllowIncomplete {
			hint += "\nAdd --allow-incomplete to continue with the other sources."
		}
	}
	return hint
}

func formatScanHint(lastPage *api.Page, isBackward bool) string {
	switch {
	case lastPage == nil:
		return ""
	case isBackward:
		return "\nThe scan continues with: --" + previousTokenFlag + " " + terminal.Sanitize(cmp.Or(lastPage.PreviousPageToken, lastPage.PageToken))
	default:
		return "\nThe scan continues with: --page-token " + terminal.Sanitize(lastPage.NextPageToken)
	}
}

func (f *searchFlags) printPage(output io.Writer, page *api.Page) error {
	if f.printJSON {
		return terminal.WriteJSON(output, page)
	}
	width, _ := terminal.GetWidth(output)
	table, err := terminal.FormatTable(page.Rows, f.fields, width)
	if err != nil {
		return err
	}
	text := table + terminal.FormatFooter(page)
	if page.Profile != nil {
		text += terminal.FormatWaterfall(page.Profile)
	}
	_, err = io.WriteString(output, text)
	return err
}
