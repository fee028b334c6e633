package main

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// A site is one condition, or one call that returns an error, in a function that
// makes checks. Removing the check means giving it a fixed value.
type site struct {
	id       int
	name     string // "package.Function: source text", which survives edits around it
	position token.Position
	end      int    // the offset just after it
	value    string // "true", "false" or "nil"
}

// A finder collects the sites of one function.
type finder struct {
	files  *token.FileSet
	source []byte
	prefix string
	sites  []*site
	errOf  string // the call that last set a variable named err
}

// findSites parses a file, and lists the sites in the named functions. "*" names
// them all, but for the encoders, and "-Name" takes one back out.
func findSites(path string, functions []string) ([]*site, error) {
	source, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, source, 0)
	if err != nil {
		return nil, err
	}
	var sites []*site
	declared := map[string]bool{"*": true}
	for _, d := range file.Decls {
		fn, ok := d.(*ast.FuncDecl)
		if !ok {
			continue
		}
		f, name := &finder{files: files, source: source}, fn.Name.Name
		declared[name] = true
		if !slices.Contains(functions, name) && (!slices.Contains(functions, "*") || name == "Code" || slices.Contains(functions, "-"+name)) {
			continue
		}
		if fn.Recv != nil {
			receiver, _, _ := strings.Cut(strings.TrimPrefix(f.text(fn.Recv.List[0].Type), "*"), "[")
			name = receiver + "." + name
		}
		f.prefix = filepath.Base(filepath.Dir(path)) + "." + name + ": "
		f.function(fn.Type, fn.Body)
		sites = append(sites, f.sites...)
	}
	for _, name := range functions {
		if !declared[strings.TrimPrefix(name, "-")] {
			return nil, fmt.Errorf("%s no longer has a function %s", path, name)
		}
	}
	return sites, nil
}

func (f *finder) text(n ast.Node) string {
	return strings.Join(strings.Fields(string(f.source[f.files.Position(n.Pos()).Offset:f.files.Position(n.End()).Offset])), " ")
}

func (f *finder) add(e ast.Expr, value string) {
	text := f.text(e)
	if text == "err != nil" {
		text = f.errOf
	}
	if joinsErrors(text) {
		return // each of its arguments is a site
	}
	name := f.prefix + text
	for n := 2; slices.ContainsFunc(f.sites, func(s *site) bool { return s.name == name }); n++ {
		name = fmt.Sprintf("%s(%d) %s", f.prefix, n, text)
	}
	f.sites = append(f.sites, &site{name: name, position: f.files.Position(e.Pos()), end: f.files.Position(e.End()).Offset, value: value})
}

// function finds three kinds of check: a condition on which the function gives up,
// a term of a conjunction that allows something, and an error that is passed on.
func (f *finder) function(signature *ast.FuncType, body *ast.BlockStmt) {
	var results []ast.Expr
	if signature.Results != nil {
		for _, field := range signature.Results.List {
			results = append(results, slices.Repeat([]ast.Expr{field.Type}, max(len(field.Names), 1))...)
		}
	}
	returnsError := len(results) > 0 && f.text(results[len(results)-1]) == "error"
	// passedOn is the call whose error a statement returns, unless that makes a new one.
	passedOn := func(s ast.Stmt) *ast.CallExpr {
		if r, ok := s.(*ast.ReturnStmt); ok && returnsError && len(r.Results) == len(results) {
			if call, ok := r.Results[len(results)-1].(*ast.CallExpr); ok && f.text(call.Fun) != "errors.New" && f.text(call.Fun) != "fmt.Errorf" {
				return call
			}
		}
		return nil
	}
	// A condition that only picks which check to make is not one itself.
	guards, picks := map[ast.Node]bool{}, map[ast.Node]bool{}
	classify := func(condition ast.Expr, block []ast.Stmt) {
		if f.text(condition) == "err != nil" {
			guards[condition] = true
		} else if givesUp(block) {
			picks[condition] = passedOn(block[len(block)-1]) != nil
			guards[condition] = !picks[condition]
		}
	}
	ast.Inspect(body, func(n ast.Node) bool {
		if guards[n] {
			f.weaken(n.(ast.Expr), false)
		}
		if guards[n] || picks[n] {
			return false
		}
		switch n := n.(type) {
		case *ast.FuncLit:
			f.function(n.Type, n.Body)
			return false
		case *ast.AssignStmt:
			if f.text(n.Lhs[len(n.Lhs)-1]) == "err" {
				f.errOf = f.text(n.Rhs[len(n.Rhs)-1])
			}
		case *ast.IfStmt:
			classify(n.Cond, n.Body.List)
		case *ast.SwitchStmt:
			for _, clause := range n.Body.List {
				if clause := clause.(*ast.CaseClause); n.Tag == nil && len(clause.List) == 1 {
					classify(clause.List[0], clause.Body)
				}
			}
		case *ast.ReturnStmt:
			if call := passedOn(n); call != nil && !wraps(call) {
				f.add(call, "nil")
			}
		case *ast.CallExpr:
			if returnsError && joinsErrors(f.text(n)) && !n.Ellipsis.IsValid() {
				for _, arg := range n.Args {
					if f.text(arg) != "err" {
						f.add(arg, "nil")
					}
				}
			}
		case *ast.BinaryExpr:
			if n.Op == token.LAND {
				f.weaken(n, true)
				return false
			}
		}
		return true
	})
}

