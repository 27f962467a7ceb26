package email

import (
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/japanese"
)

// A text in one charset of a non-Latin script decodes without an error in most others. Only the right one gives that script's frequent letters.

const (
	// sampleBytes is the length of the part of a text that is scored.
	sampleBytes = 512
	// A score is about 1 for a text in the right charset, and up to 0.6 in a wrong one. Another charset needs minScore, and minScoreGain
	// above the declared one.
	minScore, minScoreGain = 0.7, 0.25
	// A text of at least minCapitalCount capitals and no other letters has its score multiplied by capitalTextFactor.
	minCapitalCount, capitalTextFactor = 12, 1.5
	// The least numbers of bytes outside ASCII for another reading of a body, and for listing a header field.
	minBodyHighBytes, minHeaderHighBytes = 4, 32
)

var candidateLabels = strings.Fields("windows-1251 koi8-u ibm866 iso-8859-5 windows-1253 windows-1255 windows-1256 windows-874 gbk big5 shift_jis euc-jp euc-kr")

// frequentLetters lists the frequent letters of each script, with their share of a text. For Han and Hangul that is of a technical one.
var frequentLetters = []struct {
	letters string
	share   float64
}{
	{"оеаинтсрвлкдмпуі", 0.8},
	{"αοιετνσςηυρπκμάέίό", 0.8},
	{"יוהלארתבמשנםעדחןכקפ", 0.85},
	{"اليمونرتبةعدهفقس", 0.8},
	{"านรอกเง่มยลว้ัดทิตสี", 0.75},
	{"のにはをたがでてとしれさいるかなすまりもこっらうんあきくおだせよーンストルイ、。", 0.5},
	{"이다는의에을하고가지한로서기사은를니도리자시대인수어습있그나정해일부으아보상제주전게요합것들했만라과", 0.4},
	{"的一是不了在人有我他这這个個们們中来來上大为為和国國地到以说說时時要就出会會可也你对對生能而子那得于於着著下自之年过過发發后後作里用道行所然家" +
		"种種事成方多经經么麼去法学學如都同现現当當没沒动動面起看定天分还還进進好小部其些主样樣理心本前开開但因只从從想实實日公司请請已合收，", 0.2},
}

// rareLetters together make up about a twentieth of a text in their script.
const rareLetters = "ъфщэцшюйжх" + "ψξζβϊϋΐΰφθχ" + "ץףך" + "ظغضثذؤءآ"

// getLetterWeights returns the inverse of the share of each of frequentLetters, half of that for a capital, and -1 for rareLetters.
var getLetterWeights = sync.OnceValue(func() map[rune]float64 {
	weights := map[rune]float64{}
	for _, script := range frequentLetters {
		for _, letter := range script.letters {
			weights[unicode.ToUpper(letter)] = 0.5 / script.share
			weights[letter] = 1 / script.share
		}
	}
	for _, letter := range rareLetters {
		weights[unicode.ToUpper(letter)] = -0.5
		weights[letter] = -1
	}
	return weights
})

// findLikelierCharset returns the label of a charset in which content is clearly a more usual text than in that of label, or "".
func findLikelierCharset(label string, content []byte, minHighBytes int) (likelier string) {
	content = content[measureASCII(content):]
	// The 7-bit and the Unicode charsets are recognized by their bytes.
	if isDefaultLabel(label) || strings.Contains(strings.ToLower(label), "utf") || utf8.Valid(content) {
		return ""
	}
	sample := content[:min(len(content), sampleBytes)]
	highCount, runCount := 0, 0
	for index, value := range sample {
		if value >= utf8.RuneSelf {
			if highCount++; index == 0 || sample[index-1] < utf8.RuneSelf {
				runCount++
			}
		}
	}
	// The accented letters of a Latin script mostly stand alone.
	if highCount < minHighBytes || highCount < 2*runCount {
		return ""
	}
	bestScore := max(minScore, scoreCharset(label, sample)+minScoreGain)
	if bestScore >= 1 {
		return ""
	}
	for _, candidate := range candidateLabels {
		if score := scoreCharset(candidate, sample); score > bestScore {
			likelier, bestScore = candidate, score
		}
	}
	return likelier
}

// scoreCharset returns the mean weight of the characters outside ASCII that sample has in the charset of label.
func scoreCharset(label string, sample []byte) float64 {
	text, isKnown := DecodeCharset(label, sample)
	if !isKnown {
		return 0
	}
	weights, hasLowerCase := getLetterWeights(), false
	// The Chinese and Korean charsets have kana too, some at the codes of EUC-JP.
	isJapanese := slices.Contains(japanese.All, findEncoding(strings.ToLower(label)))
	var sum, capitalSum, maxWeight, characterCount float64
	previous := ' '
	for _, character := range text {
		if character >= utf8.RuneSelf {
			characterCount, maxWeight = characterCount+1, max(maxWeight, weights[character])
			switch isCapital := unicode.IsUpper(character); {
			case !isJapanese && unicode.In(character, unicode.Hiragana, unicode.Katakana):
			case isCapital && unicode.IsLower(previous):
				sum--
			case isCapital:
				capitalSum += weights[character]
			default:
				sum, hasLowerCase = sum+weights[character], hasLowerCase || unicode.IsLower(character)
			}
		}
		previous = character
	}
	if !hasLowerCase && characterCount >= minCapitalCount {
		capitalSum *= capitalTextFactor
	}
	// One frequent letter may occur by chance.
	return (sum + capitalSum - maxWeight) / max(1, characterCount)
}
