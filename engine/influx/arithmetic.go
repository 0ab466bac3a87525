package influx

import (
	"math"
	"math/big"
	"strconv"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// arithmetic computes an expression as InfluxDB's library does, but for integers, which that lets wrap around.
type arithmetic struct {
	values influxql.CallValuer
	// types has those of a column's operands, by position. A condition has none.
	types []operandType
}

// operandType is what a value does not show of the field or the call that it comes from.
type operandType struct {
	settled influxql.DataType
	// hadNumbers is set if its field has ever had a number.
	hadNumbers bool
}

// term is the value of a part of an expression.
type term struct {
	value any
	// unsigned is set if it comes of an unsigned integer, even if it is negative. Its quotients are integers, as in InfluxDB.
	unsigned bool
	// amongNumbers is set if a boolean stands for 0 or 1.
	amongNumbers bool
}

func (a arithmetic) inColumn() bool { return a.types != nil }

func (a arithmetic) compute(expr influxql.Expr) term {
	switch e := expr.(type) {
	case *influxql.VarRef:
		return a.operand(e.Val)
	case *influxql.ParenExpr:
		return a.compute(e.Expr)
	case *influxql.BinaryExpr:
		return a.operate(e.Op, a.compute(e.LHS), a.compute(e.RHS))
	case *influxql.Call:
		return a.call(e)
	case *influxql.UnsignedLiteral:
		return term{value: e.Val, unsigned: true}
	}
	return term{value: (&influxql.ValuerEval{}).Eval(expr)}
}

func (a arithmetic) operand(name string) term {
	value, _ := a.values.Value(name)
	if !a.inColumn() {
		return term{value: value}
	}
	position, _ := strconv.Atoi(name)
	t := a.types[position]
	_, unsigned := value.(uint64)
	if isIntegerType(t.settled) { // The value may have outgrown it.
		unsigned = t.settled == influxql.Unsigned
	}
	return term{value: value, unsigned: unsigned, amongNumbers: t.hadNumbers}
}

func (a arithmetic) call(c *influxql.Call) (result term) {
	arguments := make([]any, len(c.Args))
	for i, expr := range c.Args {
		argument := a.compute(expr)
		arguments[i] = argument.number()
		result.unsigned = result.unsigned || argument.unsigned
	}
	if c.Name == "abs" && len(arguments) == 1 && arguments[0] == int64(math.MinInt64) {
		result.value = uint64(1 << 63)
		return result
	}
	result.value, _ = a.values.Call(c.Name, arguments)
	return result
}

// number returns the value for a place where a number is needed.
func (t term) number() any {
	if _, isBoolean := t.value.(bool); isBoolean && t.amongNumbers {
		return asNumber[int64](pointOf(t.value))
	}
	return t.value
}

func (a arithmetic) operate(op influxql.Token, left, right term) term {
	result := term{unsigned: left.unsigned || right.unsigned, amongNumbers: left.amongNumbers && right.amongNumbers}
	takesBooleans := op != influxql.ADD && op != influxql.SUB && op != influxql.MUL && op != influxql.DIV && op != influxql.MOD
	x, y := pointOf(left.value), pointOf(right.value)
	if a.inColumn() && (!takesBooleans || isNumber(dataTypes[x.Kind]) || isNumber(dataTypes[y.Kind])) {
		left.value, right.value = left.number(), right.number()
		x, y = pointOf(left.value), pointOf(right.value)
	}
	switch {
	case !isInteger(x) || !isInteger(y):
	case op == influxql.DIV && a.inColumn() && !result.unsigned:
		left.value, right.value = asNumber[float64](x), asNumber[float64](y)
	default:
		result.value = ofIntegers(op, x, y)
	}
	if result.value == nil {
		library := influxql.ValuerEval{Valuer: &operands{left.value, right.value}}
		result.value = library.Eval(&influxql.BinaryExpr{Op: op, LHS: leftOperand, RHS: rightOperand})
	}
	return result
}

func isInteger(p points.Point) bool { return isIntegerType(dataTypes[p.Kind]) }

// ofIntegers returns nil for what the library gets right: the order of two integers, their bits, and 0 for a divisor of 0.
func ofIntegers(op influxql.Token, x, y points.Point) any {
	var exact big.Int
	switch {
	case op == influxql.EQ || op == influxql.NEQ:
		return (compare(x, y) == 0) == (op == influxql.EQ)
	case op == influxql.ADD:
		exact.Add(bigOf(x), bigOf(y))
	case op == influxql.SUB:
		exact.Sub(bigOf(x), bigOf(y))
	case op == influxql.MUL:
		exact.Mul(bigOf(x), bigOf(y))
	case op == influxql.DIV && y.Bits != 0:
		exact.Quo(bigOf(x), bigOf(y))
	case op == influxql.MOD && y.Bits != 0:
		exact.Rem(bigOf(x), bigOf(y))
	default:
		return nil
	}
	if y.Kind == points.Unsigned {
		return native(longInteger(&exact, y.Kind))
	}
	return native(longInteger(&exact, x.Kind))
}

func bigOf(p points.Point) *big.Int {
	if p.Kind == points.Unsigned {
		return new(big.Int).SetUint64(p.Bits)
	}
	return big.NewInt(int64(p.Bits))
}

// operands gives the library the two values of one operation.
type operands struct{ left, right any }

var leftOperand, rightOperand = &influxql.VarRef{Val: "left"}, &influxql.VarRef{Val: "right"}

func (o *operands) Value(name string) (any, bool) {
	if name == leftOperand.Val {
		return o.left, true
	}
	return o.right, true
}
