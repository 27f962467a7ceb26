package export

import (
	"os"
	"path/filepath"
)

// getPendingManifestPath names the file that holds a new manifest while the item list is replaced. Two files cannot be
// replaced at once, so the replacement of the item list is the commit, and a rerun completes it.
func (e *exporter) getPendingManifestPath() string { return GetManifestPath(e.OutputPath) + ".pending" }

func (e *exporter) publishPendingManifest() error {
	if err := e.checkOutputPath(); err != nil {
		return err
	}
	if err := os.Rename(e.getPendingManifestPath(), GetManifestPath(e.OutputPath)); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(e.OutputPath))
}

// recoverPendingManifest replaces manifest by the pending one of an interrupted run, if that run has committed.
func (e *exporter) recoverPendingManifest(manifest *Manifest) error {
	pending, err := readJSONFile[Manifest](e.getPendingManifestPath(), manifestVersion)
	if err != nil || pending == nil {
		return err
	}
	isCommitted := pending.Content == manifest.Content && pending.Items != nil && e.verifyFile(pending.Items) == nil
	if !isCommitted {
		return os.Remove(e.getPendingManifestPath())
	}
	*manifest = *pending
	return e.publishPendingManifest()
}
