package query

import (
	"slices"
	"strings"
)

// isMessageID reports whether t also matches its value in angle brackets, which some sources keep and a pasted value loses.
func (t *term) isMessageID() bool {
	return t.grammar >= Grammar4 && strings.EqualFold(t.field, "message_id")
}

// listKeywordsOfField adds no spelling for a field with pushdown, since an OR turns a lookup into a scan in many sources.
func (t *term) listKeywordsOfField(field Field) []spelling {
	if !t.isMessageID() || field.Pushdown != PushdownNone {
		return t.keywords
	}
	keywords := slices.Clone(t.keywords)
	for _, keyword := range t.keywords {
		if keyword.text == "" || strings.HasPrefix(keyword.text, "<") {
			continue
		}
		keyword.text = "<" + keyword.text
		if !keyword.isPrefix {
			keyword.text += ">"
		}
		keywords = appendDistinct(keywords, keyword)
	}
	return keywords
}

// noteThread adds a note if parsed selects a conversation by the Message-ID of its root, which not every reply names.
func (p *parser) noteThread(parsed *term) {
	if p.grammar >= Grammar7 && strings.EqualFold(parsed.field, "thread") && parsed.isAddress() {
		p.notes = appendDistinct(p.notes, "thread: finds the replies that name this Message-ID in References or In-Reply-To; "+
			"some mail programs omit it, so search for the subject too")
	}
}