func joinsErrors(call string) bool {
	return strings.HasPrefix(call, "errors.Join(") || strings.HasPrefix(call, "cmp.Or(") && !strings.Contains(call, "Compare(")
}

// wraps reports whether a call only runs a function that is written out in it.
func wraps(call *ast.CallExpr) bool {
	return slices.ContainsFunc(call.Args, func(arg ast.Expr) bool { _, ok := arg.(*ast.FuncLit); return ok })
}

func givesUp(block []ast.Stmt) bool {
	if len(block) == 0 {
		return false
	}
	switch block[len(block)-1].(type) {
	case *ast.ReturnStmt, *ast.BranchStmt:
		return true
	}
	return false
}

// weaken adds the smallest terms of a condition that can each push it towards a value.
func (f *finder) weaken(e ast.Expr, towards bool) {
	joins := map[bool]token.Token{true: token.LAND, false: token.LOR}
	switch e := e.(type) {
	case *ast.ParenExpr:
		f.weaken(e.X, towards)
		return
	case *ast.UnaryExpr:
		if inner, ok := e.X.(*ast.ParenExpr); ok {
			if b, ok := inner.X.(*ast.BinaryExpr); ok && b.Op == joins[!towards] {
				f.weaken(b, !towards)
				return
			}
		}
	case *ast.BinaryExpr:
		if e.Op == joins[towards] {
			f.weaken(e.X, towards)
			f.weaken(e.Y, towards)
			return
		}
		if inner, ok := e.Y.(*ast.ParenExpr); ok && e.Op == joins[!towards] {
			f.weaken(inner, towards)
			return
		}
	}
	f.add(e, fmt.Sprint(towards))
	ast.Inspect(e, func(n ast.Node) bool {
		literal, ok := n.(*ast.FuncLit)
		if ok && len(literal.Body.List) > 1 {
			f.function(literal.Type, literal.Body)
		}
		return !ok
	})
}

// instrument returns a file in which each site asks the switch whether it is removed.
// No line moves, so a test's failure points at the real source.
func instrument(path string, sites []*site) ([]byte, error) {
	source, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.PackageClauseOnly)
	if err != nil {
		return nil, err
	}
	type insertion struct {
		offset int
		text   string
	}
	insertions := []insertion{{int(file.Name.End()) - 1, `; import mutant "` + module + "/" + switchPackage + `"`}}
	for _, s := range sites {
		call := map[string]string{"true": "True", "false": "False", "nil": "Nil"}[s.value]
		insertions = append(insertions, insertion{s.position.Offset, fmt.Sprintf("mutant.%s(%d, ", call, s.id)}, insertion{s.end, ")"})
	}
	slices.SortStableFunc(insertions, func(a, b insertion) int { return cmp.Compare(a.offset, b.offset) })
	for _, in := range slices.Backward(insertions) {
		source = slices.Insert(source, in.offset, []byte(in.text)...)
	}
	return source, nil
}

const (
	module        = "tieline.dev/tieline"
	switchPackage = "internal/mutant" // it exists only in the overlay
)

// switchSource removes the sites that MUTANT_REMOVE lists. It also writes to the file
// MUTANT_LOG each site whose removal would have made a difference.
const switchSource = `package mutant

import ("fmt"; "os"; "strconv"; "strings"; "sync/atomic")

var logged [1 << 14]atomic.Bool
var log, _ = os.OpenFile(os.Getenv("MUTANT_LOG"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
var removed = func() (set [1 << 14]bool) {
	for _, field := range strings.Fields(os.Getenv("MUTANT_REMOVE")) {
		id, _ := strconv.Atoi(field)
		set[id] = true
	}
	return set
}()

func fires(id int) bool {
	if log != nil && !logged[id].Load() && !logged[id].Swap(true) {
		fmt.Fprintln(log, id)
	}
	return removed[id]
}

func True(id int, b bool) bool  { return b || fires(id) }
func False(id int, b bool) bool { return b && !fires(id) }
func Nil(id int, err error) error {
	if err != nil && fires(id) {
		return nil
	}
	return err
}
`
