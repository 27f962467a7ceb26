package cli

import (
	"errors"
	"fmt"

	"github.com/pkg/browser"
	"github.com/spf13/cobra"

	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/cli/login"
	"github.com/fedsearch/fedsearch/internal/cli/terminal"
)

type loginFlags struct {
	serverFlags
	printsOnly bool
}

func newLoginCommand() *cobra.Command {
	var flags loginFlags
	command := &cobra.Command{
		Use:     "login [flags]",
		Short:   "Sign in through a browser, for the other commands",
		Example: `  fedsearch login --server https://search.example`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := flags.runLogin(command); err != nil {
				return errors.New(terminal.FormatError(err, ""))
			}
			return nil
		},
	}
	flags.registerServerURL(command)
	command.Flags().BoolVar(&flags.printsOnly, "no-browser", false, "only print the address to open")
	return command
}

func newLogoutCommand() *cobra.Command {
	var flags serverFlags
	command := &cobra.Command{
		Use:   "logout [flags]",
		Short: "Remove the session that login stored",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			store, err := flags.openSessionStore()
			if err != nil {
				return err
			}
			return store.RemoveSession()
		},
	}
	flags.registerServerURL(command)
	return command
}

func (f *serverFlags) openSessionStore() (*login.Store, error) {
	server, err := client.New(f.getServerURL(), client.Options{})
	if err != nil {
		return nil, err
	}
	return login.NewStore(server.GetServerURL()), nil
}

func (f *loginFlags) runLogin(command *cobra.Command) error {
	store, err := f.openSessionStore()
	if err != nil {
		return err
	}
	// This refuses a URL without TLS before any credential is sent.
	server, err := client.New(f.getServerURL(), client.Options{GetBearerToken: store.GetBearerToken})
	if err != nil {
		return err
	}
	session, err := store.SignIn(command.Context(), command.InOrStdin(), func(signInURL string) {
		command.PrintErrf("Open this address in a browser:\n\n  %s\n\n"+
			"If the browser is on another machine, it ends at an address that does not load. Paste that address here.\n", signInURL)
		if _, isTerminal := terminal.GetWidth(command.ErrOrStderr()); isTerminal && !f.printsOnly {
			go func() { _ = browser.OpenURL(signInURL) }() // The address is printed too.
		}
	})
	if err != nil {
		return err
	}
	if session.DenialReason != "" {
		command.PrintErrln("Warning: you may read no source: " + terminal.Sanitize(session.DenialReason))
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "Signed in to %s as %s.\n", server.GetServerURL(), terminal.Sanitize(session.User))
	return err
}
