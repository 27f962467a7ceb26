package cli

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fedsearch/fedsearch/internal/sim/admin"
	"github.com/fedsearch/fedsearch/internal/sim/live"
)

// noFault is the argument of "sim fault" that clears the faults.
const noFault = "none"

// addAdminFlag defines --admin, and returns a function that gives a client for each of its addresses.
func addAdminFlag(command *cobra.Command) func() admin.Clients {
	addresses := command.Flags().StringSlice("admin", nil, "`HOST:PORT` of a source's admin endpoint; separate several with commas")
	cobra.CheckErr(command.MarkFlagRequired("admin"))
	return func() (clients admin.Clients) {
		for _, address := range *addresses {
			clients = append(clients, admin.NewClient(address))
		}
		return clients
	}
}

func newSimFaultCommand() *cobra.Command {
	command := &cobra.Command{
		Use:       "fault KIND...",
		Short:     "Replace the faults of running sources",
		Example:   "  fedsearch sim fault --admin 127.0.0.1:9100 slow --delay 2s --probability 0.1",
		Args:      cobra.MatchAll(cobra.MinimumNArgs(1), cobra.OnlyValidArgs),
		ValidArgs: []string{noFault},
	}
	var help strings.Builder
	fmt.Fprintf(&help, "%s.\n\nKinds:\n  %-16s clears the faults", command.Short, noFault)
	for _, description := range admin.FaultDescriptions {
		command.ValidArgs = append(command.ValidArgs, string(description.Kind))
		fmt.Fprintf(&help, "\n  %-16s %s", description.Kind, description.Text)
	}
	command.Long = help.String()

	var fault admin.Fault
	flags := command.Flags()
	flags.Float64Var(&fault.Probability, "probability", 1, "fraction of the requests that the faults affect")
	flags.DurationVar(&fault.Delay, "delay", 0, "delay, for the kinds that have one")
	flags.IntVar(&fault.Count, "count", 0, "count, for the kinds that have one")
	flags.IntSliceVar(&fault.Rows, "rows", nil, "indexes of the rows to insert or delete")
	listClients := addAdminFlag(command)
	command.RunE = func(command *cobra.Command, kinds []string) error {
		var faults []admin.Fault
		for _, kind := range kinds {
			// The endpoint reads a probability of zero as the default, 1.
			fault.Kind = admin.FaultKind(kind)
			if kind != noFault && fault.Probability != 0 {
				faults = append(faults, fault)
			}
		}
		return listClients().CallEach(func(client *admin.Client) error { return client.SetFaults(command.Context(), faults...) })
	}
	return command
}

func newSimChangeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "change KIND",
		Short:   "Add, delete or edit rows of running sources, or expire their cursors",
		Example: "  fedsearch sim change --admin 127.0.0.1:9100 retention --count 2000",
		Args:    cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
	}
	var help strings.Builder
	fmt.Fprintf(&help, "%s.\n\nKinds:", command.Short)
	for _, description := range live.Descriptions {
		command.ValidArgs = append(command.ValidArgs, string(description.Kind))
		fmt.Fprintf(&help, "\n  %-10s %s", description.Kind, description.Text)
	}
	command.Long = help.String()

	var change live.Change
	flags := command.Flags()
	flags.IntVar(&change.Count, "count", 1, "number of rows")
	flags.IntVar(&change.Offset, "offset", 0, "number of older rows before the first deleted or edited one")
	flags.IntVar(&change.AfterRequests, "after-requests", 0, "number of searches that the source serves first")
	listClients := addAdminFlag(command)
	command.RunE = func(command *cobra.Command, kinds []string) error {
		change.Kind = live.Kind(kinds[0])
		return listClients().CallEach(func(client *admin.Client) error { return client.ApplyChanges(command.Context(), change) })
	}
	return command
}

func newSimLinkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:       "link on|off",
		Short:     "Switch the emulated links of running sources on or off",
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		ValidArgs: []string{"on", "off"},
	}
	listClients := addAdminFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return listClients().SetLinksEnabled(command.Context(), arguments[0] == "on")
	}
	return command
}

func newSimCountersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "counters",
		Short: "Print the sum of the counters of running sources as JSON",
		Args:  cobra.NoArgs,
	}
	listClients := addAdminFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		counters, err := listClients().SumCounters(command.Context())
		if err != nil {
			return err
		}
		return json.NewEncoder(command.OutOrStdout()).Encode(counters)
	}
	return command
}
