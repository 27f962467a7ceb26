package extract

import (
	"path"
	"slices"
	"strings"
)

// previewIndex finds the enhanced metafiles of a package that only depict an embedded file, whose own text is searched.
type previewIndex struct {
	// targetsByPart holds the metafiles and the embedded files that each part refers to, by relationship id. Paths are in lower case.
	targetsByPart map[string]map[string]string
	// isPreview holds the base name of each metafile that a part shows. It is false if any use is not a preview.
	isPreview map[string]bool
}

func isEmbeddedFile(name string) bool { return strings.Contains("/"+name, "/embeddings/") }

// addRelationship records an entry of the part relationshipsName, and reports whether it is kept.
func (p *previewIndex) addRelationship(relationshipsName, id, target string) bool {
	if path.Ext(target) != ".emf" && !isEmbeddedFile(target) {
		return false
	}
	partName := strings.Replace(strings.TrimSuffix(relationshipsName, ".rels"), "_rels/", "", 1)
	if p.targetsByPart[partName] == nil {
		p.targetsByPart[partName] = map[string]string{}
	}
	p.targetsByPart[partName][id] = target
	return true
}

// wrapHandler returns a handler that also records how the part partName uses its metafiles.
func (p *previewIndex) wrapHandler(partName string, handler xmlHandler) xmlHandler {
	// A VML drawing repeats the objects of a sheet or a slide for old programs.
	if p.targetsByPart[partName] == nil || path.Ext(partName) == ".vml" {
		return handler
	}
	return &previewHandler{xmlHandler: handler, targetByID: p.targetsByPart[partName], isPreview: p.isPreview}
}

// objectElements holds the elements that enclose the references to an embedded file and to its preview.
var objectElements = newNameSet("object oleobj oleobject")

type previewHandler struct {
	xmlHandler
	targetByID  map[string]string
	isPreview   map[string]bool
	objectDepth int
	// targets holds the distinct references of the open object.
	targets []string
}

func (h *previewHandler) startElement(element *xmlElement) error {
	const maxTargetCount = 8
	if objectElements[string(element.name)] {
		h.objectDepth++
	}
	for _, attribute := range element.attributes {
		if target := h.targetByID[string(attribute.value)]; target != "" && !slices.Contains(h.targets, target) {
			h.targets = append(h.targets, target)
		}
	}
	if h.objectDepth == 0 || len(h.targets) > maxTargetCount {
		h.recordTargets(false)
	}
	return h.xmlHandler.startElement(element)
}

func (h *previewHandler) endElement(name []byte) error {
	if objectElements[string(name)] && h.objectDepth > 0 {
		h.objectDepth--
		if h.objectDepth == 0 {
			h.recordTargets(slices.ContainsFunc(h.targets, isEmbeddedFile))
		}
	}
	return h.xmlHandler.endElement(name)
}

func (h *previewHandler) recordTargets(isPreview bool) {
	for _, target := range h.targets {
		wasPreview, isUsed := h.isPreview[path.Base(target)]
		h.isPreview[path.Base(target)] = isPreview && (wasPreview || !isUsed)
	}
	h.targets = h.targets[:0]
}
