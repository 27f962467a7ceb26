package cli

import (
	"fmt"
	"io"

	"github.com/google/renameio/v2/maybe"
	"github.com/spf13/cobra"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/registry"
	"github.com/fedsearch/fedsearch/internal/engine/catalog"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/source"
)

// catalogFileMode lets a node that runs as another user read the catalog, which holds no secret.
const catalogFileMode = 0o644

func newCatalogCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "catalog --config FILE",
		Short: "Create or update the source catalog, which searches of more than about 120 sources need",
		Long: "Create or update the source catalog beside FILE. It contacts no source. Run it after each change\n" +
			"of the sources, give the result to every node, and keep it as long as bookmarks are in use.",
		Example: "  fedsearch catalog --config fedsearch.yaml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return updateCatalog(configPath, command.OutOrStdout())
		},
	}
	command.Flags().StringVar(&configPath, "config", "", "the configuration `FILE`")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	cobra.CheckErr(command.MarkFlagFilename("config", "yaml", "yml"))
	return command
}

// updateCatalog brings the catalog of the configuration at configPath up to date, and reports the changes to output.
func updateCatalog(configPath string, output io.Writer) error {
	settings, err := config.Load(configPath)
	if err != nil {
		return err
	}
	path := catalog.GetPath(configPath)
	earlier, err := catalog.Load(path)
	if err != nil {
		return err
	}
	profileByName, err := describeSources(settings)
	if err != nil {
		return err
	}
	updated, err := earlier.Update(profileByName)
	if err != nil {
		return err
	}
	if updated == earlier {
		_, err = fmt.Fprintf(output, "%s is up to date at revision %d\n", path, updated.GetLatest().Number)
		return err
	}
	if err := maybe.WriteFile(path, updated.Format(), catalogFileMode); err != nil {
		return fmt.Errorf("write source catalog: %w", err)
	}
	difference := earlier.Compare(profileByName)
	_, err = fmt.Fprintf(output, "%s now has revision %d with %d sources: %d added, %d changed, %d retired\n", path,
		updated.GetLatest().Number, len(profileByName),
		len(difference.Added), len(difference.Changed), len(difference.Retired))
	return err
}

func describeSources(settings *config.Config) (map[string]*plan.Profile, error) {
	profileByName := make(map[string]*plan.Profile, len(settings.Sources))
	environment := source.Environment{FleetSize: 1, Timeout: settings.SourceTimeout}
	for index := range settings.Sources {
		connector, err := registry.Open(&settings.Sources[index], environment)
		if err != nil {
			return nil, err
		}
		profileByName[settings.Sources[index].Name] = plan.NewProfile(connector)
		_ = connector.Close() // It has sent no request.
	}
	return profileByName, nil
}
