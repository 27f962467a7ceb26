package extract

import (
	"archive/zip"
	"cmp"
	"path"
	"slices"
	"strings"
)

// getTextlessPartPattern matches the parts of a package that hold only settings, fonts or a preview.
var getTextlessPartPattern = compileLazily(`^\[content_types]\.xml$|/theme/|/printersettings/|/fonts/|^customxml/itemprops|^docprops/thumbnail\.|^\[trash]/|^_xmlsignatures/.*sigs$`)

// readOfficeOpenXML reads DOCX, XLSX, PPTX and their variants. It reads every part, not those that the main part refers
// to. A part that is not known to be XML or to have no text is read as an embedded file, and so is searched or listed.
func (x *extraction) readOfficeOpenXML(entries []*zip.File) error {
	isOffice := func(entry *zip.File) bool { return isOfficePart(strings.ToLower(entry.Name)) }
	if !slices.ContainsFunc(entries, isOffice) || findEntry(entries, "xl/workbook.bin") != nil {
		return partError{ReasonUnsupported}
	}
	book, err := x.readWorkbook(entries)
	if err != nil {
		return err
	}
	slices.SortStableFunc(entries, compareOfficeParts)
	previews := &previewIndex{targetsByPart: map[string]map[string]string{}, isPreview: map[string]bool{}}
	relationships := relationshipHandler{markupHandler: markupHandler{x: x}, isIncluded: map[string]bool{}, previews: previews}
	var media []*zip.File
	for _, entry := range entries {
		name := strings.ToLower(entry.Name)
		switch extension := path.Ext(name); {
		case extension == ".rels":
			relationships.partName = name
			err = x.scanEntry(entry, &relationships)
		case relationships.isIncluded[path.Base(name)] || isEmbeddedFile(name):
			err = x.addPackageFile(entry)
		case name == sharedStringsPart || getTextlessPartPattern().MatchString(name):
		case strings.Contains("/"+name, "/media/") || ClassifyName(name) != "":
			media = append(media, entry)
		case extension == ".xml" || extension == ".vml" || extension == ".psmdcp":
			err = x.scanEntry(entry, previews.wrapHandler(name, x.selectOfficeHandler(name, book)))
		default:
			err = x.addPackageFile(entry)
		}
		if err != nil {
			return err
		}
	}
	return cmp.Or(book.writeUnusedStrings(), x.addPackageMedia(media, previews.isPreview, x.part.body.hasText))
}

func isOfficePart(name string) bool {
	directory, _, _ := strings.Cut(name, "/")
	return (directory == "word" || directory == "xl" || directory == "ppt") && path.Ext(name) == ".xml"
}

// addPackageMedia reads or lists the media of a document. An enhanced metafile is mostly a pasted
// table or diagram, unless isPreview holds its base name.
func (x *extraction) addPackageMedia(media []*zip.File, isPreview map[string]bool, hasText bool) error {
	if len(media) > 0 && !hasText {
		x.addLargePicture()
	}
	for _, entry := range media {
		var err error
		switch extension, reason := getExtension(entry.Name), ClassifyName(entry.Name); {
		case x.extractor.OCR != nil && HasOCRExtension(entry.Name):
			previousReason := x.result.MissingDateReason
			if err = x.addPackageFile(entry); x.result.MissingDateReason.IsMedia() { // A picture hides no date of its document.
				x.result.MissingDateReason = previousReason
			}
		case reason == "image" || extension == ".wdp" || extension == ".wmf" || extension == ".svm":
			if !slices.Contains(x.part.reasons, ReasonScanned) {
				x.addReason(ReasonPicture)
			}
		case extension == ".svg":
			err = x.scanEntry(entry, &markupHandler{x: x, rules: vocabulary{"text": noteLineRule, "style": {isSetting: true}}})
		case extension == ".emf" && isPreview[strings.ToLower(path.Base(entry.Name))]:
		case reason != "":
			err = x.addPart(x.part.name+"/"+path.Base(x.decodeEntryName(entry)), func() error { return partError{reason} })
		default:
			err = x.addPackageFile(entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// compareOfficeParts puts the relationships first, then the main parts, and slide10 after slide9.
func compareOfficeParts(a, b *zip.File) int {
	getRank := func(name string) int {
		if getExtension(name) == ".rels" {
			return -1
		}
		if strings.HasPrefix(name, "word/document") || strings.HasPrefix(name, "xl/worksheets/") || strings.HasPrefix(name, "ppt/slides/") {
			return 0
		}
		return 1
	}
	return cmp.Or(getRank(a.Name)-getRank(b.Name), strings.Compare(path.Dir(a.Name), path.Dir(b.Name)), len(a.Name)-len(b.Name),
		strings.Compare(a.Name, b.Name))
}

func (x *extraction) selectOfficeHandler(name string, book *workbook) xmlHandler {
	handler := officeHandler{markupHandler: markupHandler{x: x, rules: officeRules}}
	switch {
	case name == "docprops/app.xml":
		return &applicationHandler{handler.markupHandler}
	case strings.HasPrefix(name, "customxml/"):
		return &customDataHandler{markupHandler: markupHandler{x: x}}
	case strings.HasPrefix(name, "xl/worksheets/") || strings.HasPrefix(name, "xl/macrosheets/"):
		return &sheetHandler{officeHandler: handler, book: book}
	case strings.Contains(name, "/charts/"):
		return &chartHandler{officeHandler: handler}
	}
	handler.isLayout = strings.Contains(name, "layouts/") || strings.Contains(name, "masters/")
	return &handler
}
