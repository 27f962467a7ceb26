package markup

// These expressions, in the syntax of PostgreSQL, bound what Read does to a stored text. A text without SplitWordExpression has
// no word in any reading that it lacks as stored. Operators repeat that one in the condition of an index, so it must not change.

const (
	wordCharacter = `[0-9A-Za-z\u0080-\U0010ffff]`
	// unspacedCharacter includes the scripts that are written without spaces, in which a line break can stand inside a word.
	unspacedCharacter = `[^\u0001-\u0e00\u1e00-\u2bff]`
	// A lookahead would be shorter than the next two, but takes ten times as long.
	// inlineTag matches every tag but the frequent blocks: p, div, br, li, ol, ul, td, th, tr, h1 to h6 and hr.
	inlineTag = `</?(([^/pdblouth]|d[^i]|di[^v]|b[^r]|l[^i]|[ou][^l]|t[^dhr]|h[^1-6r]|(p|div|br|li|[ou]l|t[dhr]|h.)[^ />])[^<]*|[dblouth]|di)>`
	// wordReference matches every reference but the frequent ones to spaces and punctuation, such as &nbsp;, &amp;, &rsquo; and &#39;.
	wordReference = `&(([A-Zc-fi-kops-z]|a[^mp]|am[^p]|b[^u]|g[^t]|h[^e]|l[^tsd]|ls[^q]|m[^d]|n[^bd]|r[^sd])[0-9A-Za-z]*;|` +
		`#0*([4-79]|8[^2]|82[^12]|82[12][0-9][0-9]|[23][0-9][0-9]|1[0-57-9][0-9]|16[1-9]|160[0-9])|` +
		`#[xX]0*([3-9b-fB-F]|[12][^;][^;]|[aA][^0]|[aA]0[^;]))`

	// EscapedMarkupExpression is found in a text whose markup was escaped once more, as in &lt;/b&gt; or &amp;uuml;. Such a text can
	// have any word.
	EscapedMarkupExpression = `&lt;/|&amp;#?[0-9A-Za-z]+;`

	// UnterminatedReferenceExpression is found in a text with a reference that lacks its semicolon. Such a text can have any word too.
	UnterminatedReferenceExpression = `&(#[0-9]+([^0-9;]|$)|#[xX][0-9A-Fa-f]+([^0-9A-Fa-f;]|$)|nbsp[^ ;]|(` + legacyNames + `)([^;]|$))`

	// SplitWordExpression is found in every text that has markup or a character reference inside a word.
	SplitWordExpression = wordCharacter + `(` + inlineTag + `|<!--.*-->|` + bbCodeInlineSyntax + `|` + jiraInlineSyntax + `|\]\(.*\)|` +
		bracketSyntax + "|[*~`]|\\u0027{2,})+" + wordCharacter + `|` + wordReference + `|` + EscapedMarkupExpression +
		`|` + UnterminatedReferenceExpression + `|` + unspacedCharacter + `[ \t\r]*` + PieceStartExpression
	// SplitWordGuardExpression is found in every text that has SplitWordExpression, and is much faster.
	SplitWordGuardExpression = "[][<&{}*~`]|\\u0027\\u0027"

	// PieceStartExpression matches the first character of whatever stands inside a word.
	PieceStartExpression = "[][<&{}*~`_\\u0027]"
	// PieceEndExpression matches its last character.
	PieceEndExpression = "[][>;{})*~`_\\u0027]"

	// SkippedStartExpression matches the start of whatever has a letter or a digit, and can stand between the words of a phrase.
	// It ends with neither.
	SkippedStartExpression = `([][<&{|]|~~|":|![^ \n]|%\(|\n[ \t]*(` + blockNames + "|```))"
)
