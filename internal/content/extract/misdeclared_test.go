package extract

import (
	"encoding/base64"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/htmlindex"
)

var labelsByText = map[string][]string{
	"Агент получил откат за этот договор, и деньги уже переведены на его счет.":   {"windows-1251", "koi8-r", "ibm866", "iso-8859-5"},
	"Прошу надіслати рахунок та копію договору до кінця тижня.":                   {"windows-1251", "koi8-u"},
	"ДОГОВОР ПОСТАВКИ ТОВАРОВ И ОКАЗАНИЯ УСЛУГ":                                   {"windows-1251", "ibm866"},
	"Ο πράκτορας πήρε προμήθεια για αυτή τη σύμβαση και τα χρήματα έχουν σταλεί.": {"windows-1253"},
	"הסוכן קיבל עמלה על החוזה הזה והכסף כבר הועבר לחשבון שלו":                     {"windows-1255"},
	"حصل الوكيل على عمولة مقابل هذا العقد وتم تحويل المال إلى حسابه":              {"windows-1256"},
	"代理人在这个合同中收了回扣，我们已经把钱汇到他的账户了。":                                                {"gbk"},
	"代理人在這個合同中收了回扣，我們已經把錢匯到他的帳戶了。":                                                {"big5"},
	"代理人はこの契約でリベートを受け取り、すでに口座に送金されました。":                                           {"shift_jis", "euc-jp"},
	"대리인은 이 계약에서 수수료를 받았고 돈은 이미 그의 계좌로 보냈습니다.":                                    {"euc-kr"},
	"Zażółć gęślą jaźń, proszę o przesłanie faktury.":                             {"iso-8859-2"},
}

func readLabelledMail(t *testing.T, text, actualLabel, declaredLabel string, isSubject bool) Result {
	charset, err := htmlindex.Get(actualLabel)
	require.NoError(t, err)
	content, err := charset.NewEncoder().String(text)
	require.NoError(t, err)
	message := "Content-Type: text/plain; charset=" + declaredLabel + "\n\n" + content
	if isSubject {
		message = "Subject: =?" + declaredLabel + "?B?" + base64.StdEncoding.EncodeToString([]byte(content)) + "?=\n\nfee"
	}
	return readContent(t, "a.eml", []byte("From: dana@north.example\n"+message))
}

func TestSearchesOrListsALegacyCharsetThatIsDeclaredAsAnother(t *testing.T) {
	assertPhrases(t, readLabelledMail(t, "откат", "koi8-r", "windows-1251", false), "откат")
	var allLabels []string
	for _, labels := range labelsByText {
		allLabels = append(allLabels, labels...)
	}
	for text, labels := range labelsByText {
		for _, actual := range labels {
			for _, declared := range slices.Compact(slices.Sorted(slices.Values(allLabels))) {
				// Latin charsets are not told apart, and the two forms of KOI8 differ in a few letters.
				if actual == "iso-8859-2" || strings.HasPrefix(actual, "koi8") && strings.HasPrefix(declared, "koi8") {
					continue
				}
				for _, isSubject := range []bool{false, true} {
					result := readLabelledMail(t, text, actual, declared, isSubject)
					assert.True(t, len(result.UnsearchableParts) > 0 || hasPhrase(result, text), "%s as %s, subject %t: %s", actual, declared, isSubject, text)
				}
			}
		}
	}
}

func TestRightlyDeclaredCharsetHasOneReading(t *testing.T) {
	for text, labels := range labelsByText {
		for _, label := range labels {
			result := readLabelledMail(t, text, label, label, false)
			assert.Empty(t, result.UnsearchableParts, text)
			assert.Empty(t, result.Texts[0].Alternatives, text)
			assert.Empty(t, readLabelledMail(t, text, label, label, true).UnsearchableParts, text)
		}
	}
}

func TestSearchesQuotedBase64(t *testing.T) {
	encoded := base64.StdEncoding.EncodeToString(compressGzip([]byte("0123456789 abcdefghijklmnopqrstuvwxyz ABCDEFGHIJKLMNOPQRSTUVWXYZ the wire transfer was a kickback")))
	for _, width := range []int{32, 60, 76} {
		for _, prefix := range []string{"> ", ">> ", "> > "} {
			body := "Dana wrote:\r\n"
			for line := range slices.Chunk([]byte(encoded), width) {
				body += prefix + string(line) + "\r\n"
			}
			assertPhrases(t, readContent(t, "a.txt", []byte(body)), "wire transfer was a kickback")
			if width >= 60 {
				assertPhrases(t, readContent(t, "a.eml", []byte("From: dana@north.example\r\n\r\n"+body)), "wire transfer was a kickback")
			}
		}
	}
}
