package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fedsearch/fedsearch/internal/sim/cluster"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/workload"
	"github.com/fedsearch/fedsearch/internal/sim/workload/report"
)

type workloadRunFlags struct {
	options workload.Options
	cluster cluster.Options
	output  resultOutput

	assignments                              []string
	walkCount                                int
	federationPath                           string
	engineURLs, balancerURLs, adminAddresses []string
}

func newWorkloadRunCommand() *cobra.Command {
	var f workloadRunFlags
	command := &cobra.Command{
		Use:   "run FILE...",
		Short: "Run workload files, each on a fresh local cluster or on a running one",
		Example: `  fedsearch workload run workloads/pushed-think.yaml
  fedsearch workload run --binary ./old-build --walks 500 --set engines.peers=false workloads/scan-1000.yaml
  fedsearch workload run --engines http://a:8080,http://b:8080 --federation sources.yaml workloads/pushed-peak.yaml`,
		Args: cobra.MinimumNArgs(1),
		RunE: f.runFiles,
	}
	flags := command.Flags()
	flags.Func("set", "replace one value of the file: `KEY=VALUE`, such as federation.defaults.http2=true", func(assignment string) error {
		f.assignments = append(f.assignments, assignment)
		return nil
	})
	flags.IntVar(&f.walkCount, "walks", 0, "scale the groups to this total `number` of walks")
	for _, shorthand := range []struct{ flag, key, usage string }{
		{"duration", "duration", "`length` of the measurement"},
		{"warm-up", "warm_up", "`length` of the warm-up"},
		{"seed", "seed", "`seed` of the walks, and of the federation preset random"},
		{"loss", "federation.defaults.link.loss_percent", "packet loss of every emulated link, in `percent`"},
	} {
		flags.Func(shorthand.flag, shorthand.usage, func(value string) error {
			f.assignments = append(f.assignments, shorthand.key+"="+value)
			return nil
		})
	}
	flags.StringVar(&f.options.HistoryPath, "history", "", "record every request and reply in this `file`")
	flags.StringVar(&f.federationPath, "federation", "", "federation `file` that replaces the workload's own")
	flags.StringVar(&f.cluster.EngineBinary, "binary", "", "fedsearch `executable` that runs the engines (default this one)")
	flags.StringVar(&f.cluster.Directory, "directory", "", "keep the cluster's configuration and logs in this `directory`")
	flags.StringArrayVar(&f.cluster.EngineArguments, "engine-argument", nil, "further `argument` of fedsearch serve")
	flags.StringSliceVar(&f.engineURLs, "engines", nil, "`URLs` of running engine nodes; no cluster is started")
	flags.StringSliceVar(&f.balancerURLs, "balancers", nil, "`URLs` of running balancers, which then receive the requests")
	addRemoteFlags(command, &f.options.Schedule, &f.adminAddresses)
	f.output.addFlags(command)
	for _, localFlag := range []string{"binary", "directory", "engine-argument", "loss"} {
		for _, remoteFlag := range []string{"engines", "balancers", "source-admins"} {
			command.MarkFlagsMutuallyExclusive(localFlag, remoteFlag)
		}
	}
	command.MarkFlagsMutuallyExclusive("loss", "federation")
	return command
}

func (f *workloadRunFlags) isRemote() bool { return len(f.engineURLs)+len(f.balancerURLs) > 0 }

func (f *workloadRunFlags) runFiles(command *cobra.Command, paths []string) error {
	specs, err := f.loadSpecs(paths)
	if err != nil {
		return err
	}
	delayGarbageCollection()
	for _, spec := range specs {
		f.options.ReportProgress = func(message string) { command.PrintErrf("%s: %s\n", spec.Name, message) }
		result, runErr := f.runSpec(command.Context(), spec)
		if runErr == nil {
			runErr = f.output.write(command, result)
		}
		// The remaining files still run, so that one failure does not cost a whole benchmark.
		if runErr != nil {
			err = errors.Join(err, fmt.Errorf("workload %s: %w", spec.Name, runErr))
		}
		if command.Context().Err() != nil {
			break
		}
	}
	return errors.Join(err, f.output.checkViolations())
}

func (f *workloadRunFlags) loadSpecs(paths []string) (specs []*workload.Spec, err error) {
	switch {
	case len(paths) > 1 && (f.options.HistoryPath != "" || !f.options.StartTime.IsZero()):
		return nil, errors.New("--history and --start-time need exactly one workload file")
	case !f.isRemote() && (f.options.ShardCount > 1 || len(f.adminAddresses) > 0):
		return nil, errors.New("--shard-count and --source-admins need --engines or --balancers")
	case f.walkCount < 0:
		return nil, fmt.Errorf("--walks %d is negative", f.walkCount)
	}
	for _, path := range paths {
		spec, err := workload.LoadSpec(path, f.assignments...)
		if err != nil {
			return nil, err
		}
		if f.walkCount > 0 {
			spec.ScaleWalks(f.walkCount)
		}
		specs = append(specs, spec)
	}
	return specs, nil
}

func (f *workloadRunFlags) runSpec(ctx context.Context, spec *workload.Spec) (result *report.Result, err error) {
	f.cluster.Federation, err = loadFederationOrResolve(f.federationPath, spec.Federation)
	if err != nil {
		return nil, err
	}
	target := &workload.Target{
		Federation: f.cluster.Federation, EngineURLs: f.engineURLs, BalancerURLs: f.balancerURLs,
		SourceAdmins: newAdminClients(f.adminAddresses),
	}
	if !f.isRemote() {
		target, err = workload.StartTarget(ctx, f.cluster, spec.Engines)
		if err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, target.Cluster.Close()) }()
		f.options.ReportProgress("started the engines at " + strings.Join(target.EngineURLs, " "))
	}
	return workload.Run(ctx, spec, target, f.options)
}

func loadFederationOrResolve(path string, spec federation.Spec) (*federation.Federation, error) {
	if path != "" {
		return federation.Load(path)
	}
	return spec.Resolve()
}
