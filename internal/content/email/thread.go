package email

import "strings"

// ReplyFieldNames lists the header fields that name the ancestors of a reply, the oldest one first (RFC 5322, section 3.6.4).
var ReplyFieldNames = []string{"References", "In-Reply-To"}

// ParseThreadID returns the Message-ID of the first message of the conversation, as far as header names it.
func ParseThreadID(header Header) string {
	for _, name := range ReplyFieldNames {
		if id := findFirstMessageID(header.Get(name)); id != "" {
			return repairUTF8(id)
		}
	}
	return ParseMessageID(header)
}

// findFirstMessageID also accepts ids that lack their angle brackets. It returns "" for a phrase such as "your message".
func findFirstMessageID(value string) string {
	if _, rest, hasBracket := strings.Cut(value, "<"); hasBracket {
		id, _, _ := strings.Cut(rest, ">")
		return strings.TrimSpace(id)
	}
	if id := value[:strings.IndexAny(value+" ", " \t,")]; strings.Contains(id, "@") {
		return id
	}
	return ""
}
