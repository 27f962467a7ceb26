package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/sim/proxy"
)

func newSimProxyCommand() *cobra.Command {
	var address, adminAddress, linkText string
	command := &cobra.Command{
		Use:     "proxy HOST:PORT",
		Short:   "Forward connections to a server over an emulated link",
		Example: "  fedsearch sim proxy --listen 127.0.0.1:9443 --link '{round_trip: 300ms}' 127.0.0.1:8443",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, targets []string) error {
			if err := federation.CheckAddresses(targets); err != nil {
				return err
			}
			settings, err := federation.ParseLink(linkText)
			if err != nil {
				return fmt.Errorf("--link: %w", err)
			}
			listener, err := listenTCP(command.Context(), address)
			if err != nil {
				return err
			}
			defer listener.Close()
			adminListener, err := listenTCP(command.Context(), adminAddress)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "proxy listens on %s, admin endpoint on %s\n", listener.Addr(), adminListener.Addr())
			return proxy.Serve(command.Context(), link.NewListener(listener, settings), adminListener, targets[0])
		},
	}
	flags := command.Flags()
	flags.StringVar(&address, "listen", "127.0.0.1:9443", "`HOST:PORT` of the proxy")
	flags.StringVar(&adminAddress, "admin-listen", "127.0.0.1:0", "`HOST:PORT` of the admin endpoint, which has no authentication")
	flags.StringVar(&linkText, "link", "", "settings of the link in `YAML`, as under link in a federation file")
	return command
}
