package extract

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/internal/content/numberformat"
)

const maxColumnCount = 1 << 14

var getExcelRootPattern = compileLazily(`^\s*(<[?!][^>]*>\s*)*<(\w+:)?Workbook\s[^>]*urn:schemas-microsoft-com:office:spreadsheet`)

// codeByFormatName holds the formats that Excel 2003 XML writes by name.
var codeByFormatName = map[string]string{
	"General Number": "General", "General Date": "m/d/yyyy h:mm", "Long Date": "dddd, mmmm d, yyyy", "Medium Date": "dd-mmm-yy",
	"Short Date": "m/d/yyyy", "Long Time": "h:mm:ss AM/PM", "Medium Time": "h:mm AM/PM", "Short Time": "h:mm",
	"Currency": "$#,##0.00;($#,##0.00)", "Euro Currency": "€#,##0.00;(€#,##0.00)", "Fixed": "0.00", "Standard": "#,##0.00",
	"Percent": "0.00%", "Scientific": "0.00E+00", "Yes/No": `"Yes";"Yes";"No"`, "True/False": `"True";"True";"False"`, "On/Off": `"On";"On";"Off"`,
}

// excelXMLHandler reads the XML spreadsheet of Excel 2003. It formats the cells, and reads the rest as any XML.
type excelXMLHandler struct {
	genericHandler
	formatByStyle map[string]numberformat.Format
	// styleID is that of the open definition. A cell without a style has that of its row, its column or its table.
	styleID, tableStyle, rowStyle string
	columnStyles                  []string
	// column is the number of the last column that a cell has covered.
	column    int
	format    numberformat.Format
	valueType string
	// isInValue is true inside a value that is collected in value, and not passed to genericHandler.
	isInValue   bool
	value       []byte
	lacksResult bool
}

func newExcelXMLHandler(x *extraction) *excelXMLHandler {
	return &excelXMLHandler{genericHandler: genericHandler{x: x}, formatByStyle: map[string]numberformat.Format{}}
}

// getColumnNumber returns the attribute name, or defaultNumber if it is missing.
func getColumnNumber(element *xmlElement, name string, defaultNumber int) int {
	if number, err := strconv.Atoi(element.getAttribute(name)); err == nil {
		defaultNumber = number
	}
	return max(0, min(defaultNumber, maxColumnCount))
}

func (h *excelXMLHandler) startElement(element *xmlElement) (err error) {
	switch string(element.name) {
	case "style":
		h.styleID = element.getAttribute("id")
		h.formatByStyle[h.styleID] = h.formatByStyle[cmp.Or(element.getAttribute("parent"), "Default")]
		err = h.x.reserve(2*styleBytes + len(h.styleID))
	case "numberformat":
		code := element.getAttribute("format")
		h.formatByStyle[h.styleID], err = h.x.parseNumberFormat(cmp.Or(codeByFormatName[code], code))
	case "table":
		h.tableStyle, h.columnStyles = element.getAttribute("styleid"), h.columnStyles[:0]
	case "column":
		err = h.addColumns(element)
	case "row":
		h.rowStyle, h.column = element.getAttribute("styleid"), 0
	case "cell":
		h.startCell(element)
	case "data":
		// The text of a comment has no type.
		h.valueType, h.value = element.getAttribute("type"), h.value[:0]
		h.isInValue = h.valueType != "" && (h.valueType != "String" || h.format.HasTextSection())
		h.lacksResult = h.lacksResult && h.valueType != "String"
	}
	return cmp.Or(err, h.genericHandler.startElement(element))
}

func (h *excelXMLHandler) addColumns(element *xmlElement) error {
	first, style := getColumnNumber(element, "index", len(h.columnStyles)+1), element.getAttribute("styleid")
	previousCount := len(h.columnStyles)
	for last := min(first+getColumnNumber(element, "span", 0), maxColumnCount); len(h.columnStyles) < last; {
		if len(h.columnStyles)+1 < first {
			h.columnStyles = append(h.columnStyles, "")
		} else {
			h.columnStyles = append(h.columnStyles, style)
		}
	}
	return cmp.Or(h.x.spend(len(h.columnStyles)-previousCount), h.x.reserve(styleBytes+len(style)))
}

func (h *excelXMLHandler) startCell(element *xmlElement) {
	column, columnStyle := getColumnNumber(element, "index", h.column+1), ""
	if column > 0 && column <= len(h.columnStyles) {
		columnStyle = h.columnStyles[column-1]
	}
	h.column = column + getColumnNumber(element, "mergeacross", 0)
	h.format = h.formatByStyle[cmp.Or(element.getAttribute("styleid"), h.rowStyle, columnStyle, h.tableStyle, "Default")]
	h.lacksResult = element.getAttribute("formula") != ""
}

func (h *excelXMLHandler) addText(text []byte) error {
	if !h.isInValue {
		return h.genericHandler.addText(text)
	}
	if len(h.value)+len(text) > maxTokenBytes {
		return partError{ReasonTooLarge}
	}
	h.value = append(h.value, text...)
	return nil
}

func (h *excelXMLHandler) endElement(name []byte) (err error) {
	switch {
	case string(name) == "data" && h.isInValue:
		h.isInValue = false
		err = cmp.Or(h.x.writeSeparator(&h.x.part.body, "\n"), h.writeValue(strings.TrimSpace(string(h.value))), h.x.writeSeparator(&h.x.part.body, "\n"))
	case string(name) == "cell" && h.lacksResult:
		h.x.addReason(ReasonNoResult)
	}
	return cmp.Or(err, h.genericHandler.endElement(name))
}

func (h *excelXMLHandler) writeValue(value string) error {
	h.lacksResult = h.lacksResult && value == ""
	switch h.valueType {
	case "Number":
		return h.x.writeNumberCell(value, h.format, false)
	case "Boolean":
		return h.x.writeCell(formatBoolean(value), value)
	case "DateTime":
		return h.x.writeDateCell(value, h.format)
	default:
		return cmp.Or(h.x.writeTextCell(value, h.format), h.x.readEncodedText(value))
	}
}
