package imap

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/content/rowfit"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A mailbox that the server refuses, or its refused folders, become one refusal row, which has the folder key 0 and the
// UID 0. In OrderSource it ends its mailbox. In a time order it ranks like a message without a date, and the cursor holds
// a digest of all refusals, since one that begins or ends within a walk hides messages that the cursor has passed.

const (
	// confirmedRefusalCount is the number of consecutive refusals, each on a new connection, that make a folder inaccessible.
	confirmedRefusalCount = 2
	// maxProbeCount bounds the logins with which a request tests whether the credentials open any mailbox.
	maxProbeCount = 8
)

// The causes that a refusal row states.
const (
	causeRefused     = "refused by the server"
	causeHidden      = "hidden from IMAP"
	causeSimilarName = "nearly named in exclude_folders"
	causeMoved       = "messages were moved during each reading"
	causeSizeLimit   = "cut by Gmail's folder size limit"
	causeInterrupted = "not served during a part of this search"
)

// refusedProgress marks the cursor of a refusal row, which follows all of its mailbox. No walk has these sums, except by
// a chance of 2^-96.
var refusedProgress = progress{sums: powerSums{modulus - 1, modulus - 1, modulus - 1, modulus - 1}}

// refusal says what the server does not open of one mailbox.
type refusal struct {
	owner mailbox
	// folderNames is sorted. It is nil if the whole mailbox is refused, or if the folders are unknown.
	folderNames []string
	// parts holds the distinct elements of query.UnsearchablePartsField. It is nil if the whole mailbox is refused.
	parts []string
}

func (f *refusal) computeHash() uint64 {
	hash := xxh3.HashSeed(nil, f.owner.key)
	for _, name := range f.folderNames {
		hash = xxh3.HashStringSeed(name, hash)
	}
	return hash
}

// mailboxError is a failure to list the folders of a mailbox.
type mailboxError struct{ error }

func (e mailboxError) Unwrap() error { return e.error }

// recordRefusal counts a refusal of target, and reports whether it is confirmed. Otherwise it drops the connection,
// because Dovecot repairs a damaged index for the next one.
func (s *session) recordRefusal(target *folder) (isConfirmed bool) {
	if s.refusalCountByName == nil {
		s.refusalCountByName = map[string]int{}
	}
	count := min(s.refusalCountByName[target.encodedName]+1, confirmedRefusalCount)
	s.refusalCountByName[target.encodedName] = count
	if count < confirmedRefusalCount {
		s.client = nil
	}
	return count == confirmedRefusalCount
}

// findRefusal returns those folders of the last listing that the server withholds and the filter selects, or nil.
func (o *operation) findRefusal() *refusal {
	var names, parts []string
	withheld := slices.Concat(o.refusedFolders, o.listCutFolders())
	for index := range withheld {
		refused := &withheld[index]
		if !o.skipsFolder(refused) && newSelector(o.Filter, o.layout).specializeFilter(o.mailbox, refused).Kind != query.KindFalse {
			names, parts = append(names, refused.name), append(parts, "folder: "+cmp.Or(refused.withholdingCause, causeRefused))
		}
	}
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	slices.Sort(parts)
	return &refusal{owner: o.mailbox, folderNames: names, parts: slices.Compact(parts)}
}

// subtractFolders returns s without its offset and the last UIDs of folders.
func (s powerSums) subtractFolders(folders []folder, points pointMapping) powerSums {
	s = points.removeOffset(s)
	for index := range folders {
		s = s.addTerm(points.computePoint(folders[index].key), modulus-uint64(folders[index].lastUID)%modulus)
	}
	return s
}

// hasMissingFolderBesideGrowth is hasOnlyMissingFolder if one of folders has grown. Too few sums are then left to end the walk on.
func (s powerSums) hasMissingFolderBesideGrowth(folders []folder) bool {
	points := s.detectPointMapping(folders)
	s = s.subtractFolders(folders, points)
	return slices.ContainsFunc(folders, func(grown folder) bool {
		rest := s.eliminatePoint(points.computePoint(grown.key))
		return rest[0] != 0 && rest[0]*rest[2]%modulus == rest[1]*rest[1]%modulus
	})
}

// hasOnlyMissingFolder reports whether s holds the last UIDs of folders and one further term, so that none of folders has
// grown. The sums of one term are a geometric sequence. At consecutive points, those of several terms can be one too.
func (s powerSums) hasOnlyMissingFolder(folders []folder) bool {
	points := s.detectPointMapping(folders)
	s = s.subtractFolders(folders, points)
	isGeometric := s[0]*s[2]%modulus == s[1]*s[1]%modulus && s[1]*s[3]%modulus == s[2]*s[2]%modulus
	// A term above half of the modulus is negative, which is the growth of a folder.
	return points.isScrambled && isGeometric && s[0] > 0 && s[0] < modulus/2 && s[1] != 0
}

// isMailboxRefusal reports whether err concerns only one mailbox of a list. If no other can be opened either, the fault lies in the
// credentials, and a walk through the list could lock the account.
func (r *request) isMailboxRefusal(ctx context.Context, err error) bool {
	_, isListRefused := errors.AsType[mailboxError](err)
	if !r.layout.hasMailboxes || !isListRefused && !source.IsAuthenticationFailure(err) {
		return false
	}
	r.probeOnce.Do(func() { r.opensOtherMailbox = r.probeMailboxes(ctx) })
	return r.opensOtherMailbox
}

