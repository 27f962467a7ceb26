package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/fedsearch/fedsearch/internal/sim/cluster"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/workload"
)

type workloadProbeFlags struct {
	spec     workload.ProbeSpec
	schedule workload.Schedule
	output   resultOutput

	federationPath                  string
	sourceAddresses, adminAddresses []string
}

func newWorkloadProbeCommand() *cobra.Command {
	var f workloadProbeFlags
	command := &cobra.Command{
		Use:   "probe",
		Short: "Fetch the bytes of pages directly from the sources, to measure the floor",
		Args:  cobra.NoArgs,
		RunE:  f.runProbe,
	}
	flags := command.Flags()
	flags.StringVar(&f.federationPath, "federation", "", "federation `file` (default 60 uniform sources)")
	flags.StringSliceVar(&f.sourceAddresses, "sources", nil, "`addresses` (HOST:PORT) of the running sources, in federation order; none are started")
	flags.Float64Var(&f.spec.PagesPerSecond, "rate", 800, "`pages` a second, of all shards together")
	flags.IntVar(&f.spec.SourcesPerPage, "sources-per-page", 5, "`number` of consecutive sources that a page reads")
	flags.IntVar(&f.spec.RowsPerSource, "rows-per-source", 10, "`number` of rows that a page reads from each")
	flags.DurationVar(&f.spec.WarmUp, "warm-up", 5*time.Second, "`length` of the warm-up")
	flags.DurationVar(&f.spec.Duration, "duration", 15*time.Second, "`length` of the measurement")
	flags.Uint64Var(&f.spec.Seed, "seed", 0, "`seed` of the arrival times and of the choice of sources")
	addRemoteFlags(command, &f.schedule, &f.adminAddresses)
	f.output.addFlags(command)
	return command
}

func (f *workloadProbeFlags) runProbe(command *cobra.Command, _ []string) (err error) {
	sources, err := loadFederationOrResolve(f.federationPath, federation.Spec{})
	if err != nil {
		return err
	}
	target := &workload.Target{Federation: sources, SourceAddresses: f.sourceAddresses, SourceAdmins: newAdminClients(f.adminAddresses)}
	if len(f.sourceAddresses) == 0 {
		target, err = workload.StartTarget(command.Context(), cluster.Options{Federation: sources}, workload.EngineSpec{})
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, target.Cluster.Close()) }()
	}
	delayGarbageCollection()
	result, err := workload.Probe(command.Context(), f.spec, target, f.schedule)
	if err != nil {
		return err
	}
	return f.output.write(command, result)
}
