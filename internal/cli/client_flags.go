package cli

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/cli/terminal"
)

// takesQueryAnnotation marks a command whose argument is a query.
const takesQueryAnnotation = "takes-query"

// serverFlags holds the flags of every command that calls the API.
type serverFlags struct {
	serverURL       string
	bearerTokenPath string
	retryCount      uint
}

// clientFlags holds the flags of the commands that take a query.
type clientFlags struct {
	serverFlags
	order   string
	request api.SearchRequest
}

func (f *serverFlags) registerServerURL(command *cobra.Command) {
	command.ValidArgsFunction = cobra.NoFileCompletions
	command.Flags().StringVar(&f.serverURL, "server", "", "`URL` of a node or balancer (default $FEDSEARCH_SERVER, else http://127.0.0.1:8080)")
}

func (f *serverFlags) getServerURL() string {
	return cmp.Or(f.serverURL, os.Getenv("FEDSEARCH_SERVER"), "http://127.0.0.1:8080")
}

func (f *serverFlags) register(command *cobra.Command, defaultRetryCount uint) {
	f.registerServerURL(command)
	flags := command.Flags()
	flags.StringVar(&f.bearerTokenPath, "bearer-token-file", "", "`file` that holds the OIDC bearer token (default: the value of $FEDSEARCH_BEARER_TOKEN, else the session of fedsearch login)")
	flags.UintVar(&f.retryCount, "retries", defaultRetryCount, "consecutive retries of a transient failure")
}

func (f *clientFlags) register(command *cobra.Command, defaultRetryCount uint) {
	f.serverFlags.register(command, defaultRetryCount)
	command.Annotations = map[string]string{takesQueryAnnotation: ""}
	flags := command.Flags()
	command.Args = cobra.MatchAll(command.Args, func(*cobra.Command, []string) error {
		if flags.Changed("sources") && len(f.request.Sources) == 0 {
			return errors.New("--sources is empty; omit it to search all sources")
		}
		return nil
	})
	flags.StringSliceVar(&f.request.Sources, "sources", nil, "comma-separated `names` of the sources to search, patterns such as 'mail-*', and exclusions such as -mail-fr (default: all that you may read)")
	flags.StringVar(&f.order, "order", "", "interleave, newest or oldest (default interleave)")
	flags.BoolVar(&f.request.AllowIncomplete, "allow-incomplete", false, "continue past a source that fails; its rows come later")
	flags.StringSliceVar(&f.request.DropSources, "drop-sources", nil, "in an export or with a token, comma-separated `names` of sources to leave out permanently")
	flags.StringSliceVar(&f.request.RestartSources, "restart-sources", nil, "when resuming, comma-separated `names` of sources to read again from their start; their rows are marked may_repeat")
	orders := []string{string(api.OrderInterleave), string(api.OrderNewest), string(api.OrderOldest)}
	cobra.CheckErr(command.RegisterFlagCompletionFunc("order", cobra.FixedCompletions(orders, cobra.ShellCompDirectiveNoFileComp)))
}

func (f *clientFlags) buildRequest(arguments []string) api.SearchRequest {
	request := f.request
	request.Query, request.Order = strings.Join(arguments, ""), api.Order(strings.ToLower(f.order))
	request.PageToken = strings.TrimSpace(request.PageToken)
	for _, names := range [][]string{request.Sources, request.DropSources, request.RestartSources} {
		for index, name := range names {
			names[index] = strings.TrimSpace(name)
		}
	}
	return request
}

// buildClient returns a client that reports each retry on standard error, in place of progress. It reports the status 429 once a
// minute, since the concurrent downloads of an export get it all the time.
func (f *serverFlags) buildClient(command *cobra.Command, progress *terminal.Progress) (*client.Client, error) {
	reportLimiter := rate.NewLimiter(rate.Every(time.Minute), 1)
	return f.buildClientWith(client.Options{MaxAttempts: int(f.retryCount) + 1, OnRetry: func(err error, delay time.Duration) {
		if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Status == http.StatusTooManyRequests && !reportLimiter.Allow() {
			return
		}
		progress.Clear()
		command.PrintErrf("Retrying in %s after: %s\n", delay.Round(100*time.Millisecond), terminal.FormatError(err, ""))
	}})
}

func (f *serverFlags) buildClientWith(options client.Options) (*client.Client, error) {
	token := os.Getenv("FEDSEARCH_BEARER_TOKEN")
	if f.bearerTokenPath != "" {
		content, err := os.ReadFile(f.bearerTokenPath)
		if err != nil {
			return nil, fmt.Errorf("--bearer-token-file: %w", err)
		}
		token = strings.TrimPrefix(string(content), "\uFEFF")
	}
	store, err := f.openSessionStore()
	if err != nil {
		return nil, err
	}
	options.BearerToken = strings.TrimSpace(token)
	if token == "" && f.bearerTokenPath == "" && store.HasSession() {
		options.GetBearerToken, options.InvalidateBearerToken = store.GetBearerToken, store.InvalidateBearerToken
	}
	return client.New(f.getServerURL(), options)
}

// formatRestartHint names the flag that resolves the failures that no retry can. effect is a sentence on the repeated rows.
func formatRestartHint(failures []api.SourceFailure, effect string) string {
	names := api.ListLostSources(failures)
	if len(names) == 0 {
		return ""
	}
	return "\nTo read a source with a lost position again from its start, add --restart-sources " +
		terminal.Sanitize(strings.Join(names, ",")) + ". " + effect
}

// warnOfOmissions names the sources that were not searched, for output that has no space for them.
func warnOfOmissions(command *cobra.Command, sourceCount int, skipped, unavailable []api.SourceFailure) {
	if len(skipped)+len(unavailable) > 0 {
		command.PrintErrln("Warning: " + terminal.FormatCoverage(sourceCount, skipped, unavailable))
	}
}

func (f *clientFlags) validateQueryOrToken(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 && f.request.PageToken != "" {
		return nil
	}
	return validateQueryArguments(command, arguments)
}

// validateQueryArguments refuses several arguments. Joining them would turn "wire transfer", whose quotes the
// shell has removed, into two independent words.
func validateQueryArguments(_ *cobra.Command, arguments []string) error {
	switch len(arguments) {
	case 0:
		return errors.New("missing QUERY; '*' matches every row")
	case 1:
		return nil
	default:
		return fmt.Errorf("expected one QUERY, got %d arguments; put the whole query in single quotes", len(arguments))
	}
}

// moveQueryAfterFlags puts "--" before a query such as -draft, which would otherwise be read as shorthand flags.
// The commands that take a query have no shorthand flag but -h.
func moveQueryAfterFlags(root *cobra.Command, arguments []string) []string {
	command, _, _ := root.Find(arguments)
	if _, takesQuery := command.Annotations[takesQueryAnnotation]; !takesQuery || slices.Contains(arguments, "--") {
		return arguments
	}
	var others, queries []string
	isFlagValue := false
	for _, argument := range arguments {
		name, isLongFlag := strings.CutPrefix(argument, "--")
		if !isFlagValue && !isLongFlag && strings.HasPrefix(argument, "-") && argument != "-h" {
			queries = append(queries, argument)
		} else {
			others = append(others, argument)
		}
		flag := command.Flags().Lookup(name)
		isFlagValue = !isFlagValue && isLongFlag && flag != nil && flag.NoOptDefVal == ""
	}
	if len(queries) == 0 {
		return arguments
	}
	return slices.Concat(others, []string{"--"}, queries)
}
