package export

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// A pass that cannot continue starts again from the manifest. Its spool may hold rows that no source has any longer, so its files
// are moved to a new directory, and never deleted.

// tailSuffix names the file in that directory which holds the bytes that the pass had appended to the output.
const tailSuffix = ".tail"

// ErrPassRefused is part of the error of an unfinished pass that only a run with CatchUp gets past.
var ErrPassRefused = errors.New("the catch-up cannot continue")

func refusePass(path, reason string) error {
	return fmt.Errorf("%w: file %q %s", ErrPassRefused, path, reason)
}

// setPassAside leaves the files that the manifest describes, and returns the directory of the others. The checkpoint is moved last, so a
// rerun after a crash is refused in the same way.
func (e *exporter) setPassAside(search Search) (directory string, _ error) {
	manifest, err := e.readCommittedManifest()
	if err != nil {
		return "", err
	}
	e.digest.Reset()
	if err := e.verifyOutput(manifest.Search, search, manifest.Content); err != nil {
		return "", err
	}
	if directory, err = os.MkdirTemp(filepath.Dir(e.OutputPath), filepath.Base(e.OutputPath)+".abandoned-"); err != nil {
		return "", err
	}
	if err := e.moveTail(manifest.ByteCount, filepath.Join(directory, filepath.Base(e.OutputPath)+tailSuffix)); err != nil {
		return "", err
	}
	paths, err := e.listLaterOriginals(manifest.RowCount)
	if err != nil {
		return "", err
	}
	paths = append(paths, e.getPendingManifestPath(), e.getChangesPath(len(manifest.CatchUps)+1), e.OutputPath+spoolSuffix, GetCheckpointPath(e.OutputPath))
	for _, path := range paths {
		if !fileExists(path) {
			continue
		}
		if err := os.Rename(path, filepath.Join(directory, filepath.Base(path))); err != nil {
			return "", err
		}
		if err := errors.Join(syncDirectory(directory), syncDirectory(filepath.Dir(path))); err != nil {
			return "", err
		}
	}
	return directory, nil
}

// listLaterOriginals returns the paths of the downloads for row numbers above rowCount, which the next pass gives to other rows.
func (e *exporter) listLaterOriginals(rowCount int64) (paths []string, _ error) {
	entries, err := os.ReadDir(e.OutputPath + originalsSuffix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if !entry.IsDir() {
			continue
		}
		directory := filepath.Join(e.OutputPath+originalsSuffix, entry.Name())
		receiptByRowNumber, err := readReceipts(directory)
		if err != nil {
			return nil, err
		}
		for rowNumber, saved := range receiptByRowNumber {
			if rowNumber > rowCount && saved.Name != "" {
				paths = append(paths, filepath.Join(directory, filepath.Base(saved.Name)))
			}
		}
	}
	return paths, nil
}

// readCommittedManifest first publishes the pending manifest, if the item list is already the one that it describes.
func (e *exporter) readCommittedManifest() (*Manifest, error) {
	pending, err := readJSONFile[Manifest](e.getPendingManifestPath(), manifestVersion)
	if err == nil && pending != nil && pending.Items != nil && e.verifyFile(pending.Items) == nil {
		err = e.publishPendingManifest()
	}
	if err != nil {
		return nil, err
	}
	manifest, err := readJSONFile[Manifest](GetManifestPath(e.OutputPath), manifestVersion)
	if err == nil && manifest == nil {
		return nil, fmt.Errorf("output file %q %w", e.OutputPath, ErrNotFinished)
	}
	return manifest, err
}

// moveTail moves the bytes of the output from byteOffset on to a file at path, if there are any.
func (e *exporter) moveTail(byteOffset int64, path string) error {
	info, err := e.output.Stat()
	if err != nil || info.Size() == byteOffset {
		return err
	}
	if _, err := SaveFile(path, io.NewSectionReader(e.output, byteOffset, info.Size()-byteOffset)); err != nil {
		return err
	}
	if err := errors.Join(syncDirectory(filepath.Dir(e.OutputPath)), e.checkOutputPath()); err != nil {
		return err
	}
	return errors.Join(e.output.Truncate(byteOffset), e.output.Sync())
}
