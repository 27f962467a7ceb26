package gateway

import (
	"slices"
	"sync"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// A round is planned from the streams that can have a row within it, and waits for no other. Which those are follows from the request and
// from the batches of the earlier rounds, so a slow source changes no batch.

// serveRounds serves the demands of all streams and then their goal, and returns once each has ended.
func (r *siteReply) serveRounds() {
	var members []*siteStream
	for index := range r.streams {
		if r.streams[index].asked.Demand.Goal.MatchCount > 0 {
			members = append(members, &r.streams[index])
		}
	}
	end, first := iterator.LastKey, &r.streams[0]
	if len(members) > 0 {
		first = slices.MinFunc(members, compareStartBounds)
		end = first.getStartBound()
	}
	r.runningCount.Store(int64(len(r.streams)))
	for index := range r.streams {
		if current := &r.streams[index]; current != first {
			current.running.Go(current.serve)
		}
	}
	first.serve()
	for planned := []*siteStream(nil); len(members) > 0; {
		if reached := listReachedStreams(members, planned, end); len(reached) > len(planned) {
			planned = reached
			for _, member := range planned {
				member.running.Wait()
			}
		}
		var round []*siteStream
		round, end = planRound(planned)
		if len(listReachedStreams(members, planned, end)) > len(planned) {
			continue
		}
		if len(round) == 0 {
			break
		}
		r.frames.flush() // The page may need none of the next round.
		r.serveRound(round)
	}
	r.finishMembers(members)
	for index := range r.streams {
		r.streams[index].running.Wait()
	}
}

func compareStartBounds(left, right *siteStream) int {
	return left.getStartBound().Compare(right.getStartBound())
}

// getStartBound returns a key that no match of s precedes, as far as its goal depends on that.
func (s *siteStream) getStartBound() iterator.Key {
	if !s.asked.Demand.Goal.IsByKey {
		return iterator.FirstKey
	}
	return s.asked.Start.Bound
}

// listReachedStreams returns those of members that are in planned, or may have a row up to end.
func listReachedStreams(members, planned []*siteStream, end iterator.Key) []*siteStream {
	for _, member := range planned {
		if bound := member.getStartBound(); bound.Compare(end) > 0 {
			end = bound
		}
	}
	return slices.DeleteFunc(slices.Clone(members), func(member *siteStream) bool { return member.getStartBound().Compare(end) > 0 })
}

func (r *siteReply) serveRound(round []*siteStream) {
	var running sync.WaitGroup
	r.runningCount.Add(int64(len(round)))
	for _, current := range round[1:] {
		running.Go(current.serve)
	}
	round[0].serve()
	running.Wait()
}

// finishMembers ends the open ones of members in the order in which a page needs them.
func (r *siteReply) finishMembers(members []*siteStream) {
	slices.SortStableFunc(members, compareStartBounds)
	for _, member := range members {
		if member.running.Wait(); !member.hasEnded {
			r.runningCount.Add(1) // As for serve, the frame waits for the end of the reply only if no other stream runs.
			member.finish(nil)
			r.runningCount.Add(-1)
		}
	}
}
