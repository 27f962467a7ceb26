package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/cli/export"
	"github.com/fedsearch/fedsearch/internal/cli/terminal"
)

type recordFlags struct {
	serverFlags
	outputPath  string
	uidValidity uint32
}

func newRecordCommand() *cobra.Command {
	var flags recordFlags
	command := &cobra.Command{
		Use:   "record [flags] SOURCE ID",
		Short: "Print one row, or download its original",
		Example: `  fedsearch record mail-de 17
  fedsearch record --original . mail-de 17`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			reference := api.RecordReference{Source: arguments[0], ID: arguments[1], UIDValidity: flags.uidValidity}
			if err := flags.runRecord(command, reference); err != nil {
				return errors.New(terminal.FormatError(err, ""))
			}
			return nil
		},
	}
	flags.register(command, 2)
	command.Flags().StringVar(&flags.outputPath, "original", "", "download the original message or file to this new file, or into this directory `path`")
	command.Flags().Uint32Var(&flags.uidValidity, "uid-validity", 0,
		"fail unless the IMAP folder still has this `number`, the uid_validity of the row")
	return command
}

func (f *recordFlags) runRecord(command *cobra.Command, reference api.RecordReference) error {
	server, err := f.buildClient(command, terminal.NewProgress(command.ErrOrStderr(), ""))
	if err != nil {
		return err
	}
	if f.outputPath != "" {
		return server.DownloadContent(command.Context(), reference, func(content *client.Content) error {
			return f.saveOriginal(command.OutOrStdout(), content)
		})
	}
	row, err := server.FetchRecord(command.Context(), reference)
	if err != nil {
		return err
	}
	return terminal.WriteJSON(command.OutOrStdout(), row)
}

func (f *recordFlags) saveOriginal(output io.Writer, content *client.Content) error {
	path := f.outputPath
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		path = filepath.Join(path, content.FileName)
	}
	existsError := fmt.Errorf("file %q already exists; give --original another path", path)
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(existsError, err)
	}
	saved, err := export.SaveFile(path, content.Body)
	if errors.Is(err, fs.ErrExist) {
		return existsError
	}
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "%s holds the original (%s, SHA-256 %s).\n", path, humanize.Bytes(uint64(saved.ByteCount)), saved.SHA256)
	return err
}
