package email

import (
	"strconv"

	"golang.org/x/text/encoding"
)

// labelByWindowsCodePage holds the identifiers of Windows that are not part of any label of their charset.
var labelByWindowsCodePage = map[int]string{
	367: "us-ascii", 1200: "utf-16le", 1201: "utf-16be", 10000: "macintosh", 10001: "shift_jis", 10002: "big5",
	10003: "euc-kr", 10007: "x-mac-cyrillic", 10008: "gbk", 20127: "us-ascii", 20866: "koi8-r", 20932: "euc-jp",
	20936: "gbk", 21866: "koi8-u", 32768: "macintosh", 32769: "windows-1252", 38598: "iso-8859-8-i",
	50222: "iso-2022-jp", 51936: "gbk", 51949: "euc-kr", 858: "ibm00858", 65000: "utf-7",
}

// FormatCodePage returns the charset label of a code page of Windows.
func FormatCodePage(codePage int) string {
	const iso8859Base, maxISO8859Part = 28590, 16
	if label := labelByWindowsCodePage[codePage]; label != "" {
		return label
	}
	if part := codePage - iso8859Base; part > 0 && part <= maxISO8859Part {
		return "iso-8859-" + strconv.Itoa(part)
	}
	return "cp" + strconv.Itoa(codePage)
}

// FindCodePage returns the encoding of a code page of Windows, or nil if that is unknown.
func FindCodePage(codePage int) encoding.Encoding { return findEncoding(FormatCodePage(codePage)) }
