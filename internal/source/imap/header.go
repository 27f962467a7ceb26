package imap

import (
	"cmp"
	"io"
	"mime"
	"net/mail"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-message/textproto"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/ianaindex"
)

// wordDecoder reads the encoded words of RFC 2047. It never fails on a charset.
var wordDecoder = &mime.WordDecoder{CharsetReader: func(label string, input io.Reader) (io.Reader, error) {
	content, err := io.ReadAll(input)
	return strings.NewReader(decodeCharset(label, content)), err
}}

// decodeCharset converts content to UTF-8. It uses the labels of the WHATWG Encoding Standard first, which map a
// charset to the superset that senders really use, such as GB2312 to GBK.
func decodeCharset(label string, content []byte) string {
	// Senders also write these labels on text that is in another charset.
	if label = strings.ToLower(label); label != "" && label != "utf-8" && label != "us-ascii" {
		decoding, _ := htmlindex.Get(label)
		if decoding == nil || decoding == encoding.Replacement {
			decoding, _ = ianaindex.MIME.Encoding(label)
		}
		if decoding != nil {
			if decoded, err := decoding.NewDecoder().Bytes(content); err == nil {
				content = decoded
			}
		}
	}
	return repairUTF8(string(content))
}

// repairUTF8 reads each byte that is not part of a UTF-8 sequence as Windows-1252, the most common undeclared charset.
func repairUTF8(text string) string {
	if utf8.ValidString(text) {
		return text
	}
	var repaired strings.Builder
	for len(text) > 0 {
		character, length := utf8.DecodeRuneInString(text)
		if character == utf8.RuneError && length == 1 {
			character = charmap.Windows1252.DecodeByte(text[0])
		}
		repaired.WriteRune(character)
		text = text[length:]
	}
	return repaired.String()
}

func decodeHeader(value string) string {
	if decoded, err := wordDecoder.DecodeHeader(value); err == nil {
		value = decoded
	}
	return repairUTF8(value)
}

// decodeParameter returns a MIME parameter, which RFC 2231 may have split and percent-encoded.
func decodeParameter(parameters map[string]string, name string) string {
	var label string
	var joined []byte
	for index := -1; ; index++ {
		key := name + "*" + strconv.Itoa(index)
		value, isEncoded := parameters[key+"*"]
		if index < 0 {
			value, isEncoded = parameters[name+"*"]
		}
		if isEncoded {
			if pieces := strings.SplitN(value, "'", 3); index <= 0 && len(pieces) == 3 {
				label, value = pieces[0], pieces[2]
			}
			if unescaped, err := url.PathUnescape(value); err == nil {
				value = unescaped
			}
		} else if value = parameters[key]; value == "" && index >= 0 {
			break
		}
		joined = append(joined, value...)
	}
	return cmp.Or(decodeCharset(label, joined), decodeHeader(parameters[name]))
}

var addressPattern = regexp.MustCompile(`[^\s<>(),;:"@]+@[^\s<>(),;:"@]+`)

// listAddresses returns the addresses of an envelope, without their display names. They come from the server's
// parser, not ours, because the search keys FROM, TO and CC see only what that parser accepted.
func listAddresses(envelope []imap.Address) []string {
	var addresses []string
	for _, address := range envelope {
		// These are Dovecot's placeholders for a part that it could not parse.
		isPlaceholder := address.Mailbox == "MISSING_MAILBOX" || address.Host == "MISSING_DOMAIN" || address.Host == "SYNTAX_ERROR"
		if address.Addr() != "" && !isPlaceholder {
			addresses = append(addresses, decodeHeader(address.Addr()))
		}
	}
	return addresses
}

// formatUnparsedFields returns, as lines of text, the header fields called name that are malformed or repeated and
// hold an address that parsed lacks. That keeps the address searchable.
func formatUnparsedFields(header textproto.Header, name string, parsed []string) string {
	isUnparsed := func(address string) bool { return !slices.Contains(parsed, address) }
	var lines strings.Builder
	values := header.Values(name)
	for _, value := range values {
		if _, err := (&mail.AddressParser{WordDecoder: wordDecoder}).ParseList(value); err == nil && len(values) == 1 {
			continue
		}
		if value = decodeHeader(value); slices.ContainsFunc(addressPattern.FindAllString(value, -1), isUnparsed) {
			lines.WriteString(name + ": " + value + "\n")
		}
	}
	return lines.String()
}

// parseMessageID removes the angle brackets, and any comment after them.
func parseMessageID(value string) string {
	if _, rest, ok := strings.Cut(value, "<"); ok {
		value, _, _ = strings.Cut(rest, ">")
	}
	return repairUTF8(strings.TrimSpace(value))
}

var (
	datePattern = regexp.MustCompile(`(?i)^\s*(?:[^\s,]+\s*,\s*)?(\d{1,2})\s+([a-z]{3})\S*\s+(\d{4}|\d\d)\s+` +
		`(\d{1,2})\s*[:.]\s*(\d\d)(?:\s*[:.]\s*(\d\d))?(?:\s+([^\s(]*)|\(|$)`)
	commentPattern = regexp.MustCompile(`\((?:[^()\\]|\\.)*\)`)
	// numericZonePattern excludes offsets beyond zoneMargin.
	numericZonePattern = regexp.MustCompile(`^([-+])([01]\d|2[0-3])([0-5]\d)$`)
	monthNames         = strings.Fields("jan feb mar apr may jun jul aug sep oct nov dec")
	hoursByZoneName    = map[string]int{"EDT": -4, "EST": -5, "CDT": -5, "CST": -6, "MDT": -6, "MST": -7, "PDT": -7, "PST": -8}
)

// parseDate reads a date of RFC 5322, with its obsolete forms, from 1970 on. An unknown zone is UTC, as in the SORT of
// RFC 5256. Package net/mail would look up the name of a zone in the node's own zone.
//
// It must accept every date that the server does, or a search by date omits the message.
func parseDate(value string) (date time.Time, ok bool) {
	for depth := 0; depth < maxNestingDepth && strings.Contains(value, ")"); depth++ {
		value = commentPattern.ReplaceAllString(value, " ")
	}
	parts := datePattern.FindStringSubmatch(value)
	if parts == nil {
		return time.Time{}, false
	}
	year, month := parseDigits(parts[3]), slices.Index(monthNames, strings.ToLower(parts[2]))+1
	if len(parts[3]) == 2 {
		const firstYear = 1970
		year = firstYear + (year+30)%100
	}
	dayOfMonth, hour, minute, second := parseDigits(parts[1]), parseDigits(parts[4]), parseDigits(parts[5]), parseDigits(parts[6])
	date = time.Date(year, time.Month(month), dayOfMonth, hour, minute, min(second, 59), 0, time.UTC)
	if month == 0 || date.Day() != dayOfMonth || minute > 59 || second > 60 {
		return time.Time{}, false
	}
	date = date.Add(-parseZone(parts[7]))
	return date, date.Unix() > 0 && date.Year() <= 9999
}

func parseZone(zone string) time.Duration {
	parts := numericZonePattern.FindStringSubmatch(zone)
	if parts == nil {
		return time.Duration(hoursByZoneName[strings.ToUpper(zone)]) * time.Hour
	}
	offset := time.Duration(parseDigits(parts[2])*60+parseDigits(parts[3])) * time.Minute
	if parts[1] == "-" {
		return -offset
	}
	return offset
}

// parseDigits returns 0 for an optional group that did not match.
func parseDigits(digits string) int {
	value, _ := strconv.Atoi(digits)
	return value
}
