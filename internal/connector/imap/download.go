package imap

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/source"
)

// smallMessageBytes bounds a section in the first round trip. The parts that a row needs beyond it cost a second one
// for the request.
const smallMessageBytes = 64 << 10

// rowFieldNames lists the header fields that a row reads.
var rowFieldNames = slices.Concat(identityFieldNames, email.InformationalFieldNames, email.ReplyFieldNames)

// identityFieldNames lists the header fields whose hash orders ties without a Message-ID. Stored cursors depend on it.
var identityFieldNames = slices.Concat(email.ForwardedFieldNames, email.RoutingFieldNames,
	[]string{"Message-ID", "Content-Type", "Content-Transfer-Encoding", "Content-Disposition", email.JournalFieldName})

// download turns messages of a batch into rows on one session. It parses each message while the next ones arrive.
type download struct {
	*operation
	batch       *batch
	folderByKey map[uint32]*folder
	parsers     errgroup.Group
	// tasks wait for a goroutine. parseCount counts all tasks so far.
	tasks                 []parseTask
	taskBytes, parseCount int
}

func (o *operation) newDownload(b *batch) *download { return &download{operation: o, batch: b} }

func (d *download) assignFolders(messages []*message) (err error) {
	d.folderByKey, err = d.resolveFolders(listFolderKeys(messages))
	if err != nil {
		return err
	}
	for _, current := range messages {
		if d.isRepeated {
			current.state = statePending // The earlier attempt may have read another folder.
		}
		if found := d.folderByKey[current.folderKey]; found != nil {
			current.folderName, current.uidValidity = found.name, found.uidValidity
		} else {
			current.state = stateGone
		}
	}
	return nil
}

func (d *download) listUnfinished(messages []*message) []*message {
	return slices.DeleteFunc(slices.Clone(messages), func(current *message) bool { return current.isFinished() || !d.batch.contains(current) })
}

// messageGroup holds messages of one folder by their UIDs.
type messageGroup map[uint32]*message

func (g messageGroup) listUIDs() []uint32 { return slices.Sorted(maps.Keys(g)) }

// groupByFolder returns those of messages that are in the batch and in one of states.
func (d *download) groupByFolder(messages []*message, states ...messageState) map[*folder]messageGroup {
	groups := map[*folder]messageGroup{}
	for _, current := range messages {
		if !slices.Contains(states, current.state) || !d.batch.contains(current) {
			continue
		}
		target := d.folderByKey[current.folderKey]
		if groups[target] == nil {
			groups[target] = messageGroup{}
		}
		groups[target][current.uid] = current
	}
	return groups
}

// fetchOnce requests what each of messages lacks. isIsolated is that of listFetchCommands.
func (d *download) fetchOnce(messages []*message, isIsolated bool) error {
	if err := d.fetchStarts(messages, isIsolated); err != nil {
		return err
	}
	// A scan has left out the header fields of these.
	irregular := slices.DeleteFunc(slices.Clone(messages), func(m *message) bool { return !m.needsFields })
	if err := d.fetchStarts(irregular, isIsolated); err != nil {
		return err
	}
	if err := d.fetchSections(messages); err != nil {
		return err
	}
	return d.fetchSections(slices.DeleteFunc(slices.Clone(messages), func(m *message) bool { return m.draft == nil || len(m.draft.fetched) == 0 }))
}

// fetchStarts takes one round trip if any of messages is in statePending.
func (d *download) fetchStarts(messages []*message, isIsolated bool) error {
	var steps []step
	for target, group := range d.groupByFolder(messages, statePending) {
		steps = append(steps, d.newStartStep(target, group, isIsolated))
	}
	return d.waitForParsers(d.runSteps(steps...))
}

// fetchSections takes one round trip if any of messages is in stateNeedsSections.
func (d *download) fetchSections(messages []*message) error {
	var steps []step
	for target, group := range d.groupByFolder(messages, stateNeedsSections) {
		steps = append(steps, d.newSectionsStep(target, group))
	}
	return d.waitForParsers(d.runSteps(steps...))
}

