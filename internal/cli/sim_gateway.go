package cli

import (
	"context"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/fedsearch/fedsearch/internal/service/daemon"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/sim/proxy"
)

func newSimGatewayCommand() *cobra.Command {
	var configPath, address, adminAddress, linkText string
	command := &cobra.Command{
		Use:         "gateway --config FILE",
		Short:       "Run a gateway with an emulated link in its own process",
		Example:     "  fedsearch sim gateway --config gateway.yaml --link '{round_trip: 300ms}'",
		Args:        cobra.NoArgs,
		Annotations: map[string]string{serverAnnotation: ""},
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := federation.ParseLink(linkText)
			if err != nil {
				return fmt.Errorf("--link: %w", err)
			}
			files := daemon.FileSet{}
			opened, err := openGateway(command, files.Add(configPath), address)
			if err != nil {
				return err
			}
			defer opened.Close()
			adminListener, err := listenTCP(command.Context(), adminAddress)
			if err != nil {
				return err
			}
			defer adminListener.Close()
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			return opened.Run(ctx, configPath, files, func(_, address string) (net.Listener, error) {
				inner, err := listenTCP(ctx, address)
				if err != nil {
					return nil, err
				}
				listener := link.NewListener(inner, settings)
				go func() { _ = proxy.ServeAdmin(ctx, listener, adminListener) }() // A failure shows in the calls of its clients.
				return listener, nil
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "the gateway's configuration `FILE`")
	flags.StringVar(&address, "listen", "", "listen on `HOST:PORT` instead of the configured address")
	flags.StringVar(&adminAddress, "admin-listen", "127.0.0.1:0", "`HOST:PORT` of the link's admin endpoint, which has no authentication")
	flags.StringVar(&linkText, "link", "", "settings of the link in `YAML`, as under link in a federation file")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return command
}
