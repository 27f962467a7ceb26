package extract

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/internal/content/numberformat"
)

// chartLabels holds what the data labels of a series, or of a group of series, display.
type chartLabels struct {
	formats                []numberformat.Format
	showsValue, showsShare bool
}

type chartSeries struct {
	values []string
	labels chartLabels
}

// chartHandler reads a chart of Office Open XML. It adds the cached numbers as its labels and its axes display them.
type chartHandler struct {
	officeHandler
	is1904 bool
	// series holds those of the open group, such as a barChart, and groupLabels the settings for all of them.
	series      []chartSeries
	groupLabels chartLabels
	// categories holds the numbers, mostly dates, that name the categories of any series.
	categories []string
	// valueBytes is what is reserved for the values and the categories.
	valueBytes int
	// cacheFormat is that of the cells that the open cache copies.
	cacheFormat                                         numberformat.Format
	isInSeries, isInLabels, isInCache, isInCategoryAxis bool
	isInCategories, isInFormatCode, isInPoint           bool
}

// setOpen records a start tag if isOpen is true, and an end tag otherwise. The second name of each case is that of a chart of Office 2016.
func (h *chartHandler) setOpen(name []byte, isOpen bool) {
	switch string(name) {
	case "ser":
		h.isInSeries = isOpen
	case "dlbls", "datalabels":
		h.isInLabels = isOpen
	case "numcache", "numdim", "numlit":
		h.isInCache, h.cacheFormat = isOpen, numberformat.Format{}
	case "catax", "dateax":
		h.isInCategoryAxis = isOpen
	case "cat", "xval":
		h.isInCategories = isOpen
	case "formatcode":
		h.isInFormatCode = isOpen
	case "pt":
		h.isInPoint = isOpen
	}
}

func (h *chartHandler) getLabels() *chartLabels {
	if h.isInSeries && len(h.series) > 0 {
		return &h.series[len(h.series)-1].labels
	}
	return &h.groupLabels
}

// isEnabled reads a Boolean element, whose value is true by default.
func isEnabled(element *xmlElement, attribute string) bool {
	value, _ := strconv.ParseBool(cmp.Or(element.getAttribute(attribute), "true"))
	return value
}

func (h *chartHandler) startElement(element *xmlElement) (err error) {
	h.setOpen(element.name, true)
	labels := h.getLabels()
	switch string(element.name) {
	case "date1904":
		h.is1904 = isEnabled(element, "val")
	case "ser", "numdim":
		h.series, err = append(h.series, chartSeries{}), h.x.reserve(2*styleBytes)
	case "showval":
		labels.showsValue = labels.showsValue || isEnabled(element, "val")
	case "visibility":
		labels.showsValue = labels.showsValue || isEnabled(element, "value")
	case "showpercent":
		labels.showsShare = labels.showsShare || isEnabled(element, "val")
	case "lvl":
		h.cacheFormat, err = h.x.parseNumberFormat(element.getAttribute("formatcode"))
	case "numfmt":
		err = h.addFormat(element.getAttribute("formatcode"))
	}
	return cmp.Or(err, h.officeHandler.startElement(element))
}

func (h *chartHandler) addFormat(code string) error {
	format, err := h.x.parseNumberFormat(code)
	switch {
	case err != nil:
		return err
	case h.isInLabels:
		h.getLabels().formats = append(h.getLabels().formats, format)
	case h.isInCategoryAxis:
		err = h.x.writeChartNumbers(h.categories, format, h.is1904)
	}
	return cmp.Or(err, h.x.reserve(2*styleBytes), h.writeStringLiterals(code))
}

func (h *chartHandler) addText(text []byte) (err error) {
	if h.isInFormatCode {
		h.cacheFormat, err = h.x.parseNumberFormat(string(text))
	} else if value := strings.TrimSpace(string(text)); h.isInCache && h.isInPoint && value != "" {
		if h.isInCategories {
			h.categories = append(h.categories, value)
		} else if len(h.series) > 0 {
			last := &h.series[len(h.series)-1]
			last.values = append(last.values, value)
		}
		err = cmp.Or(h.x.reserveChartValue(value, &h.valueBytes), h.x.writeChartNumbers([]string{value}, h.cacheFormat, h.is1904))
	}
	return cmp.Or(err, h.officeHandler.addText(text))
}

func (h *chartHandler) endElement(name []byte) (err error) {
	h.setOpen(name, false)
	if strings.HasSuffix(string(name), "chart") || string(name) == "chartspace" {
		for index := 0; index < len(h.series) && err == nil; index++ {
			own, group := h.series[index].labels, h.groupLabels
			labels := chartLabels{slices.Concat(own.formats, group.formats), own.showsValue || group.showsValue, own.showsShare || group.showsShare}
			err = h.x.writeChartLabels(h.series[index].values, labels, h.is1904)
		}
		h.series, h.groupLabels = nil, chartLabels{}
	}
	if string(name) == "chartspace" {
		h.x.release(h.valueBytes)
		h.categories, h.valueBytes = nil, 0
	}
	return cmp.Or(err, h.officeHandler.endElement(name))
}

// reserveChartValue adds what it reserves to totalBytes, which the handler releases at the end of the chart.
func (x *extraction) reserveChartValue(value string, totalBytes *int) error {
	err := x.reserve(styleBytes + len(value))
	if err == nil {
		*totalBytes += styleBytes + len(value)
	}
	return err
}

// writeChartLabels adds what labels display for the values of one series.
func (x *extraction) writeChartLabels(values []string, labels chartLabels, is1904 bool) error {
	const percentFormatID = 9
	var numbers []string
	if labels.showsValue {
		numbers = values
	}
	if labels.showsShare {
		shares := listShares(values)
		if err := x.writeChartNumbers(shares, numberformat.GetBuiltIn(percentFormatID), is1904); err != nil {
			return err
		}
		numbers = slices.Concat(numbers, shares)
	}
	err := x.spend(styleBytes * len(labels.formats))
	for index := 0; index < len(labels.formats) && err == nil; index++ {
		err = x.writeChartNumbers(numbers, labels.formats[index], is1904)
	}
	return err
}

// listShares returns the part of their sum that each of values is, as a pie chart computes it.
func listShares(values []string) (shares []string) {
	magnitudes, sum := make([]float64, len(values)), 0.0
	for index, text := range values {
		value, _ := strconv.ParseFloat(text, 64) // An error value counts as 0.
		magnitudes[index] = math.Abs(value)
		sum += magnitudes[index]
	}
	for index := 0; index < len(values) && sum > 0; index++ {
		shares = append(shares, strconv.FormatFloat(magnitudes[index]/sum, 'f', -1, 64))
	}
	return shares
}

// writeChartNumbers adds what format displays for each of values as a note.
func (x *extraction) writeChartNumbers(values []string, format numberformat.Format, is1904 bool) error {
	const workPerNumber = 32
	for _, value := range values {
		readings, err := x.listNumberReadings(value, format, is1904)
		if err := cmp.Or(err, x.spend(workPerNumber)); err != nil {
			return err
		}
		if readings[0] != value {
			err = x.writeNote(readings[0])
		}
		if len(readings) > 1 && format.IsDate() {
			err = cmp.Or(err, x.writeNote(readings[1]))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