// probeMailboxes reports whether a new login succeeds. A warm connection says nothing about a password that has changed.
func (r *request) probeMailboxes(ctx context.Context) bool {
	mailboxes := r.mailboxes.listed
	if r.options.MailboxesPrefix != "" {
		mailboxes = r.mailboxes.getDiscovered()
	}
	var candidates []mailbox
	if last := r.mailboxes.lastOpened.Load(); last != nil {
		candidates = append(candidates, *last)
	}
	for sample := range slices.Chunk(mailboxes, len(mailboxes)/(maxProbeCount+1)+1) {
		candidates = append(candidates, sample[0])
	}
	return slices.ContainsFunc(candidates[:min(len(candidates), maxProbeCount+1)], func(candidate mailbox) bool {
		_, err := runOperation(ctx, r, candidate, func(o *operation) ([]listEntry, error) {
			o.client = nil
			if err := o.reconnect(o.ctx); err != nil {
				return nil, err
			}
			return o.listEntries("INBOX")
		})
		return err == nil
	})
}

// newRefusalMessage returns the finished message of refused. rankTime is zero in OrderSource.
func (r *request) newRefusalMessage(refused *refusal, rankTime time.Time) (*message, error) {
	built := &message{location: location{mailboxKey: refused.owner.key}, owner: refused.owner, keyTime: rankTime, state: stateBuilt}
	parts, unsearchedFields := refused.parts, r.listMessageFields()
	if refused.folderNames == nil {
		unsearchedFields = append(unsearchedFields, fieldFolder)
	}
	if r.layout.hasMailboxes && refused.owner.name == "" {
		unsearchedFields = append(unsearchedFields, fieldCustodian)
	}
	if parts == nil {
		parts = []string{"mailbox: " + causeRefused}
	}
	document := rowfit.Document{ID: r.layout.formatID(refused.owner, 0, 0), Time: rankTime, Members: []rowfit.Member{
		{Name: fieldFolder, Values: refused.folderNames, IsScalar: true},
		refused.owner.getCustodian(),
		{Name: query.UnsearchablePartsField, Values: parts},
		{Name: query.UnsearchedFieldsMember, Values: unsearchedFields},
	}}
	if err := document.BuildRow(&built.row.Record, r.capabilities.MaxRowBytes, r.Residual); err != nil {
		return nil, err
	}
	return built, r.memory.Reserve(len(built.row.JSON))
}

// getPositionAfterRefusal returns the position of the refusal row of owner in OrderSource.
func (l cursorLayout) getPositionAfterRefusal(owner mailbox) uidPosition {
	if !l.hasFolders {
		return uidPosition{location: location{uid: math.MaxUint32}}
	}
	return uidPosition{location: location{mailboxKey: owner.key}, progress: refusedProgress}
}

// appendRefusal ends result, which has reached the end of its mailbox, with the row of refused.
func (r *request) appendRefusal(result page, refused *refusal) (page, error) {
	built, err := r.newRefusalMessage(refused, time.Time{})
	if err != nil {
		return page{}, err
	}
	built.cursor = r.layout.encodeUIDCursor(r.layout.getPositionAfterRefusal(refused.owner))
	result.messages = append(result.messages, built)
	return result, nil
}

// findRefusalOwner returns the mailbox whose refusal row has id, if the source covers one.
func (r *request) findRefusalOwner(ctx context.Context, id string) (owner mailbox, isFound bool, _ error) {
	if !strings.HasSuffix(id, r.layout.formatID(mailbox{}, 0, 0)) {
		return owner, false, nil
	}
	mailboxes, err := r.listMailboxes(ctx, r.Filter)
	index := slices.IndexFunc(mailboxes, func(candidate mailbox) bool { return r.layout.formatID(candidate, 0, 0) == id })
	if index < 0 {
		return owner, false, err
	}
	return mailboxes[index], true, nil
}

// fetchRefusalRow yields the refusal row of owner, as long as the server refuses a part of it.
func (r *request) fetchRefusalRow(ctx context.Context, owner mailbox, yield func(*source.Row) error) error {
	refused, err := runOperation(ctx, r, owner, func(o *operation) (*refusal, error) {
		folders, err := o.listFolders()
		if err != nil {
			return nil, err
		}
		steps := make([]step, len(folders)) // A server may allow STATUS and refuse EXAMINE.
		for index := range folders {
			steps[index].folder = &folders[index]
		}
		return o.findRefusal(), o.runSteps(steps...)
	})
	switch {
	case r.isMailboxRefusal(ctx, err):
		refused = &refusal{owner: owner}
	case err != nil:
		return err
	case refused == nil:
		return source.ErrRecordNotFound
	}
	built, err := r.newRefusalMessage(refused, time.Time{})
	if err != nil {
		return err
	}
	return yield(&built.row)
}

// addRefusal adds the key and the hash of refused to found, which holds the keys of one mailbox.
// In a source of one folder, the cursor has the UIDVALIDITY in place of that hash.
func (w *timeWalk) addRefusal(found *keyRange, refused *refusal) {
	found.keys = append(found.keys, timeKey{unixTime: w.clampTime(0), location: location{mailboxKey: refused.owner.key, folderKey: found.uidValidity}})
	if w.layout.hasFolders {
		found.undatedDigest += refused.computeHash()
	}
	found.refusals = append(found.refusals, refused)
}

// buildRefusalRows finishes those messages of listed that stand for one of refusals.
func (w *timeWalk) buildRefusalRows(listed page, refusals []*refusal) error {
	for _, refused := range refusals {
		index := slices.IndexFunc(listed.messages, func(current *message) bool {
			return current.mailboxKey == refused.owner.key && current.uid == 0
		})
		if index < 0 {
			continue
		}
		built, err := w.newRefusalMessage(refused, listed.messages[index].keyTime)
		if err != nil {
			return err
		}
		listed.messages[index].row, listed.messages[index].state = built.row, stateBuilt
	}
	return nil
}
