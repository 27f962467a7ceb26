package imap

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/utf7"
	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/source"
)

// folder is a folder of one mailbox.
type folder struct {
	// encodedName is the name that commands use, and name its decoded form.
	encodedName, name string
	// key orders the folders of a mailbox, and identifies this one in cursors and ids. See assignFolderKeys.
	key uint32
	// alternateKey is the key that the folder has if the uniqueness of its UIDVALIDITY changes, or 0 if that has no effect.
	alternateKey uint32
	// isLabel is true of a folder of Gmail whose messages are all in another folder of the source.
	isLabel bool
	// withholdingCause is set for a withheld folder that the server has not refused.
	withholdingCause string
	folderState
}

// folderState is what STATUS and EXAMINE report.
type folderState struct {
	uidValidity uint32
	// objectID is the MAILBOXID of RFC 8474, or "".
	objectID string
	// lastUID is the highest UID that has been assigned, or the highest possible one if the server does not say.
	lastUID, messageCount uint32
}

// hasIdentity compares the object ids only if both states have one, since STATUS gives none.
func (f folderState) hasIdentity(other folderState) bool {
	return f.uidValidity == other.uidValidity && (f.objectID == other.objectID || f.objectID == "" || other.objectID == "")
}

// getUIDsPerMessage is at least 1.
func (f folderState) getUIDsPerMessage() uint64 {
	return uint64(max(1, f.lastUID/max(1, f.messageCount)))
}

// parseUIDValidity also accepts 0 and numbers beyond 32 bits, which some servers send. It returns 0 for no value.
func parseUIDValidity(value wire.Value) uint32 {
	if number := value.ParseNumber(); number > 0 || len(value.Bytes) == 0 {
		return number
	}
	return max(1, uint32(xxh3.Hash(value.Bytes)))
}

// newOnlyFolder returns the folder of a source that has one, with any UIDVALIDITY.
func (c *connector) newOnlyFolder() *folder {
	return &folder{encodedName: utf7.EncodeMailboxName(c.endpoint.folderName), name: c.endpoint.folderName}
}

func newExamineCommand(target *folder) *wire.Command {
	return &wire.Command{Text: "EXAMINE " + wire.Quote(target.encodedName), Accepts: []string{"OK", "EXISTS"}, IsBarrier: true}
}

func parseExamineResponses(examine *wire.Command) folderState {
	state := folderState{lastUID: math.MaxUint32}
	for _, response := range examine.Responses {
		value := wire.Value{Bytes: []byte(append(response.Code, "", "")[1])}
		switch {
		case response.Name == "EXISTS":
			state.messageCount = response.Number
		case response.HasCode("UIDVALIDITY"):
			state.uidValidity = parseUIDValidity(value)
		case response.HasCode("UIDNEXT"):
			state.lastUID = value.ParseNumber() - 1
		case response.HasCode("MAILBOXID"):
			state.objectID = strings.Trim(value.String(), "()")
		}
	}
	return state
}

const statusItems = "(UIDVALIDITY UIDNEXT MESSAGES)"

// newStatusCommand serves where LIST-STATUS would, which omits a folder on an error.
func newStatusCommand(encodedName string) *wire.Command {
	return wire.NewCommand("STATUS "+wire.Quote(encodedName)+" "+statusItems, "STATUS")
}

// usesObjectIDs reports whether folders are told apart by their MAILBOXID. Only EXAMINE then serves to read their state,
// because STATUS of Cyrus 3.6 returns random bytes for it.
func (s *session) usesObjectIDs() bool { return s.owner.layout.hasFolders && s.extensions["OBJECTID"] }

// parseStatusResponses adds to stateByName, whose keys are results of normalizeFolderName.
func parseStatusResponses(command *wire.Command, stateByName map[string]folderState) {
	for _, response := range command.Responses {
		if items := response.Data.GetElement(1); response.Name == "STATUS" {
			stateByName[normalizeFolderName(response.Data.GetElement(0).String())] = folderState{
				uidValidity: parseUIDValidity(items.FindElement("UIDVALIDITY")), lastUID: items.FindElement("UIDNEXT").ParseNumber() - 1,
				messageCount: items.FindElement("MESSAGES").ParseNumber(),
			}
		}
	}
}

// normalizeFolderName spells the one name that has no letter case in upper case.
func normalizeFolderName(name string) string {
	if strings.EqualFold(name, "INBOX") {
		return "INBOX"
	}
	return name
}

// listEntry is a response to LIST.
type listEntry struct {
	folder
	delimiter    string
	isSelectable bool
	flags        []wire.Value
}

func (e listEntry) hasFlag(name string) bool {
	return slices.ContainsFunc(e.flags, func(flag wire.Value) bool { return strings.EqualFold(flag.String(), name) })
}

