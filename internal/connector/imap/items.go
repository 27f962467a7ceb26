package imap

import (
	"fmt"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/content/email"
)

const (
	maxHeaderBytes = email.MaxHeaderBytes

	// The keys of fetchedItems.sections.
	headerSection      = "HEADER.FIELDS"
	otherFieldsSection = "HEADER.FIELDS.NOT"
	rawHeaderSection   = "HEADER"
	wholeSection       = ""
	textSection        = "TEXT"
	firstPartSection   = "1"
	secondPartSection  = "2"
)

// formatSectionItem uses BODY.PEEK, which does not set \Seen.
func formatSectionItem(section string, maxBytes int) string {
	return fmt.Sprintf("BODY.PEEK[%s]<0.%d>", section, maxBytes)
}

func formatHeaderItem(sectionPrefix string, fieldNames []string) string {
	return formatSectionItem(sectionPrefix+headerSection+" ("+strings.Join(fieldNames, " ")+")", maxHeaderBytes)
}

// formatHeaderItems returns the items that fetchedItems.hasHeader tests for.
func formatHeaderItems(fieldNames []string) string {
	return "INTERNALDATE " + formatHeaderItem("", fieldNames)
}

func newFetchCommand(set, items string) *wire.Command {
	return wire.NewCommand("UID FETCH "+set+" (UID "+items+")", "FETCH", "UIDFETCH")
}

// listFetchCommands returns the commands that fetch items of uids. With isIsolated each message has its own, because a
// server may end a command at the first message that it cannot send.
func (s *session) listFetchCommands(uids []uint32, items string, isIsolated bool) (commands []*wire.Command) {
	maxUIDCount := s.messageLimit
	if isIsolated {
		maxUIDCount = 1
	}
	for _, piece := range wire.NewSet(uids).Split(maxUIDCount) {
		commands = append(commands, newFetchCommand(piece.String(), items))
	}
	return commands
}

// fetchedItems holds what the FETCH responses of one round trip say about a message.
type fetchedItems struct {
	uid        uint32
	arrival    []byte
	hasArrival bool
	structure  wire.Value
	size       uint32
	// sections is keyed by the section of BODY[], without a list of header fields. The value of NIL is nil.
	sections map[string][]byte
	// reservedBytes is the memory that the session has reserved for the responses.
	reservedBytes int
}

func (f *fetchedItems) hasHeader() bool { return f.hasArrival && f.sections[headerSection] != nil }

// parseArrival returns the zero value, which counts as 1970, for a malformed time.
func (f *fetchedItems) parseArrival() time.Time {
	arrival, _ := time.Parse("2-Jan-2006 15:04:05 -0700", strings.TrimSpace(string(f.arrival)))
	return arrival
}

// parseHeader returns the message without its body.
func (f *fetchedItems) parseHeader() *email.Part {
	header, _ := email.ParseHeader(f.joinFields())
	return email.NewPart(header, nil)
}

func (r *request) releaseItems(items *fetchedItems) { r.memory.Release(items.reservedBytes) }

func (f *fetchedItems) addResponse(response *wire.Response) {
	f.reservedBytes += memoryFactor * response.ReservedBytes
	items := response.Data.GetElement(0)
	for index := 0; index < len(items.List); index += 2 {
		name, value := strings.ToUpper(items.List[index].String()), items.GetElement(index+1)
		switch section, isSection := strings.CutPrefix(name, "BODY["); {
		case name == "INTERNALDATE":
			f.arrival, f.hasArrival = value.Bytes, true
		case name == "RFC822.SIZE":
			f.size = value.ParseNumber()
		case name == "BODYSTRUCTURE":
			f.structure = value
		case isSection:
			f.sections[section[:strings.IndexAny(section+"]", " ]")]] = value.Bytes
		}
	}
}

func getUID(response *wire.Response) uint32 {
	if response.Name == "UIDFETCH" {
		return response.Number
	}
	items := response.Data.GetElement(0)
	for index := 0; index < len(items.List); index += 2 {
		if strings.EqualFold(items.List[index].String(), "UID") {
			return items.GetElement(index + 1).ParseNumber()
		}
	}
	return 0
}

// newFetchStep returns a step that calls consume once for each message of which commands return an item: as soon as
// isComplete, which may be nil, accepts its items, and otherwise at the end. So a long reply is never held as a whole.
// A message that the server refuses is left out like one that is gone.
//
// A response does not say which command it answers, so a pipeline may have only one such step for each folder, or one
// that fetchesBodies and one that does not.
func newFetchStep(
	target *folder, commands []*wire.Command, isComplete func(*fetchedItems) bool, consume func(*fetchedItems) error,
) step {
	// A message that has been consumed maps to nil.
	itemsByUID := map[uint32]*fetchedItems{}
	receive := func(response *wire.Response) error {
		uid := getUID(response)
		items, isKnown := itemsByUID[uid]
		if !isKnown {
			items = &fetchedItems{uid: uid, sections: map[string][]byte{}}
			itemsByUID[uid] = items
		}
		if items == nil {
			return nil
		}
		items.addResponse(response)
		if isComplete == nil || !isComplete(items) {
			return nil
		}
		itemsByUID[uid] = nil
		if err := consume(items); err != nil {
			return localError{err}
		}
		return nil
	}
	for _, command := range commands {
		command.Receive = receive
	}
	return step{folder: target, commands: commands, receive: receive, allowsRefusal: true, finish: func() error {
		for _, command := range commands {
			if command.Status.Name == "BAD" {
				return checkStatus(command)
			}
		}
		for _, items := range itemsByUID {
			if items == nil || (len(items.sections) == 0 && !items.hasArrival) {
				continue
			}
			if err := consume(items); err != nil {
				return err
			}
		}
		return nil
	}}
}
