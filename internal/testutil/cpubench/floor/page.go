package main

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"log"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/record"
)

const (
	sourceCount = 60
	pageSize    = 50
	// stateBytes are sealed into 2,048 characters. They hold a time for each source, and then the index of the next source.
	stateBytes = 1508
	turnOffset = 4 * sourceCount
	nonceBytes = 12
)

// shape describes the requests of one kind of page. It is fixed, so that a node which sends more does not raise its own floor.
type shape struct {
	requestCount, rowLimit int
	isScan, isSorted       bool
}

var shapeByKind = map[string]shape{
	"pushed": {requestCount: 5, rowLimit: 11},
	"newest": {requestCount: 43, rowLimit: 3, isSorted: true},
	"first":  {requestCount: 60, rowLimit: 1},
	"scan":   {requestCount: 25, rowLimit: 1000, isScan: true},
}

var (
	aead        = must(cipher.NewGCM(must(aes.NewCipher(make([]byte, 32)))))
	pages       = sync.Pool{New: func() any { return &page{done: make(chan struct{}, 1)} }}
	scannedWord = []byte("zebra")
)

type row struct {
	time                    int64
	sourceIndex, start, end int
}

type page struct {
	*shape
	token, sealed    []byte
	firstSourceIndex int
	// done receives a value at the last reply.
	done chan struct{}

	mutex        sync.Mutex
	state, kept  []byte
	rows         []row
	record       record.Record
	pendingCount int
}

// openPage returns the page that the request with this body asks for.
func openPage(pageShape *shape, body []byte) *page {
	p := pages.Get().(*page)
	p.shape, p.pendingCount = pageShape, pageShape.requestCount
	p.kept, p.rows, p.token = p.kept[:0], p.rows[:0], p.token[:0]
	if _, text, hasToken := bytes.Cut(body, []byte(`"page_token":"`)); hasToken {
		p.token = append(p.token, text[:bytes.IndexByte(text, '"')]...)
		p.sealed = must(base64.RawURLEncoding.AppendDecode(p.sealed[:0], p.token))
		p.state = must(aead.Open(p.state[:0], p.sealed[:nonceBytes], p.sealed[nonceBytes:], nil))
	} else {
		p.state = slices.Grow(p.state[:0], stateBytes)[:stateBytes]
		must(rand.Read(p.state[:turnOffset+1]))
	}
	p.firstSourceIndex = int(p.state[turnOffset]) % sourceCount
	return p
}

func (p *page) getSourceIndex(requestIndex int) int {
	return (p.firstSourceIndex + requestIndex) % sourceCount
}

func (p *page) appendSearch(buffer []byte, sourceIndex int) []byte {
	const startSeconds, spanSeconds = 1_620_000_000, 100_000_000
	p.mutex.Lock()
	bound := time.Unix(startSeconds+int64(binary.LittleEndian.Uint32(p.state[4*sourceIndex:])%spanSeconds), 0).UTC()
	p.mutex.Unlock()
	buffer = append(buffer, `{"filter":{"and":[`...)
	if !p.isScan {
		buffer = append(buffer, `{"field":"custodian","op":"eq","value":"alice"},`...)
	}
	buffer = bound.AppendFormat(append(buffer, `{"field":"time","op":"gte","value":"`...), time.RFC3339)
	buffer = append(buffer, `"}]},"order":"oldest","cursor":null,"limit":`...)
	return append(strconv.AppendInt(buffer, int64(p.rowLimit), 10), '}')
}

// addReply validates each row, reads its time and keeps the matches.
func (p *page) addReply(sourceIndex int, body []byte) {
	rest, hasRows := bytes.CutPrefix(body, []byte(`{"rows":[`))
	if !hasRows {
		log.Fatalf("the reply of source %d does not start with rows", sourceIndex)
	}
	p.mutex.Lock()
	for index := 0; rest[0] == '{'; index++ {
		length := must(p.record.Parse(rest))
		rowTime, _, _ := p.record.GetTime()
		// A scan also keeps two rows of each reply, so that every page is full.
		if !p.isScan || index < 2 || bytes.Contains(p.record.GetValue("text"), scannedWord) {
			start := len(p.kept)
			p.kept = append(p.kept, rest[:length]...)
			p.rows = append(p.rows, row{rowTime.UnixNano(), sourceIndex, start, len(p.kept)})
		}
		binary.LittleEndian.PutUint32(p.state[4*sourceIndex:], uint32(rowTime.Unix()))
		if rest = rest[length:]; rest[0] == ',' {
			rest = rest[1:]
		}
	}
	p.pendingCount--
	isLast := p.pendingCount == 0
	p.mutex.Unlock()
	if isLast {
		p.done <- struct{}{}
	}
}

func (p *page) appendResponse(buffer []byte) []byte {
	if p.isSorted {
		slices.SortFunc(p.rows, func(left, right row) int { return cmp.Compare(right.time, left.time) })
	}
	buffer = append(buffer, `{"rows":[`...)
	for _, kept := range p.rows[:min(pageSize, len(p.rows))] {
		buffer = strconv.AppendInt(append(buffer, `{"source":"source-`...), int64(kept.sourceIndex), 10)
		buffer = append(append(append(buffer, `","fields":`...), p.kept[kept.start:kept.end]...), "},"...)
	}
	p.state[turnOffset] = byte(p.getSourceIndex(p.requestCount))
	p.sealed = slices.Grow(p.sealed[:0], nonceBytes)[:nonceBytes]
	must(rand.Read(p.sealed))
	p.sealed = aead.Seal(p.sealed, p.sealed[:nonceBytes], p.state, nil)
	buffer = append(append(buffer[:len(buffer)-1], `],"page_token":"`...), p.token...)
	buffer = base64.RawURLEncoding.AppendEncode(append(buffer, `","next_page_token":"`...), p.sealed)
	return append(buffer, `"}`...)
}
