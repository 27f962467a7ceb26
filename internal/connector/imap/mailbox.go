package imap

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/utf7"
	"github.com/fedsearch/fedsearch/internal/content/rowfit"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
)

// mailbox is one person's account. The zero value is the account username.
type mailbox struct {
	name string
	// key orders the mailboxes, and identifies this one in cursors. It does not depend on the other mailboxes.
	key uint64
}

// hashMailboxes identifies a set of mailboxes without naming them.
func hashMailboxes(mailboxes []mailbox) (hash uint32) {
	for _, current := range mailboxes {
		hash += uint32(current.key)
	}
	return hash
}

// buildMailboxes returns the distinct mailboxes in the order of their keys.
func buildMailboxes(names []string) ([]mailbox, error) {
	mailboxes := make([]mailbox, len(names))
	for index, name := range names {
		mailboxes[index] = mailbox{name: name, key: computeMailboxKey(name)}
	}
	slices.SortStableFunc(mailboxes, func(a, b mailbox) int { return cmp.Compare(a.key, b.key) })
	mailboxes = slices.CompactFunc(mailboxes, func(a, b mailbox) bool { return strings.EqualFold(a.name, b.name) })
	for index := 1; index < len(mailboxes); index++ {
		if mailboxes[index].key == mailboxes[index-1].key {
			return nil, fmt.Errorf("the mailboxes %q and %q have the same hash; put one in another source", mailboxes[index-1].name, mailboxes[index].name)
		}
	}
	return mailboxes, nil
}

func computeMailboxKey(name string) uint64 {
	return xxh3.HashString(strings.ToLower(name)) >> (64 - 8*mailboxKeyBytes)
}

// getCustodian returns the member that names the mailbox: by its login and, for an address, by its local part too.
func (m mailbox) getCustodian() rowfit.Member {
	custodian := rowfit.Member{Name: fieldCustodian, IsScalar: true}
	if m.name != "" {
		custodian.Values = []string{m.name}
	}
	if localPart, _, isAddress := strings.Cut(m.name, "@"); isAddress {
		custodian.Values = append(custodian.Values, localPart)
	}
	return custodian
}

// mailboxDirectory holds the mailboxes of a source.
type mailboxDirectory struct {
	listed []mailbox
	// description is the part of the scope that names listed.
	description string
	values      source.ValueCache
	// lastOpened is the mailbox whose folders were last listed, or nil.
	lastOpened atomic.Pointer[mailbox]

	mutex sync.Mutex
	// discovered is the last result of discoverMailboxes, and includes listed.
	discovered []mailbox
}

func (d *mailboxDirectory) getDiscovered() []mailbox {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.discovered
}

// listMailboxes returns, in the order of their keys, the mailboxes in which filter can match. With mailboxes_prefix it takes a round trip.
func (r *request) listMailboxes(ctx context.Context, filter query.Filter) (mailboxes []mailbox, err error) {
	if !r.layout.hasMailboxes {
		return []mailbox{{}}, nil
	}
	mailboxes = r.mailboxes.listed
	if r.options.MailboxesPrefix != "" {
		mailboxes, err = r.discoverMailboxes(ctx)
	}
	return r.selectMailboxes(mailboxes, filter), err
}

// listOwners is listMailboxes for a caller that needs only the mailboxes whose key, under mask, is one of keys. It takes no round trip
// if the last discovery has all of them.
func (r *request) listOwners(ctx context.Context, keys []uint64, mask uint64) ([]mailbox, error) {
	discovered := r.mailboxes.getDiscovered()
	for _, key := range keys {
		if !slices.ContainsFunc(discovered, func(candidate mailbox) bool { return candidate.key&mask == key }) {
			return r.listMailboxes(ctx, r.Filter)
		}
	}
	return r.selectMailboxes(discovered, r.Filter), nil
}

func (r *request) selectMailboxes(mailboxes []mailbox, filter query.Filter) []mailbox {
	selector := newSelector(filter, r.layout)
	return slices.DeleteFunc(slices.Clone(mailboxes), func(candidate mailbox) bool {
		return selector.specializeFilter(candidate, nil).Kind == query.KindFalse
	})
}

// listLogins returns the names whose connections stay warm, and renews the discovery.
func (c *connector) listLogins(ctx context.Context) (logins []string) {
	mailboxes := c.mailboxes.listed
	if c.options.MailboxesPrefix != "" {
		_, _ = c.newRequest(source.PageRequest{}).discoverMailboxes(ctx) // A request reports the failure.
		mailboxes = c.mailboxes.getDiscovered()
	}
	if c.options.MailboxesPrefix != "" || !c.layout.hasMailboxes {
		logins = []string{""}
	}
	for _, listed := range mailboxes {
		logins = append(logins, listed.name)
	}
	return logins
}

// discoverMailboxes lists the level under mailboxes_prefix, where the server shows username the other users.
func (r *request) discoverMailboxes(ctx context.Context) ([]mailbox, error) {
	directory, prefix := &r.mailboxes, r.options.MailboxesPrefix
	entries, err := runOperation(ctx, r, mailbox{}, func(o *operation) ([]listEntry, error) {
		return o.listEntries(utf7.EncodeMailboxName(prefix) + "%")
	})
	if err != nil {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		if name, isBelow := strings.CutPrefix(entry.name, prefix); isBelow && strings.TrimSuffix(name, entry.delimiter) != "" {
			names = append(names, strings.TrimSuffix(name, entry.delimiter))
		}
	}
	if len(names) == 0 {
		return nil, source.Errorf(api.SourceUnreachable, "username sees no mailbox under mailboxes_prefix %q", prefix)
	}
	mailboxes, err := buildMailboxes(slices.Concat(r.options.Mailboxes, names))
	if err != nil {
		return nil, source.Errorf(api.SourceInvalidResponse, "%v", err)
	}
	directory.mutex.Lock()
	defer directory.mutex.Unlock()
	directory.discovered = mailboxes
	return mailboxes, nil
}

func (s *session) listEntries(pattern string) ([]listEntry, error) {
	list := newListCommand(pattern)
	if err := s.execute(list); err != nil {
		return nil, err
	}
	return parseListResponses(list), checkStatus(list)
}

// outcome is the result of an operation on one mailbox.
type outcome[R any] struct {
	result R
	err    error
}

// runInMailboxes is runOperation for each of mailboxes, as many at once as the pool allows.
func runInMailboxes[R any](ctx context.Context, r *request, mailboxes []mailbox, run func(*operation) (R, error)) []outcome[R] {
	outcomes := make([]outcome[R], len(mailboxes))
	var group errgroup.Group
	group.SetLimit(r.maxConnectionCount)
	for index, target := range mailboxes {
		group.Go(func() error {
			ctx := ctx
			if recorder := profile.FromContext(ctx); recorder != nil && len(mailboxes) > 1 {
				// A shared recorder would count the round trips of a slow mailbox after those of a fast one.
				sequence, span := new(profile.Source), recorder.StartRequest()
				defer func() { span.EndSequence(sequence.GetTotals()) }()
				ctx = profile.NewContext(ctx, sequence)
			}
			outcomes[index].result, outcomes[index].err = runOperation(ctx, r, target, run)
			return nil
		})
	}
	_ = group.Wait() // The errors are in outcomes.
	return outcomes
}
