//go:build connectors

package imap

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source/conformance"
)

func encodeBase64(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }

// listUIDs returns the ids from 1 to count.
func listUIDs(count int) (ids []string) {
	for index := range count {
		ids = append(ids, strconv.Itoa(index+1))
	}
	return ids
}

// listIrregularParts returns parts that each hold word where a server's BODYSTRUCTURE does not show it.
func listIrregularParts(word string) []string {
	const attached = "Content-Type: message/rfc822\r\nContent-Disposition: attachment; filename=a.eml\r\n\r\n"
	encoded := "\r\n\r\n" + encodeBase64("the "+word)
	return []string{
		"Content-Type: text/csv\r\nContent-Disposition: attachment; filename=March " + word + " list.csv\r\n\r\nx",
		"Content-Type: text/csv; name=March " + word + " list.csv\r\n\r\nx",
		"Content-Type: text/plain\r\nContent-Transfer-Encoding: base64;" + encoded,
		"Content-Type: text/plain\r\nContent-Transfer-Encoding: \"base64\"" + encoded,
		"Content-Type: text/plain\r\nContent-Transfer-Encoding: base64 (comment)" + encoded,
		"The " + word + " is due\r\n",
		"Content-Type: text/plain\r\nThe " + word + " is due\r\n\r\nRegards",
		"Content-Type: text/plain\r\nSee this\r\nhttps://" + word + ".example\r\n",
		"Content-Type: multipart/mixed; boundary=" + encodeBase64(word)[:8] + "\r\n\r\nThe " + word,
		"Content-Type: multipart/mixed; boundary=x\r\n--x\r\nContent-Type: text/plain\r\n\r\n" + word + "\r\n--x--",
		"Content-Type: application/pgp-signature; name=offer.asc\r\n\r\n-----BEGIN PGP SIGNED MESSAGE-----\r\n\r\n" + word,
		attached + "Subject: offer\r\nResent-To: " + word + "@offshore.example\r\n\r\nHello",
		attached + formatMultipart("y", "\r\nHello") + word,
		"Content-Type: message/rfc822\r\n\r\nOrganization: " + word + "\r\n\r\nHello",
		formatMultipart("z", "\r\nHello") + word,
		strings.Replace(formatMultipart("z", "\r\nHello"), "\r\n\r\n", "\r\n\r\nThis is a multi-part message in MIME format.\r\n"+word+"\r\n", 1),
	}
}

// formatBothSizes returns a message of parts that fits in the first FETCH, and one that does not.
func formatBothSizes(parts ...string) (messages []string) {
	for _, lineCount := range []int{1, smallMessageBytes / 4} {
		image := "Content-Type: image/png\r\n\r\n" + strings.Repeat("AAAA\r\n", lineCount)
		messages = append(messages, formatMultipart("outer", append([]string{image}, parts...)...))
	}
	return messages
}

func (f fixture) testIrregularParts(t *testing.T) {
	var messages []string
	for _, part := range listIrregularParts("kickback") {
		messages = append(messages, formatBothSizes(part)...)
	}
	// Cyrus refuses to store a malformed header.
	if !f.isCyrus() {
		for _, padding := range []string{"", strings.Repeat("more\r\n", smallMessageBytes)} {
			messages = append(messages, "Subject: a\r\nThe kickback is due.\r\n\r\nRegards\r\n"+padding,
				"Content-Type: multipart/mixed; boundary=x\r\n--x\r\nContent-Transfer-Encoding: base64\r\n\r\n"+encodeBase64("kickback")+"\r\n--x\r\n\r\n"+padding)
		}
	}
	connector := openConnector(t, f.CreateMailbox(t, "Irregular", messages))
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: "kickback"}, listUIDs(len(messages)))
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: "attachments:kickback"}, listUIDs(4))
}

func (f fixture) testRowsDoNotDependOnSize(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	var generateParts func(depth int) []string
	generateParts = func(depth int) (parts []string) {
		for range 1 + random.IntN(3) {
			candidates := listIrregularParts(fmt.Sprint("word", 100+random.IntN(900)))
			part := candidates[random.IntN(len(candidates))]
			if depth < 3 && random.IntN(3) == 0 {
				part = formatMultipart(fmt.Sprint("level", depth), generateParts(depth+1)...)
			}
			if random.IntN(5) == 0 {
				part = "Content-Type: message/rfc822\r\n\r\n" + part
			}
			if lines := strings.SplitAfter(part, "\n"); random.IntN(4) == 0 {
				lines[random.IntN(len(lines))] = ""
				part = strings.Join(lines, "")
			}
			parts = append(parts, part)
		}
		return parts
	}
	var messages []string
	for range 60 {
		messages = append(messages, formatBothSizes(generateParts(0)...)...)
	}
	connector := openConnector(t, f.CreateMailbox(t, "Generated", messages))
	for _, text := range []string{"-okapi", "-text:okapi", "-attachments:okapi", "-links:okapi"} {
		rows := conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, text))
		require.Len(t, rows, len(messages))
		for index := 0; index < len(rows); index += 2 {
			for _, name := range append([]string{"unsearchable_parts"}, bodyFields...) {
				assert.Equal(t, string(rows[index].GetValue(name)), string(rows[index+1].GetValue(name)), "%s of message %d for %s", name, index, text)
			}
		}
	}
}
