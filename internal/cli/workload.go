package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedsearch/fedsearch/internal/sim/admin"
	"github.com/fedsearch/fedsearch/internal/sim/workload"
	"github.com/fedsearch/fedsearch/internal/sim/workload/history"
	"github.com/fedsearch/fedsearch/internal/sim/workload/report"
)

func newWorkloadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "workload",
		Short: "Measure a cluster under load, and check every row",
	}
	command.AddCommand(newWorkloadRunCommand(), newWorkloadProbeCommand(), newWorkloadReportCommand(),
		newWorkloadCompareCommand(), newWorkloadCheckCommand())
	return command
}

func newWorkloadReportCommand() *cobra.Command {
	var output resultOutput
	command := &cobra.Command{
		Use:   "report RESULT...",
		Short: "Merge the JSON results of shards and print them",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			var results []*report.Result
			for _, path := range paths {
				fileResults, err := report.ReadFile(path)
				if err != nil {
					return err
				}
				results = append(results, fileResults...)
			}
			merged, err := report.Merge(results)
			if err != nil {
				return err
			}
			return errors.Join(output.write(command, merged...), output.checkViolations())
		},
	}
	output.addFlags(command)
	return command
}

func newWorkloadCompareCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "compare RESULTS...",
		Short: "Print one table from the JSON results of repeated runs, given one file for each build",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			var builds []report.Build
			for _, path := range paths {
				results, err := report.ReadFile(path)
				if err != nil {
					return err
				}
				builds = append(builds, report.Build{Name: strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)), Results: results})
			}
			return report.WriteComparison(command.OutOrStdout(), builds)
		},
	}
}

func newWorkloadCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check the histories of one run against the four promises",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			checkResult, err := history.Check(paths...)
			if err != nil {
				return err
			}
			if err := checkResult.Write(command.OutOrStdout()); err != nil {
				return err
			}
			if len(checkResult.Violations) > 0 {
				return errors.New("the history breaks a promise")
			}
			return nil
		},
	}
}

// resultOutput prints results, and keeps all of them in a JSON file.
type resultOutput struct {
	jsonPath     string
	withTimeline bool
	results      []*report.Result
}

func (o *resultOutput) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.jsonPath, "json", "", "also write the results to this `file`, one JSON line each")
	command.Flags().BoolVar(&o.withTimeline, "timeline", false, "print the p99 and the errors of each second")
}

func (o *resultOutput) write(command *cobra.Command, results ...*report.Result) error {
	for _, result := range results {
		if err := result.WriteMarkdown(command.OutOrStdout(), o.withTimeline); err != nil {
			return err
		}
	}
	o.results = append(o.results, results...)
	if o.jsonPath == "" {
		return nil
	}
	file, err := os.Create(o.jsonPath)
	if err != nil {
		return err
	}
	return errors.Join(report.WriteJSON(file, o.results...), file.Close())
}

func (o *resultOutput) checkViolations() (err error) {
	for _, result := range o.results {
		if result.ViolationCount > 0 {
			err = errors.Join(err, fmt.Errorf("workload %s: %d wrong pages", result.Workload, result.ViolationCount))
		}
	}
	return err
}

// addRemoteFlags adds the flags with which both run and probe drive a running cluster from several machines.
func addRemoteFlags(command *cobra.Command, schedule *workload.Schedule, adminAddresses *[]string) {
	flags := command.Flags()
	flags.StringSliceVar(adminAddresses, "source-admins", nil, "admin `addresses` (HOST:PORT) of the running sources, in federation order")
	flags.IntVar(&schedule.Shard, "shard", 0, "`index` of this load generator")
	flags.IntVar(&schedule.ShardCount, "shard-count", 1, "`number` of load generators")
	flags.Func("start-time", "common start of the warm-up: a `time` in RFC 3339 or in Unix seconds", func(text string) error {
		if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
			schedule.StartTime = time.Unix(seconds, 0)
			return nil
		}
		return schedule.StartTime.UnmarshalText([]byte(text))
	})
}

func newAdminClients(addresses []string) (clients admin.Clients) {
	for _, address := range addresses {
		clients = append(clients, admin.NewClient(address))
	}
	return clients
}

// delayGarbageCollection spends up to 2 GiB to make collections rare, because each one delays the replies that
// arrive while it scans the stacks of thousands of walks.
func delayGarbageCollection() {
	debug.SetGCPercent(2000)
	debug.SetMemoryLimit(2 << 30)
}
