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
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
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

// testIrregularHeaders has fields that the server parses or decodes differently from package email.
func (f fixture) testIrregularHeaders(t *testing.T) {
	const address = " <dana@north.example>"
	values := []string{"Reception" + address + " (Dana Berg)", `"Dana Berg` + address, "=?utf-8?B?" + encodeBase64("Dana Berg"+address) + " =?="}
	for label, prefix := range map[string]string{
		"ks_c_5601-1987": "\xb1\xe8 ", "iso-8859-8-i": "\xe3\xf0\xe4 ", "windows-1258": "L\xea ", "windows-1255": "\xe3 ", "unknown-8bit": "Ren\xe9e ",
		"x-gbk": "\xcd\xf5 ", "gb2312": "\xe9\x46 ", "x-sjis": "\x93\x63 ", "utf-8*en": "", "unicode-1-1-utf-7": "", "utf-8": "é ",
	} {
		encodeWord := func(text string) string { return "=?" + label + "?B?" + encodeBase64(prefix+text) + "?=" }
		values = append(values, encodeWord("Dana Berg")+address, encodeWord("Dana Berg"+address))
	}
	for _, name := range []string{"From", "Cc", "Reply-To", "Resent-To"} {
		var messages []string
		for _, value := range append(values, "Lee Chan <lee@south.example>") {
			header := name + ": " + value + "\r\n"
			if name != "From" {
				header += "From: ann@south.example\r\n"
			}
			messages = append(messages, header+"\r\nbody\r\n")
		}
		connector := openConnector(t, f.CreateMailbox(t, name, messages)+"sortable: true")
		for index, text := range []string{`participants:"Dana Berg"`, "participants:dana@north.example", "participants:@north.example", "participants:berg"} {
			order := []api.Order{api.OrderInterleave, api.OrderNewest}[index%2]
			conformance.CheckWalks(t, connector, api.SearchRequest{Query: text, Order: order}, listUIDs(len(values)))
		}
	}
}

// testDistantYears has dates that do not fit in 32 bits.
func (f fixture) testDistantYears(t *testing.T) {
	var messages []string
	for _, year := range []string{"2110", "2160", "3024", "9999", "2024"} {
		messages = append(messages, "Date: 20 Mar "+year+" 20:00:00 +0000\r\n\r\nbody\r\n")
	}
	connector := openConnector(t, f.CreateMailbox(t, "Years", messages)+"sortable: true")
	for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest, api.OrderNewest} {
		conformance.CheckWalks(t, connector, api.SearchRequest{Query: "time>2100-01-01", Order: order}, listUIDs(4))
		conformance.CheckWalks(t, connector, api.SearchRequest{Query: "*", Order: order}, listUIDs(5))
	}
}

func TestAddressThatEndsAnEncodedWordIsFound(t *testing.T) {
	entry := testserver.StartDovecot(t).CreateMailbox(t, "A", []string{"From: =?windows-1258?q?dana=40north.example?=\r\n\r\nbody\r\n"})
	assert.Len(t, conformance.SearchIDs(t, openConnector(t, entry), "from:dana@north.example"), 1)
}

func TestRowOfHeaderQueryShowsMalformedPart(t *testing.T) {
	t.Parallel()
	var messages []string
	for encoding, body := range map[string]string{
		"base64;": encodeBase64("zebra"), `"base64"`: strings.Repeat(encodeBase64("a zebra, ")+"\r\n", 5000), "quoted-printable;": "ze=\r\nbra", "7bit": "zebra=3D",
		`"quoted-printable"`: "zebra=2E", "Quoted-Printable;": "zebra caf=c3=a9", "Base64;": encodeBase64("a zebra, a zebra") + "\r\n-- \r\nlist footer",
	} {
		part := "Content-Type: text/plain\r\nContent-Transfer-Encoding: " + encoding + "\r\n\r\n" + body
		messages = append(append(messages, formatBothSizes(part)...), formatMultipart("a", part))
	}
	for _, server := range []testserver.MailServer{testserver.StartDovecot(t).MailServer, testserver.StartCyrus(t)} {
		connector := openConnector(t, server.CreateMailbox(t, "A", messages))
		expected, rows := conformance.ListMatches(t, connector, conformance.NewRequest(t, connector, "zebra")), conformance.ReadRows(t, connector, source.PageRequest{})
		require.Len(t, expected, len(messages))
		assert.Equal(t, listMember(t, expected, "text"), listMember(t, rows, "text"))
		conformance.CheckLocators(t, connector, source.PageRequest{}, rows, rows)
	}
}

func TestRowOfHeaderQueryShowsShortMalformedPart(t *testing.T) {
	t.Parallel()
	checkShortMalformedPart(t, "yes", "yes")
}

func TestRowOfHeaderQueryShowsShortMalformedLatin1Part(t *testing.T) {
	checkShortMalformedPart(t, "Z\xfcr", "Zür")
}

func checkShortMalformedPart(t *testing.T, content, word string) {
	messages := formatBothSizes("Content-Type: text/plain; charset=iso-8859-1\r\nContent-Transfer-Encoding: base64;\r\n\r\n" + encodeBase64(content))
	connector := openConnector(t, testserver.StartDovecot(t).CreateMailbox(t, "A", messages))
	expected := conformance.ListMatches(t, connector, conformance.NewRequest(t, connector, word))
	require.Len(t, expected, len(messages))
	assert.Equal(t, listMember(t, expected, "text"), listMember(t, conformance.ReadRows(t, connector, source.PageRequest{}), "text"))
}

func TestKeywordsHeaderIsSearched(t *testing.T) {
	connector := openConnector(t, testserver.StartDovecot(t).CreateMailbox(t, "A", []string{"Keywords: kickback\r\n\r\nfee\r\n"}))
	require.Len(t, conformance.ListMatches(t, connector, conformance.NewRequest(t, connector, "kickback")), 1)
}

func TestOnlyANewWalkSortsByASeparatedClock(t *testing.T) {
	t.Parallel()
	messages := []string{"Date: March 1, 2024 at 11:30 PM\r\n\r\nfee\r\n", "Date: 1 Mar 2024 08:00:00 +0000\r\n\r\nfee\r\n"}
	connector := openConnector(t, testserver.StartDovecot(t).CreateMailbox(t, "A", messages)+"sortable: true")
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: "time>2024-03-01T12:00:00Z"}, []string{"1"})
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: "2024-03-01T12:00:00Z"}, []string{"1"})
	storedOrder := conformance.ReadRows(t, connector, source.PageRequest{Order: source.OrderOldest})
	assert.Equal(t, []string{"1", "2"}, conformance.ListIDs(storedOrder), "order of a token of format 4")
}
