package stripe

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// endedReplyLifetime is how long the key of a reply is remembered, so that a retransmitted request causes no second execution.
const endedReplyLifetime = 10 * time.Second

type replyKey [sha256.Size]byte

// Table joins the requests for the stripes of each reply. It is safe for concurrent use.
type Table struct {
	serverID       string
	maxStripeCount int
	loss           lossMeter

	mutex sync.Mutex
	// replyByKey holds nil for a reply that has ended.
	replyByKey map[replyKey]*sharedReply
	// probeTimeByClient has the clients that use stripes.
	probeTimeByClient map[string]time.Time
}

// NewTable returns the table of one server, whose clients together may have maxStripeCount stripes in flight. Each takes a connection.
func NewTable(maxStripeCount int) *Table {
	return &Table{serverID: generateID(), maxStripeCount: maxStripeCount, replyByKey: map[replyKey]*sharedReply{}, probeTimeByClient: map[string]time.Time{}}
}

// recordProbe returns the client's part of maxStripeCount.
func (t *Table) recordProbe(clientID string) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.probeTimeByClient, func(_ string, probeTime time.Time) bool { return time.Since(probeTime) > 2*probeInterval })
	if _, isKnown := t.probeTimeByClient[clientID]; !isKnown && len(t.probeTimeByClient) >= t.maxStripeCount {
		return 0
	}
	t.probeTimeByClient[clientID] = time.Now()
	return t.computeShare()
}

// computeShare requires the mutex.
func (t *Table) computeShare() int { return t.maxStripeCount / max(len(t.probeTimeByClient), 1) }

func generateID() string { return strconv.FormatUint(rand.Uint64(), 36) }

// Serve answers an authenticated request for a stripe. The first of a reply that has a body calls execute, and the table holds the reply
// only until that request ends. Serve returns an error, and writes nothing, if the request is invalid.
func (t *Table) Serve(writer http.ResponseWriter, request *http.Request, execute http.HandlerFunc) error {
	asked, err := parseReference(request.URL.RawQuery)
	if err != nil {
		return err
	}
	if asked.isProbe {
		writer.Header().Set(executionHeader, t.serverID)
		writer.Header().Set(maxStripeCountHeader, strconv.Itoa(t.recordProbe(asked.id)))
		return nil
	}
	body, err := io.ReadAll(io.LimitReader(request.Body, MaxRequestBytes+1))
	if err != nil || len(body) > MaxRequestBytes {
		return fmt.Errorf("the body is incomplete, or exceeds %d bytes", MaxRequestBytes)
	}
	reply := t.findReply(request, asked)
	if reply == nil {
		return nil
	}
	switch reply.join(asked.index, body) {
	case roleNone:
	case roleSender:
		reply.sendStripe(request.Context(), writer, asked.index, false)
	case roleExecutor:
		defer reply.dropUnjoinedStripes()
		var sender sync.WaitGroup
		defer sender.Wait()
		sender.Go(func() { reply.sendStripe(request.Context(), writer, asked.index, true) })
		executed := request.WithContext(reply.ctx)
		executed.Body = io.NopCloser(bytes.NewReader(body))
		hasReturned := false
		defer func() { reply.finish(hasReturned) }()
		execute(reply, executed)
		hasReturned = true
	}
	return nil
}

// computeReplyKey is equal only for requests with the same credentials, so an id alone gives no access to a reply.
func computeReplyKey(request *http.Request, asked reference) replyKey {
	var certificate []byte
	if request.TLS != nil && len(request.TLS.PeerCertificates) > 0 {
		certificate = request.TLS.PeerCertificates[0].Raw
	}
	return sha256.Sum256(append(fmt.Appendf(nil, "%q %v %q ", asked.id, asked.shape, request.Header.Get("Authorization")), certificate...))
}

// findReply creates the reply that asked belongs to, unless it exists. It returns nil if that has ended.
func (t *Table) findReply(request *http.Request, asked reference) *sharedReply {
	key := computeReplyKey(request, asked)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reply, isFound := t.replyByKey[key]
	if !isFound {
		reply = newSharedReply(request.Context(), asked)
		reply.header.Set(maxStripeCountHeader, strconv.Itoa(t.computeShare()))
		t.replyByKey[key] = reply
		context.AfterFunc(reply.ctx, func() { t.endReply(key) })
	}
	return reply
}

func (t *Table) endReply(key replyKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.replyByKey[key] = nil
	time.AfterFunc(endedReplyLifetime, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.replyByKey, key)
	})
}
