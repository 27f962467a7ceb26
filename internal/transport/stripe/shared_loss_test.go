package stripe

import (
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/base/rawconn"
)

// testLinks are the links of one process, each with one server.
type testLinks struct {
	paths   []pathState
	filters []isolationFilter
	now     time.Time
}

func newTestLinks(count int) *testLinks {
	links, load, sharedLoss := &testLinks{filters: make([]isolationFilter, count), now: time.Now()}, &loadMeter{}, &sharedLossMeter{}
	for range count {
		links.paths = append(links.paths, pathState{load: load, sharedLoss: sharedLoss})
	}
	return links
}

// recordPages takes one word for each page, with a letter for the whole reply of each link: prompt, late, cancelled late, late on a new
// connection, or late without a trace of a loss on a path that the kernel sees. The replies of a page end together.
func (l *testLinks) recordPages(pages string) {
	for page := range strings.FieldsSeq(pages) {
		l.now = l.now.Add(time.Second)
		for index, letter := range page {
			outcome := wholeOutcome{socket: &net.TCPConn{}, headerDelay: 2 * testRoundTrip, isAnswered: letter != 'C', isReused: letter != 'N'}
			switch letter {
			case '.':
				outcome.headerDelay = testRoundTrip
			case 'T':
				outcome.path = rawconn.Path{MinRoundTrip: testRoundTrip}
			}
			l.paths[index].recordWholeReply(outcome, &l.filters[index], l.now)
		}
	}
}

func (l *testLinks) needsParity(index int) bool {
	needsParity, _ := l.paths[index].getNeeds(l.now)
	return needsParity
}

func TestLossesOnTwoLinksGiveAThirdParity(t *testing.T) {
	for name, test := range map[string]struct {
		pages       string
		needsParity bool
	}{
		"two links":                {"... L.. .L. ...", true},
		"requests lost to a hedge": {"... C.. .C. ...", true},
		"one link":                 {"... L.. ... L.. ...", false},
		"stalls of the process":    {"... LL. ... LL. ...", false},
		"frozen servers":           {"... C.. CC. CC. ...", false},
		"handshakes":               {"... N.. .N. ...", false},
		"no retransmission":        {"... T.. .T. ...", false},
		"rare losses":              {"... L.. " + strings.Repeat("... ", sharedLossReplyCount/3+1) + ".L. ...", false},
	} {
		links := newTestLinks(3)
		links.recordPages(test.pages)
		assert.Equal(t, test.needsParity, links.needsParity(2), name)
	}
}

func TestSharedParityEndsWithTheLosses(t *testing.T) {
	links := newTestLinks(3)
	links.recordPages("... L.. .L. ...")
	for range sharedLossReplyCount {
		links.paths[0].countStripedReply()
	}
	assert.False(t, links.needsParity(2))
}

func TestLinkWithoutLossesDropsTheParityOfOtherLinks(t *testing.T) {
	links := newTestLinks(4)
	links.recordPages("....")
	for range replyCountPerLoss {
		links.paths[0].recordLateStripe()
		links.paths[1].recordLateStripe()
		assert.True(t, links.needsParity(2))
		links.paths[2].countStripedReply()
	}
	assert.Equal(t, []bool{false, true}, []bool{links.needsParity(2), links.needsParity(3)})
}

func TestNearLinkGetsNoParityFromOtherLinks(t *testing.T) {
	links := newTestLinks(3)
	links.recordPages("... L.. .L. ...")
	links.paths[2].addRoundTrip(time.Millisecond, links.now)
	assert.False(t, links.needsParity(2))
}

// Two lossy links of 20 have so few losses that the shared ones often expire and return.
func TestCleanLinksDropParityBesideLinksWithIntermittentLosses(t *testing.T) {
	const linkCount, lossyCount, repliesPerLoss, settlingPageCount, pageCount = 20, 2, 30, 1000, 5000
	links, random, parityCount := newTestLinks(linkCount), rand.New(rand.NewPCG(1, 1)), 0
	links.recordPages(strings.Repeat(".", linkCount))
	for page := range pageCount {
		for index := range links.paths {
			path, needsParity := &links.paths[index], links.needsParity(index)
			if needsParity {
				path.countStripedReply()
			} else {
				path.countSharedReply()
			}
			if index < lossyCount && random.IntN(repliesPerLoss) == 0 {
				path.recordLateStripe()
			}
			if index >= lossyCount && needsParity && page >= settlingPageCount {
				parityCount++
			}
		}
	}
	assert.Zero(t, parityCount, "replies with parity, of %d on clean links", (pageCount-settlingPageCount)*(linkCount-lossyCount))
}

func TestCleanLinkGetsParityAgainInALaterEpisode(t *testing.T) {
	links := newTestLinks(3)
	links.recordPages("... L.. .L. ...")
	for range replyCountPerLoss {
		links.paths[2].countStripedReply()
	}
	assert.False(t, links.needsParity(2))
	links.recordPages(strings.Repeat("... ", (sharedLossReplyCount+episodeGapReplyCount)/3) + "L.. .L. ...")
	assert.True(t, links.needsParity(2))
}
