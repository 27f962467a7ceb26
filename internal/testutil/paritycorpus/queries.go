package paritycorpus

import (
	"math/rand/v2"
	"slices"
	"strings"
)

var (
	commonTerms = []string{
		"kickback", `"wire transfer"`, "kick*", "*back", "~zurich", "合同编号", "wire W/2 transfer", `regex("k.ck")`, "body:kickback",
		"site:paris", "site:lyon", "sample:50%", "source:a", "time>=2024-01-20", "time:2024-01-11", "id:1*", "team:legal", "content:wire",
	}
	// MailTerms suit the rows of NewHandler.
	MailTerms = slices.Concat(commonTerms, []string{
		"from:dana@north.example", "dana@north.example", `"Dana Weiss"`, `participants:"Weiss, Dana"`, "participants:@south.example",
		"owner:lee@south.example", "sender:dana@north.example", "from:da*", "subject:kickback", "amount<40", "person:dana",
	})
	// FileTerms suit the files of PutFiles.
	FileTerms = slices.Concat(commonTerms, []string{"unsearchable:true", "extension:eml"})
)

// peopleDefinitions ends a query with person:.
const peopleDefinitions = ` WITH {"dana":["dana@north.example","Dana Weiss"]}`

// GenerateQuery combines terms with AND, OR and NOT, at most depth levels deep.
func GenerateQuery(random *rand.Rand, terms []string, depth int) string {
	switch form := random.IntN(5); {
	case depth == 0 || form < 2:
		return "(" + terms[random.IntN(len(terms))] + ")"
	case form == 2:
		return "NOT " + GenerateQuery(random, terms, depth-1)
	default:
		return "(" + GenerateQuery(random, terms, depth-1) + []string{" AND ", " OR "}[form-3] + GenerateQuery(random, terms, depth-1) + ")"
	}
}

// DefinePeople appends the definitions that a query with person: needs.
func DefinePeople(text string) string {
	if strings.Contains(text, "person:") {
		return text + peopleDefinitions
	}
	return text
}
