package extract

import "testing"

func TestJoinsSeveralShortLinesAcrossAPageBreak(t *testing.T) {
	result := readTwoPages(t, `(He made) ' (a third-) ' (party wire) ' 0 -500 Td (Page 1 of 2) '`,
		`(Annual report) ' 0 -10 Td (transfer to) ' (Grand Cayman) '`)
	assertPhrases(t, result, "made a third-party wire transfer to Grand Cayman", "a thirdparty wire transfer")
}

func TestJoinsDoubleSpacedTextAcrossAPageBreak(t *testing.T) {
	for _, header := range []string{`24 TL (Annual report) ' `, `24 TL (Annual report) ' (Draft 2) ' `} {
		result := readTwoPages(t,
			header+`(In March of that year the agent) ' (wrote to the board in Bern and) ' (asked its members for a wire) ' (Page 1) '`,
			header+`(transfer that was made on the) ' (next Friday to an account that) ' (the auditors had never seen.) ' (Page 2) '`)
		assertPhrases(t, result, "for a wire transfer that was")
	}
}

func TestJoinsALineWithAFootnoteMarkAcrossAPageBreak(t *testing.T) {
	const mark = ` /F 6 Tf 4 Ts (7) Tj /F 10 Tf 0 Ts `
	assertPhrases(t, readTwoPages(t, `(The agent asked) ' (for a wire) '`+mark+`0 -500 Td (Page 1 of 2) '`,
		`(Annual report) ' 0 -40 Td (transfer to Bern) ' (on Friday) '`), "a wire transfer to")
	assertPhrases(t, readTwoPages(t, `(The agent asked) ' (for a wire) ' 0 -500 Td (Page 1 of 2) '`,
		`(Report) ' (transfer to an account in Bern.) '`+mark+`(It was made on the next Friday) ' (and was never booked.) '`), "a wire transfer to")
}

func TestJoinsColumnsAcrossFootnotes(t *testing.T) {
	result := readPage(t, `(In March the agent) ' (wrote to the board) ' (and asked for a wire) ' /F 8 Tf 0 -10 Td (1 See the annex) ' (of the report.) ' `+
		`/F 10 Tf 200 70 Td (transfer that was) ' (made on Friday.) '`)
	assertPhrases(t, result, "the board and asked for a wire transfer that was made")
}

// Chromium puts a soft hyphen that it does not show into an ActualText.
func TestJoinsACompoundAfterASoftHyphenAtAPageBreak(t *testing.T) {
	result := readTwoPages(t, `(The agent asked) ' (for a wire) ' 0 -500 Td (Page 1 of 2) '`,
		`(Annual report) ' 0 -40 Td (trans) ' /Span << /ActualText <FEFF00AD0066> >> BDC (f) Tj EMC (er to a third-) Tj (party in Bern) '`)
	assertPhrases(t, result, "wire transfer to a third-party in Bern", "wire transfer to a thirdparty")
}

func TestJoinsACellBelowARepeatedHeaderRow(t *testing.T) {
	result := readTwoPages(t, `(The agent asked) ' (for a wire) ' 200 24 Td (It was paid) ' (in Bern) '`,
		`(Annual report) ' 0 -30 Td (Purpose of) ' (the payment) ' 200 24 Td (Status of) ' (the payment) ' `+
			`-200 -10 Td (transfer to) ' (Grand Cayman) ' 200 24 Td (on the next) ' (Friday) '`)
	assertPhrases(t, result, "wire transfer")
}
