// Package catalog holds the history of the configured sources, so that a token can name 1,000 of them, with their
// settings, by one revision. docs/guides/catalog.md describes the file.
package catalog

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/fedsearch/fedsearch/internal/engine/plan"
)

// Command creates or updates a catalog.
const Command = "fedsearch catalog --config FILE"

// A token holds originBytes of the digest of the first revision, and digestBytes of that of its own.
const originBytes, digestBytes = 4, 8

// ErrTooOld means that a token refers to a revision that this node has yet to receive.
var ErrTooOld = errors.New("it needs a later source catalog")

// Catalog is a sequence of revisions, each of which changes some sources of the one before it. A nil Catalog has no
// revision. It is immutable and safe for concurrent use.
type Catalog struct {
	// revisions is not empty, and starts with number 1.
	revisions []*Revision
	// entryByName holds every source that any revision has had.
	entryByName map[string]entry
}

// entry is what never changes about a source.
type entry struct{ id, firstRevision int }

// Revision is the set of sources at one time.
type Revision struct {
	Number int
	// digest covers the changes of this revision and of all earlier ones, and encodedChanges holds the former.
	digest         [sha256.Size]byte
	encodedChanges []byte
	changes        []change
	previous       *Revision
	// getMembers and getShapeOrder are computed on demand, since few of the revisions have tokens in use.
	getMembers    func() []Member
	getShapeOrder func() []int
}

// Member is a source of a revision.
type Member struct {
	Name    string
	Profile *plan.Profile
}

// GetLatest returns the last revision of c, which is not nil.
func (c *Catalog) GetLatest() *Revision { return c.revisions[len(c.revisions)-1] }

// GetRevision returns the revision with number, which exists.
func (c *Catalog) GetRevision(number int) *Revision { return c.revisions[number-1] }

// GetFirstRevision returns the number of the revision that added the source with name, or zero.
func (c *Catalog) GetFirstRevision(name string) int { return c.entryByName[name].firstRevision }

// GetDigest returns what identifies the revision with number, which exists, among those of all catalogs.
func (c *Catalog) GetDigest(number int) []byte {
	return slices.Concat(c.revisions[0].digest[:originBytes], c.GetRevision(number).digest[:digestBytes])
}

// CheckDigest returns nil if digest is the result of GetDigest for number, which is positive. Its error may be
// ErrTooOld, and completes the sentence "the token is invalid because".
func (c *Catalog) CheckDigest(number int, digest []byte) error {
	switch {
	case c == nil:
		return fmt.Errorf("%w: it has revision %d, and this node has no catalog from `%s`", ErrTooOld, number, Command)
	case !bytes.HasPrefix(digest, c.revisions[0].digest[:originBytes]):
		return errors.New("it belongs to another source catalog: " +
			"this node's catalog was created anew, or for another deployment")
	case number > len(c.revisions):
		return fmt.Errorf("%w: it has revision %d, and this node has %d", ErrTooOld, number, len(c.revisions))
	case !bytes.Equal(digest, c.GetDigest(number)):
		return fmt.Errorf("it belongs to another revision %d of the source catalog: "+
			"two copies of the file were updated separately", number)
	}
	return nil
}

// appendRevision adds a revision to c while it is being built.
func (c *Catalog) appendRevision(changes []change, encodedChanges []byte) *Revision {
	revision := &Revision{Number: len(c.revisions) + 1, changes: changes, encodedChanges: encodedChanges}
	var previousDigest []byte
	if len(c.revisions) > 0 {
		revision.previous = c.GetLatest()
		previousDigest = revision.previous.digest[:]
	}
	revision.digest = sha256.Sum256(slices.Concat(previousDigest, encodedChanges))
	revision.getMembers = sync.OnceValue(revision.listMembers)
	revision.getShapeOrder = sync.OnceValue(revision.sortByShape)
	for _, each := range changes {
		if _, isKnown := c.entryByName[each.Name]; !isKnown {
			c.entryByName[each.Name] = entry{id: each.ID, firstRevision: revision.Number}
		}
	}
	c.revisions = append(c.revisions, revision)
	return revision
}

func (r *Revision) listMembers() (members []Member) {
	profileByName := map[string]*plan.Profile{}
	for revision := r; revision != nil; revision = revision.previous {
		for _, each := range revision.changes {
			if _, isReplaced := profileByName[each.Name]; !isReplaced {
				profileByName[each.Name] = each.Settings
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(profileByName)) {
		if profileByName[name] != nil {
			members = append(members, Member{Name: name, Profile: profileByName[name]})
		}
	}
	return members
}

func (r *Revision) sortByShape() []int {
	members := r.GetMembers()
	indexes := make([]int, len(members))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(left, right int) int {
		return cmp.Compare(members[left].Profile.Shape, members[right].Profile.Shape)
	})
	return indexes
}

// GetMembers returns the sources of r in the order of their names. The caller must not change the result.
func (r *Revision) GetMembers() []Member { return r.getMembers() }

// ListMembersByShape returns the indexes of the members in the order of plan.Profile.Shape. The caller must not change
// them.
func (r *Revision) ListMembersByShape() []int { return r.getShapeOrder() }

// FindMember returns the index of the member with name.
func (r *Revision) FindMember(name string) (index int, isFound bool) {
	return slices.BinarySearchFunc(r.GetMembers(), name, func(member Member, name string) int {
		return cmp.Compare(member.Name, name)
	})
}

// FindProfile returns the settings of the member with name, or nil.
func (r *Revision) FindProfile(name string) *plan.Profile {
	if index, isFound := r.FindMember(name); isFound {
		return r.GetMembers()[index].Profile
	}
	return nil
}
