// Package mutation checks that the tests notice a change of any condition in a set of source files.
// All mutants are compiled into the test binaries at once, and an environment variable selects one.
package mutation

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"slices"
	"strings"
)

// Mutant is one change of one condition.
type Mutant struct {
	// Name has the file, the function, the condition and its replacement. Unlike Line, it survives unrelated edits.
	Name string
	Line int
}

// edit replaces the source from start to end.
type edit struct {
	start, end int
	text       string
}

// instrumenter rewrites one file.
type instrumenter struct {
	path, function string
	source         []byte
	file           *token.File
	mutants        []Mutant
	edits          []edit
	// conditions holds the expressions that the syntax shows to be boolean.
	conditions map[ast.Expr]bool
}

// boundaryOperators maps each comparison to the one that differs only for equal operands.
var boundaryOperators = map[token.Token]token.Token{
	token.LSS: token.LEQ, token.LEQ: token.LSS, token.GTR: token.GEQ, token.GEQ: token.GTR,
}

// instrumentFile appends the file's mutants to mutants. In the returned source, the index of a mutant selects it.
func instrumentFile(path string, source []byte, mutants []Mutant) (instrumented []byte, packageName string, _ []Mutant, _ error) {
	files := token.NewFileSet()
	tree, err := parser.ParseFile(files, path, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, "", nil, err
	}
	in := &instrumenter{path: path, source: source, file: files.File(tree.Pos()), mutants: mutants, conditions: map[ast.Expr]bool{}}
	for _, declaration := range tree.Decls {
		if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Body != nil {
			in.function = function.Name.Name
			ast.Inspect(function, in.visitNode)
		}
	}
	slices.SortStableFunc(in.edits, func(a, b edit) int { return cmp.Compare(a.start, b.start) })
	offset := 0
	for _, e := range in.edits {
		instrumented = append(instrumented, source[offset:e.start]...)
		instrumented = append(instrumented, e.text...)
		offset = e.end
	}
	return append(instrumented, source[offset:]...), tree.Name.Name, in.mutants, nil
}

// visitNode marks the conditions among the children of node, and mutates node if it is one without a logical operator.
func (in *instrumenter) visitNode(node ast.Node) bool {
	switch typed := node.(type) {
	case *ast.GenDecl:
		return typed.Tok != token.CONST
	case *ast.FuncDecl:
		in.markReturnValues(typed.Type, typed.Body)
	case *ast.FuncLit:
		in.markReturnValues(typed.Type, typed.Body)
	case *ast.IfStmt:
		in.conditions[typed.Cond] = true
	case *ast.ForStmt:
		in.conditions[typed.Cond] = true
	case *ast.SwitchStmt:
		for _, clause := range typed.Body.List {
			for _, condition := range clause.(*ast.CaseClause).List {
				in.conditions[condition] = typed.Tag == nil
			}
		}
	case *ast.ParenExpr:
		in.conditions[typed.X] = in.conditions[typed]
	case *ast.UnaryExpr:
		in.conditions[typed.X] = typed.Op == token.NOT
	case *ast.BinaryExpr:
		if typed.Op == token.LAND || typed.Op == token.LOR {
			in.conditions[typed.X], in.conditions[typed.Y] = true, true
		} else if typed.Op.Precedence() == token.EQL.Precedence() {
			in.mutateCondition(typed)
		}
	case ast.Expr:
		if text := in.getText(typed); in.conditions[typed] && text != "true" && text != "false" {
			in.mutateCondition(typed)
		}
	}
	return true
}

func (in *instrumenter) markReturnValues(signature *ast.FuncType, body *ast.BlockStmt) {
	if signature.Results == nil {
		return
	}
	var isBoolean []bool
	for _, result := range signature.Results.List {
		isBoolean = append(isBoolean, slices.Repeat([]bool{in.getText(result.Type) == "bool"}, max(1, len(result.Names)))...)
	}
	ast.Inspect(body, func(node ast.Node) bool {
		if statement, isReturn := node.(*ast.ReturnStmt); isReturn && len(statement.Results) == len(isBoolean) {
			for index, value := range statement.Results {
				in.conditions[value] = isBoolean[index]
			}
		}
		_, isLiteral := node.(*ast.FuncLit)
		return !isLiteral
	})
}

func (in *instrumenter) getText(node ast.Node) string {
	return strings.Join(strings.Fields(string(in.source[in.file.Offset(node.Pos()):in.file.Offset(node.End())])), " ")
}

// mutateCondition adds the mutants that make condition true and false, and that move its boundary.
func (in *instrumenter) mutateCondition(condition ast.Expr) {
	start, end := in.file.Offset(condition.Pos()), in.file.Offset(condition.End())
	prefix, suffix := fmt.Sprintf("mutateCondition(%d, ", len(in.mutants)), ")"
	replacements := []string{"true", "false"}
	if comparison, isBinary := condition.(*ast.BinaryExpr); isBinary && boundaryOperators[comparison.Op] != token.ILLEGAL {
		prefix, suffix = fmt.Sprintf("%smutateBoundary(%d, %q, ", prefix, len(in.mutants)+len(replacements), comparison.Op), "))"
		replacements = append(replacements, boundaryOperators[comparison.Op].String())
		operatorStart := in.file.Offset(comparison.OpPos)
		operandEnd := len(strings.TrimRight(string(in.source[:operatorStart]), " "))
		in.edits = append(in.edits, edit{operandEnd, operatorStart + len(comparison.Op.String()), ","})
	}
	// A suffix goes before any edit that starts at the same offset, such as that of an enclosing comparison's operator.
	in.edits = append(slices.Insert(in.edits, 0, edit{end, end, suffix}), edit{start, start, prefix})
	for _, replacement := range replacements {
		baseName := fmt.Sprintf("%s %s: %.100s => %s", in.path, in.function, in.getText(condition), replacement)
		name := baseName
		for count := 2; slices.ContainsFunc(in.mutants, func(other Mutant) bool { return other.Name == name }); count++ {
			name = fmt.Sprintf("%s #%d", baseName, count)
		}
		in.mutants = append(in.mutants, Mutant{name, in.file.Line(condition.Pos())})
	}
}
