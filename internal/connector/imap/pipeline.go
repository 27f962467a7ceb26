package imap

import (
	"cmp"
	"slices"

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
func (s *session) runSteps(steps ...step) error { return s.runPipeline(nil, steps) }

// runPipeline is runSteps with commands before the steps.
func (s *session) runPipeline(commands []*wire.Command, steps []step) error {
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.folder.key, b.folder.key) })
	routeFetchResponses(steps)
	openings := make([]*wire.Command, len(steps))
	hasSearch := false
	for index, current := range steps {
		openName := current.folder.encodedName
		if index == 0 || steps[index-1].folder.encodedName != openName {
			openings[index] = newExamineCommand(current.folder)
			commands = append(commands, openings[index])
		}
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
	if err == nil {
		err = s.verifyFolders(steps, openings)
	}
	if err != nil {
		s.knownFolders = nil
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

// verifyFolders is verifyFolder for each of steps. openings holds the EXAMINE before each step, or nil if the step shares that of the
// previous one. The next listing tests every folder whose EXAMINE has failed.
func (s *session) verifyFolders(steps []step, openings []*wire.Command) (err error) {
	for index, opening := range openings {
		if s.owner.layout.hasFolders && opening != nil && checkStatus(opening) != nil {
			s.recordRefusal(steps[index].folder)
		}
	}
	var examine *wire.Command
	for index := 0; err == nil && index < len(steps); index++ {
		examine = cmp.Or(openings[index], examine)
		err = s.verifyFolder(steps[index].folder, examine)
	}
	return err
}

var errFolderReplaced = staleError{source.Errorf(api.SourceUnreachable, "a folder was replaced during the request")}

// verifyFolder checks that the commands after examine ran in target.
func (s *session) verifyFolder(target *folder, examine *wire.Command) error {
	if checkStatus(examine) != nil {
		return s.owner.newFolderRefusal(target.name)
	}
	state := parseExamineResponses(examine)
	if err := s.checkWholeView(state.messageCount, target.messageCount); err != nil {
		return err
	}
	switch {
	case state.uidValidity == 0:
		return source.Errorf(api.SourceInvalidResponse, "the folder has no UIDVALIDITY")
	case target.uidValidity == 0:
		target.key = state.uidValidity
	case !target.hasIdentity(state):
		return errFolderReplaced
	}
	target.folderState = state
	if !s.owner.layout.hasFolders {
		s.knownFolders = []folder{*target}
	} else if known := findFolder(s.knownFolders, target.key); known != nil {
		s.recordRemovals(known, target)
		known.folderState = target.folderState
	}
	return nil
}
