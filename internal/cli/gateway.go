package cli

import (
	"cmp"
	"net"

	"github.com/spf13/cobra"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/registry"
	"github.com/fedsearch/fedsearch/internal/service/daemon"
	"github.com/fedsearch/fedsearch/internal/service/gateway"
)

func newGatewayCommand() *cobra.Command {
	var configPath, listen string
	var publicURLs []string
	command := &cobra.Command{
		Use:   "gateway --config FILE",
		Short: "Serve sources to the engine from their own site",
		Long: "Run connectors and filters beside their sources, and serve the matches to the nodes.\n\n" +
			"The gateway reloads its files when they change, and on SIGHUP.\n" +
			"On SIGTERM or SIGINT the gateway finishes the requests in flight and exits.",
		Example: "  fedsearch gateway --config gateway.yaml\n" +
			"  fedsearch gateway --config gateway.yaml --print-sources https://gateway.example:8443",
		Args:        cobra.NoArgs,
		Annotations: map[string]string{serverAnnotation: ""},
		RunE: func(command *cobra.Command, _ []string) error {
			files := daemon.FileSet{}
			opened, err := openGateway(command, files.Add(configPath), listen)
			if err != nil {
				return err
			}
			defer opened.Close()
			if command.Flags().Changed("print-sources") {
				return opened.WriteEngineSources(command.OutOrStdout(), publicURLs...)
			}
			return opened.Run(command.Context(), configPath, files, net.Listen)
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "the gateway's configuration `FILE`")
	flags.StringVar(&listen, "listen", "", "listen on `HOST:PORT` instead of the configured address")
	flags.StringArrayVar(&publicURLs, "print-sources", nil,
		"print the engine's source entries for a gateway that it reaches at `URL`, and exit; repeat it for each replica")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	cobra.CheckErr(command.MarkFlagFilename("config", "yaml", "yml"))
	return command
}

// openGateway opens the gateway that configPath describes. listenAddress, unless it is empty, replaces the configured one.
func openGateway(command *cobra.Command, configPath, listenAddress string) (*gateway.Gateway, error) {
	settings, err := config.LoadGateway(configPath)
	if err != nil {
		return nil, err
	}
	settings.Listen = cmp.Or(listenAddress, settings.Listen)
	return gateway.New(settings, registry.Open, getVersion(), command.ErrOrStderr())
}
