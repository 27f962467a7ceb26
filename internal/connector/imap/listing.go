package imap

import (
	"maps"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/source"
)

// stateQuery asks for the states of folders, with one command for each.
type stateQuery struct {
	folders  []folder
	commands []*wire.Command
}

func (s *session) newStateQuery(folders []folder) stateQuery {
	states := stateQuery{folders: folders, commands: make([]*wire.Command, len(folders))}
	for index := range folders {
		// A server may allow STATUS of a folder and refuse EXAMINE.
		if s.usesObjectIDs() || s.refusalCountByName[folders[index].encodedName] > 0 {
			states.commands[index] = newExamineCommand(&folders[index])
		} else {
			states.commands[index] = newStatusCommand(folders[index].encodedName)
		}
	}
	return states
}

// parseStates returns the states by encoded name. It leaves out a folder that the server refused.
func (q stateQuery) parseStates() map[string]folderState {
	stateByName := map[string]folderState{}
	for index, command := range q.commands {
		if command.IsBarrier && checkStatus(command) == nil {
			stateByName[q.folders[index].encodedName] = parseExamineResponses(command)
		}
		parseStatusResponses(command, stateByName)
	}
	return stateByName
}

// listing asks for the names of all folders, and for the states of those that the connection knows.
type listing struct {
	list     *wire.Command
	states   stateQuery
	commands []*wire.Command
}

func (s *session) newListing() listing {
	l := listing{list: newListCommand("*"), states: s.newStateQuery(s.knownFolders)}
	l.commands = append([]*wire.Command{l.list}, l.states.commands...)
	return l
}

// addStatusOption asks for the state of every folder with its name (RFC 5819), which saves a new connection a round
// trip. readStates asks again for a folder that the server omits.
func (l listing) addStatusOption() {
	l.list.Text += " RETURN (STATUS " + statusItems + ")"
	l.list.Accepts = append(l.list.Accepts, "STATUS")
}

func (l listing) parseStates() map[string]folderState {
	stateByName := l.states.parseStates()
	parseStatusResponses(l.list, stateByName)
	return stateByName
}

func listEntryFolders(entries []listEntry) []folder {
	folders := make([]folder, len(entries))
	for index, entry := range entries {
		folders[index] = entry.folder
	}
	return folders
}

// finishListing sets knownFolders from the responses to l. It takes a round trip if the connection lacks a folder.
func (s *session) finishListing(l listing) error {
	if err := checkStatus(l.list); err != nil {
		return mailboxError{err}
	}
	listed := parseListResponses(l.list)
	entries := slices.DeleteFunc(slices.Clone(listed), func(entry listEntry) bool { return !s.owner.coversFolder(entry) })
	entries, withheld := s.owner.withholdSimilarFolders(listed, entries)
	s.markLabels(entries)
	folders, err := s.readStates(listEntryFolders(entries), l.parseStates())
	if err != nil {
		return err
	}
	s.refusedFolders = slices.Concat(s.refusedFolders, withheld, s.listHiddenFolders(listed))
	if len(folders) == 0 && !s.owner.layout.hasMailboxes {
		if len(s.refusedFolders) > 0 {
			return s.owner.newFolderRefusal(s.refusedFolders[0].name)
		}
		return source.Errorf(api.SourceUnreachable, "the account has no such folder; check the folder in url")
	}
	if err := assignFolderKeys(folders); err != nil {
		return err
	}
	for _, known := range s.knownFolders {
		s.recordRemovals(&known, findFolder(folders, known.key))
	}
	s.knownFolders = folders
	if s.mailboxName != "" {
		s.owner.mailboxes.lastOpened.Store(&mailbox{name: s.mailboxName, key: computeMailboxKey(s.mailboxName)})
	}
	return nil
}

// readStates returns those of folders that the server opens, with their states, and sets refusedFolders to the others. It
// takes a round trip if stateByName lacks one.
func (s *session) readStates(folders []folder, stateByName map[string]folderState) (opened []folder, err error) {
	maps.DeleteFunc(stateByName, func(name string, _ folderState) bool { return s.refusalCountByName[name] > 0 })
	unknown := s.newStateQuery(slices.DeleteFunc(slices.Clone(folders), func(listed folder) bool {
		return stateByName[listed.encodedName].uidValidity != 0
	}))
	if err := s.execute(unknown.commands...); err != nil {
		return nil, err
	}
	maps.Copy(stateByName, unknown.parseStates())
	opened, s.refusedFolders = make([]folder, 0, len(folders)), nil
	for _, listed := range folders {
		listed.folderState = stateByName[listed.encodedName]
		switch {
		case listed.uidValidity != 0:
			delete(s.refusalCountByName, listed.encodedName)
			opened = append(opened, listed)
		case s.recordRefusal(&listed):
			s.refusedFolders = append(s.refusedFolders, listed)
		default:
			err = s.owner.newFolderRefusal(listed.name)
		}
	}
	return opened, err
}

// listFolders returns the current folders that the source covers, in the order of their keys. It takes one round trip,
// which also runs steps, and a second one if the connection has not listed the same folders before.
func (s *session) listFolders(steps ...step) ([]folder, error) {
	if !s.owner.layout.hasFolders {
		err := s.runSteps(append(steps, step{folder: s.owner.newOnlyFolder()})...)
		return slices.Clone(s.knownFolders), err
	}
	l := s.newListing()
	err := s.runPipeline(l.commands, steps)
	if err == nil {
		err = s.finishListing(l)
	}
	return slices.Clone(s.knownFolders), err
}

// getKnownFolders returns the folders as the connection last saw them. It lists them if it never has.
func (s *session) getKnownFolders() ([]folder, error) {
	if s.knownFolders == nil {
		return s.listFolders()
	}
	return slices.Clone(s.knownFolders), nil
}

// resolveFolders returns the folder of each of keys that has one. In a source of one folder, the key 0 stands for that
// folder. It takes no round trip if the connection knows all of them.
func (o *operation) resolveFolders(keys []uint32) (map[uint32]*folder, error) {
	resolveKey := func(folders []folder, key uint32) *folder {
		if key == 0 && !o.owner.layout.hasFolders && len(folders) > 0 {
			return &folders[0]
		}
		return findFolder(folders, key)
	}
	folders := slices.Clone(o.knownFolders)
	if slices.ContainsFunc(keys, func(key uint32) bool { return resolveKey(folders, key) == nil }) {
		var err error
		folders, err = o.listFolders()
		if err != nil {
			return nil, err
		}
	}
	folderByKey := map[uint32]*folder{}
	for _, key := range keys {
		folderByKey[key] = resolveKey(folders, key)
		if o.readsRecord && folderByKey[key] == nil && hasChangedKey(folders, key) {
			return nil, errFolderCopied
		}
		// A refused folder has no key, so its messages would pass for deleted.
		if folderByKey[key] == nil && len(o.refusedFolders) > 0 && (o.readsRecord || len(o.Locators) > 0) {
			return nil, o.newFolderRefusal(o.refusedFolders[0].name)
		}
	}
	return folderByKey, nil
}

// checkUIDValidity fails if a cursor with folderKey belongs to an earlier folder of a source that has one.
func (c *connector) checkUIDValidity(folders []folder, folderKey uint32) error {
	if !c.layout.hasFolders && folderKey != 0 && folders[0].key != folderKey {
		return source.Errorf(api.SourceChanged, "the UIDVALIDITY of the folder has changed")
	}
	return nil
}
