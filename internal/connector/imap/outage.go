package imap

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
)

// A refused message is withheld only if the server sends others. Otherwise the fault is the server's, and every message would be withheld.

// probeCount is the number of messages that a probe of a folder requests, and the maximum number of other folders that are probed.
const probeCount = 3

// checkOutageHasEnded precedes the last attempt to fetch messages of targets, which must not fall into an outage that a later probe misses.
func (o *operation) checkOutageHasEnded(targets iter.Seq[*folder]) error {
	if !o.hasUnavailableFetch {
		return nil
	}
	for target := range targets {
		if err := o.checkFolderIsReadable(target); err != nil {
			return err
		}
	}
	return nil
}

// checkFolderIsReadable fails if the server refuses the first, the middle and the last message of target. A smaller folder is no evidence
// of an outage, so it fails only if the server has called a message unavailable and other folders are refused too.
func (o *operation) checkFolderIsReadable(target *folder) error {
	if target.messageCount >= probeCount {
		return o.probeFolder(target)
	}
	if !o.hasUnavailableFetch {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(o.knownFolders), func(other folder) bool {
		return other.name == target.name || other.messageCount == 0 || o.skipsFolder(&other)
	})
	err := o.probeFolder(target)
	for index := 0; index < min(len(others), probeCount) && errors.Is(err, errFetchRefused); index++ {
		err = o.probeFolder(&others[index])
	}
	return err
}

// probeFolder returns errFetchRefused if the server refuses the first, the middle and the last message of target.
func (o *operation) probeFolder(target *folder) (err error) {
	prefix, numbers := "FETCH ", []string{"1", "*", fmt.Sprint(target.messageCount/2 + 1)}
	if o.isUIDOnly {
		existing, err := o.findUIDs(target)
		if err != nil || len(existing) == 0 {
			return err
		}
		prefix, numbers = "UID FETCH ", []string{fmt.Sprint(existing[0]), fmt.Sprint(existing[len(existing)-1]), fmt.Sprint(existing[len(existing)/2])}
	}
	for _, number := range numbers[:min(probeCount, target.messageCount)] {
		if err := o.reconnect(o.ctx); err != nil {
			return err
		}
		probe := wire.NewCommand(prefix + number + " " + formatSectionItem("", 1))
		if err = o.runSteps(step{folder: target, commands: []*wire.Command{probe}}); !errors.Is(err, errFetchRefused) {
			return err
		}
	}
	return err
}

// findUIDs returns the ascending UIDs of target.
func (o *operation) findUIDs(target *folder) (uids []uint32, err error) {
	if err := o.reconnect(o.ctx); err != nil {
		return nil, err
	}
	err = o.runSteps(o.newSearchStep(target, wire.Set{{First: 1, Last: max(1, target.lastUID)}}, "", &uids))
	return uids, err
}
