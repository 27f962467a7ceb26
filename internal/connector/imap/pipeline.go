package imap

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/source"
)

// step is a group of commands for one folder.
type step struct {
	folder   *folder
	commands []*wire.Command
	// allowsRefusal leaves it to finish to notice that the server refused a command.
	allowsRefusal bool
	// finish, if set, reads the responses.
	finish func() error
	// receive is set by newFetchStep. fetchesBodies is true if that step asks for more than header fields.
	receive       func(*wire.Response) error
	fetchesBodies bool
}

func (s step) isRefused() bool {
	return slices.ContainsFunc(s.commands, func(command *wire.Command) bool { return checkStatus(command) != nil })
}

// runSteps runs steps in one round trip, and updates the state of their folders.
//
// A folder stays open between requests, because EXAMINE and the first FETCH after it each scan a Maildir. A request that
// finds its folder open sends LIST and STATUS, which show whether the name still means that folder, and NOOP, which
// makes new messages visible. After a rename Dovecot goes on serving the old name, without its messages.
func (s *session) runSteps(steps ...step) error { return s.runPipeline(nil, steps) }

// runPipeline is runSteps with commands before the steps.
func (s *session) runPipeline(commands []*wire.Command, steps []step) error {
	getRank := func(candidate step) int64 {
		if candidate.folder.encodedName == s.selected.encodedName {
			return -1
		}
		return int64(candidate.folder.key)
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(getRank(a), getRank(b)) })
	routeFetchResponses(steps)
	openings := make([]*wire.Command, len(steps))
	openName := s.selected.encodedName
	var list *wire.Command
	hasSearch := false
	for index, current := range steps {
		switch {
		case current.folder.encodedName != openName || (!s.isSynchronized && s.usesObjectIDs()):
			openings[index], openName = newExamineCommand(current.folder), current.folder.encodedName
			commands = append(commands, openings[index])
		case !s.isSynchronized:
			list, openings[index] = newListCommand(openName), newStatusCommand(openName)
			if s.owner.layout.hasFolders {
				list = newListCommand("*")
			}
			commands = append(commands, list, openings[index], wire.NewCommand("NOOP"))
		}
		s.isSynchronized = true
		commands = append(commands, current.commands...)
		hasSearch = hasSearch || slices.ContainsFunc(current.commands, isSearchCommand)
		if index+1 == len(steps) || steps[index+1].folder.encodedName != openName {
			// Cyrus omits an expunged message from SEARCH, and reports it only at NOOP.
			if hasSearch && s.owner.layout.hasFolders && !s.isDovecot {
				commands = append(commands, wire.NewCommand("NOOP"))
			}
			hasSearch = false
		}
	}
	err := s.execute(commands...)
	if err == nil && list != nil && !s.hasSameFolders(list) {
		err = errFolderReplaced
	}
	if err == nil {
		err = s.verifyFolders(steps, openings)
	}
	if err != nil {
		s.forgetFolders(err)
		return err
	}
	for _, current := range steps {
		for _, command := range current.commands {
			if !current.allowsRefusal {
				err = cmp.Or(err, checkStatus(command))
			}
		}
		if err == nil && current.finish != nil {
			err = current.finish()
		}
	}
	return err
}

// verifyFolders is verifyFolder for each of steps. The next listing tests every folder whose EXAMINE has failed.
func (s *session) verifyFolders(steps []step, openings []*wire.Command) (err error) {
	for index, opening := range openings {
		if s.owner.layout.hasFolders && opening != nil && opening.IsBarrier && checkStatus(opening) != nil {
			s.recordRefusal(steps[index].folder)
		}
	}
	for index := 0; err == nil && index < len(steps); index++ {
		err = s.verifyFolder(steps[index].folder, openings[index])
	}
	return err
}

// forgetFolders drops what the connection knows after a failure. It drops the connection too if the open folder may have
// been renamed, because STATUS would go on describing that folder under its old name.
func (s *session) forgetFolders(cause error) {
	s.selected = folder{}
	s.knownFolders = nil
	if errors.Is(cause, errFolderReplaced) {
		s.client = nil
	}
}

// hasSameFolders reports whether list shows that the open folder has not been renamed. A source of several folders compares
// all names, which also shows a rename after which another folder took the name.
func (s *session) hasSameFolders(list *wire.Command) bool {
	entries := slices.DeleteFunc(parseListResponses(list), func(entry listEntry) bool { return !entry.isSelectable })
	if s.owner.layout.hasFolders {
		return hashFolderNames(entries) == s.folderNamesHash
	}
	return slices.ContainsFunc(entries, func(entry listEntry) bool { return strings.EqualFold(entry.encodedName, s.selected.encodedName) })
}

func hashFolderNames(entries []listEntry) (hash uint64) {
	for _, entry := range entries {
		if entry.isSelectable {
			hash += xxh3.HashString(entry.encodedName)
		}
	}
	return hash
}

var errFolderReplaced = staleError{source.Errorf(api.SourceUnreachable, "a folder was replaced during the request")}

// verifyFolder checks that the commands after opening, which is EXAMINE, STATUS or nil, ran in target.
func (s *session) verifyFolder(target *folder, opening *wire.Command) error {
	switch {
	case opening == nil:
	case opening.IsBarrier:
		if checkStatus(opening) != nil {
			return s.owner.newFolderRefusal(target.name)
		}
		s.selected = *target
		s.hasOpenedFolder = true
		s.hasReadBodies = false
		s.selected.folderState = parseExamineResponses(opening)
		if err := s.checkWholeView(target.messageCount); err != nil {
			return err
		}
	default:
		stateByName := map[string]folderState{}
		parseStatusResponses(opening, stateByName)
		state := stateByName[normalizeFolderName(target.encodedName)]
		if !state.hasIdentity(s.selected.folderState) {
			return errFolderReplaced
		}
		s.selected.folderState = state
	}
	switch {
	case s.selected.uidValidity == 0:
		return source.Errorf(api.SourceInvalidResponse, "the folder has no UIDVALIDITY")
	case target.uidValidity == 0:
		target.key = s.selected.uidValidity
	case !target.hasIdentity(s.selected.folderState):
		return errFolderReplaced
	}
	target.folderState = s.selected.folderState
	if !s.owner.layout.hasFolders {
		s.knownFolders = []folder{*target}
	} else if known := findFolder(s.knownFolders, target.key); known != nil {
		s.recordRemovals(known, target)
		known.folderState = target.folderState
	}
	return nil
}