// newStartStep returns the first FETCH of group.
func (d *download) newStartStep(target *folder, group messageGroup, isIsolated bool) step {
	var (
		uids            []uint32
		locatedCommands []*wire.Command
	)
	plan := d.planStart(false)
	for _, uid := range group.listUIDs() {
		if current := group[uid]; len(current.sectionNames) > 0 || current.needsFields {
			items := plan.commonItems + d.formatLocatedItems(plan.body, current.sectionNames)
			locatedCommands = append(locatedCommands, d.listFetchCommands([]uint32{uid}, items, true)...)
		} else {
			uids = append(uids, uid)
		}
	}
	commands := d.listFetchCommands(uids, d.planStart(d.fetchesWhole(len(uids))).formatItems(), isIsolated)
	plan.addsAlternatives = !d.readsBody && len(commands) == 1 && d.canSave()
	if plan.addsAlternatives {
		commands = append(commands, listAlternativeCommands("UID "+wire.NewSet(uids).String())...)
	}
	consume := func(items *fetchedItems) error { return d.startParser(group[items.uid], items, d.parseStart) }
	return d.newBodyStep(target, append(commands, locatedCommands...), plan, consume)
}

// startPlan says what the first FETCH of a message asks for.
type startPlan struct {
	commonItems string
	body        section
	// addsAlternatives is true if listAlternativeCommands follow.
	addsAlternatives bool
}

func (p startPlan) formatItems() string { return p.commonItems + formatSectionItems([]section{p.body}) }

// planStart fetches, for a search that reads the body, its start and the whole header, which holds text if no empty line
// ends it. For any other it fetches only the first part, and so no attachment. isWhole is the result of fetchesWhole.
func (d *download) planStart(isWhole bool) startPlan {
	if isWhole {
		return startPlan{commonItems: "BODYSTRUCTURE INTERNALDATE ", body: section{name: wholeSection, maxBytes: maxWholeBytes}}
	}
	plan := startPlan{
		commonItems: "BODYSTRUCTURE " + d.formatFieldItems(rowFieldNames) + " ",
		body:        section{name: firstPartSection, maxBytes: smallMessageBytes},
	}
	if d.readsBody {
		plan.commonItems += formatSectionItem(rawHeaderSection, maxHeaderBytes) + " "
		plan.body.name = textSection
	}
	return plan
}

// listAlternativeCommands fetches the second part of the messages that satisfy key where that is an alternative, which
// would otherwise cost a round trip. It requires canSave. The server could also select by size, but Dovecot then
// rewrites the file list of a Maildir for every page.
func listAlternativeCommands(key string) []*wire.Command {
	return []*wire.Command{
		newSaveCommand(key + ` HEADER Content-Type "alternative"`),
		newFetchCommand("$", formatSectionItem(secondPartSection, smallMessageBytes+1)),
	}
}

// newBodyStep returns the step of commands that fetch the items of plan.
func (d *download) newBodyStep(target *folder, commands []*wire.Command, plan startPlan, consume func(*fetchedItems) error) step {
	isComplete := func(items *fetchedItems) bool {
		if items.sections[wholeSection] != nil {
			return items.hasArrival && items.structure.IsList
		}
		needsAlternative := plan.addsAlternatives && hasAlternatives(items.structure) && items.sections[secondPartSection] == nil
		return items.hasHeader() && items.structure.IsList && !needsAlternative &&
			items.sections[plan.body.name] != nil && (!d.readsBody || items.sections[rawHeaderSection] != nil)
	}
	fetching := newFetchStep(target, commands, isComplete, consume)
	fetching.fetchesBodies = true
	return fetching
}

