package cli

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/fedsearch/fedsearch/internal/sim/balancer"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/simsource"
)

func newSimCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sim",
		Short: "Run and control simulated sources",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newSimSourceCommand(), newSimConfigCommand(), newSimBalancerCommand(), newSimProxyCommand(), newSimGatewayCommand(),
		newSimFaultCommand(), newSimChangeCommand(), newSimLinkCommand(), newSimCountersCommand())
	return command
}

// federationFlags selects the simulated sources.
type federationFlags struct {
	path, recordsPath, preset string
	sourceCount               int
}

func (f *federationFlags) register(command *cobra.Command, defaultPreset federation.Preset) {
	flags := command.Flags()
	flags.StringVar(&f.path, "federation", "", "federation `FILE` that describes the sources")
	flags.StringVar(&f.recordsPath, "records", "", "`PATH` of a JSON Lines file, or of a directory whose .jsonl files are the sources")
	flags.StringVar(&f.preset, "preset", string(defaultPreset), fmt.Sprintf("generated sources, one of %v", federation.Presets))
	flags.IntVar(&f.sourceCount, "source-count", 0, "number of generated sources, up to 1000 (default: that of the preset)")
	command.MarkFlagsMutuallyExclusive("federation", "records", "source-count")
	command.MarkFlagsMutuallyExclusive("federation", "records", "preset")
}

func (f *federationFlags) loadFederation() (_ *federation.Federation, err error) {
	if f.path != "" {
		return federation.Load(f.path)
	}
	spec := &federation.Spec{Preset: federation.Preset(f.preset), SourceCount: f.sourceCount}
	if f.recordsPath != "" {
		spec, err = federation.BuildRecordsSpec(f.recordsPath)
		if err != nil {
			return nil, err
		}
	}
	return spec.Resolve()
}

// checkLoopback keeps records that have no access control off the network.
func checkLoopback(flag, address string) error {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return fmt.Errorf("%s: %w", flag, err)
	}
	if !resolved.IP.IsLoopback() {
		return fmt.Errorf("%s %s is not a loopback address, and the demo has no authentication", flag, address)
	}
	return nil
}

func listenTCP(ctx context.Context, address string) (net.Listener, error) {
	return new(net.ListenConfig).Listen(ctx, "tcp", address)
}

func newSimSourceCommand() *cobra.Command {
	var (
		sources                  federationFlags
		index                    int
		address, adminAddress    string
		certificatePath, keyPath string
		linkIsOff                bool
	)
	command := &cobra.Command{
		Use:     "source",
		Short:   "Run one simulated source",
		Example: "  fedsearch sim source --federation federation.yaml --index 7 --listen 127.0.0.1:9007",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			resolved, err := sources.loadFederation()
			if err != nil {
				return err
			}
			if index < 0 || index >= len(resolved.Sources) {
				return fmt.Errorf("--index %d is outside 0 to %d", index, len(resolved.Sources)-1)
			}
			settings := &resolved.Sources[index]
			settings.Link.Off = settings.Link.Off || linkIsOff
			server, err := simsource.New(settings)
			if err != nil {
				return err
			}
			if certificatePath != "" {
				server.Certificate = new(tls.Certificate)
				*server.Certificate, err = tls.LoadX509KeyPair(certificatePath, keyPath)
				if err != nil {
					return fmt.Errorf("--tls-cert and --tls-key: %w", err)
				}
			}
			return runSimSource(command, server, settings.Name, address, adminAddress)
		},
	}
	sources.register(command, federation.PresetUniform)
	flags := command.Flags()
	flags.IntVar(&index, "index", 0, "index of the source in the federation")
	flags.StringVar(&address, "listen", "127.0.0.1:9000", "`HOST:PORT` of the native protocol")
	flags.StringVar(&adminAddress, "admin-listen", "127.0.0.1:0", "`HOST:PORT` of the admin endpoint, which has no authentication")
	flags.BoolVar(&linkIsOff, "no-link", false, "start with the emulated link off, for a real network")
	flags.StringVar(&certificatePath, "tls-cert", "", "PEM `FILE` of a certificate chain; the source then serves HTTPS")
	flags.StringVar(&keyPath, "tls-key", "", "PEM `FILE` of the certificate's private key")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return command
}

func runSimSource(command *cobra.Command, server *simsource.Server, name, address, adminAddress string) error {
	listener, err := listenTCP(command.Context(), address)
	if err != nil {
		return err
	}
	defer listener.Close()
	adminListener, err := listenTCP(command.Context(), adminAddress)
	if err != nil {
		return err
	}
	defer adminListener.Close()
	fmt.Fprintf(command.OutOrStdout(), "source %s listens on %s, admin endpoint on %s\n", name, listener.Addr(), adminListener.Addr())
	return server.Serve(command.Context(), listener, adminListener)
}

func newSimConfigCommand() *cobra.Command {
	var sources federationFlags
	command := &cobra.Command{
		Use:     "config HOST:PORT...",
		Short:   "Print the engine's configuration, given the address of each simulated source in order",
		Example: "  fedsearch sim config --federation federation.yaml 127.0.0.1:{9000..9059} > fedsearch.yaml",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, addresses []string) error {
			resolved, err := sources.loadFederation()
			if err != nil {
				return err
			}
			config, err := resolved.BuildEngineConfig(addresses)
			if err != nil {
				return err
			}
			_, err = command.OutOrStdout().Write(config)
			return err
		},
	}
	sources.register(command, federation.PresetUniform)
	return command
}

func newSimBalancerCommand() *cobra.Command {
	var address string
	command := &cobra.Command{
		Use:   "balancer HOST:PORT...",
		Short: "Forward each request to a random engine node, and to another if that one fails",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, nodeAddresses []string) error {
			if err := federation.CheckAddresses(nodeAddresses); err != nil {
				return err
			}
			listener, err := listenTCP(command.Context(), address)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "balancer listens on %s\n", listener.Addr())
			return balancer.Serve(command.Context(), listener, nodeAddresses)
		},
	}
	command.Flags().StringVar(&address, "listen", "127.0.0.1:8080", "`HOST:PORT` of the balancer")
	return command
}
