package imap

import "slices"

// A server has no snapshot across folders. A message that is moved during a request can reach its target after that was listed, and
// leave its origin before that is searched.

// countRemovals returns the number of UIDs that have lost their message, which an arrival does not change.
func (f folderState) countRemovals() uint32 { return f.lastUID - f.messageCount }

// recordRemovals sets hasRemovals if one of knownFolders has lost a message, or is not among listed.
func (s *session) recordRemovals(listed []folder) {
	s.hasRemovals = s.hasRemovals || slices.ContainsFunc(s.knownFolders, func(known folder) bool {
		current := findFolder(listed, known.key)
		return current == nil || current.countRemovals() != known.countRemovals()
	})
}

// checkMoves returns errMessageMoved if the searches of listed, which it must follow, may have missed a message. It takes a round trip
// only if a message has left a folder since the connection's previous listing.
func (o *operation) checkMoves(listed []folder) error {
	if !o.layout.hasFolders || !o.hasRemovals && !o.hasExpunges {
		return nil
	}
	folders, err := o.listFolders()
	if err == nil && (o.hasArrivals || slices.ContainsFunc(folders, func(current folder) bool {
		earlier := findFolder(listed, current.key)
		return current.messageCount > 0 && (earlier == nil || current.lastUID != earlier.lastUID || current.messageCount > earlier.messageCount)
	})) {
		return errMessageMoved
	}
	return err
}
