package export

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// verifyDerivedFiles compares the item list, the lists of copies and of changes, and every original with its hash.
func (e *exporter) verifyDerivedFiles(manifest *Manifest) error {
	if err := e.verifyFileName(manifest.File, e.OutputPath); err != nil || manifest.Items == nil {
		return err
	}
	if err := e.verifyFileName(manifest.Items.Name, e.OutputPath+itemsSuffix); err != nil {
		return err
	}
	if err := e.verifyFile(manifest.Items); err != nil {
		return err
	}
	if manifest.Copies != nil {
		if err := e.verifyFile(&manifest.Copies.File); err != nil {
			return err
		}
	}
	for _, pass := range manifest.CatchUps {
		if pass.Changes != nil {
			if err := e.verifyFile(pass.Changes); err != nil {
				return err
			}
		} else if pass.MovedRowCount+pass.MissingRowCount > 0 {
			return e.refuseOutput("has a damaged manifest")
		}
	}
	if manifest.Originals == nil {
		return nil
	}
	items, err := os.Open(e.resolvePath(manifest.Items.Name))
	if err != nil {
		return err
	}
	defer items.Close()
	for decoder := json.NewDecoder(items); decoder.More() && err == nil; {
		var item Item
		err = decoder.Decode(&item)
		if err == nil && item.Original != nil {
			err = e.verifyFile(item.Original)
		}
	}
	return err
}

// verifyFileName fails if a file exists at ownPath and is not the one that the manifest calls expectedName.
func (e *exporter) verifyFileName(expectedName, ownPath string) error {
	if fileExists(ownPath) && !isSameFile(ownPath, e.resolvePath(expectedName)) {
		return fmt.Errorf("the manifest describes %q and not %q; give the files of the export their original names", expectedName, ownPath)
	}
	return nil
}

func (e *exporter) resolvePath(name string) string {
	return filepath.Join(filepath.Dir(e.OutputPath), filepath.FromSlash(name))
}

func (e *exporter) verifyFile(expected *File) error {
	if !filepath.IsLocal(expected.Name) {
		return e.refuseOutput("has a damaged manifest")
	}
	actual, err := hashFile(e.resolvePath(expected.Name))
	if err != nil {
		return fmt.Errorf("verify the finished export: %w", err)
	}
	if actual != expected.Content {
		return fmt.Errorf("file %q has changed since it was exported", e.resolvePath(expected.Name))
	}
	return nil
}
