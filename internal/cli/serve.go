package cli

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/fedsearch/fedsearch/internal/service/node"
)

func newServeCommand() *cobra.Command {
	reload := make(chan os.Signal, 1)
	options := node.Options{Version: getVersion(), Reload: reload}
	command := &cobra.Command{
		Use:   "serve --config FILE",
		Short: "Run one engine node",
		Long: "Run one engine node, which serves the HTTP API and the web page.\n\n" +
			"The node reloads its configuration, keys and certificates when one of the files changes, and on SIGHUP.\n" +
			"On SIGTERM or SIGINT it finishes the requests in flight and exits.",
		Example:     "  fedsearch keygen > token.keys\n  fedsearch serve --config fedsearch.yaml",
		Args:        cobra.NoArgs,
		Annotations: map[string]string{serverAnnotation: ""},
		RunE: func(command *cobra.Command, _ []string) error {
			signal.Notify(reload, syscall.SIGHUP)
			defer signal.Stop(reload)
			options.LogOutput = command.ErrOrStderr()
			return node.Run(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.ConfigPath, "config", "", "the configuration `FILE`")
	flags.StringVar(&options.Listen, "listen", "", "listen on `HOST:PORT` instead of the configured address")
	flags.StringVar(&options.DebugListen, "debug-listen", "", "serve pprof profiles on this loopback `HOST:PORT`")
	flags.BoolVar(&options.AllowUnauthenticatedNetwork, "allow-unauthenticated-network", false,
		"permit auth.mode none on an address that is not loopback")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	cobra.CheckErr(command.MarkFlagFilename("config", "yaml", "yml"))
	return command
}
