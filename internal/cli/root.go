// Package cli defines the commands of the fedsearch binary. Each command parses flags and calls a package.
package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

// The exit codes of the process.
const (
	exitSuccess     = 0
	exitFailure     = 1
	exitUsage       = 2
	exitInterrupted = 130
)

// serverAnnotation marks a command whose normal end is a signal, so that an error after one is a failure.
const serverAnnotation = "server"

// version is set by scripts/release through the linker. Other builds report the version of the module.
var version string

// Execute runs the command that os.Args names and returns the exit code. The first SIGINT or SIGTERM cancels the
// command's context; a second one terminates the process.
func Execute() int {
	ctx, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer restoreSignals()
	context.AfterFunc(ctx, restoreSignals)
	return executeArguments(ctx, os.Args[1:], os.Stdout, os.Stderr)
}

func executeArguments(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(moveQueryAfterFlags(root, arguments))
	root.SetOut(stdout)
	root.SetErr(stderr)
	// An error is a usage error unless the flags and arguments were valid.
	usageIsValid := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if err := command.ValidateRequiredFlags(); err != nil {
			return err
		}
		err := command.ValidateFlagGroups()
		usageIsValid = err == nil
		return err
	}

	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	fmt.Fprintln(stderr, "fedsearch:", err)
	_, isServer := command.Annotations[serverAnnotation]
	switch {
	case !usageIsValid:
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	case ctx.Err() != nil && !isServer:
		return exitInterrupted
	default:
		return exitFailure
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "fedsearch",
		Short:         "Search many record systems at once, with pages that resume on any node",
		Version:       getVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	for _, newCommand := range []func() *cobra.Command{
		// One command a line, in alphabetical order.
		newCatalogCommand,
		newCheckCommand,
		newCountCommand,
		newDemoCommand,
		newExportCommand,
		newGatewayCommand,
		newKeygenCommand,
		newLoginCommand,
		newLogoutCommand,
		newRecordCommand,
		newSearchCommand,
		newServeCommand,
		newSimCommand,
		newWorkloadCommand,
	} {
		root.AddCommand(newCommand())
	}
	requireDecimalFlags(root)
	return root
}

func getVersion() string {
	if version != "" {
		return version
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
