package extract

import (
	"cmp"
	"strconv"
	"strings"
)

// openDocumentChartStyle holds what a style says about data labels.
type openDocumentChartStyle struct{ valueFormatName, shareFormatName, labelKind string }

// openDocumentChartHandler adds the numbers of a chart as its labels display them, and passes every token on. It applies the labels
// of each series to all columns of the chart's table.
type openDocumentChartHandler struct {
	xmlHandler
	x *extraction
	// codeByName holds the data styles as format codes. dataStyleName is that of the open one, or "".
	codeByName                           map[string]string
	styleByName                          map[string]openDocumentChartStyle
	dataStyleName, styleName             string
	isInChart, isInLiteral, isPercentage bool
	// isLabelCode holds the codes of labels.formats.
	isLabelCode    map[string]bool
	labels         chartLabels
	valuesByColumn [][]string
	column         int
	// valueBytes is what is reserved for valuesByColumn.
	valueBytes int
}

func (x *extraction) readChartLabels(handler xmlHandler) xmlHandler {
	return &openDocumentChartHandler{
		xmlHandler: handler, x: x, codeByName: map[string]string{}, styleByName: map[string]openDocumentChartStyle{}, isLabelCode: map[string]bool{},
	}
}

func (h *openDocumentChartHandler) startElement(element *xmlElement) (err error) {
	switch string(element.name) {
	case "number-style", "currency-style", "percentage-style":
		h.dataStyleName, h.isPercentage = element.getAttribute("name"), string(element.name) == "percentage-style"
		h.codeByName[h.dataStyleName], err = "", h.x.reserve(styleBytes+len(h.dataStyleName))
	case "number":
		err = h.appendCode(convertNumberElement(element))
	case "scientific-number":
		err = h.appendCode(convertNumberElement(element) + "E+00")
	case "text", "currency-symbol":
		h.isInLiteral = true
	case "style":
		if h.styleName = element.getAttribute("name"); element.getAttribute("family") == "chart" {
			style := openDocumentChartStyle{valueFormatName: element.getAttribute("data-style-name"), shareFormatName: element.getAttribute("percentage-data-style-name")}
			h.styleByName[h.styleName], err = style, h.x.reserve(2*styleBytes+len(h.styleName)+len(style.valueFormatName)+len(style.shareFormatName))
		}
	case "chart-properties":
		if style, isDefined := h.styleByName[h.styleName]; isDefined {
			style.labelKind = element.getAttribute("data-label-number")
			h.styleByName[h.styleName], err = style, h.x.reserve(len(style.labelKind))
		}
	case "chart":
		h.isInChart = true
	case "series", "data-point":
		err = h.addLabels(h.styleByName[element.getAttribute("style-name")])
	case "table-row":
		h.column = 0
	case "table-cell":
		if h.isInChart {
			err = h.addValue(element.getAttribute("value"))
		}
	}
	return cmp.Or(err, h.xmlHandler.startElement(element))
}

// convertNumberElement returns the placeholders of a format code for the number in a data style.
func convertNumberElement(element *xmlElement) string {
	getCount := func(name string, defaultCount int) int {
		const maxDigitCount = 30
		if count, err := strconv.Atoi(element.getAttribute(name)); err == nil {
			return max(0, min(count, maxDigitCount))
		}
		return defaultCount
	}
	decimalCount := getCount("decimal-places", -1)
	if decimalCount < 0 {
		return "General"
	}
	code := "#" + strings.Repeat("0", getCount("min-integer-digits", 1))
	if element.getAttribute("grouping") == "true" {
		code = "#," + code
	}
	if zeroCount := min(getCount("min-decimal-places", decimalCount), decimalCount); decimalCount > 0 {
		code += "." + strings.Repeat("0", zeroCount) + strings.Repeat("#", decimalCount-zeroCount)
	}
	return code + strings.Repeat(",", strings.Count(element.getAttribute("display-factor"), "000"))
}

func (h *openDocumentChartHandler) appendCode(code string) error {
	const maxCodeBytes = 255
	if h.dataStyleName == "" || len(h.codeByName[h.dataStyleName])+len(code) > maxCodeBytes {
		return nil
	}
	h.codeByName[h.dataStyleName] += code
	return h.x.reserve(len(code))
}

func (h *openDocumentChartHandler) addLabels(style openDocumentChartStyle) error {
	var codes []string
	if strings.Contains(style.labelKind, "value") {
		h.labels.showsValue, codes = true, append(codes, h.codeByName[style.valueFormatName])
	}
	if strings.Contains(style.labelKind, "percentage") {
		h.labels.showsShare, codes = true, append(codes, h.codeByName[style.shareFormatName])
	}
	for _, code := range codes {
		if code == "" || h.isLabelCode[code] {
			continue
		}
		format, err := h.x.parseNumberFormat(code)
		if err != nil {
			return err
		}
		h.isLabelCode[code], h.labels.formats = true, append(h.labels.formats, format)
	}
	return nil
}

func (h *openDocumentChartHandler) addValue(value string) error {
	if h.column == len(h.valuesByColumn) {
		h.valuesByColumn = append(h.valuesByColumn, nil)
	}
	if value != "" {
		h.valuesByColumn[h.column] = append(h.valuesByColumn[h.column], value)
	}
	h.column++
	return h.x.reserveChartValue(value, &h.valueBytes)
}

func (h *openDocumentChartHandler) addText(text []byte) (err error) {
	if h.isInLiteral && h.dataStyleName != "" {
		literal := strings.ReplaceAll(string(text), `"`, `"\""`)
		if h.isPercentage { // Outside the quotes, the sign multiplies the value.
			literal = strings.ReplaceAll(literal, "%", `"%"`)
		}
		err = h.appendCode(`"` + literal + `"`)
	}
	return cmp.Or(err, h.xmlHandler.addText(text))
}

func (h *openDocumentChartHandler) endElement(name []byte) (err error) {
	h.isInLiteral = false
	switch string(name) {
	case "number-style", "currency-style", "percentage-style":
		h.dataStyleName = ""
	case "chart":
		for index := 0; index < len(h.valuesByColumn) && err == nil; index++ {
			err = h.x.writeChartLabels(h.valuesByColumn[index], h.labels, false)
		}
		h.x.release(h.valueBytes)
		h.valueBytes = 0
		h.isInChart, h.labels, h.valuesByColumn, h.column, h.isLabelCode = false, chartLabels{}, nil, 0, map[string]bool{}
	}
	return cmp.Or(err, h.xmlHandler.endElement(name))
}
