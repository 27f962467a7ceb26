package email

import (
	"regexp"
	"strings"
)

// ReplyFieldNames lists the header fields that name the ancestors of a reply, the oldest one first (RFC 5322, section 3.6.4).
var ReplyFieldNames = []string{"References", "In-Reply-To"}

// senderPattern finds the sender of the parent in the phrases of MH, exmh and Gnus: Message from Dana <ADDRESS> of "DATE" <ID>, and
// Dana <ADDRESS>'s message of "DATE" <ID>. It also finds a comment, which may have the sender too.
var senderPattern = regexp.MustCompile(`(?i)\bmessage\s+from\s[^<>]*<[^<>]*>\s+(?:of|on|dated)\s|<[^<>]*>'s\s|^\s*\([^()]*\)`)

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
	if !strings.HasPrefix(value, "<") || strings.Contains(value, ">'s") {
		value = strings.TrimSpace(senderPattern.ReplaceAllString(value, " "))
	}
	if _, rest, hasBracket := strings.Cut(value, "<"); hasBracket {
		id, _, _ := strings.Cut(rest, ">")
		return strings.TrimSpace(id)
	}
	if id := value[:strings.IndexAny(value+" ", " \t,")]; strings.Contains(id, "@") {
		return id
	}
	return ""
}
