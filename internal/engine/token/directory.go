package token

import (
	"fmt"
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/catalog"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Directory resolves the sources in tokens. It is immutable.
type Directory struct {
	namesByHash map[nameHash]string
	// Most walks cover all sources, so their name table is recognized without being decompressed.
	allNames   []string
	allEncoded []byte
	// connectorByName may be nil.
	connectorByName map[string]source.Connector
	// catalog may be nil. staleNames lists, in order, the configured sources whose settings its latest revision lacks.
	catalog    *catalog.Catalog
	staleNames []string
	// isCurrent holds the profiles of the other configured sources in that revision.
	isCurrent map[*plan.Profile]bool
	// extendQuery, if not nil, replaces the query of a plan before the fields that it reads are selected.
	extendQuery func(*query.Query) *query.Query
}

// NewDirectory returns the directory of the configured names, which are sorted, on a node without a catalog.
func NewDirectory(names []string) (*Directory, error) {
	directory := &Directory{namesByHash: make(map[nameHash]string, len(names)), allNames: names, allEncoded: encodeNames(names)}
	for _, name := range names {
		if other, isTaken := directory.namesByHash[hashName(name)]; isTaken {
			return nil, fmt.Errorf("the source names %q and %q have the same 24-bit hash, which tokens use; "+
				"rename the newer source, or run `%s`", other, name, catalog.Command)
		}
		directory.namesByHash[hashName(name)] = name
	}
	return directory, nil
}

// NewCatalogDirectory returns the directory of the configured inputs, which are sorted by name. sourceCatalog may be
// nil.
func NewCatalogDirectory(inputs []plan.Input, sourceCatalog *catalog.Catalog) (*Directory, error) {
	names, connectorByName := make([]string, len(inputs)), make(map[string]source.Connector, len(inputs))
	for index, input := range inputs {
		names[index], connectorByName[input.Name] = input.Name, input.Connector
	}
	if sourceCatalog == nil {
		directory, err := NewDirectory(names)
		if err == nil {
			directory.connectorByName = connectorByName
		}
		return directory, err
	}
	difference := sourceCatalog.Compare(plan.BuildProfiles(inputs))
	directory := &Directory{
		namesByHash: indexOldestNames(names, sourceCatalog), allNames: names, allEncoded: encodeNames(names),
		connectorByName: connectorByName, catalog: sourceCatalog, isCurrent: make(map[*plan.Profile]bool, len(names)),
		staleNames: slices.Sorted(slices.Values(slices.Concat(difference.Added, difference.Changed))),
	}
	for _, member := range sourceCatalog.GetLatest().GetMembers() {
		_, isStale := slices.BinarySearch(directory.staleNames, member.Name)
		directory.isCurrent[member.Profile] = !isStale && connectorByName[member.Name] != nil
	}
	return directory, nil
}

// indexOldestNames gives a hash that several of names have to the one that sourceCatalog had before the others, or to
// none.
func indexOldestNames(names []string, sourceCatalog *catalog.Catalog) map[nameHash]string {
	namesByHash, revisionByHash := make(map[nameHash]string, len(names)), make(map[nameHash]int, len(names))
	for _, name := range names {
		hash, revision := hashName(name), sourceCatalog.GetFirstRevision(name)
		if revision == 0 {
			revision = sourceCatalog.GetLatest().Number + 1
		}
		switch earliest, isTaken := revisionByHash[hash]; {
		case !isTaken || revision < earliest:
			namesByHash[hash], revisionByHash[hash] = name, revision
		case revision == earliest:
			delete(namesByHash, hash)
		}
	}
	return namesByHash
}

// ListStaleNames returns the configured sources whose settings the catalog lacks. It is empty without a catalog.
func (d *Directory) ListStaleNames() []string { return d.staleNames }

// WithQueryExtension returns d for tokens whose plans were built for the result of extend.
func (d *Directory) WithQueryExtension(extend func(*query.Query) *query.Query) *Directory {
	extended := *d
	extended.extendQuery = extend
	return &extended
}

// mayLackRanges reports whether the source with name is read by its cursors alone, or is not configured.
func (d *Directory) mayLackRanges(name string) bool {
	if d == nil || d.connectorByName == nil {
		return false
	}
	connector := d.connectorByName[name]
	return connector == nil || !new(connector.Capabilities()).AllowsRanges()
}

func (d *Directory) restoreScopeHashes(walkPlan *plan.Plan) {
	if d != nil {
		walkPlan.RestoreScopeHashes(d.connectorByName)
	}
}

func (d *Directory) hasCatalog() bool { return d != nil && d.catalog != nil }

// hasAmbiguousName reports whether a hash would not identify some source of walkPlan.
func (d *Directory) hasAmbiguousName(walkPlan *plan.Plan) bool {
	return len(d.namesByHash) < len(d.allNames) && slices.ContainsFunc(walkPlan.ListSourceNames(), func(name string) bool {
		return d.namesByHash[hashName(name)] != name
	})
}

// findChoice returns the choice of planned, a source of walkPlan, unless the catalog lacks its present settings.
func (d *Directory) findChoice(walkPlan *plan.Plan, planned *plan.Source) (_ plan.Choice, isFound bool) {
	profile := d.catalog.GetLatest().FindProfile(planned.Name)
	if !d.isCurrent[profile] {
		return plan.Choice{}, false
	}
	return profile.FindChoice(walkPlan, planned)
}
