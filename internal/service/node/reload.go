package node

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/service/daemon"
)

// watchFiles reloads on request, and when a file differs from loaded, until ctx is done.
func (n *node) watchFiles(ctx context.Context, loaded daemon.FileSet) {
	retired := make(chan struct{})
	close(retired)
	for loaded.WaitForChange(ctx, n.options.Reload) {
		loaded = daemon.FileSet{}
		previous := n.current.Load()
		if previous.backend.AuditLog != nil {
			previous.backend.AuditLog.MarkRotated() // It serves the requests in flight, and all others if the reload fails.
		}
		next, err := n.rebuildGeneration(ctx, previous, loaded)
		if err != nil {
			n.reloadStatus.Set(0)
			n.logger.Error("reload failed; the previous configuration stays in effect", "error", err)
			continue
		}
		n.activate(next)
		next.startPollers()
		retired = retireGeneration(previous, next, retired)
		n.logger.Info("reloaded", "source_count", len(next.sourceByName))
	}
}

// rebuildGeneration reads the files again and warms the new connectors.
func (n *node) rebuildGeneration(ctx context.Context, previous *generation, files daemon.FileSet) (*generation, error) {
	settings, err := n.loadConfig(files, &previous.config)
	if err != nil {
		return nil, err
	}
	if (settings.TLS == config.TLS{}) != (n.initialConfig.TLS == config.TLS{}) {
		return nil, errors.New("adding or removing tls requires a restart")
	}
	if initial := n.initialConfig; settings.Listen != initial.Listen || settings.DebugListen != initial.DebugListen || settings.MemoryLimit != initial.MemoryLimit {
		n.logger.Warn("a change of listen, debug_listen or memory_limit takes effect at the next restart")
	}
	next, err := n.buildGeneration(settings, previous, files)
	if err != nil {
		return nil, err
	}
	if dropped := listDroppedKeys(previous.keys, next.keys); slices.Contains(dropped, 0) {
		next.close(previous)
		return nil, errors.New("token_key_file no longer holds the key that seals tokens, so every bookmark would become invalid; " +
			"to rotate, keep that key on a later line for one reload; to withdraw it at once, restart the node")
	} else if len(dropped) > 0 {
		n.logger.Warn("keys were removed from token_key_file; the bookmarks that they sealed are now invalid", "key_count", len(dropped))
	}
	if previous.catalog != nil { // A refusal would also block the repair of a fork, and every other change of this reload.
		number := previous.catalog.GetLatest().Number
		if err := next.catalog.CheckDigest(number, previous.catalog.GetDigest(number)); err != nil {
			n.logger.Error("the source catalog does not continue the one that was in effect, so the bookmarks of large searches are refused; "+
				"restore that file", "reason", "such a bookmark is invalid because "+err.Error())
		}
	}
	next.warm(ctx)
	return next, nil
}

// listDroppedKeys returns the indexes of the keys of previous that next lacks.
func listDroppedKeys(previous, next *token.KeyRing) (indexes []int) {
	const purpose = "comparison"
	kept := next.DeriveKeys(purpose, sha256.Size)
	for index, key := range previous.DeriveKeys(purpose, sha256.Size) {
		if !slices.ContainsFunc(kept, func(other []byte) bool { return bytes.Equal(key, other) }) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// retireGeneration closes previous once its requests have ended, and then closes the returned channel. It first
// waits for olderRetired, because a request of an older generation may use a connector of previous.
func retireGeneration(previous, next *generation, olderRetired <-chan struct{}) chan struct{} {
	retired := make(chan struct{})
	go func() {
		defer close(retired)
		previous.backend.WaitUntilUnused()
		<-olderRetired
		previous.close(next)
	}()
	return retired
}
