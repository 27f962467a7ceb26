package catalog

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/plan"
)

// Difference lists the names of the sources in which a configuration differs from the latest revision, each in order.
type Difference struct{ Added, Changed, Retired []string }

// IsEmpty reports whether the latest revision describes the configuration.
func (d *Difference) IsEmpty() bool { return len(d.Added)+len(d.Changed)+len(d.Retired) == 0 }

// Compare returns how the configured sources in profileByName differ from c, which may be nil.
func (c *Catalog) Compare(profileByName map[string]*plan.Profile) (difference Difference) {
	storedByName := map[string]*plan.Profile{}
	if c != nil {
		for _, member := range c.GetLatest().GetMembers() {
			if storedByName[member.Name] = member.Profile; profileByName[member.Name] == nil {
				difference.Retired = append(difference.Retired, member.Name)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(profileByName)) {
		if stored := storedByName[name]; stored == nil {
			difference.Added = append(difference.Added, name)
		} else if !reflect.DeepEqual(stored, profileByName[name]) {
			difference.Changed = append(difference.Changed, name)
		}
	}
	return difference
}

// Update returns c, which may be nil, with a further revision if the configured sources in profileByName differ from
// it. A source keeps its id when it is retired and added again.
func (c *Catalog) Update(profileByName map[string]*plan.Profile) (*Catalog, error) {
	difference := c.Compare(profileByName)
	if c != nil && difference.IsEmpty() {
		return c, nil
	}
	updated := &Catalog{entryByName: map[string]entry{}}
	if c != nil {
		updated.revisions, updated.entryByName = slices.Clip(c.revisions), maps.Clone(c.entryByName)
	}
	changes, lastID := []change{}, len(updated.entryByName)
	names := slices.Concat(difference.Added, difference.Changed, difference.Retired)
	slices.Sort(names)
	for _, name := range names {
		id := updated.entryByName[name].id
		if id == 0 {
			lastID++
			id = lastID
		}
		changes = append(changes, change{ID: id, Name: name, Settings: profileByName[name]})
	}
	encodedChanges, err := json.Marshal(changes)
	if err != nil {
		return nil, fmt.Errorf("encode revision: %w", err)
	}
	updated.appendRevision(changes, encodedChanges)
	return updated, nil
}
