package dataset

import "strings"

// Kind selects the members of a dataset's rows.
type Kind string

// The kinds.
const (
	Mail      Kind = "mail"
	Tickets   Kind = "tickets"
	Documents Kind = "documents"
)

// Kinds lists every Kind.
var Kinds = []Kind{Mail, Tickets, Documents}

// Members is a set of row members other than the id, which every row has.
type Members uint8

// The members, in the order in which a row shows them.
const (
	MemberTime Members = 1 << iota
	MemberCustodian
	MemberCategory
	MemberRecipients
	MemberAmount
	MemberTitle
	MemberText
	AllMembers Members = 1<<iota - 1
)

// Field describes one member of a row.
type Field struct {
	Name string
	// Type is a field type of the engine's configuration.
	Type   string
	Member Members
}

// Layout describes the rows of one Kind. It is read-only.
type Layout struct {
	Fields []Field
	// CategoryField names the keyword member whose values are Categories, in descending order of frequency.
	CategoryField string
	Categories    []string

	titleField               string
	hasAmount, hasRecipients bool
	timeUnitMilliseconds     int64
	// overheadBytes is the measured mean size of a row less its drawn text size.
	overheadBytes int
}

var layouts = map[Kind]*Layout{
	Mail: addFields(&Layout{
		CategoryField: "mailbox", Categories: []string{"inbox", "sent", "archive", "projects", "deleted", "drafts"},
		titleField: "subject", hasRecipients: true, timeUnitMilliseconds: 1000, overheadBytes: 178,
	}),
	Tickets: addFields(&Layout{
		CategoryField: "status", Categories: []string{"closed", "open", "pending", "escalated", "rejected"},
		titleField: "title", hasAmount: true, timeUnitMilliseconds: 1, overheadBytes: 160,
	}),
	Documents: addFields(&Layout{
		CategoryField: "format", Categories: []string{"pdf", "docx", "xlsx", "pptx", "txt", "tiff"},
		titleField: "title", hasAmount: true, timeUnitMilliseconds: 1, overheadBytes: 160,
	}),
}

func addFields(layout *Layout) *Layout {
	layout.Fields = []Field{
		{"time", "time", MemberTime},
		{"custodian", "keyword", MemberCustodian},
		{layout.CategoryField, "keyword", MemberCategory},
		{layout.titleField, "text", MemberTitle},
		{"text", "text", MemberText},
	}
	if layout.hasRecipients {
		layout.Fields = append(layout.Fields, Field{"to", "keyword", MemberRecipients})
	}
	if layout.hasAmount {
		layout.Fields = append(layout.Fields, Field{"amount", "number", MemberAmount})
	}
	return layout
}

// GetLayout returns the layout of kind, or nil if kind is unknown.
func GetLayout(kind Kind) *Layout { return layouts[kind] }

// SelectMembers returns the members with these field names. It ignores unknown names.
func (l *Layout) SelectMembers(names ...string) Members {
	var members Members
	for _, name := range names {
		for _, field := range l.Fields {
			if field.Name == name {
				members |= field.Member
			}
		}
	}
	return members
}

// Custodians lists the values of the member "custodian". Their frequencies follow Zipf's law: the first has about
// 19% of the rows and the last about 0.19%.
var Custodians = strings.Fields(`alice bob carol david erin frank grace heidi ivan judy kenji laura mateo nadia omar
	priya quentin rosa sven tara umar vera wei ximena yusuf zoe aaron bianca chen dara elif farid gita hugo ines jonas
	kira liam mona nils olga pablo rania sanjay tomas ulla victor wanda yara zane amara boris celine dmitri esther
	felix greta hassan irina javier karin lucas maya noah oscar petra rafael sofia tariq ursula vikram willem yuki
	zofia anton beatriz carlos daniela emil fatima gustav hana igor jasmine kofi leila marco naomi olivier paula
	ruben selma theo valerie walter yasmin zara arjun bruno clara`)