func newListCommand(pattern string) *wire.Command {
	return wire.NewCommand(`LIST "" `+wire.Quote(pattern), "LIST")
}

func parseListResponses(list *wire.Command) (entries []listEntry) {
	isListed := map[string]bool{}
	for _, response := range list.Responses {
		if response.Name != "LIST" {
			continue
		}
		name := normalizeFolderName(response.Data.GetElement(2).String())
		entry := listEntry{
			folder:    folder{encodedName: name, name: utf7.DecodeMailboxName(name)},
			delimiter: response.Data.GetElement(1).String(), flags: response.Data.GetElement(0).List,
		}
		entry.isSelectable = !entry.hasFlag(`\Noselect`) && !entry.hasFlag(`\NonExistent`)
		if !isListed[name] {
			isListed[name] = true
			entries = append(entries, entry)
		}
	}
	return entries
}

// isWithin reports whether the entry is the folder called name or one of its subfolders.
func (e listEntry) isWithin(name string) bool {
	name = normalizeFolderName(name)
	return e.name == name || strings.HasPrefix(e.name, name+e.delimiter)
}

func (c *connector) coversAllFolders() bool {
	return c.endpoint.folderName == "" && len(c.options.ExcludeFolders) == 0
}

// coversFolder reports whether the source reads entry.
func (c *connector) coversFolder(entry listEntry) bool {
	name := c.endpoint.folderName
	if !c.endpoint.includesSubfolders {
		return entry.name == normalizeFolderName(name)
	}
	return entry.isSelectable && (name == "" || entry.isWithin(name)) && !slices.ContainsFunc(c.options.ExcludeFolders, entry.isWithin)
}

// assignFolderKeys gives each folder a key that a rename keeps, where the server allows that, and sorts by it.
//
// Dovecot gives each folder of a mailbox another UIDVALIDITY. Cyrus does not, but has MAILBOXID. Otherwise only the name is
// left, and a renamed folder is read as a new one. No key is 0.
func assignFolderKeys(folders []folder) error {
	countByUIDValidity := map[uint32]int{}
	for _, listed := range folders {
		countByUIDValidity[listed.uidValidity]++
	}
	for index := range folders {
		listed := &folders[index]
		hashedKey := max(1, uint32(xxh3.HashStringSeed(cmp.Or(listed.objectID, listed.encodedName), uint64(listed.uidValidity))))
		switch {
		case listed.objectID != "":
			listed.key = hashedKey
		case countByUIDValidity[listed.uidValidity] > 1:
			listed.key, listed.alternateKey = hashedKey, listed.uidValidity
		default:
			listed.key, listed.alternateKey = listed.uidValidity, hashedKey
		}
	}
	slices.SortFunc(folders, func(a, b folder) int { return cmp.Compare(a.key, b.key) })
	for index := 1; index < len(folders); index++ {
		if folders[index].key == folders[index-1].key {
			return folderError{source.Errorf(api.SourceInvalidResponse, "a folder has the identity of another; add it to exclude_folders"), folders[index].name}
		}
	}
	return nil
}

// errFolderCopied means that a key no longer identifies its folder. Nothing on the server says which of two copies is the original.
var errFolderCopied = &source.Error{Code: api.SourceChanged, Detail: "a folder with the UIDVALIDITY of another, " +
	"such as a restored backup, was added or removed; undo that, or restart this source"}

// sharesUIDValidity reports whether key is a hash of the name because another folder has the same UIDVALIDITY.
func (f *folder) sharesUIDValidity() bool { return f.alternateKey == f.uidValidity }

// hasChangedKey reports whether key, which none of folders has, is the alternateKey of one.
func hasChangedKey(folders []folder, key uint32) bool {
	return key != 0 && slices.ContainsFunc(folders, func(candidate folder) bool { return candidate.alternateKey == key })
}

// folderError is a failure that one folder causes. Only Diagnose reports the name, which is a member of rows.
type folderError struct {
	error
	folderName string
}

func (e folderError) Unwrap() error { return e.error }

func (c *connector) newFolderRefusal(name string) error {
	if !c.endpoint.includesSubfolders {
		return staleError{source.Errorf(api.SourceUnreachable, "the server refused to open %q; check the folder in url", c.endpoint.folderName)}
	}
	return staleError{folderError{source.Errorf(api.SourceUnreachable,
		"the server refused a folder, which fedsearch check names; grant access to it, or add it to exclude_folders"), name}}
}

// findFolder returns the folder with key, or nil.
func findFolder(folders []folder, key uint32) *folder {
	if index := slices.IndexFunc(folders, func(candidate folder) bool { return candidate.key == key }); index >= 0 {
		return &folders[index]
	}
	return nil
}