// formatLocatedItems returns the items for body and for all that a row can need of the sections called names.
func (d *download) formatLocatedItems(body section, names []string) string {
	var sections []section
	if !slices.Contains(names, body.name) {
		sections = append(sections, body)
	}
	for _, name := range names {
		sections = append(sections, section{name: name, maxBytes: d.getMaxTextBytes() + d.availableAttachmentBytes + smallMessageBytes})
	}
	return formatSectionItems(sections)
}

func hasAlternatives(structure wire.Value) bool {
	return slices.ContainsFunc(structure.List, func(element wire.Value) bool { return strings.EqualFold(element.String(), "alternative") })
}

// newSectionsStep returns the second FETCH of group.
func (d *download) newSectionsStep(target *folder, group messageGroup) step {
	var commands []*wire.Command
	for _, uid := range group.listUIDs() {
		commands = append(commands, listSectionCommands(uid, group[uid].draft.missing)...)
	}
	isComplete := func(items *fetchedItems) bool {
		return group[items.uid] != nil && items.hasSections(group[items.uid].draft.missing)
	}
	return newFetchStep(target, commands, isComplete, func(items *fetchedItems) error { return d.startParser(group[items.uid], items, d.parseSections) })
}

func (d *download) parseStart(fetched *message, items *fetchedItems) error {
	whole := items.sections[wholeSection]
	if whole != nil && !items.splitMessage() {
		fetched.needsFields = true
		return nil
	}
	if d.screenStart(fetched, items) {
		wire.Recycle(whole)
		row, err := buildExcludedRow(d.newDocument(fetched, fetched.parsedTime), 0)
		fetched.state = stateBuilt
		return cmp.Or(err, d.batch.recordResult(fetched, 0, row))
	}
	if whole != nil {
		items.sections[headerSection] = selectRowFields(items.sections[rawHeaderSection])
		fetched.needsFields = items.sections[headerSection] == nil
	}
	parsed := d.parseDraft(items, fetched.folderName)
	if parsed == nil {
		return nil
	}
	fetched.parsedTime = parsed.time
	if parsed.attachmentBytes > d.availableAttachmentBytes {
		return d.fileMemory.NewShortageError()
	}
	isUnnamed := func(missing section) bool { return !slices.Contains(fetched.sectionNames, missing.name) }
	if !slices.ContainsFunc(parsed.missing, isUnnamed) && items.hasSections(parsed.missing) {
		items.fillParts(parsed.missing)
		if !parsed.planPartHeaders() {
			return d.finishMessage(fetched, parsed)
		}
	}
	for name, content := range items.sections {
		if len(content) <= smallMessageBytes || name == rawHeaderSection || len(parsed.fetched) > 0 {
			parsed.reservedBytes += len(content)
		}
	}
	fetched.draft = parsed
	fetched.state = stateNeedsSections
	return cmp.Or(d.memory.Reserve(parsed.reservedBytes), d.batch.recordResult(fetched, countBytes(parsed.listBodySections()), source.Row{}))
}

func (d *download) parseSections(fetched *message, items *fetchedItems) error {
	if !items.hasSections(fetched.draft.missing) {
		return nil
	}
	items.fillParts(fetched.draft.missing)
	if fetched.draft.planPartHeaders() {
		keptBytes := countBytes(fetched.draft.fetched)
		fetched.draft.reservedBytes += keptBytes
		return d.memory.Reserve(keptBytes)
	}
	return d.finishMessage(fetched, fetched.draft)
}

func (d *download) finishMessage(fetched *message, parsed *draft) error {
	defer d.memory.Release(parsed.reservedBytes)
	var row source.Row
	var err error
	if d.screenDraft(fetched, parsed) {
		row, err = buildExcludedRow(d.newDocument(fetched, parsed.time), 0)
	} else {
		parsed.root.SetRawHeader(parsed.rawHeader)
		row, err = d.buildRow(fetched, parsed)
	}
	if err != nil {
		return err
	}
	fetched.draft = nil
	fetched.state = stateBuilt
	return d.batch.recordResult(fetched, countBytes(parsed.listBodySections()), row)
}
