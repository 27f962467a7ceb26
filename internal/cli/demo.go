package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fedsearch/fedsearch/internal/sim/cluster"
	"github.com/fedsearch/fedsearch/internal/sim/demo"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

func newDemoCommand() *cobra.Command {
	var (
		options   = cluster.Options{HasPeers: true}
		sources   federationFlags
		siteCount int
	)
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run 60 simulated sources, 3 engine nodes and a balancer on this machine",
		Example: `  fedsearch demo
  fedsearch demo --source-count 1000 --sites 20
  fedsearch demo --records ~/exports`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.EngineCount < 1 {
				return fmt.Errorf("--engines %d is less than 1", options.EngineCount)
			}
			if err := checkLoopback("--listen", options.BalancerAddress); err != nil {
				return err
			}
			options.Federation, err = sources.loadFederation()
			if err != nil {
				return err
			}
			if command.Flags().Changed("sites") {
				if err := options.Federation.AssignSites(federation.Sites{Count: siteCount}); err != nil {
					return err
				}
			}
			if !command.Flags().Changed("federation") && !command.Flags().Changed("records") {
				options.PeopleFile = demo.FormatPeopleFile()
			}
			return demo.Run(command.Context(), options, command.OutOrStdout())
		},
	}
	sources.register(command, federation.PresetDemo)
	flags := command.Flags()
	flags.StringVar(&options.BalancerAddress, "listen", "127.0.0.1:8080", "`HOST:PORT` of the balancer")
	flags.IntVar(&options.EngineCount, "engines", 3, "number of engine nodes")
	flags.IntVar(&siteCount, "sites", 0, "number of sites, each with a gateway in front of its sources")
	flags.StringVar(&options.Directory, "directory", "",
		"`DIRECTORY` that keeps the configuration, the logs and the token key (default: a temporary one)")
	return command
}
