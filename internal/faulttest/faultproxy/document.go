package faultproxy

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

// inflatedBytes leaves room for the rest of a document below the clients' limit.
const inflatedBytes = schema.MaxJSONBytes - 256<<10

const cachedDocumentCount = 32

// documentKey holds the inputs of editDocument for a whole response.
type documentKey struct {
	seed  uint64
	route string
	hash  [sha256.Size]byte
}

type documentCache = lru.Cache[documentKey, func() []byte]

// field is one member of an object in a JSON tree.
type field struct {
	object map[string]any
	name   string
}

// toTree returns value as maps, slices and json.Number, or nil if it has no JSON form.
func toTree(value any) any {
	var tree any
	_ = convertJSON(value, &tree)
	return tree
}

func convertJSON(source, destination any) error {
	data, err := json.Marshal(source)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	return decoder.Decode(destination)
}

// listFields returns the fields at all depths, in a fixed order.
func listFields(tree any) []field {
	var fields []field
	switch node := tree.(type) {
	case map[string]any:
		for _, name := range slices.Sorted(maps.Keys(node)) {
			fields = append(fields, field{node, name})
			fields = append(fields, listFields(node[name])...)
		}
	case []any:
		for _, element := range node {
			fields = append(fields, listFields(element)...)
		}
	}
	return fields
}

// drawFields returns the fields of one name. Each name is equally likely, however often it occurs.
func (e *editor) drawFields(fields []field) []field {
	byName := map[string][]field{}
	for _, field := range fields {
		byName[field.name] = append(byName[field.name], field)
	}
	if len(byName) == 0 {
		return nil
	}
	return byName[drawChoice(e.random, slices.Sorted(maps.Keys(byName))...)]
}

// editDocumentOnce shares the result of editDocument between equal responses. Under the race detector, an inflated
// document takes long to build, and that time counts toward the deadline of every concurrent read.
func (e *editor) editDocumentOnce(document []byte) []byte {
	getEdited := sync.OnceValue(func() []byte { return e.editDocument(document) })
	if getCached, isCached, _ := e.documents.PeekOrAdd(documentKey{e.seed, e.route, sha256.Sum256(document)}, getEdited); isCached {
		return getCached()
	}
	return getEdited()
}

func (e *editor) editDocument(document []byte) []byte {
	tree, isObject := toTree(json.RawMessage(document)).(map[string]any)
	if !isObject {
		return document
	}
	e.inventEntries(tree)

	switch e.edit {
	case alter:
		e.alterField(tree)
	case inflate, listHeaders, truncate:
		e.resizeList(tree)
	}
	edited, _ := json.Marshal(tree) // Every value came from JSON.
	return edited
}

// inventEntries claims forks between genuine headers, and evidence without signatures.
func (e *editor) inventEntries(document map[string]any) {
	if forks, ok := document["forks"].([]any); ok && len(forks) == 0 {
		headers := e.getHeaders()
		for range schema.MaxForkElements {
			claim := schema.Fork{Stored: drawChoice(e.random, headers...), Conflicting: drawChoice(e.random, headers...)}
			forks = append(forks, toTree(claim))
		}
		document["forks"] = forks
	}
	if evidence, ok := document["evidence"].([]any); ok && len(evidence) == 0 && e.edit != noEdit {
		commits := []chain.Commit{{Round: 1}, {Round: 1, Digest: chain.Hash{1}}}
		committeeHash := drawChoice(e.random, e.getHeaders()...).CommitteeHash
		document["evidence"] = []any{toTree(chain.Evidence{CommitteeHash: committeeHash, Commits: commits})}
	}
	if _, isStatus := document["state"]; isStatus && e.edit != noEdit {
		document["fork_round"] = json.Number("1")
	}
}

// alterField changes one or all occurrences of a field, and may then sign every header with retired keys.
func (e *editor) alterField(tree any) any {
	fields := e.drawFields(listFields(tree))
	if len(fields) > 0 && e.random.IntN(2) == 0 {
		fields = []field{drawChoice(e.random, fields...)}
	}
	variant := e.random.IntN(8)
	for _, field := range fields {
		field.object[field.name] = alterValue(field.object[field.name], variant)
		if variant == 0 {
			delete(field.object, field.name)
		}
	}

	if e.options.CertifyWithRetiredKeys != nil && e.random.IntN(3) == 0 {
		for _, field := range listFields(tree) {
			if field.name == "certificate" {
				e.signWithRetiredKeys(field.object)
			}
		}
	}
	return tree
}

// alterValue mostly keeps the type, so that the change passes a client's parser.
func alterValue(value any, variant int) any {
	switch variant {
	case 0:
		return nil
	case 1:
		return []any{value}
	}
	switch value := value.(type) {
	case json.Number:
		number, _ := value.Int64()
		choices := []int64{0, 1, number - 1, number + 1, number + 2, chain.MaxRound}
		return json.Number(strconv.FormatInt(choices[variant-2], 10))
	case bool:
		return !value
	case string:
		if value == "" || variant == 2 {
			return strings.Repeat("0", len(value)+1)
		}
		index := variant % len(value)
		if value[index] == '1' {
			return value[:index] + "2" + value[index+1:]
		}
		return value[:index] + "1" + value[index+1:]
	}
	return nil
}

func (e *editor) signWithRetiredKeys(object map[string]any) {
	var header chain.Header
	if convertJSON(object, &header) != nil {
		return
	}
	certificate := e.options.CertifyWithRetiredKeys(&header)
	signed, _ := toTree(chain.CertifiedHeader{Header: header, HeaderHash: header.Hash(), Certificate: certificate}).(map[string]any)
	maps.Copy(object, signed)
}

// resizeList truncates or inflates one list, at any depth.
func (e *editor) resizeList(tree any) {
	lists := e.drawFields(slices.DeleteFunc(listFields(tree), func(field field) bool {
		_, isList := field.object[field.name].([]any)
		return !isList
	}))
	if len(lists) == 0 {
		return
	}
	target := drawChoice(e.random, lists...)
	list := target.object[target.name].([]any)
	if e.edit == truncate {
		target.object[target.name] = list[:e.random.IntN(max(len(list), 1))]
		return
	}

	elements := drawChoice(e.random, []any{0}, []any{0}, []any{map[string]any{}}, list)
	if e.edit == listHeaders {
		headers := e.getHeaders()
		elements, _ = toTree(headers[:1+e.random.IntN(len(headers))]).([]any)
	}
	// A list of moderate length passes a client's limits, and reaches its checks.
	target.object[target.name] = repeatElements(elements, drawChoice(e.random, inflatedBytes, inflatedBytes, 200<<10))
}

// repeatElements returns a JSON list of about byteCount bytes.
func repeatElements(elements []any, byteCount int) json.RawMessage {
	encoded, _ := json.Marshal(elements) // Every value came from JSON.
	if len(elements) == 0 {
		return encoded
	}
	unit := slices.Concat(encoded[1:len(encoded)-1], []byte(","))
	repeated := bytes.Repeat(unit, max(1, byteCount/len(unit)))
	return slices.Concat([]byte("["), repeated[:len(repeated)-1], []byte("]"))
}
