package numberformat

import "sync"

// codeByID holds the formats that a file need not define, as Excel displays them ([MS-OE376], section 2.1.739). The standard leaves
// the ids 5 to 8 and 41 to 44 to the application.
var codeByID = map[int]string{
	1: "0", 2: "0.00", 3: "#,##0", 4: "#,##0.00",
	5: `$#,##0_);($#,##0)`, 6: `$#,##0_);[Red]($#,##0)`, 7: `$#,##0.00_);($#,##0.00)`, 8: `$#,##0.00_);[Red]($#,##0.00)`,
	9: "0%", 10: "0.00%", 11: "0.00E+00", 12: "# ?/?", 13: "# ??/??",
	14: "m/d/yyyy", 15: "d-mmm-yy", 16: "d-mmm", 17: "mmm-yy", 18: "h:mm AM/PM", 19: "h:mm:ss AM/PM", 20: "h:mm", 21: "h:mm:ss", 22: "m/d/yyyy h:mm",
	37: "#,##0_);(#,##0)", 38: "#,##0_);[Red](#,##0)", 39: "#,##0.00_);(#,##0.00)", 40: "#,##0.00_);[Red](#,##0.00)",
	41: `_(* #,##0_);_(* (#,##0);_(* "-"_);_(@_)`, 42: `_($* #,##0_);_($* (#,##0);_($* "-"_);_(@_)`,
	43: `_(* #,##0.00_);_(* (#,##0.00);_(* "-"??_);_(@_)`, 44: `_($* #,##0.00_);_($* (#,##0.00);_($* "-"??_);_(@_)`,
	45: "mm:ss", 46: "[h]:mm:ss", 47: "mm:ss.0", 48: "##0.0E+0",
	// A Thai Excel displays these with Thai digits.
	59: "0", 60: "0.00", 61: "#,##0", 62: "#,##0.00", 67: "0%", 68: "0.00%", 69: "# ?/?", 70: "# ??/??",
}

var getFormatByID = sync.OnceValue(func() map[int]Format {
	formatByID := map[int]Format{}
	for id, code := range codeByID {
		formatByID[id] = Parse(code)
	}
	// These are dates and times whose display differs between the East Asian and Thai locales.
	for _, ids := range [][2]int{{27, 36}, {50, 58}, {71, 81}} {
		for id := ids[0]; id <= ids[1]; id++ {
			formatByID[id] = Format{numberSections: []section{{calendar: &calendarLayout{isInstant: true}}}}
		}
	}
	return formatByID
})

// GetBuiltIn returns General for an unknown id.
func GetBuiltIn(id int) Format { return getFormatByID()[id] }
