package imap

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxSurplusBodyCount is the number of unneeded messages that cost about as much as the round trip that avoids them.
	maxSurplusBodyCount = 500
	// maxGuessedBytes ends a guess for which the server has saved more than the partial result.
	maxGuessedBytes = 64 << 20
)

// errExcessGuess drops the connection, since no command stops a FETCH. The next attempt guesses no bodies.
var errExcessGuess = staleError{source.Errorf(api.SourceUnreachable, "a search found far more messages than expected")}

// prefetch downloads messages of one mailbox before the request knows whether its reply holds them. It changes no row:
// the reply takes a message from it only in place of the same download.
type prefetch struct {
	*download
	// isNeeded, unless nil, is false for a message that the reply surely lacks.
	isNeeded          func(location) bool
	messageByLocation map[location]*message
	guessedBytes      int
	isUsed            bool
}

func (o *operation) newPrefetch(b *batch, isNeeded func(location) bool) *prefetch {
	p := &prefetch{download: o.newDownload(b), isNeeded: isNeeded, messageByLocation: map[location]*message{}}
	p.folderByKey = map[uint32]*folder{}
	return p
}

// canGuessBodies reports whether newSearchedStep may be used. The download of a scan is far longer than a round trip,
// and a budget needs the sizes first.
func (o *operation) canGuessBodies() bool {
	return o.canOverlap() && o.extensions["CONTEXT=SEARCH"] && !o.hasExcessGuess && o.Limit < minScanCount && o.getMeter() == nil
}

// countGuessedMatches returns the number of matches that a guess aims at, so that it rarely holds fewer than Limit.
func (r *request) countGuessedMatches() int { return r.Limit*3/2 + 8 }

func (o *operation) newMessage(target *folder, uid uint32) *message {
	return &message{
		location: location{o.mailbox.key, target.key, uid}, owner: o.mailbox,
		folderName: target.name, uidValidity: target.uidValidity,
	}
}

func (p *prefetch) addMessage(target *folder, uid uint32) *message {
	added := p.newMessage(target, uid)
	p.batch.addMessage(added)
	p.folderByKey[target.key] = target
	p.messageByLocation[added.location] = added
	return added
}

// newListedStep returns the first FETCH of uids.
func (p *prefetch) newListedStep(target *folder, uids []uint32) step {
	p.isUsed = true
	group := messageGroup{}
	for _, uid := range uids {
		group[uid] = p.addMessage(target, uid)
	}
	return p.newStartStep(target, group, false)
}

// newSearchedStep returns the first FETCH of the first maxCount messages that satisfy key. It replaces "$".
func (p *prefetch) newSearchedStep(target *folder, key string, maxCount int) step {
	p.isUsed = true
	plan := p.planStart(false)
	plan.addsAlternatives = !p.readsBody
	commands := []*wire.Command{newPartialSaveCommand(key, maxCount), newFetchCommand("$", plan.formatItems())}
	if plan.addsAlternatives {
		commands = append(commands, listAlternativeCommands("$")...)
	}
	fetching := p.newBodyStep(target, commands, plan, func(items *fetchedItems) error {
		if p.isNeeded != nil && !p.isNeeded(location{p.mailbox.key, target.key, items.uid}) {
			p.releaseItems(items)
			return nil
		}
		return p.startParser(p.addMessage(target, items.uid), items, p.parseGuess)
	})
	receive := fetching.receive
	fetching.receive = func(response *wire.Response) error {
		if p.guessedBytes += response.ReservedBytes; p.guessedBytes > maxGuessedBytes {
			p.hasExcessGuess = true
			return localError{errExcessGuess}
		}
		return receive(response)
	}
	for _, command := range commands {
		command.Receive = fetching.receive
	}
	return fetching
}

// fetchKnownMessages returns the messages of keys, which a search on this session has found, as far as their download
// succeeds. It leaves a failure to the download of the reply.
func (o *operation) fetchKnownMessages(b *batch, keys []timeKey) map[location]*message {
	p, folders := o.newPrefetch(b, nil), slices.Clone(o.knownFolders)
	var messages []*message
	for _, key := range keys {
		if target := findFolder(folders, key.folderKey); target != nil {
			messages = append(messages, p.addMessage(target, key.uid))
		}
	}
	if len(messages) == 0 || o.wasRefused || o.getMeter() != nil || p.fetchOnce(messages, false) != nil {
		return nil
	}
	return p.messageByLocation
}

// parseGuess leaves a failure to the download of the reply, which meets it again only if it needs the message.
func (p *prefetch) parseGuess(fetched *message, items *fetchedItems) error {
	if p.parseStart(fetched, items) != nil {
		fetched.state, fetched.draft = statePending, nil
	}
	return nil
}

// waitForParsers must follow the pipeline of the steps of p, whose result is pipelineErr.
func (p *prefetch) waitForParsers(pipelineErr error) error {
	if !p.isUsed {
		return pipelineErr
	}
	return p.download.waitForParsers(pipelineErr)
}
