package influx

import (
	"math"
	"math/big"

	"github.com/influxdata/influxql"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// arithmetic computes an expression as InfluxDB's library does, but for integers, which that lets wrap around.
type arithmetic struct {
	values influxql.CallValuer
	// inColumn makes a quotient of integers a float, and a boolean 0 or 1 where a number is needed. A condition does neither.
	inColumn bool
}

func (a arithmetic) compute(expr influxql.Expr) any {
	switch e := expr.(type) {
	case *influxql.VarRef:
		value, _ := a.values.Value(e.Val)
		return value
	case *influxql.ParenExpr:
		return a.compute(e.Expr)
	case *influxql.BinaryExpr:
		return a.operate(e.Op, a.compute(e.LHS), a.compute(e.RHS))
	case *influxql.Call:
		return a.call(e)
	}
	return (&influxql.ValuerEval{}).Eval(expr)
}

func (a arithmetic) call(c *influxql.Call) any {
	arguments := make([]any, len(c.Args))
	for i, argument := range c.Args {
		arguments[i] = a.number(a.compute(argument))
	}
	if c.Name == "abs" && len(arguments) == 1 && arguments[0] == int64(math.MinInt64) {
		return uint64(1 << 63)
	}
	value, _ := a.values.Call(c.Name, arguments)
	return value
}

// number is for a boolean among numbers. A column that computes with a field of only booleans has been refused.
func (a arithmetic) number(value any) any {
	if _, isBoolean := value.(bool); isBoolean && a.inColumn {
		return asNumber[int64](pointOf(value))
	}
	return value
}

func (a arithmetic) operate(op influxql.Token, left, right any) any {
	takesBooleans := op != influxql.ADD && op != influxql.SUB && op != influxql.MUL && op != influxql.DIV && op != influxql.MOD
	x, y := pointOf(left), pointOf(right)
	if a.inColumn && (!takesBooleans || isNumber(dataTypes[x.Kind]) || isNumber(dataTypes[y.Kind])) {
		left, right = a.number(left), a.number(right)
		x, y = pointOf(left), pointOf(right)
	}
	if isInteger(x) && isInteger(y) {
		if value, known := a.ofIntegers(op, x, y); known {
			return value
		}
	}
	return (&influxql.ValuerEval{Valuer: &operands{left, right}}).Eval(&influxql.BinaryExpr{Op: op, LHS: leftOperand, RHS: rightOperand})
}

func isInteger(p points.Point) bool { return p.Kind == points.Integer || p.Kind == points.Unsigned }

// ofIntegers leaves to the library what that gets right: the order of two integers, their bits, and a remainder of 0 for a divisor of 0.
func (a arithmetic) ofIntegers(op influxql.Token, x, y points.Point) (value any, known bool) {
	var exact big.Int
	switch {
	case op == influxql.EQ || op == influxql.NEQ:
		return (compare(x, y) == 0) == (op == influxql.EQ), true
	case op == influxql.ADD:
		exact.Add(bigOf(x), bigOf(y))
	case op == influxql.SUB:
		exact.Sub(bigOf(x), bigOf(y))
	case op == influxql.MUL:
		exact.Mul(bigOf(x), bigOf(y))
	case op == influxql.DIV && a.inColumn:
		return a.operate(op, asNumber[float64](x), asNumber[float64](y)), true
	case op == influxql.DIV && y.Bits != 0:
		exact.Quo(bigOf(x), bigOf(y))
	case op == influxql.MOD && y.Bits != 0:
		exact.Rem(bigOf(x), bigOf(y))
	default:
		return nil, false
	}
	if y.Kind == points.Unsigned {
		return native(longInteger(&exact, y.Kind)), true
	}
	return native(longInteger(&exact, x.Kind)), true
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
